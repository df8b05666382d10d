package kv

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const firstAttemptTimeout = 3 * time.Second

// slowBackend needs longer for each operation than the first two attempts allow.
type slowBackend struct {
	Backend
	clientv3.KV
}

func (slowBackend) BeginAttempt(ctx context.Context, timeoutCount int) (context.Context, context.CancelFunc, error) {
	ctx, cancel := context.WithTimeout(ctx, firstAttemptTimeout<<timeoutCount)
	return ctx, cancel, nil
}

func (slowBackend) Do(ctx context.Context, _ clientv3.Op) (clientv3.OpResponse, error) {
	return clientv3.OpResponse{}, notify.Sleep(ctx, 3*firstAttemptTimeout)
}

func TestOperationSlowerThanOneAttemptFinishes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := &Store{backend: slowBackend{}, client: &clientv3.Client{KV: slowBackend{}}, lifetime: t.Context()}
		_, err := store.executeOperation(t.Context(), clientv3.OpGet("key"))
		require.NoError(t, err)
	})
}
