package packstore

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

const testPackCount = 40

// startMaintainedCluster returns nodes that run maintenance and store each of contents in its own pack.
func startMaintainedCluster(t *testing.T, nodeCount int) (nodes []*testNode, contents [][]byte) {
	nodes, contents = startCluster(t, nodeCount), generateContents(testPackCount, 100)
	for _, content := range contents {
		nodes[0].commitObjects(t, content)
	}
	completeReplication(t, nodes)
	startMaintenance(nodes...)
	return nodes, contents
}

func startMaintenance(nodes ...*testNode) {
	for _, node := range nodes {
		node.StartMaintenance()
	}
}

func listReplicaFiles(t *testing.T, nodes ...*testNode) (paths []string) {
	for _, node := range nodes {
		paths = append(paths, node.listFiles(t, "replicas/*.pack")...)
	}
	return paths
}

// waitForReplacement waits until the files at paths are deleted and every pack is fully replicated.
func waitForReplacement(t *testing.T, nodes []*testNode, paths []string) {
	testenv.WaitUntil(t, func() bool {
		return !slices.ContainsFunc(listReplicaFiles(t, nodes...), func(path string) bool { return slices.Contains(paths, path) })
	})
	nodes[0].waitForReplication(t)
}

func TestEmptiedDiskIsRefilled(t *testing.T) {
	t.Parallel()
	nodes, contents := startMaintainedCluster(t, 3)
	nodes[2].stopStore(t)
	nodes[2].deleteFiles(t, "*")
	nodes[0].commitObjects(t, testContent)
	nodes[2].startStore(t)
	startMaintenance(nodes[2])
	nodes[0].waitForReplication(t)
	nodes[0].stopStore(t)
	nodes[1].stopStore(t)
	nodes[2].requireObjects(t, append(contents, testContent)...)
}

func TestPausedNodeFetchesMissedPacks(t *testing.T) {
	t.Parallel()
	nodes, _ := startMaintainedCluster(t, 3)
	nodes[2].pauseServer()
	nodes[0].commitObjects(t, testContent)
	nodes[2].resumeServer()
	nodes[0].waitForReplication(t)
	testenv.WaitUntil(t, func() bool { return len(listReplicaFiles(t, nodes[2])) == testPackCount+1 })
}

func TestAddedNodeReceivesItsShare(t *testing.T) {
	t.Parallel()
	nodes, contents := startMaintainedCluster(t, 3)
	added := addNode(t, nodes[0].backend, 3)
	added.startStore(t)
	startMaintenance(added)
	testenv.WaitUntil(t, func() bool {
		addedCount := len(listReplicaFiles(t, added))
		return addedCount > testPackCount/4 && addedCount+len(listReplicaFiles(t, nodes...)) == 3*testPackCount
	})
	added.waitForReplication(t)
	added.requireObjects(t, contents...)
}

func TestDrainingNodeBecomesUnneeded(t *testing.T) {
	t.Parallel()
	nodes, _ := startMaintainedCluster(t, 4)
	require.Positive(t, nodes[0].getSummary(t).NeededPackCounts["node3"])
	_, err := nodes[0].metadata.Nodes.Table().Update(t.Context(), "node3", func(node metadata.Node) metadata.Node {
		node.IsDraining = true
		return node
	})
	require.NoError(t, err)
	testenv.WaitUntil(t, func() bool { return nodes[3].getSummary(t).NeededPackCounts["node3"] == 0 })
	testenv.WaitUntil(t, func() bool { return len(listReplicaFiles(t, nodes[3])) == 0 })
	require.Zero(t, nodes[0].getSummary(t).UnderReplicatedCount)
	nodes[3].commitObjects(t, testContent)
	nodes[3].waitForReplication(t)
	require.Empty(t, listReplicaFiles(t, nodes[3]))
}

func TestReplicasOfRemovedNodeAreReplaced(t *testing.T) {
	t.Parallel()
	nodes, _ := startMaintainedCluster(t, 4)
	nodes[3].stopStore(t)
	store := nodes[0].metadata
	_, err := store.KV.Commit(t.Context(), kv.Transaction{Then: []kv.Operation{store.Nodes.Table().Delete("node3")}})
	require.NoError(t, err)
	nodes[0].waitForReplication(t)
	require.Empty(t, nodes[0].getSummary(t).UnreachableNodes)
}

func TestAssignmentSkipsFailedAndFullNodes(t *testing.T) {
	t.Parallel()
	cluster, value := startCluster(t, 5)[0].cluster, catalog.Pack{ID: uuid.New()}
	ranked := cluster.rankNodes(value)
	value.Replicas = []catalog.Replica{{Node: ranked[0]}}
	for health, expected := range map[nodeHealth][]string{nodeUnreachable: ranked[:3], nodeFailed: ranked[1:4], nodeFull: ranked[1:4]} {
		cluster.conditions.Store(&nodeConditions{ranked[0]: {health: health}})
		require.Equal(t, expected, cluster.assignNodes(value, nil))
		require.Equal(t, ranked[:3], cluster.assignNodes(value, ranked[:1]))
	}
}

func TestReadReplacesCorruptReplica(t *testing.T) {
	t.Parallel()
	nodes, contents := startMaintainedCluster(t, 3)
	corrupt := listReplicaFiles(t, nodes[1])
	nodes[1].corruptFiles(t, "replicas/*")
	nodes[1].requireObjects(t, contents...)
	waitForReplacement(t, nodes, corrupt)
}

func TestScrubRebuildsPackFromDifferentlyCorruptReplicas(t *testing.T) {
	t.Parallel()
	nodes, contents := startCluster(t, 3), generateContents(3, 1000)
	nodes[0].commitObjects(t, contents...)
	nodes[0].waitForReplication(t)
	corrupt := listReplicaFiles(t, nodes...)
	for chunkIndex, path := range corrupt {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[chunkIndex*1000+500] ^= 0xff
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-scrubPeriod)))
	}
	startMaintenance(nodes...)
	waitForReplacement(t, nodes, corrupt)
	corruptCount, unchecked, err := nodes[0].VerifyReplicas(t.Context())
	require.NoError(t, err)
	require.Empty(t, unchecked)
	require.Zero(t, corruptCount)
	nodes[0].requireObjects(t, contents...)
}

func TestRepackDoesNotRelyOnCorruptDuplicate(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	digests := node.commitObjects(t, testContent)
	node.corruptFiles(t, "replicas/*")
	corrupt := node.listPacks(t)[0]
	node.commitObjects(t, testContent)
	intact := slices.DeleteFunc(node.listPacks(t), func(record catalog.Record) bool { return record.Key == corrupt.Key })
	node.condemnPacks(t, intact...)
	result, err := node.RepackObjects(t.Context(), digests)
	require.NoError(t, err)
	require.Empty(t, result.Lost)
	require.NoError(t, node.catalog.RemoveCondemned(t.Context(), catalog.ListIDs(intact)))
	node.DeleteOrphans(t.Context())
	node.requireObjects(t, testContent)
}
