package localcluster_test

import (
	"context"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestCommittedRollbackSucceedsWithoutItsStatus(t *testing.T) {
	t.Parallel()
	routes := http.NewServeMux()
	routes.Handle(protocol.ChangeRollout.Pattern(), protocol.ChangeRollout.NewHandler(func(context.Context, protocol.RolloutChange) (protocol.TagRecord, error) {
		return protocol.TagRecord{Sequence: 3}, nil
	}))
	routes.Handle(protocol.GetRolloutStatus.Pattern(), protocol.GetRolloutStatus.NewHandler(func(context.Context, protocol.Reference) (protocol.RolloutStatus, error) {
		return protocol.RolloutStatus{}, protocol.Errorf(protocol.CodeUnauthenticated, "the token has expired")
	}))
	registry := httptest.NewUnstartedServer(routes)
	registry.EnableHTTP2 = true
	registry.StartTLS()
	defer registry.Close()

	cluster := &clusterProcess{t: t}
	cluster.AdminToken, cluster.CAFile = protocol.TokenPrefix+"0", writeFile(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: registry.Certificate().Raw}))
	cluster.requireSuccess("rollout", "rollback", "app:stable", "--registry", registry.URL)
	cluster.requireFailure("has expired", "rollout", "status", "app:stable", "--registry", registry.URL)
}
