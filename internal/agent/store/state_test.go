package store

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeState(f *testing.F) {
	image := Image{Reference: "robot:stable", Version: [32]byte{1}, Manifest: [32]byte{2}, Sequence: 3}
	valid := newState()
	valid.setPointer(image)
	seed, err := json.Marshal(valid)
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(`{"format_version": 1, "pointers": null}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeState(data)
		if err != nil {
			return
		}
		decoded.setPointer(image)
		actual, err := decoded.resolveImage(image.Reference)
		require.NoError(t, err)
		require.Equal(t, image, actual)
	})
}
