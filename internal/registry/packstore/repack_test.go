package packstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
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
