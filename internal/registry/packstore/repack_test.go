package packstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

func TestRepackingSpansBuffersAndPacksAndSkipsCorruptReplica(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 2)[0]
	contents := append(generateContents(MaxRepackedEntryCount+10, 50), testenv.GenerateContent(-1, 2*readAheadSize))
	digests := node.commitObjects(t, contents...)
	condemned := node.listPacks(t)
	node.condemnPacks(t, condemned...)
	node.corruptFiles(t, "replicas/*")

	result, err := node.RepackObjects(t.Context(), digests)
	require.NoError(t, err)
	require.Empty(t, result.Lost)
	require.NoError(t, node.catalog.RemoveCondemned(t.Context(), catalog.ListIDs(condemned)))
	require.Len(t, node.listPacks(t), 2)
	node.requireObjects(t, contents...)
	testenv.WaitUntil(t, func() bool {
		indexed, err := node.index.ListPacks()
		return err == nil && !slices.Contains(indexed, condemned[0].Value.ID)
	})
}

func TestMergeWritesNoTableThatANodeCannotRead(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	require.NoError(t, node.metadata.Format.CompleteUpgrade(t.Context()))
	// Each list is that of a sparse file of 0.7 TiB.
	const chunkCount = replica.MaxRangeLength / 3 / len(object.Digest{})
	chunks := slices.Repeat(node.commitObjects(t, make([]byte, pack.ChunkSize)), chunkCount+1)
	digests := []object.Digest{{1}, {2}, {3}}
	writer := node.NewWriter()
	defer writer.Close()
	for _, digest := range digests {
		writer.updatePack(func(builder *pack.Builder) {
			builder.AddChunkList(object.Info{Digest: digest, Size: int64(len(chunks)) * pack.ChunkSize}, chunks)
		})
	}
	require.NoError(t, writer.Commit(t.Context()))
	sourceCount := len(node.listPacks(t))

	_, err := node.MergeObjects(t.Context(), digests)
	require.NoError(t, err)
	records := node.listPacks(t)
	require.Greater(t, len(records), sourceCount)
	for _, record := range records {
		_, err := node.readTable(t.Context(), record)
		require.NoError(t, err)
	}
}
