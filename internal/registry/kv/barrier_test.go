package kv_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// countingBackend counts the reads that need the Raft leader.
type countingBackend struct {
	kv.Backend
	clientv3.KV
	linearizableCount atomic.Int32
}

func (b *countingBackend) Client() *clientv3.Client {
	return &clientv3.Client{KV: b, Watcher: b.Backend.Client().Watcher}
}

func (b *countingBackend) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if operation.IsGet() && !operation.IsSerializable() {
		b.linearizableCount.Add(1)
	}
	return b.Backend.Client().Do(ctx, operation)
}

func openBareStore(t testing.TB, backend kv.Backend, nodeName string) *kv.Store {
	store := kv.New(t.Context(), backend, kv.Options{NodeName: nodeName, InterceptCommit: func(ctx context.Context, transaction kv.Transaction, send kv.CommitFunc) (int64, error) {
		return send(ctx, transaction)
	}})
	t.Cleanup(store.Close)
	return store
}

func TestBarrierSharesOneReadAndMissesNoEarlierWrite(t *testing.T) {
	t.Parallel()
	backend := &countingBackend{Backend: metadatatest.StartBackend(t)}
	store := openBareStore(t, backend, "reader")
	table, otherNodeTable := kv.NewTable[int](store, "numbers"), kv.NewTable[int](openBareStore(t, backend.Backend, "writer"), "numbers")
	writeOnOtherNode := func(value int) {
		_, err := otherNodeTable.Update(t.Context(), "key", func(int) int { return value })
		require.NoError(t, err)
	}
	requireValue := func(ctx context.Context, expected int) kv.Record[int] {
		t.Helper()
		record, err := table.Get(ctx, "key")
		require.NoError(t, err)
		require.Equal(t, expected, record.Value)
		return record
	}

	requireValue(t.Context(), 0) // A read from before the barrier does not pass it.
	writeOnOtherNode(1)
	ctx, endBarrier := store.WithBarrier(t.Context())
	backend.linearizableCount.Store(0)
	requireValue(ctx, 1)
	writeOnOtherNode(2)
	stale := requireValue(ctx, 1)
	_, revision, err := table.List(ctx, "")
	require.NoError(t, err)
	require.Equal(t, stale.Revision, revision)

	_, err = table.CompareAndPut(ctx, "key", stale.Revision, 3)
	require.ErrorIs(t, err, kv.ErrConflict)
	_, err = table.CompareAndPut(ctx, "key", requireValue(ctx, 2).Revision, 3)
	require.NoError(t, err)
	requireValue(ctx, 3)
	require.EqualValues(t, 1, backend.linearizableCount.Load())

	endBarrier()
	writeOnOtherNode(4)
	requireValue(ctx, 4)
}

func TestBarrierOutlastsCompaction(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartFaultyBackend(t)
	backend.Client().KV = compactingKV{backend.Client().KV}
	store := openBareStore(t, backend, "reader")
	ctx, endBarrier := store.WithBarrier(t.Context())
	defer endBarrier()
	for range 2 {
		_, err := kv.NewTable[int](store, "numbers").Get(ctx, "key")
		require.NoError(t, err)
		require.True(t, store.HasPassedBarrier(ctx))
	}
}
