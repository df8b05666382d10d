package recipe_test

import (
	"bytes"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// Each repeat of a periodic file copies all that precedes it, so the last one reads about half of the file.
func TestTemporarySizeCoversRepeatsOfRepeats(t *testing.T) {
	t.Parallel()
	const fileSize = 2 << 20
	registry := &object.MemoryStore{}
	target := fileContents{"log": bytes.Repeat([]byte("log00000"), fileSize/8)}.storeImage(t, registry)
	built, err := recipe.Build(t.Context(), registry, target, nil, nil, bundle.SupportedCodecs())
	require.NoError(t, err)
	update := newDownload(t.Context(), t, built, registry)
	require.EqualValues(t, fileSize/2, update.EstimateTemporarySize(t.Context(), registry, nil, update.NeedsBundle))
}

func TestUpdateThatSavesSpaceQueuesNoBundleInAFile(t *testing.T) {
	t.Parallel()
	built, registry := buildRandomFiles(t, 4<<20)
	update := newDownload(t.Context(), t, built, registry)
	update.SpoolDirectory = t.TempDir() + "/absent"
	require.NotZero(t, update.EstimateTemporarySize(t.Context(), registry, nil, update.NeedsBundle))
	_, err := update.Apply(t.Context(), update.openBundle, registry, &object.MemoryStore{})
	require.ErrorIs(t, err, fs.ErrNotExist)

	update.SavesSpace = true
	require.Zero(t, update.EstimateTemporarySize(t.Context(), registry, nil, update.NeedsBundle))
	update.checkApply(t.Context(), t, built.Target)
}

func TestUpdateSkipsTheBundlesOfStoredFiles(t *testing.T) {
	t.Parallel()
	built, registry := buildRandomFiles(t, 4<<20, 3<<20)
	update, stored := newDownload(t.Context(), t, built, registry), built.Target.FindEntry("file-00000").Digest
	update.SkipStoredObjects(update.ListYieldedObjects(built.Target), func(digest object.Digest) bool { return digest == stored })
	for index := range update.bundles {
		if !update.NeedsBundle(index) {
			update.bundles[index] = nil
		}
	}
	require.Equal(t, []int64{3 << 20}, update.ListObjectSizes())
	require.Len(t, update.checkApply(t.Context(), t, built.Target), 1)
}
