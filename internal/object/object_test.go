package object

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseDigest(t *testing.T) {
	t.Parallel()
	expected := ComputeDigest([]byte("content"))
	actual, err := ParseDigest(expected.String())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, text := range []string{"", expected.Hex(), "sha256:ab", "sha256:" + strings.ToUpper(expected.Hex())} {
		_, err := ParseDigest(text)
		require.ErrorContains(t, err, "invalid digest")
	}
}

func encodeStream(t testing.TB, contents ...string) []byte {
	var store MemoryStore
	var stream bytes.Buffer
	for _, content := range contents {
		require.NoError(t, WriteStream(t.Context(), &stream, &store, store.Add([]byte(content)).Digest))
	}
	return stream.Bytes()
}

func decodeStream(stream []byte) (contents []string, err error) {
	err = ReadStream(bytes.NewReader(stream), func(_ Info, input io.Reader) error {
		content, err := io.ReadAll(input)
		contents = append(contents, string(content))
		return err
	})
	return contents, err
}

func TestStreamRoundTrip(t *testing.T) {
	t.Parallel()
	expected := []string{"first", "", strings.Repeat("large", 100_000)}
	actual, err := decodeStream(encodeStream(t, expected...))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestStreamDistinguishesTruncationFromCorruption(t *testing.T) {
	t.Parallel()
	stream := encodeStream(t, "content")
	for length := 1; length < len(stream); length++ {
		_, err := decodeStream(stream[:length])
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	stream[len(stream)-1] ^= 1
	require.ErrorIs(t, ReadStream(bytes.NewReader(stream), func(Info, io.Reader) error { return nil }), ErrCorrupt)
}

func FuzzReadStream(f *testing.F) {
	f.Add(encodeStream(f, "first", "second"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if expected, err := decodeStream(stream); err == nil {
			actual, err := decodeStream(encodeStream(t, expected...))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
