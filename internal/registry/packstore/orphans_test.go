package packstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// dropRecords deletes the pack records as a rollback of the metadata does, without a retirement.
func (n *testNode) dropRecords(t *testing.T) {
	table := kv.NewTable[catalog.Pack](n.metadata.KV, "packs")
	for _, record := range n.listPacks(t) {
		_, err := n.metadata.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{table.Delete(record.Key)}})
		require.NoError(t, err)
	}
}

func TestOnlyRetiredFilesAreDeleted(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPack(t)
	records := nodes[0].listPacks(t)
	var expected []string
	for _, name := range []string{replica.File{PackID: records[0].Value.ID, ReplicaID: uuid.New()}.Name(), "notes.txt"} {
		expected = append(expected, filepath.Join(nodes[1].config.Directory, "replicas", name))
		require.NoError(t, os.WriteFile(expected[len(expected)-1], nil, 0o600))
	}

	nodes[0].condemnPacks(t, records...)
	require.NoError(t, nodes[0].catalog.RemoveCondemned(t.Context(), catalog.ListIDs(records)))
	nodes[0].DeleteOrphans(t.Context())
	require.NoError(t, nodes[1].ScanPacks(t.Context()))
	require.Equal(t, expected, nodes[1].listFiles(t, "replicas/*"))
	require.Empty(t, listReplicaFiles(t, nodes[0], nodes[2]))
}

func TestRetirementsOutliveAStoppedNodeAndArePrunedOnceCarriedOut(t *testing.T) {
	t.Parallel()
	nodes, ctx := startCluster(t, 3), t.Context()
	// Their retirements need more than one transaction.
	for _, content := range generateContents(testPackCount, 100) {
		nodes[0].commitObjects(t, content)
	}
	completeReplication(t, nodes)
	nodes[2].stopStore(t)
	records := nodes[0].listPacks(t)
	nodes[0].condemnPacks(t, records...)
	require.NoError(t, nodes[0].catalog.RemoveCondemned(ctx, catalog.ListIDs(records)))
	require.NoError(t, nodes[0].pruneRetirements(ctx))
	require.NoError(t, nodes[1].pruneRetirements(ctx))

	nodes[2].startStore(t)
	require.NoError(t, nodes[2].ScanPacks(ctx))
	require.Empty(t, listReplicaFiles(t, nodes...))
	require.Empty(t, nodes[2].listPacks(t))
	require.NoError(t, nodes[2].pruneRetirements(ctx))
	retirements, err := nodes[0].catalog.ListRetirements(ctx, "")
	require.NoError(t, err)
	require.Empty(t, retirements)
}

func TestPackWithoutARecordIsCatalogedAgain(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[0].dropRecords(t)
	nodes[0].DeleteOrphans(t.Context())
	require.Len(t, listReplicaFiles(t, nodes...), 3)

	for _, node := range nodes {
		require.NoError(t, node.ScanPacks(t.Context()))
	}
	require.Len(t, nodes[0].listPacks(t), 1)
	nodes[0].requireObjects(t, testContent)
	nodes[0].requireMissing(t, digests)
}

func TestPackInRecoveryDirectoryOfRelease1IsCatalogedAgain(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	node.commitObjects(t, testContent)
	node.dropRecords(t)
	node.stopStore(t)
	require.NoError(t, os.Rename(filepath.Join(node.config.Directory, "replicas"), filepath.Join(node.config.Directory, "recovery")))

	node.startStore(t)
	require.NoError(t, node.ScanPacks(t.Context()))
	node.requireObjects(t, testContent)
	require.Empty(t, node.listFiles(t, "recovery"))
}

func TestNodeWithPacksRefusesEmptyMetadata(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, *testNode){
		"intact history file":  func(*testing.T, *testNode) {},
		"absent history file":  func(t *testing.T, node *testNode) { node.deleteFiles(t, historyFileName) },
		"damaged history file": func(t *testing.T, node *testNode) { node.corruptFiles(t, historyFileName) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := startCluster(t, 1)[0]
			original.commitObjects(t, testContent)
			original.stopStore(t)
			damage(t, original)
			expected := listReplicaFiles(t, original)

			config := addNode(t, metadatatest.StartBackend(t), 0).config
			config.Directory = original.config.Directory
			_, err := Open(t.Context(), config)
			require.ErrorIs(t, err, ErrForeignMetadata)

			original.startStore(t)
			require.NoError(t, original.ScanPacks(t.Context()))
			require.Equal(t, expected, listReplicaFiles(t, original))
			original.requireObjects(t, testContent)
		})
	}
}

func TestNodeWithPacksRefusesMetadataThatOtherPacksWereWrittenTo(t *testing.T) {
	t.Parallel()
	original, other := startCluster(t, 1)[0], startCluster(t, 1)[0]
	original.commitObjects(t, testContent)
	other.commitObjects(t, []byte("other"))
	original.stopStore(t)

	config := other.config
	config.Directory = original.config.Directory
	_, err := Open(t.Context(), config)
	require.ErrorIs(t, err, ErrForeignMetadata)
}

func TestCorruptObjectOfAnUncatalogedPackStaysMissing(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	digests := node.commitObjects(t, generateContents(2, 1000)...)
	node.dropRecords(t)
	node.corruptFiles(t, "replicas/*")

	require.NoError(t, node.ScanPacks(t.Context()))
	missing, err := node.FindMissing(t.Context(), digests)
	require.NoError(t, err)
	require.Len(t, missing, 1)
}
