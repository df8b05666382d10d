package pack

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/object"
)

func buildPack(contents ...[]byte) []byte {
	var builder Builder
	for _, content := range contents {
		builder.AddChunk(object.ComputeInfo(content), EncodeChunk(content))
	}
	builder.AddChunkList(object.Info{Digest: object.Digest{1}, Size: ChunkSize + 1}, []object.Digest{{2}, {3}})
	return builder.Build()
}

// extractChunks decodes a pack from nothing but its own bytes.
func extractChunks(file []byte) (contents []string, err error) {
	summary, err := Summarize(file)
	if err != nil {
		return nil, err
	}
	entries, err := summary.DecodeTable(file[summary.TableOffset:][:summary.TableSize()])
	for _, entry := range entries {
		if entry.Chunks != nil {
			continue
		}
		stored, _ := io.ReadAll(io.NewSectionReader(bytes.NewReader(file), entry.Offset, entry.StoredSize))
		content, err := entry.DecodeChunk(stored)
		if err != nil {
			return nil, err
		}
		contents = append(contents, string(content))
	}
	return contents, err
}

func TestPackIsSelfDescribing(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var contents [][]byte
		var expected []string
		for _, pattern := range rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "patterns") {
			content := bytes.Repeat(pattern, rapid.IntRange(0, 100).Draw(t, "repeatCount"))
			contents = append(contents, content)
			if !slices.Contains(expected, string(content)) {
				expected = append(expected, string(content))
			}
		}
		actual, err := extractChunks(buildPack(contents...))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestDamageNeverYieldsWrongContent(t *testing.T) {
	t.Parallel()
	file := buildPack([]byte("stored"), bytes.Repeat([]byte("compressed"), 100))
	expected, err := extractChunks(file)
	require.NoError(t, err)
	summary, err := Summarize(file)
	require.NoError(t, err)
	for offset := range file {
		damaged := bytes.Clone(file)
		damaged[offset] ^= 1
		require.ErrorIs(t, summary.Verify(damaged), object.ErrCorrupt)
		if actual, err := extractChunks(damaged); err == nil {
			require.Equal(t, expected, actual)
		}
		_, err := extractChunks(file[:offset])
		require.Error(t, err)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	t.Parallel()
	file := buildPack()
	file[headerSize-1] = 2
	_, err := Summarize(file)
	require.ErrorContains(t, err, "unsupported pack format version 2")
}

func TestChunkListReaderMatchesBytesReader(t *testing.T) {
	t.Parallel()
	content := bytes.Repeat([]byte("1234567"), ChunkSize/3)
	entry, stored := Entry{Size: int64(len(content))}, map[object.Digest][]byte{}
	for chunk := range slices.Chunk(content, ChunkSize) {
		digest := object.ComputeDigest(chunk)
		entry.Chunks, stored[digest] = append(entry.Chunks, digest), EncodeChunk(chunk)
	}
	reader := NewChunkListReader(entry, func(digest object.Digest) ([]byte, error) {
		size := min(ChunkSize, entry.Size-int64(slices.Index(entry.Chunks, digest))*ChunkSize)
		return Entry{Digest: digest, Size: size, StoredSize: int64(len(stored[digest]))}.DecodeChunk(stored[digest])
	})
	for _, offset := range []int64{0, ChunkSize - 1, ChunkSize, entry.Size - 3, entry.Size, entry.Size + 1} {
		for _, length := range []int{3 * ChunkSize, 1, 3, ChunkSize + 2, 3 * ChunkSize} {
			expected, actual := make([]byte, length), make([]byte, length)
			expectedCount, expectedError := bytes.NewReader(content).ReadAt(expected, offset)
			actualCount, actualError := reader.ReadAt(actual, offset)
			require.Equal(t, expectedError, actualError)
			require.Equal(t, expected[:expectedCount], actual[:actualCount])
		}
	}
}

func FuzzPack(f *testing.F) {
	f.Add(buildPack([]byte("stored"), make([]byte, 1000)))
	f.Fuzz(func(t *testing.T, file []byte) {
		contents, _ := extractChunks(file)
		for _, content := range contents {
			digest := object.ComputeDigest([]byte(content))
			require.True(t, bytes.Contains(file, digest[:]))
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(AppendEntry(nil, Entry{Size: 10, Offset: 12, StoredSize: 5}))
	f.Add(AppendEntry(nil, Entry{Size: ChunkSize + 1, Chunks: make([]object.Digest, 2)}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if expected, _, err := DecodeEntry(object.Digest{}, input); err == nil {
			actual, remainder, err := DecodeEntry(object.Digest{}, AppendEntry(nil, expected))
			require.NoError(t, err)
			require.Empty(t, remainder)
			require.Equal(t, expected, actual)
		}
	})
}
