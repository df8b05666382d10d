package recipe_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func storeChunked(t testing.TB, cache *manifest.ChunkCache, registry *object.MemoryStore, image *manifest.Manifest) *manifest.Chunked {
	root, err := manifest.Store(t.Context(), registry, image)
	require.NoError(t, err)
	loaded, err := cache.Load(t.Context(), root)
	require.NoError(t, err)
	return loaded
}

func TestPlanningByChunkEqualsPlanningByManifest(t *testing.T) {
	t.Parallel()
	f := newSubsetFixture(t, 8000)
	cache := manifest.NewChunkCache(&f.registry)
	rapid.Check(t, func(draws *rapid.T) {
		target, bases := f.drawTarget(draws), []*manifest.Manifest{f.drawTarget(draws), f.base}
		chunkedTarget := storeChunked(t, cache, &f.registry, target)
		require.Equal(draws, target.Entries[len(target.Entries)-1], chunkedTarget.Flatten().Entries[len(target.Entries)-1])

		var chunkedBases []*manifest.Chunked
		for index, base := range bases {
			chunkedBases = append(chunkedBases, storeChunked(t, cache, &f.registry, base))
			require.Equal(draws, fmt.Sprint(recipe.Compare(target, base)), fmt.Sprint(recipe.CompareChunks(chunkedTarget, chunkedBases[index])))
		}

		expected, err := buildRecipe(t, &f.registry, target, bases...).EncodeSubsets(t.Context())
		require.NoError(draws, err)
		actual, err := recipe.BuildFromChunks(t.Context(), &f.registry, chunkedTarget, chunkedBases, nil, bundle.SupportedCodecs())
		require.NoError(draws, err)
		require.Equal(draws, expected, actual.Content)
	})
}

// BenchmarkPlanOneFileFromEightBases loads a new version, compares it with 8 earlier ones and builds its recipe.
func BenchmarkPlanOneFileFromEightBases(b *testing.B) {
	// A subset includes whole hardlink groups, and a group in every package joins most chunks of this image.
	image := manifesttest.GenerateImage(b, 180_000)
	b.Run("900 hardlink groups", func(b *testing.B) { benchmarkPlanning(b, image) })
	b.Run("no hardlinks", func(b *testing.B) {
		benchmarkPlanning(b, manifesttest.EditEntries(b, image, func(_ int, entry *manifest.Entry) { entry.HardlinkGroup = "" }))
	})
}

func benchmarkPlanning(b *testing.B, image *manifest.Manifest) {
	registry := &object.MemoryStore{}
	cache, buildNumber := manifest.NewChunkCache(registry), 0
	storeNextBuild := func() object.Digest {
		buildNumber++
		isEdited := false
		image = manifesttest.EditEntries(b, image, func(index int, entry *manifest.Entry) {
			if index >= buildNumber*19_997%180_000 && entry.HasObject() && !isEdited {
				*entry, isEdited = manifesttest.NewFile(entry.Path, registry.Add(fmt.Append(nil, buildNumber))), true
			}
		})
		root, err := manifest.Store(b.Context(), registry, image)
		require.NoError(b, err)
		return root
	}
	var bases []*manifest.Chunked
	for range 8 {
		base, err := cache.Load(b.Context(), storeNextBuild())
		require.NoError(b, err)
		bases = append(bases, base)
	}

	for b.Loop() {
		b.StopTimer()
		root := storeNextBuild()
		b.StartTimer()

		target, err := cache.Load(b.Context(), root)
		require.NoError(b, err)
		var comparisons []*recipe.Comparison
		var selected []*manifest.Chunked
		for _, base := range bases {
			comparisons = append(comparisons, recipe.CompareChunks(target, base))
		}
		for _, index := range recipe.SelectBases(comparisons) {
			selected = append(selected, bases[index])
		}
		_, err = recipe.BuildFromChunks(b.Context(), registry, target, selected, nil, bundle.SupportedCodecs())
		require.NoError(b, err)
		bases = append(bases[1:], target)
	}
}
