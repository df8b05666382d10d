package kv_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// concurrencyBackend records the highest number of concurrent linearizable reads.
type concurrencyBackend struct {
	kv.Backend
	clientv3.KV
	mutex                         sync.Mutex
	runningCount, maxRunningCount int
}

func (b *concurrencyBackend) Client() *clientv3.Client {
	return &clientv3.Client{KV: b, Watcher: b.Backend.Client().Watcher}
}

func (b *concurrencyBackend) addRunning(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningCount += count
	b.maxRunningCount = max(b.maxRunningCount, b.runningCount)
}

func (b *concurrencyBackend) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if operation.IsGet() && !operation.IsSerializable() {
		b.addRunning(1)
		defer b.addRunning(-1)
	}
	return b.Backend.Client().Do(ctx, operation)
}

func TestBurstOfReadsIsBoundedAndMissesNoEarlierWrite(t *testing.T) {
	t.Parallel()
	backend := &concurrencyBackend{Backend: metadatatest.StartBackend(t)}
	table, otherNodeTable := kv.NewTable[int64](openBareStore(t, backend, "reader"), "numbers"), kv.NewTable[int64](openBareStore(t, backend.Backend, "writer"), "numbers")
	var written atomic.Int64
	var readers sync.WaitGroup
	for range 10 {
		for range 200 {
			readers.Go(func() {
				expected := written.Load()
				record, err := table.Get(t.Context(), "key")
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, record.Value, expected)
			})
		}
		_, err := otherNodeTable.Update(t.Context(), "key", func(value int64) int64 { return value + 1 })
		require.NoError(t, err)
		written.Add(1)
	}
	readers.Wait()
	require.LessOrEqual(t, backend.maxRunningCount, 33)
}

// BenchmarkReadBurst has the reads of 10,000 sites that receive one of 100 plans with 4 bundles.
func BenchmarkReadBurst(b *testing.B) {
	table := kv.NewTable[int](openBareStore(b, metadatatest.StartBackend(b), "reader"), "numbers")
	for b.Loop() {
		var readers sync.WaitGroup
		for index := range 40_000 {
			readers.Go(func() {
				_, err := table.Get(b.Context(), strconv.Itoa(index%400))
				assert.NoError(b, err)
			})
		}
		readers.Wait()
	}
}

// BenchmarkRevisionWaiters has 10,000 callers wait for a mirror during 50 writes to its table.
func BenchmarkRevisionWaiters(b *testing.B) {
	table := kv.NewTable[int](openBareStore(b, metadatatest.StartBackend(b), "reader"), "numbers")
	mirror, err := kv.NewMirror(b.Context(), table)
	require.NoError(b, err)
	for b.Loop() {
		var waiters sync.WaitGroup
		revision := mirror.Revision() + 50
		for range 10_000 {
			waiters.Go(func() { assert.NoError(b, mirror.WaitForRevision(b.Context(), revision)) })
		}
		for range 50 {
			_, err := table.Update(b.Context(), "key", func(value int) int { return value + 1 })
			require.NoError(b, err)
		}
		waiters.Wait()
	}
}

// blockingBackend blocks the next linearizable read after shouldBlock is set, until testContext ends.
type blockingBackend struct {
	concurrencyBackend
	shouldBlock atomic.Bool
	hasBlocked  chan struct{}
	testContext context.Context
}

func (b *blockingBackend) Client() *clientv3.Client {
	return &clientv3.Client{KV: b, Watcher: b.Backend.Client().Watcher}
}

func (b *blockingBackend) Do(ctx context.Context, operation clientv3.Op) (clientv3.OpResponse, error) {
	if operation.IsGet() && b.shouldBlock.CompareAndSwap(true, false) {
		close(b.hasBlocked)
		<-b.testContext.Done()
	}
	return b.concurrencyBackend.Do(ctx, operation)
}

func TestSyncWaitsForNoEarlierReadAndABurstIsBounded(t *testing.T) {
	t.Parallel()
	backend := &blockingBackend{hasBlocked: make(chan struct{}), testContext: t.Context()}
	backend.Backend = metadatatest.StartBackend(t)
	mirror, err := kv.NewMirror(t.Context(), kv.NewTable[int64](openBareStore(t, backend, "reader"), "numbers"))
	require.NoError(t, err)

	backend.shouldBlock.Store(true)
	go func() { _ = mirror.Sync(t.Context()) }()
	<-backend.hasBlocked
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, mirror.Sync(ctx))

	var syncs sync.WaitGroup
	for range 1000 {
		syncs.Go(func() { assert.NoError(t, mirror.Sync(ctx)) })
	}
	syncs.Wait()
	require.LessOrEqual(t, backend.maxRunningCount, 33)
}
