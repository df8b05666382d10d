package kv_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// replaceableBackend sends requests to the current client.
type replaceableBackend struct {
	kv.Backend
	clientv3.KV
	current atomic.Pointer[clientv3.Client]
}

type replaceableWatcher struct {
	clientv3.Watcher
	backend *replaceableBackend
}

func (b *replaceableBackend) Client() *clientv3.Client {
	return &clientv3.Client{KV: b, Watcher: replaceableWatcher{backend: b}}
}

func (b *replaceableBackend) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	return b.current.Load().Do(ctx, operation)
}

func (w replaceableWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	return w.backend.current.Load().Watch(ctx, key, options...)
}

func (w replaceableWatcher) RequestProgress(ctx context.Context) error {
	return w.backend.current.Load().RequestProgress(ctx)
}

// A node that keeps running during an override of the recovery rule rejoins a cluster with a lower revision.
func TestMirrorFollowsClusterThatLostWrites(t *testing.T) {
	t.Parallel()
	original, replacement := metadatatest.StartBackend(t), metadatatest.StartBackend(t)
	backend := &replaceableBackend{Backend: replacement}
	backend.current.Store(original.Client())
	store := metadatatest.OpenStore(t, backend, "node1")
	table := kv.NewTable[string](store.KV, "texts")
	for _, key := range []string{"a", "b", "c"} {
		metadatatest.CommitOperations(t, store, table.Put(key, "lost"))
	}
	mirror, err := kv.NewMirror(t.Context(), table)
	require.NoError(t, err)
	require.NoError(t, mirror.WaitForRevision(t.Context(), metadatatest.CommitOperations(t, store, table.Put("d", "lost"))))

	metadatatest.CommitOperations(t, metadatatest.OpenStore(t, replacement, "node2"), table.Put("a", "kept"))
	backend.current.Store(replacement.Client())
	original.Close()
	require.Eventually(t, func() bool { return !mirror.Get("b").Exists() }, time.Minute, time.Millisecond)
	metadatatest.CommitOperations(t, store, table.Put("e", "added"))
	require.NoError(t, mirror.Sync(t.Context()))
	require.Equal(t, []string{"kept", "added"}, []string{mirror.Get("a").Value, mirror.Get("e").Value})
}
