package recipe_test

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

type countingStore struct {
	object.MemoryStore
	objectCount atomic.Int64
}

func (s *countingStore) PutObject(ctx context.Context, content io.Reader) (object.Info, error) {
	info, err := s.MemoryStore.PutObject(ctx, content)
	if err == nil {
		s.objectCount.Add(1)
	}
	return info, err
}

func TestApplyStoresTheFilesOfBundlesWithIntactBases(t *testing.T) {
	t.Parallel()
	built, registry := buildWithBaseRange(t)
	items := built.Bundles[0].Items
	// The middle file spans three bundles, and only the second of them has a base.
	pieces := slices.Repeat(items[1:2], 3)
	pieces[0].Target.Length = 5
	pieces[1].Target.Offset, pieces[1].Target.Length, pieces[1].Base = 5, 5, bundle.Base{Digest: items[0].Base.Digest, Extents: []bundle.Extent{{Length: 5}}}
	pieces[1].Kind = bundle.KindCopied
	pieces[2].Target.Offset, pieces[2].Target.Length = 10, 10
	items[0].Base, items[2].Base = bundle.Base{}, bundle.Base{}
	built.Bundles = []bundle.Spec{{Items: []bundle.Item{items[0], pieces[0]}}, {Items: pieces[1:2]}, {Items: []bundle.Item{pieces[2], items[2]}}}

	download, robot := newDownload(t.Context(), t, built, registry), &countingStore{}
	_, err := download.Apply(t.Context(), download.openBundle, &object.MemoryStore{}, robot)
	require.ErrorIs(t, err, object.ErrNotFound)
	require.EqualValues(t, 2, robot.objectCount.Load())
	for _, item := range []bundle.Item{items[0], items[2]} {
		_, err := object.ReadAll(t.Context(), robot, item.Target.Digest, item.TargetSize)
		require.NoError(t, err)
	}
}

func TestContentOnlyRecipeAvoidsLostBases(t *testing.T) {
	t.Parallel()
	const shardSize = 1 << 20
	registry, content := &object.MemoryStore{}, archivetest.GenerateNoise(1, 3*shardSize)
	shards := splitContent(content, shardSize)
	target, bases := fileContents{"map": content}.storeImage(t, registry), []*manifest.Manifest{shards.storeImage(t, registry)}
	lost := object.ComputeInfo(shards["shard-1"])
	built, err := recipe.BuildContentOnly(t.Context(), registry, target, bases, nil, map[object.Digest]bool{lost.Digest: true}, bundle.SupportedCodecs())
	require.NoError(t, err)
	require.NotContains(t, newDownload(t.Context(), t, built, registry).BaseObjects(), lost)
	require.Less(t, measureDownload(t, built, registry), shardSize*105/100)
}
