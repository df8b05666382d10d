package durable

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

type testState struct {
	Name     string `json:"name,omitempty"`
	Sequence int    `json:"sequence,omitempty"`
}

func TestJSONStaysValidAndDetectsEveryBitFlipAndTruncation(t *testing.T) {
	for _, expected := range []testState{{}, {Name: "app", Sequence: 2}} {
		content, err := EncodeJSON(expected)
		require.NoError(t, err)
		var actual testState
		require.NoError(t, json.Unmarshal(content, &actual))
		require.NoError(t, DecodeJSON(content, &actual))
		require.Equal(t, expected, actual)

		for bitIndex := range 8 * len(content) {
			damaged := bytes.Clone(content)
			damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.ErrorIs(t, DecodeJSON(damaged, &actual), ErrDamaged, "bit %d", bitIndex)
			require.ErrorIs(t, DecodeJSON(content[:bitIndex/8], &actual), ErrDamaged, "size %d", bitIndex/8)
		}
	}
}

func TestReadDistinguishesAbsentDamagedAndUnreadableFiles(t *testing.T) {
	type format struct {
		write func(path string, state testState) error
		read  func(path string, state *testState) error
	}
	formats := map[string]format{
		"json": {
			func(path string, state testState) error { return WriteJSON(path, state, 0o600) },
			func(path string, state *testState) error { return ReadJSON(path, state) },
		},
		"binary": {
			func(path string, state testState) error {
				content, _ := json.Marshal(state)
				return WriteChecksummed(path, content, 0o600)
			},
			func(path string, state *testState) error {
				return ReadChecksummed(path, func(content []byte) error { return json.Unmarshal(content, state) })
			},
		},
	}
	for name, format := range formats {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "state")
			var actual testState
			require.ErrorIs(t, format.read(path, &actual), fs.ErrNotExist)

			err := format.read(filepath.Dir(path), &actual)
			require.Error(t, err)
			require.NotErrorIs(t, err, ErrDamaged)

			require.NoError(t, os.WriteFile(path, []byte(`{"sequence": 1}`), 0o600))
			require.NoError(t, format.read(path, &actual), "a file without a checksum")
			require.Equal(t, 1, actual.Sequence)

			require.NoError(t, format.write(path, testState{Name: "x", Sequence: 2}))
			require.NoError(t, format.read(path, &actual))
			require.Equal(t, 2, actual.Sequence)

			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"x"`), []byte(`"y"`), 1), 0o600))
			require.ErrorIs(t, format.read(path, &actual), ErrDamaged)
		})
	}
}

func TestWriteVerifiedStoresEverySizeAndLeavesOneFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	for _, size := range []int{0, 1, 512, directAlignment, directBufferSize, 2*directBufferSize + 1} {
		expected := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		require.NoError(t, WriteVerified(path, expected, 0o640))

		actual, err := ReadUncached(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "size %d", size)
	}

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func FuzzDecodeJSON(f *testing.F) {
	content, _ := EncodeJSON(testState{Name: "app"})
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := DecodeJSON(content, &testState{}); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}
