package recipe_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// The file is larger than a window, and a first pull of it is deferred.
func TestRecipeYieldsOnlyWhatFollowsAPrefix(t *testing.T) {
	t.Parallel()
	const size = 17 << 20
	registry := &object.MemoryStore{}
	content := slices.Concat([]byte("\x7fELF"), archivetest.GenerateNoise(1, size-4))
	target := fileContents{"a": {1}, "program": content, "z": {2}}.storeImage(t, registry)
	held := fileContents{"readme.txt": {3}}.storeImage(t, registry)

	for name, bases := range map[string][]*manifest.Manifest{"first pull": nil, "update": {held}} {
		for _, length := range []int64{100_000, size - 1} {
			inputs := recipe.Inputs{Manifests: []*manifest.Manifest{target}, Lengths: map[object.Digest]int64{object.ComputeDigest(content): length}}
			built, used, err := recipe.BuildWithInputs(t.Context(), registry, target, bases, nil, nil, inputs, bundle.SupportedCodecs())
			require.NoError(t, err, name)
			require.Equal(t, []recipe.Input{{Object: object.ComputeInfo(content[:length]), File: object.ComputeDigest(content)}}, used, name)

			encoded, err := built.Encode()
			require.NoError(t, err, name)
			update, err := recipe.Decode(encoded, object.Digest{}, built.Bases)
			require.NoError(t, err, name)
			var contentSize int64
			for index := range update.BundleCount() {
				contentSize += update.GetSpec(index).RemoveCopies().DecodedSize()
			}
			require.Equal(t, size-length+2, contentSize, name)
		}
	}
}
