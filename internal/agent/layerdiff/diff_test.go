package layerdiff_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
)

// The mounts of package rootfs and the imports of lab/runtimes check that layers show the right tree.
func TestLayerHasOnlyChangesAndTheirAncestors(t *testing.T) {
	t.Parallel()
	lower := layerdiff.NewTree(storetest.NewImage("a/b/kept", "a/b/removed", "c/d/removed", "e/replaced", "f/kept").BuildManifest(t))
	upper := layerdiff.NewTree(storetest.NewImage("a/b/kept", "e", "f/kept", "g/added").BuildManifest(t))
	index, err := layerdiff.DecodeIndex(lower.Index.Encode())
	require.NoError(t, err)

	var paths []string
	for _, entry := range upper.ComputeLayer(index) {
		if layerdiff.IsWhiteout(entry) {
			entry.Path = "-" + entry.Path
		}
		paths = append(paths, entry.Path)
	}
	require.Equal(t, []string{".", "a", "a/b", "-a/b/removed", "-c", "e", "g", "g/added"}, paths)
}

func FuzzDecodeIndex(f *testing.F) {
	encoded := layerdiff.NewTree(storetest.NewImage("a/b", "c").BuildManifest(f)).Index.Encode()
	f.Add(encoded[:len(encoded)-len(object.Digest{})])
	f.Fuzz(func(t *testing.T, body []byte) {
		digest := object.ComputeDigest(body)
		data := slices.Concat(body, digest[:])
		if index, err := layerdiff.DecodeIndex(data); err == nil {
			decoded, err := layerdiff.DecodeIndex(index.Encode())
			require.NoError(t, err)
			require.Equal(t, index, decoded)
		}

		data[len(body)/2] ^= 1
		_, err := layerdiff.DecodeIndex(data)
		require.Error(t, err)
	})
}
