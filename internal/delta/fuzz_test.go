package delta_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta"
)

func listFuzzFiles(f *testing.F) [][]byte {
	amd64, arm64 := readPair(f, "amd64"), readPair(f, "arm64")
	return [][]byte{amd64.base, amd64.target, arm64.base, arm64.target, generateText(1, 50), generateText(2, 60), nil}
}

// applyEdits overwrites bytes of a copy of content. Each edit is a 16-bit offset and 4 bytes.
// Small inputs that edit large files keep the fuzzer fast.
func applyEdits(content, edits []byte) []byte {
	if len(content) == 0 {
		return edits
	}
	content = bytes.Clone(content)
	for edit := range slices.Chunk(edits[:len(edits)/6*6], 6) {
		copy(content[int(binary.LittleEndian.Uint16(edit))%len(content):], edit[2:])
	}
	return content
}

func FuzzRoundTrip(f *testing.F) {
	files := listFuzzFiles(f)
	for index := range uint8(len(files)) {
		f.Add(index, index+1, index, generateRandom(index, 600), generateRandom(index+1, 6000))
		f.Add(index, index, index, generateRandom(index, 12), generateRandom(index+1, 60))
	}
	f.Fuzz(func(t *testing.T, baseIndex, targetIndex, level uint8, baseEdits, targetEdits []byte) {
		base, target := applyEdits(files[int(baseIndex)%len(files)], baseEdits), applyEdits(files[int(targetIndex)%len(files)], targetEdits)
		pairs := []pair{{base, target}, {target, base}}
		requireDecodes(t, encodePairs(t, delta.Level(level%4), pairs...), pairs...)
	})
}

func FuzzDecode(f *testing.F) {
	files := listFuzzFiles(f)
	for index, base := range files {
		target := files[(index+1)%len(files)]
		f.Add(encodePairs(f, delta.Level(index%4), pair{base, target}), uint8(index), uint16(len(target)))
		// A file with few changes is coded as runs.
		edited := applyEdits(base, generateRandom(uint8(index), 12))
		f.Add(encodePairs(f, delta.Level(index%4), pair{base, edited}), uint8(index), uint16(len(edited)))
	}
	f.Fuzz(func(t *testing.T, stream []byte, baseIndex uint8, size uint16) {
		var output bytes.Buffer
		if decodeStream(t.Context(), &output, stream, files[int(baseIndex)%len(files)], int(size)) == nil {
			require.Equal(t, int(size), output.Len())
		}
		require.LessOrEqual(t, output.Len(), int(size))
	})
}
