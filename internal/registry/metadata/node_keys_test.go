package metadata_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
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

func TestRepeatedRestoreKeepsTheKeysThatNodesGaveUpMeanwhile(t *testing.T) {
	t.Parallel()
	setNodes := func(store *metadata.Store, nodes ...metadata.Node) {
		require.NoError(t, store.Nodes.UpdateNodes(t.Context(), func([]metadata.Node) ([]metadata.Node, error) { return nodes, nil }))
	}
	exportKeys := func(store *metadata.Store) []protocol.MetadataRecord {
		return slices.DeleteFunc(exportRecords(t, store), func(record protocol.MetadataRecord) bool { return !strings.HasPrefix(record.Key, "former-node-keys/") })
	}
	source, target, expected := metadatatest.NewStore(t), metadatatest.NewStore(t), metadatatest.NewStore(t)
	setNodes(source, metadata.Node{Name: "a", KeyNumber: 1})
	setNodes(source, metadata.Node{Name: "a", KeyNumber: 5}) // The snapshot has number 1 as not revoked.

	require.NoError(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "interrupted"}))
	for _, store := range []*metadata.Store{target, expected} {
		setNodes(store, metadata.Node{Name: "a", KeyNumber: 1}, metadata.Node{Name: "b", KeyNumber: 2}, metadata.Node{Name: "c", KeyNumber: 3})
		setNodes(store, metadata.Node{Name: "c", KeyNumber: 4})
	}
	setNodes(target, metadata.Node{Name: "c", KeyNumber: 4, FormatVersion: metadata.FormatVersion})
	require.NoError(t, applyRestoreStep(t, target, protocol.RestoreStep{RestoreID: "repeated", Records: exportKeys(source), IsLast: true}))
	require.Len(t, exportKeys(expected), 3)
	require.Equal(t, exportKeys(expected), exportKeys(target))
}

func TestRemovalOfANodeOfRelease3RevokesTheNumberOfItsFirstRotation(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	require.NoError(t, store.Nodes.UpdateNodes(t.Context(), func([]metadata.Node) ([]metadata.Node, error) { return []metadata.Node{{Name: "a"}, {Name: "b"}}, nil }))
	require.NoError(t, store.Nodes.RecordKeyNumbers(t.Context(), protocol.KeyNumbers{"a": 1, "b": 2}))
	require.NoError(t, store.Nodes.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) { return nodes[:1], nil }))
	records := exportRecords(t, store)
	require.Equal(t, map[int]any{1: uint64(1), 2: "a"}, kv.FindValue[map[int]any](records, "former-node-keys/1"))
	require.Equal(t, map[int]any{1: uint64(2), 2: "b", 3: true}, kv.FindValue[map[int]any](records, "former-node-keys/2"))
}

func TestRevocationFromALaterSnapshotHasNotSurvivedTheRestore(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	require.NoError(t, store.Nodes.RecordKeyNumbers(t.Context(), protocol.KeyNumbers{"removed": 1}))
	unmarked := exportRecords(t, store)
	require.NoError(t, store.Counters.BeginEpoch(t.Context(), 1))
	marked := exportRecords(t, store)
	findKey := func(records []protocol.MetadataRecord) map[int]any {
		return kv.FindValue[map[int]any](records, "former-node-keys/1")
	}
	require.NotEqual(t, findKey(unmarked), findKey(marked))

	require.Equal(t, findKey(unmarked), findKey(metadata.MergeRevocations(nil, marked)))
	require.Equal(t, findKey(marked), findKey(metadata.MergeRevocations(slices.Clone(marked), unmarked)))
}
