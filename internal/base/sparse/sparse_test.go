package sparse_test

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/base/sparse"
)

func TestCountedHolesEqualWrittenHolesForAnyWriteSize(t *testing.T) {
	path := t.TempDir() + "/file"
	rapid.Check(t, func(t *rapid.T) {
		content := make([]byte, rapid.IntRange(0, 8).Draw(t, "blocks")*sparse.BlockSize+rapid.IntRange(1, sparse.BlockSize).Draw(t, "tail"))
		for _, block := range rapid.SliceOfN(rapid.IntRange(0, 9), 0, 4).Draw(t, "data blocks") {
			content[max(0, block*sparse.BlockSize+rapid.IntRange(-1, 1).Draw(t, "offset"))%len(content)] = 1
		}
		var expected int64
		for block := range slices.Chunk(content, sparse.BlockSize) {
			if bytes.Count(block, []byte{0}) == sparse.BlockSize {
				expected += sparse.BlockSize
			}
		}

		file, err := os.Create(path)
		require.NoError(t, err)
		defer file.Close()
		var counter sparse.Counter
		require.NoError(t, sparse.FillFile(file, func(output io.Writer) error {
			buffer := make([]byte, rapid.SampledFrom([]int{1000, sparse.BlockSize, 50_000, 1 << 20}).Draw(t, "write size"))
			_, err := io.CopyBuffer(output, io.TeeReader(bytes.NewReader(content), &counter), buffer)
			return err
		}))
		written, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, content, written)
		measured, err := sparse.MeasureFile(file, int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, []int64{expected, expected}, []int64{counter.HoleSize, measured})
	})
}
