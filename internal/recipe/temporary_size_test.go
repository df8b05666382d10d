package recipe_test

import (
	"bytes"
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
	require.EqualValues(t, fileSize/2, newDownload(t.Context(), t, built, registry).EstimateTemporarySize(t.Context(), registry, nil))
}
