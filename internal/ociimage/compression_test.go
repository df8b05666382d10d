package ociimage

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestGzipMayEndWithZeroPadding(t *testing.T) {
	t.Parallel()
	member := ocitest.CompressGzip(t, []byte("member"))
	copyFast := func(output io.Writer, input io.Reader) error {
		return copyDecompressedFast(output, input, deflate.GzipOptions{})
	}
	for _, decompress := range []func(io.Writer, io.Reader) error{copyDecompressed, copyFast} {
		for _, paddingSize := range []int{0, 1, 10_240} {
			var output strings.Builder
			padded := slices.Concat(member, member, make([]byte, paddingSize))
			require.NoError(t, decompress(&output, bytes.NewReader(padded)))
			require.Equal(t, "membermember", output.String())
			require.Error(t, decompress(io.Discard, bytes.NewReader(append(padded, 1))))
		}
	}
}
