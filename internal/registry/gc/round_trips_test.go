package gc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// readingRoots makes one read in each call, and records whether a second one would need no round trip to the Raft leader.
type readingRoots struct {
	store   *kv.Store
	isLocal []bool
}

func (r *readingRoots) ExpireRoots(ctx context.Context) error {
	_, err := r.store.ReadRevision(ctx)
	r.isLocal = append(r.isLocal, r.store.HasPassedBarrier(ctx))
	return err
}

func (r *readingRoots) ListRoots(ctx context.Context) (gc.Roots, error) {
	return gc.Roots{}, r.ExpireRoots(ctx)
}

func TestEachStepOfACollectionSharesOneLinearizableRead(t *testing.T) {
	f := newFixture(t, 1)
	f.deleteImage(f.pushImage(f.newImage(1)))
	provider := &readingRoots{store: f.Nodes[0].Metadata.KV}
	f.Nodes[0].Collector.AddRootProvider(provider)
	f.collectGarbage()
	require.Equal(t, []bool{true, true, true}, provider.isLocal, "the expiry, the first mark, and the mark after the condemnation")
}
