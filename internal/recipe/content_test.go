package recipe_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
)

// newSplitFileDownload returns an update whose only file has repeats, and several bundles.
func newSplitFileDownload(t *testing.T) *download {
	registry, repeated := &object.MemoryStore{}, archivetest.GenerateNoise(1, 600<<10)
	files := fileContents{"file": slices.Concat(repeated, archivetest.GenerateNoise(2, 2<<20), repeated, archivetest.GenerateNoise(3, 1<<20))}
	update := newDownload(t.Context(), t, buildRecipe(t, registry, files.storeImage(t, registry)), registry)
	require.Greater(t, update.BundleCount(), 2)
	return update
}

func TestBundlesOfOneFileAreDecodedConcurrently(t *testing.T) {
	t.Parallel()
	update := newSplitFileDownload(t)
	var opened sync.WaitGroup
	opened.Add(3)

	_, err := update.Apply(t.Context(), func(ctx context.Context, index int) (io.ReadCloser, error) {
		if index < 3 {
			opened.Done()
			opened.Wait()
		}
		return update.openBundle(ctx, index)
	}, nil, &object.MemoryStore{})
	require.NoError(t, err)
}

func TestContentFromAnotherRobotReplacesDecoding(t *testing.T) {
	t.Parallel()
	update := newSplitFileDownload(t)
	update.ObtainContent = func(ctx context.Context, index int, _ func(io.Writer) error) (io.ReadCloser, error) {
		var content bytes.Buffer
		err := update.DecodeContent(ctx, &content, index, update.openBundle, nil)
		return io.NopCloser(&content), err
	}

	_, err := update.Apply(t.Context(), func(ctx context.Context, index int) (io.ReadCloser, error) {
		require.Len(t, update.bundles[index], 1, "only a bundle of copies is opened")
		return update.openBundle(ctx, index)
	}, nil, &object.MemoryStore{})
	require.NoError(t, err)
	require.False(t, update.HasSiblingBase(update.BundleCount()-1))
}

func readExecutablePair(t *testing.T) (base, target []byte) {
	base, err := os.ReadFile("../delta/testdata/amd64.base")
	require.NoError(t, err)
	target, err = os.ReadFile("../delta/testdata/amd64.target")
	require.NoError(t, err)
	return base, target
}

func TestLargeExecutableKeepsItsModel(t *testing.T) {
	t.Parallel()
	registry, padding := &object.MemoryStore{}, make([]byte, 33<<20)
	base, target := readExecutablePair(t)
	smallSize := measureDownload(t, buildRecipe(t, registry, fileContents{"a": target}.storeImage(t, registry), fileContents{"a": base}.storeImage(t, registry)), registry)

	built := buildRecipe(t, registry, fileContents{"a": slices.Concat(target, padding)}.storeImage(t, registry),
		fileContents{"a": slices.Concat(base, padding)}.storeImage(t, registry))
	require.Equal(t, bundle.KindExecutable, built.Bundles[0].Items[0].Kind)
	require.Less(t, measureDownload(t, built, registry), smallSize*5/4)
}

func TestExecutableUsesSeveralBases(t *testing.T) {
	t.Parallel()
	registry, removed, added := &object.MemoryStore{}, archivetest.GenerateNoise(1, 300<<10), archivetest.GenerateNoise(2, 300<<10)
	base, target := readExecutablePair(t)
	kept := archivetest.GenerateNoise(3, 300<<10)

	built := buildRecipe(t, registry, fileContents{"a": added, "program": slices.Concat(target, kept, removed, added)}.storeImage(t, registry),
		fileContents{"program": slices.Concat(base, kept), "plugin": removed}.storeImage(t, registry))
	require.Len(t, built.Bundles[len(built.Bundles)-1].OtherBases, 2)
	require.Less(t, measureDownload(t, built, registry), len(added)+20<<10)
}

func TestLargeExecutableWithoutABaseIsModelledInWindows(t *testing.T) {
	t.Parallel()
	registry := &object.MemoryStore{}
	_, program := readExecutablePair(t)
	built := buildRecipe(t, registry, fileContents{"a": slices.Concat(program, archivetest.GenerateNoise(1, 17<<20))}.storeImage(t, registry))
	require.Len(t, built.Bundles, 2)

	best := measureDownload(t, built, registry)
	for index, spec := range built.Bundles {
		require.True(t, spec.IsExecutable())
		built.Bundles[index] = spec.SelectQuick()
	}
	require.Less(t, best, measureDownload(t, built, registry))
}

func TestApplyDecodesLaterBundlesWhileEarlierOnesAreNotReady(t *testing.T) {
	t.Parallel()
	const fileCount, delayedCount = 8, 5
	built, registry := buildRandomFiles(t, slices.Repeat([]int{1000}, fileCount)...)
	items := built.Bundles[0].Items
	built.Bundles = nil
	for _, item := range items {
		built.Bundles = append(built.Bundles, bundle.Spec{Items: []bundle.Item{item}})
	}

	update := newDownload(t.Context(), t, built, registry) // Other tests reuse its zstd encoders, whose channels must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		arrived, robot := make(chan struct{}), &object.MemoryStore{}
		update.WaitForBundles = func(_ context.Context, firstIndex, _ int) error {
			if firstIndex < delayedCount {
				<-arrived
			}
			return nil
		}
		go func() {
			_, err := update.Apply(t.Context(), update.openBundle, nil, robot)
			assert.NoError(t, err)
		}()
		synctest.Wait()
		for index, item := range items {
			_, err := robot.OpenObject(t.Context(), item.Target.Digest)
			assert.Equal(t, index >= delayedCount, err == nil, "file %d", index)
		}
		close(arrived)
		synctest.Wait()
	})
}
