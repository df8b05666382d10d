package metadata_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestRestoreOfAnEarlierSnapshotKeepsTheRevocationOfANode(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	exportKeys := func(nodes ...metadata.Node) []protocol.MetadataRecord {
		require.NoError(t, store.Nodes.UpdateNodes(t.Context(), func([]metadata.Node) ([]metadata.Node, error) { return nodes, nil }))
		records, err := store.Backups.ExportRecords(t.Context())
		require.NoError(t, err)
		return slices.DeleteFunc(records, func(record protocol.MetadataRecord) bool { return !strings.HasPrefix(record.Key, "former-node-keys/") })
	}
	require.Empty(t, exportKeys(metadata.Node{Name: "a", KeyNumber: 1}))
	moved, removed := exportKeys(metadata.Node{Name: "a", KeyNumber: 2}), exportKeys()
	require.Len(t, removed, 2)
	require.NotEqual(t, moved[0], removed[0])

	require.ElementsMatch(t, removed, metadata.MergeRevocations(slices.Clone(removed), moved))
	require.ElementsMatch(t, removed, metadata.MergeRevocations(moved, removed))
}
