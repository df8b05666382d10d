package metadata_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// faultyBackend lets a test fail single transactions and watches.
type faultyBackend struct {
	metadata.Backend
	client *clientv3.Client
	// Each queued function receives one transaction, whose sender then gets a timeout.
	interceptors chan func(clientv3.Op)
	// Each watch queues the function that cancels it.
	watchCancels   chan context.CancelFunc
	isWatchRefused atomic.Bool
}

type faultyKV struct {
	clientv3.KV
	backend *faultyBackend
}

type faultyWatcher struct {
	clientv3.Watcher
	backend *faultyBackend
}

func startFaultyBackend(t *testing.T) *faultyBackend {
	backend := &faultyBackend{
		Backend: metadatatest.StartBackend(t), client: clientv3.NewCtxClient(t.Context()),
		interceptors: make(chan func(clientv3.Op), 1), watchCancels: make(chan context.CancelFunc, 100),
	}
	backend.client.KV = faultyKV{backend.Backend.Client().KV, backend}
	backend.client.Watcher = faultyWatcher{backend.Backend.Client().Watcher, backend}
	return backend
}

func (b *faultyBackend) Client() *clientv3.Client { return b.client }

func (k faultyKV) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if operation.IsTxn() && len(k.backend.interceptors) > 0 {
		(<-k.backend.interceptors)(operation)
		return clientv3.OpResponse{}, context.DeadlineExceeded
	}
	return k.KV.Do(ctx, operation)
}

func (w faultyWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	ctx, cancel := context.WithCancel(ctx)
	if w.backend.isWatchRefused.Load() {
		cancel()
	} else {
		w.backend.watchCancels <- cancel
	}
	return w.Watcher.Watch(ctx, key, options...)
}

func commitOperations(t *testing.T, store *metadata.Store, operations ...metadata.Operation) int64 {
	t.Helper()
	revision, err := store.Commit(t.Context(), metadata.Transaction{Then: operations})
	require.NoError(t, err)
	return revision
}

func requireRecords(t *testing.T, table *metadata.Table[int], expected ...metadata.Record[int]) {
	t.Helper()
	actual, _, err := table.List(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFalseConditionWritesNothing(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	table := metadata.NewTable[int](store, "numbers")
	revision := commitOperations(t, store, table.Put("a", 1))
	_, err := store.Commit(t.Context(), metadata.Transaction{
		If:   []metadata.Condition{table.IfRevision("b", 0), table.IfRevision("a", 0)},
		Then: []metadata.Operation{table.Put("b", 2), table.Delete("a")},
	})
	require.ErrorIs(t, err, metadata.ErrConflict)
	requireRecords(t, table, metadata.Record[int]{Key: "a", Value: 1, Revision: revision})
}

func TestCommitSucceedsAfterLostResponse(t *testing.T) {
	t.Parallel()
	backend := startFaultyBackend(t)
	table := metadata.NewTable[int](metadatatest.OpenStore(t, backend, "node1"), "numbers")
	backend.interceptors <- func(operation clientv3.Op) {
		_, err := backend.Backend.Client().Do(t.Context(), operation)
		require.NoError(t, err)
	}
	revision, err := table.CompareAndPut(t.Context(), "a", 0, 1)
	require.NoError(t, err)
	requireRecords(t, table, metadata.Record[int]{Key: "a", Value: 1, Revision: revision})
}

func TestDelayedAttemptHasNoEffectAfterConflict(t *testing.T) {
	t.Parallel()
	backend := startFaultyBackend(t)
	store := metadatatest.OpenStore(t, backend, "node1")
	table := metadata.NewTable[int](store, "numbers")
	commitOperations(t, store, table.Put("a", 1))
	var delayed clientv3.Op
	backend.interceptors <- func(operation clientv3.Op) { delayed = operation }
	_, err := table.CompareAndPut(t.Context(), "a", 0, 2)
	require.ErrorIs(t, err, metadata.ErrConflict)

	commitOperations(t, store, table.Delete("a"))
	_, err = backend.Client().Do(t.Context(), delayed)
	require.NoError(t, err)
	requireRecords(t, table)
}

func TestReopenedStoreCommits(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	for value := range 2 {
		store := metadatatest.OpenStore(t, backend, "node1")
		table := metadata.NewTable[int](store, "numbers")
		revision := commitOperations(t, store, table.Put("a", value))
		requireRecords(t, table, metadata.Record[int]{Key: "a", Value: value, Revision: revision})
		store.Close()
	}
}

func TestOversizedTransactionsFailWithoutRetry(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	_, err := metadata.NewTable[string](store, "texts").CompareAndPut(t.Context(), "a", 0, strings.Repeat("x", 2<<20))
	require.ErrorContains(t, err, "too large")
	require.NotErrorIs(t, err, metadata.ErrUnavailable)
	_, err = store.Commit(t.Context(), metadata.Transaction{If: make([]metadata.Condition, metadata.MaxTransactionSize+1)})
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestListSpansPages(t *testing.T) {
	t.Parallel()
	const transactionCount = 90
	store := metadatatest.NewStore(t)
	table := metadata.NewTable[int](store, "numbers")
	var commits errgroup.Group
	commits.SetLimit(4) // The timeout of a transaction includes its wait for the others.
	for transactionIndex := range transactionCount {
		var transaction metadata.Transaction
		for index := range metadata.MaxTransactionSize {
			value := transactionIndex*metadata.MaxTransactionSize + index
			key := fmt.Sprintf("%05d", value)
			transaction.If, transaction.Then = append(transaction.If, table.IfRevision(key, 0)), append(transaction.Then, table.Put(key, value))
		}
		commits.Go(func() error {
			_, err := store.Commit(t.Context(), transaction)
			return err
		})
	}
	require.NoError(t, commits.Wait())
	records, _, err := table.List(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, records, transactionCount*metadata.MaxTransactionSize)
	for index, record := range records {
		require.Equal(t, index, record.Value)
	}
}

func TestMirrorReachesRevisionsOfOtherTables(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	table, otherTable := metadata.NewTable[int](store, "numbers"), metadata.NewTable[int](store, "numbers2")
	mirror, err := metadata.NewMirror(t.Context(), table)
	require.NoError(t, err)
	for value := range 20 {
		revision := commitOperations(t, store, table.Put("a", value))
		require.NoError(t, mirror.WaitForRevision(t.Context(), commitOperations(t, store, otherTable.Put("b", value))))
		require.Equal(t, []metadata.Record[int]{{Key: "a", Value: value, Revision: revision}}, mirror.List())
	}
}

func TestMirrorReportsDifferencesAfterWatchFailure(t *testing.T) {
	t.Parallel()
	backend := startFaultyBackend(t)
	store := metadatatest.OpenStore(t, backend, "node1")
	table := metadata.NewTable[int](store, "numbers")
	commitOperations(t, store, table.Put("unchanged", 1), table.Put("deleted", 2))
	mirror, err := metadata.NewMirror(t.Context(), table)
	require.NoError(t, err)
	var observed []metadata.Record[int]
	mirror.Observe(func(record metadata.Record[int]) { observed = append(observed, record) })
	require.Len(t, observed, 2)

	const mirrorCount = 7 // The store mirrors tags, tokens, robots, revoked names, restores and counters.
	require.Eventually(t, func() bool { return len(backend.watchCancels) == mirrorCount }, time.Minute, time.Millisecond)
	backend.isWatchRefused.Store(true)
	for range mirrorCount {
		(<-backend.watchCancels)()
	}
	revision := commitOperations(t, store, table.Put("added", 3), table.Delete("deleted"))
	require.NoError(t, mirror.Sync(t.Context()))
	require.Equal(t, []metadata.Record[int]{{Key: "added", Value: 3, Revision: revision}, {Key: "deleted"}}, observed[2:])
	requireRecords(t, table, mirror.List()...)
}
