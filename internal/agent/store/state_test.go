package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

func FuzzDecodeState(f *testing.F) {
	image := Image{Reference: "robot:stable", Version: [32]byte{1}, Manifest: [32]byte{2}, Sequence: 3}
	for _, held := range []HeldManifest{image.getHeldManifest(), {[32]byte{4}, [32]byte{5}}, {image.Version, [32]byte{5}}, {[32]byte{4}, image.Manifest}} {
		valid := newState()
		require.NoError(f, valid.setPointer(Image{Reference: image.Reference, Version: held.Version, Manifest: held.Manifest, Sequence: 2}))
		seed, err := durable.EncodeJSON(valid)
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Add([]byte(`{"format_version": 1, "pointers": null}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeState(data)
		if err != nil {
			return
		}
		// Another version, or another platform of the same one, stays active until an activation replaces it.
		expected := image
		if active := decoded.Pointers[image.Reference].Active; !active.Version.IsZero() && active.getHeldManifest() != image.getHeldManifest() {
			expected = active
		}
		if err := decoded.setPointer(image); err != nil {
			require.ErrorIs(t, err, ErrWithdrawn)
			return
		}
		require.Equal(t, image, decoded.Pointers[image.Reference].Current)
		actual, err := decoded.resolveImage(image.Reference)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
