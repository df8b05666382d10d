package kv_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func requireRecords(t *testing.T, table *kv.Table[int], expected ...kv.Record[int]) {
	t.Helper()
	actual, _, err := table.List(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFalseConditionWritesNothing(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	table := kv.NewTable[int](store.KV, "numbers")
	revision := metadatatest.CommitOperations(t, store, table.Put("a", 1))
	_, err := store.KV.Commit(t.Context(), kv.Transaction{
		If:   []kv.Condition{table.IfRevision("b", 0), table.IfRevision("a", 0)},
		Then: []kv.Operation{table.Put("b", 2), table.Delete("a")},
	})
	require.ErrorIs(t, err, kv.ErrConflict)
	requireRecords(t, table, kv.Record[int]{Key: "a", Value: 1, Revision: revision})
}

func TestCommitSucceedsAfterLostResponse(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartFaultyBackend(t)
	table := kv.NewTable[int](metadatatest.OpenStore(t, backend, "node1").KV, "numbers")
	backend.Interceptors <- func(operation clientv3.Op) {
		_, err := backend.Backend.Client().Do(t.Context(), operation)
		require.NoError(t, err)
	}
	revision, err := table.CompareAndPut(t.Context(), "a", 0, 1)
	require.NoError(t, err)
	requireRecords(t, table, kv.Record[int]{Key: "a", Value: 1, Revision: revision})
}

func TestDelayedAttemptHasNoEffectAfterConflict(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartFaultyBackend(t)
	store := metadatatest.OpenStore(t, backend, "node1")
	table := kv.NewTable[int](store.KV, "numbers")
	metadatatest.CommitOperations(t, store, table.Put("a", 1))
	var delayed clientv3.Op
	backend.Interceptors <- func(operation clientv3.Op) { delayed = operation }
	_, err := table.CompareAndPut(t.Context(), "a", 0, 2)
	require.ErrorIs(t, err, kv.ErrConflict)

	metadatatest.CommitOperations(t, store, table.Delete("a"))
	_, err = backend.Client().Do(t.Context(), delayed)
	require.NoError(t, err)
	requireRecords(t, table)
}

func TestReopenedStoreCommits(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	for value := range 2 {
		store := metadatatest.OpenStore(t, backend, "node1")
		table := kv.NewTable[int](store.KV, "numbers")
		revision := metadatatest.CommitOperations(t, store, table.Put("a", value))
		requireRecords(t, table, kv.Record[int]{Key: "a", Value: value, Revision: revision})
		store.Close()
	}
}

func TestOversizedTransactionsFailWithoutRetry(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	_, err := kv.NewTable[string](store.KV, "texts").CompareAndPut(t.Context(), "a", 0, strings.Repeat("x", 2<<20))
	require.ErrorContains(t, err, "too large")
	require.NotErrorIs(t, err, kv.ErrUnavailable)
	_, err = store.KV.Commit(t.Context(), kv.Transaction{If: make([]kv.Condition, kv.MaxTransactionSize+1)})
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestListSpansPages(t *testing.T) {
	t.Parallel()
	const transactionCount = 90
	store := metadatatest.NewStore(t)
	table := kv.NewTable[int](store.KV, "numbers")
	var commits errgroup.Group
	commits.SetLimit(4) // The timeout of a transaction includes its wait for the others.
	for transactionIndex := range transactionCount {
		var transaction kv.Transaction
		for index := range kv.MaxTransactionSize {
			value := transactionIndex*kv.MaxTransactionSize + index
			key := fmt.Sprintf("%05d", value)
			transaction.If, transaction.Then = append(transaction.If, table.IfRevision(key, 0)), append(transaction.Then, table.Put(key, value))
		}
		commits.Go(func() error {
			_, err := store.KV.Commit(t.Context(), transaction)
			return err
		})
	}
	require.NoError(t, commits.Wait())
	records, _, err := table.List(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, records, transactionCount*kv.MaxTransactionSize)
	for index, record := range records {
		require.Equal(t, index, record.Value)
	}
}

func TestMirrorReachesRevisionsOfOtherTables(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	table, otherTable := kv.NewTable[int](store.KV, "numbers"), kv.NewTable[int](store.KV, "numbers2")
	mirror, err := kv.NewMirror(t.Context(), table)
	require.NoError(t, err)
	for value := range 20 {
		revision := metadatatest.CommitOperations(t, store, table.Put("a", value))
		require.NoError(t, mirror.WaitForRevision(t.Context(), metadatatest.CommitOperations(t, store, otherTable.Put("b", value))))
		require.Equal(t, []kv.Record[int]{{Key: "a", Value: value, Revision: revision}}, mirror.List())
	}
}

func TestMirrorReportsDifferencesAfterWatchFailure(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartFaultyBackend(t)
	watching := kv.New(t.Context(), backend, kv.Options{ClusterID: metadatatest.ClusterID, NodeName: "node1", Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(watching.Close)
	store, table := metadatatest.OpenStore(t, backend.Backend, "node2"), kv.NewTable[int](watching, "numbers")
	metadatatest.CommitOperations(t, store, table.Put("unchanged", 1), table.Put("deleted", 2))
	mirror, err := kv.NewMirror(t.Context(), table)
	require.NoError(t, err)
	var observed []kv.Record[int]
	mirror.Observe(func(record kv.Record[int]) { observed = append(observed, record) })
	require.Len(t, observed, 2)

	cancelWatch := <-backend.WatchCancels
	backend.IsWatchRefused.Store(true)
	cancelWatch()
	revision := metadatatest.CommitOperations(t, store, table.Put("added", 3), table.Delete("deleted"))
	require.NoError(t, mirror.Sync(t.Context()))
	require.Equal(t, []kv.Record[int]{{Key: "added", Value: 3, Revision: revision}, {Key: "deleted"}}, observed[2:])
	requireRecords(t, table, mirror.List()...)
}
