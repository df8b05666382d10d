package peer_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/object"
)

func compressContent(t testing.TB, content []byte) []byte {
	var encoded bytes.Buffer
	writer := peer.NewCompressingWriter(&encoded)
	_, err := writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Flush())
	return encoded.Bytes()
}

func decompressContent(encoded []byte) ([]byte, error) {
	return io.ReadAll(peer.NewDecompressingReader(bytes.NewReader(encoded)))
}

func TestCompressedStreamDistinguishesTruncationFromCorruption(t *testing.T) {
	t.Parallel()
	expected := bytes.Repeat([]byte("import rospy\n"), 30_000)
	encoded := compressContent(t, expected)
	require.Less(t, len(encoded), len(expected)/100)
	actual, err := decompressContent(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	for _, length := range []int{1, 4, len(encoded) - 1} {
		_, err = decompressContent(encoded[:length])
		require.Equal(t, io.ErrUnexpectedEOF, err)
	}
	for _, invalid := range []string{"\x00\x00\x00\x00", "\xff\xff\xff\xff", "\x08\x00\x00\x00not zstd"} {
		_, err = decompressContent([]byte(invalid))
		require.ErrorIs(t, err, object.ErrCorrupt)
	}
}

func FuzzCompressedStream(f *testing.F) {
	f.Add(compressContent(f, []byte("content")))
	f.Fuzz(func(t *testing.T, expected []byte) {
		_, _ = io.Copy(io.Discard, peer.NewDecompressingReader(bytes.NewReader(expected))) // Must not panic.
		actual, err := decompressContent(compressContent(t, expected))
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}

func TestRawFrameIsAFrameOfTheCompressedStream(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 255, 256, 1023, 65791, 65792, 128 << 10} {
		expected := bytes.Repeat([]byte{byte(size)}, size)
		frame := peer.AppendRawFrame(nil, expected)
		actual, err := decompressContent(append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), frame...))
		require.NoError(t, err, "size %d", size)
		require.Equal(t, expected, actual)
	}
}
