package container

import (
	"bytes"
	"compress/zlib"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

func TestExtendedFramingsNeedTheOption(t *testing.T) {
	t.Parallel()
	for name, build := range map[string]func(isEdited bool) []byte{
		"xz": func(isEdited bool) []byte {
			return archivetest.BuildXZ(t, map[bool][]byte{false: oldText, true: newText}[isEdited])
		},
		"bytecode": func(isEdited bool) []byte {
			file := archivetest.ReadGolden(t, "../../bytecode/testdata/python312.bytecode", nil)
			return bytes.Replace(file, []byte("heading"), []byte(map[bool]string{false: "heading", true: "bearing"}[isEdited]), 1)
		},
		"source map": func(isEdited bool) []byte { return archivetest.GenerateSourceMap(1000, isEdited) },
	} {
		base, target := build(false), build(true)
		require.True(t, expandFiles(t, base, target).IsExtended, name)
		if name != "xz" { // Deflate would store it.
			require.True(t, expandFiles(t, archivetest.BuildGzip(t, base), archivetest.BuildGzip(t, target)).IsExtended, name)
		}
		expansion, err := Expand(t.Context(), newInput(base), newInput(target), Options{MaxSize: testMaxSize})
		require.NoError(t, err)
		require.Nil(t, expansion, name)
	}
}

func TestZstdLevel9NeedsTheOption(t *testing.T) {
	t.Parallel()
	compress := func(plain []byte) []byte {
		command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "zstd"), "-9")
		command.Stdin = bytes.NewReader(append(plain, archivetest.GenerateText(3, 270_000)...))
		frame, err := command.Output()
		require.NoError(t, err)
		return frame
	}
	base, target := compress(slices.Clone(oldText)), compress(slices.Clone(newText))
	require.Less(t, len(expandFiles(t, base, target).Record), 200)
	expansion, err := Expand(t.Context(), newInput(base), newInput(target), Options{MaxSize: testMaxSize})
	require.NoError(t, err)
	require.False(t, expansion.IsExtended)
}

func TestOnlyChangedXZBlocksAreExpanded(t *testing.T) {
	t.Parallel()
	build := func(text []byte) []byte {
		return archivetest.BuildXZ(t, slices.Concat(sharedText, text), "--block-size=1000")
	}
	edited := slices.Clone(oldText)
	edited[1500]++
	expansion := expandFiles(t, build(oldText), build(edited))
	require.True(t, bytes.Contains(expansion.Target, edited[1000:2000]))
	require.False(t, bytes.Contains(expansion.Target, sharedText))
	require.Nil(t, expandFiles(t, nil, build(edited)), "without a base")
}

func TestXZFileIsCutBetweenBlocks(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 400_000)
	base, target := archivetest.BuildXZ(t, text, "-0", "--block-size=70000"), archivetest.BuildXZ(t, text[1:], "-0", "--block-size=70000")
	baseIndex, err := BuildIndex(t.Context(), bytes.NewReader(base), int64(len(base)), t.TempDir())
	require.NoError(t, err)
	index, err := BuildIndex(t.Context(), bytes.NewReader(target), int64(len(target)), t.TempDir())
	require.NoError(t, err)

	pieces, plainSize := Split(baseIndex, index, 220_000, 400_000), 0
	require.Greater(t, len(pieces), 2)
	for _, piece := range pieces {
		baseInput := Input{File: bytes.NewReader(base), Offset: piece.BaseOffset, Length: piece.BaseLength, Index: baseIndex}
		targetInput := Input{File: bytes.NewReader(target), Offset: piece.TargetOffset, Length: piece.TargetLength, Index: index}
		expansion, err := Expand(t.Context(), baseInput, targetInput, Options{MaxSize: testMaxSize, IsExtended: true})
		require.NoError(t, err)
		requireDecodes(t, expansion, baseInput, target[piece.TargetOffset:][:piece.TargetLength])
		plainSize += len(expansion.Target)
	}
	require.InDelta(t, len(text), plainSize, 100)
}

func TestAllBlocksOfAChangedExecutableAreExpanded(t *testing.T) {
	t.Parallel()
	build := func(file []byte) (image []byte) {
		for block := range slices.Chunk(file, 8<<10) {
			image = append(image, archivetest.Compress(t, zlib.NewWriterLevel, 6, block)...)
		}
		return image
	}
	program := archivetest.ReadExecutable(t, "arm64.base")
	edited := slices.Clone(program)
	edited[10_000]++
	expansion := expandFiles(t, build(program), build(edited))

	joined := expansion.Target
	for _, separator := range slices.Backward(expansion.Separators) {
		joined = slices.Delete(joined, separator.Start, separator.End)
	}
	require.True(t, bytes.Contains(joined, edited))
}
