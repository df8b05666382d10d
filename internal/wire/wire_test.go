package wire_test

import (
	"bytes"
	"io"
	"math"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/wire"
)

func TestFieldsRoundTrip(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		signed, unsigned, text := rapid.Int64().Draw(t, "signed"), rapid.Int64Min(0).Draw(t, "unsigned"), rapid.String().Draw(t, "text")
		dictionary := rapid.SliceOf(rapid.Byte()).Draw(t, "dictionary")
		block := bytes.Repeat(append([]byte(text), dictionary...), rapid.IntRange(0, 10_000).Draw(t, "repeatCount"))
		var writer wire.Writer
		writer.WriteSigned(signed)
		writer.WriteBlock(block, dictionary)
		writer.WriteUnsigned(unsigned)
		writer.WriteString(text)

		reader := wire.NewReader(writer)
		require.Equal(t, signed, reader.ReadSigned())
		require.Equal(t, string(block), string(reader.ReadBlock(len(block), dictionary)))
		require.Equal(t, unsigned, reader.ReadUnsigned(unsigned))
		require.Equal(t, text, reader.ReadString(len(text)))
		require.NoError(t, reader.CheckEnd())
	})
}

func TestReaderKeepsFirstError(t *testing.T) {
	t.Parallel()
	reader := wire.NewReader([]byte{9, 2})
	require.Zero(t, reader.ReadCount(8))
	require.Zero(t, reader.ReadRelative(5, math.MaxInt64))
	require.EqualError(t, reader.CheckEnd(), "value 9 exceeds the limit of 8")
}

func TestDecompressEnforcesLimits(t *testing.T) {
	t.Parallel()
	frame := wire.NewCompressor(zstd.SpeedFastest, nil).Compress(make([]byte, 1<<20))
	var output bytes.Buffer
	require.ErrorContains(t, wire.Decompress(&output, bytes.NewReader(frame), 100, nil), "trailing bytes")
	require.Equal(t, 100, output.Len())
	require.ErrorIs(t, wire.Decompress(io.Discard, bytes.NewReader(frame), 1<<20+1, nil), io.ErrUnexpectedEOF)

	// The magic number, a header that declares a 256 MiB window, and a final raw block of one byte.
	frame = []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 18 << 3, 9, 0, 0, 'x'}
	require.ErrorIs(t, wire.Decompress(io.Discard, bytes.NewReader(frame), 1, nil), zstd.ErrWindowSizeExceeded)
}

func FuzzReadBlock(f *testing.F) {
	const maxSize = 1 << 16
	dictionary := []byte("the content of the dictionary")
	var seed wire.Writer
	seed.WriteBlock(bytes.Repeat(dictionary, 10), dictionary)
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.LessOrEqual(t, len(wire.NewReader(data).ReadBlock(maxSize, dictionary)), maxSize)
	})
}
