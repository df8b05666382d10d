package packstore

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

func generateIncompressible(count, size int) (contents [][]byte) {
	random := rand.NewChaCha8([32]byte{})
	for range count {
		content := make([]byte, size)
		_, _ = random.Read(content)
		contents = append(contents, content)
	}
	return contents
}

// corruptContent inverts a byte of the first occurrence of content in each replica of nodes.
func corruptContent(t *testing.T, nodes []*testNode, content []byte) {
	for _, node := range nodes {
		for _, path := range listReplicaFiles(t, node) {
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			if offset := bytes.Index(stored, content); offset >= 0 {
				stored[offset+len(content)-1] ^= 0xff
				require.NoError(t, os.WriteFile(path, stored, 0o600))
			}
		}
	}
}

func TestConfirmationReadsTheReferencedChunksAndTheTable(t *testing.T) {
	t.Parallel()
	contents := generateIncompressible(20, 30_000)
	unreferencedDigest := object.ComputeDigest(contents[9])
	for name, test := range map[string]struct {
		corrupted []byte
		isMissing bool
	}{
		"unreferenced chunk": {contents[9], false},
		"referenced chunk":   {contents[4], true},
		"table":              {unreferencedDigest[:], true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(t, 2)
			digests := nodes[0].commitObjects(t, contents...)[3:6]
			nodes[0].requireMissing(t, digests) // The nodes now know the checksums of these chunks.
			corruptContent(t, nodes, test.corrupted)
			confirmation, err := nodes[1].Confirm(t.Context(), digests)
			require.NoError(t, err)
			require.Equal(t, test.isMissing, slices.Contains(confirmation.Missing, digests[1]))
		})
	}
}

func TestRequestReadsTheChunksThatItsEarlierChecksOmitted(t *testing.T) {
	t.Parallel()
	nodes, contents := startCluster(t, 2), generateIncompressible(20, 3000)
	digests := nodes[0].commitObjects(t, contents...)
	corruptContent(t, nodes, contents[5])
	ctx := replica.WithRequestID(t.Context(), "push")
	confirmation, err := nodes[0].Confirm(ctx, digests[:5])
	require.NoError(t, err)
	require.Empty(t, confirmation.Missing)

	confirmation, err = nodes[0].Confirm(ctx, digests[:6])
	require.NoError(t, err)
	require.Contains(t, confirmation.Missing, digests[5])
}

func TestWriterSkipsOnlyChunksThatAreNotKnownToBeCorrupt(t *testing.T) {
	t.Parallel()
	nodes, chunks := startCluster(t, 2), generateIncompressible(4, pack.ChunkSize)
	nodes[0].commitObjects(t, slices.Concat(chunks[:3]...))
	edited := slices.Concat(chunks[0], chunks[3], chunks[2])
	writeEdited := func() (chunkCount int64) {
		previousSize := nodes[0].getSummary(t).PackBytes
		writer := nodes[0].NewWriter()
		defer writer.Close()
		writer.SkipsStoredChunks = true
		_, err := writer.PutObject(t.Context(), bytes.NewReader(edited))
		require.NoError(t, err)
		require.NoError(t, writer.Commit(t.Context()))
		return (nodes[0].getSummary(t).PackBytes - previousSize) / pack.ChunkSize
	}
	digests := []object.Digest{object.ComputeDigest(edited)}
	nodes[0].requireMissing(t, digests, digests...)
	require.EqualValues(t, 1, writeEdited())
	nodes[1].requireObjects(t, edited)

	corruptContent(t, nodes, chunks[0])
	confirmation, err := nodes[0].Confirm(t.Context(), digests)
	require.NoError(t, err)
	require.Equal(t, digests, confirmation.Missing)
	require.EqualValues(t, 2, writeEdited())
	nodes[0].requireMissing(t, digests)
	nodes[1].requireObjects(t, edited)
}
