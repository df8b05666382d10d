package packstore

import (
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// setZones gives each of nodes the letter of zones with its index.
func setZones(t *testing.T, nodes []*testNode, zones string) {
	require.NoError(t, nodes[0].metadata.Nodes.UpdateNodes(t.Context(), func(records []metadata.Node) ([]metadata.Node, error) {
		for index := range records {
			records[index].Zone = zones[index : index+1]
		}
		return records, nil
	}))
	for _, node := range nodes {
		require.NoError(t, node.cluster.members.Sync(t.Context()))
	}
}

func TestRepairSpreadsExistingPacksOverNewZones(t *testing.T) {
	t.Parallel()
	nodes, contents := startCluster(t, 6), generateContents(testPackCount, 100)
	for _, content := range contents {
		nodes[0].commitObjects(t, content)
	}
	completeReplication(t, nodes)
	setZones(t, nodes, "aabbcc")
	require.Positive(t, nodes[0].getSummary(t).UnderReplicatedCount)

	startMaintenance(nodes...)
	testenv.WaitUntil(t, func() bool {
		return !slices.ContainsFunc(nodes[0].listPacks(t), func(record catalog.Record) bool { return len(record.Value.Replicas) != ReplicationFactor }) &&
			nodes[0].getSummary(t).UnderReplicatedCount == 0
	})
	for _, node := range nodes[2:] {
		node.stopStore(t)
	}
	nodes[0].requireObjects(t, contents...)
}

func TestWritesAndConfirmationsNeedTwoZones(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 5)
	for _, node := range nodes[2:] {
		node.stopStore(t)
	}
	digests := nodes[0].commitObjects(t, testContent) // Without zones, two nodes are a quorum.
	setZones(t, nodes[:2], "aabbc")

	_, err := nodes[0].Confirm(t.Context(), digests)
	require.ErrorContains(t, err, "1 of the 2 required zones")

	nodes[4].startStore(t)
	nodes[0].requireMissing(t, digests)
	require.Len(t, listReplicaFiles(t, nodes[4]), 1)
	for _, content := range generateContents(10, 100) {
		nodes[0].commitObjects(t, content)
	}
	require.Len(t, listReplicaFiles(t, nodes[4]), 11, "each write needs the only reachable node of another zone")
}

func TestZoneOutageStartsNoRepair(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 5)
	setZones(t, nodes, "aabcd")
	cluster, now := nodes[4].cluster, time.Now()
	applyProbes := func(delay time.Duration, reachableNames ...string) {
		now = now.Add(delay)
		spaceByNode := map[string]replica.Space{}
		for _, name := range reachableNames {
			spaceByNode[name] = replica.Space{IsWritable: true, FreeBytes: 1 << 40}
		}
		cluster.conditions.Store(new(cluster.conditions.Load().applyProbes(cluster.getLayout().nodes, spaceByNode, nil, now)))
	}
	value, assigned := catalog.Pack{}, []string{}
	for !slices.Contains(assigned, "node0") {
		value.ID = uuid.New()
		assigned = cluster.assignNodes(value, nil)
	}
	for _, name := range assigned {
		value.Replicas = append(value.Replicas, catalog.Replica{Node: name})
	}
	holders := slices.DeleteFunc(slices.Clone(assigned), func(name string) bool { return name == "node0" })

	applyProbes(0, "node2", "node3", "node4")
	applyProbes(time.Hour, "node2", "node3", "node4")
	require.Equal(t, assigned, cluster.assignNodes(value, holders))
	require.NotContains(t, cluster.assignNodes(value, holders[:1]), "node0", "a pack with one holder does not wait")

	applyProbes(time.Second, "node1", "node2", "node3", "node4")
	require.Equal(t, assigned, cluster.assignNodes(value, holders), "node0 gets replacementDelay after its zone has returned")
	applyProbes(2*replacementDelay, "node1", "node2", "node3", "node4")
	require.NotContains(t, cluster.assignNodes(value, holders), "node0")

	applyProbes(zoneReplacementDelay, "node2", "node3", "node4")
	require.ElementsMatch(t, []string{"node2", "node3", "node4"}, cluster.assignNodes(value, holders))
}
