package metadata

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/notify"
)

// slowKV needs longer for each operation than the first two attempts allow.
type slowKV struct{ clientv3.KV }

func (slowKV) Do(ctx context.Context, _ clientv3.Op) (clientv3.OpResponse, error) {
	return clientv3.OpResponse{}, notify.Sleep(ctx, 3*quorumTimeout)
}

func TestOperationSlowerThanOneAttemptFinishes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		member := &EmbeddedMember{}
		member.leadership.Store(&leadership{leaderID: 1, lifetime: t.Context()})
		store := &Store{backend: member, client: &clientv3.Client{KV: slowKV{}}, lifetime: t.Context()}
		_, err := store.executeOperation(t.Context(), clientv3.OpGet("key"))
		require.NoError(t, err)
	})
}
