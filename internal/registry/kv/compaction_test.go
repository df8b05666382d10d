package kv_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// compactingKV answers as if every revision were compacted as soon as it has been read.
type compactingKV struct{ clientv3.KV }

func (k compactingKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if operation.Rev() != 0 {
		return clientv3.OpResponse{}, rpctypes.ErrCompacted
	}
	return k.KV.Do(ctx, operation)
}

func TestListingSurvivesCompactionBetweenPages(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartFaultyBackend(t)
	backend.Client().KV = compactingKV{backend.Client().KV}
	store := metadatatest.OpenStore(t, backend, "node1")
	table, writes := kv.NewTable[int](store.KV, "numbers"), make([]kv.Operation, 10_001)
	for index := range writes {
		writes[index] = table.Put(fmt.Sprint(index), index)
	}
	for batch := range slices.Chunk(writes, kv.MaxTransactionSize) {
		metadatatest.CommitOperations(t, store, batch...)
	}
	records, _, err := table.List(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, records, len(writes))
}
