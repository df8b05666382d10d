package container

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

func TestPNGFileIsCutBetweenBlocks(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 600_000)
	for _, chunkSize := range []int{13, 8192, 1 << 20} {
		base, target := buildPNG(t, text, chunkSize+1), buildPNG(t, text[1:], chunkSize)
		baseIndex, err := BuildIndex(t.Context(), bytes.NewReader(base), int64(len(base)), t.TempDir())
		require.NoError(t, err)
		index, err := BuildIndex(t.Context(), bytes.NewReader(target), int64(len(target)), t.TempDir())
		require.NoError(t, err)
		var visited []byte
		require.NoError(t, index.ListStreams()[0].VisitPlain(t.Context(), bytes.NewReader(target), "", func(_ int64, plain []byte) { visited = append(visited, plain...) }))
		require.True(t, bytes.Equal(text[1:], visited))

		pieces := Split(baseIndex, index, 250_000, 400_000)
		require.Greater(t, len(pieces), 2)
		for _, piece := range pieces {
			baseInput := Input{File: bytes.NewReader(base), Offset: piece.BaseOffset, Length: piece.BaseLength, Index: baseIndex}
			targetInput := Input{File: bytes.NewReader(target), Offset: piece.TargetOffset, Length: piece.TargetLength, Index: index}
			expansion, err := Expand(t.Context(), baseInput, targetInput, Options{MaxSize: testMaxSize, HasImageRanges: true})
			require.NoError(t, err)
			require.GreaterOrEqual(t, int64(len(expansion.Target)), piece.ExpandedSize)
			baseInput.Index = nil
			requireDecodes(t, expansion, baseInput, target[piece.TargetOffset:][:piece.TargetLength])
		}
	}
}

// expandImageRange returns the expansion of two whole PNG files as ranges.
func expandImageRange(t testing.TB, base, target []byte) *Expansion {
	inputs := [...]Input{newInput(base), newInput(target)}
	for side := range inputs {
		var err error
		inputs[side].Index, err = BuildIndex(t.Context(), inputs[side].File, inputs[side].Length, "")
		require.NoError(t, err)
	}
	expansion, err := Expand(t.Context(), inputs[0], inputs[1], Options{MaxSize: testMaxSize, HasImageRanges: true})
	require.NoError(t, err)
	require.True(t, isImageRangeRecord(expansion.Record))
	return expansion
}

func TestGoldenImageRange(t *testing.T) {
	t.Parallel()
	base := archivetest.ReadGolden(t, "image-range.base", func() []byte { return buildPNG(t, oldText[:3000], 200) })
	target := archivetest.ReadGolden(t, "image-range.target", func() []byte { return buildPNG(t, slices.Concat([]byte("edit"), oldText[:3000]), 256) })
	expansion := expandImageRange(t, base, target)
	expansion.Record = archivetest.ReadGolden(t, "image-range.record", func() []byte { return expansion.Record })
	expansion.Base = archivetest.ReadGolden(t, "image-range.expanded-base", func() []byte { return expansion.Base })
	expansion.Target = archivetest.ReadGolden(t, "image-range.expanded", func() []byte { return expansion.Target })
	requireDecodes(t, expansion, newInput(base), target)
}
