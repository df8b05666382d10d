package kv_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func newBatchUpdater[V any](t testing.TB, store *metadata.Store) *kv.BatchUpdater[V] {
	mirror, err := kv.NewMirror(t.Context(), kv.NewTable[V](store.KV, "test"))
	require.NoError(t, err)
	return kv.NewBatchUpdater(mirror)
}

func increment(value int) int { return value + 1 }

func TestBatchedUpdatesOfTwoNodesEachApplyOnce(t *testing.T) {
	t.Parallel()
	const keyCount, updateCount = 300, 3000
	backend := metadatatest.StartBackend(t)
	store := metadatatest.OpenStore(t, backend, "first")
	updaters := []*kv.BatchUpdater[int]{newBatchUpdater[int](t, store), newBatchUpdater[int](t, metadatatest.OpenStore(t, backend, "second"))}

	var results sync.Map
	var group errgroup.Group
	for index := range updateCount {
		group.Go(func() error {
			key := fmt.Sprint(index % keyCount)
			value, err := updaters[index/keyCount%2].Update(t.Context(), key, increment)
			if _, isRepeated := results.LoadOrStore(fmt.Sprint(key, "=", value), true); isRepeated {
				return fmt.Errorf("two updates of key %s returned %d", key, value)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	records, revision, err := kv.NewTable[int](store.KV, "test").List(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, records, keyCount)
	for _, record := range records {
		require.Equal(t, updateCount/keyCount, record.Value)
	}
	require.Less(t, revision, int64(updateCount/4))
}

func TestOversizedUpdateFailsAlone(t *testing.T) {
	t.Parallel()
	updater := newBatchUpdater[string](t, metadatatest.NewStore(t))
	errs := make([]error, 50)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() {
			_, errs[index] = updater.Update(t.Context(), fmt.Sprint(index), func(string) string { return strings.Repeat("x", 1+index/49<<22) })
		})
	}
	group.Wait()
	require.Equal(t, make([]error, 49), errs[:49])
	require.Error(t, errs[49])
}

// BenchmarkUpdateOf2500Sites writes the record of each site of one node at once, as a release does.
func BenchmarkUpdateOf2500Sites(b *testing.B) {
	for _, isBatched := range []bool{false, true} {
		b.Run(fmt.Sprint("batched=", isBatched), func(b *testing.B) {
			store := metadatatest.NewStore(b)
			update := newBatchUpdater[int](b, store).Update
			if !isBatched {
				update = kv.NewTable[int](store.KV, "test").Update
			}

			for b.Loop() {
				var group errgroup.Group
				for index := range 2500 {
					group.Go(func() error {
						_, err := update(b.Context(), fmt.Sprint(index), increment)
						return err
					})
				}
				require.NoError(b, group.Wait())
			}
			revision, err := store.KV.ReadRevision(b.Context())
			require.NoError(b, err)
			b.ReportMetric(float64(revision)/float64(b.N), "writes/op")
		})
	}
}
