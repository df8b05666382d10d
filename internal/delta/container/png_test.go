package container

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

func appendChunk(file []byte, chunkType string, content []byte) []byte {
	typed := append([]byte(chunkType), content...)
	return binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint32(file, uint32(len(content))), typed...), crc32.ChecksumIEEE(typed))
}

func buildPNG(t testing.TB, rows []byte, chunkSize int) []byte {
	file := appendChunk([]byte(pngSignature), "IHDR", make([]byte, 13))
	for content := range slices.Chunk(archivetest.Compress(t, zlib.NewWriterLevel, 6, rows), chunkSize) {
		file = appendChunk(file, pngDataType, content)
	}
	return appendChunk(file, "IEND", nil)
}

func TestExposesStreamAcrossPNGChunks(t *testing.T) {
	t.Parallel()
	for _, chunkSize := range []int{8, 100, 1 << 20} {
		target := buildPNG(t, newText, chunkSize)
		target[len(target)-13]++ // The last checksum is wrong.
		expansion := expandFiles(t, buildPNG(t, oldText, 256), target)
		require.True(t, bytes.Contains(expansion.Base, oldText) && bytes.Contains(expansion.Target, newText), "chunk size %d", chunkSize)
	}
}

func TestGoldenPNG(t *testing.T) {
	t.Parallel()
	base := archivetest.ReadGolden(t, "png.base", func() []byte { return buildPNG(t, oldText, 256) })
	target := archivetest.ReadGolden(t, "png.target", func() []byte { return buildPNG(t, newText, 256) })
	requireDecodes(t, readGoldenExpansion(t, "png", expandFiles(t, base, target)), newInput(base), target)
}
