package client

import (
	"context"
	"crypto/x509"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestClusterStatusPrefersANodeWithAQuorum(t *testing.T) {
	t.Parallel()
	config := Config{Roots: x509.NewCertPool()}
	for _, hasQuorum := range []bool{false, false, true} {
		server := httptest.NewUnstartedServer(protocol.GetClusterStatus.NewHandler(func(context.Context, protocol.Empty) (protocol.ClusterStatus, error) {
			return protocol.ClusterStatus{HasQuorum: hasQuorum}, nil
		}))
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)
		config.Roots.AddCert(server.Certificate())
		config.Endpoints = append(config.Endpoints, server.URL)

		for range 10 { // The order of the endpoints is random.
			status, err := GetClusterStatus(t.Context(), config)
			require.NoError(t, err)
			require.Equal(t, hasQuorum, status.HasQuorum)
		}
	}
}
