package localcluster_test

import (
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func TestClusterWithZonesGrowsAndOutlastsAZone(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, directory := startCluster(t, root, "--zones", "3"), server.ClusterDirectory(filepath.Join(root, "config"))
	for index, node := range cluster.Nodes {
		require.Equal(t, "zone"+strconv.Itoa(index+1), node.Zone)
		require.Equal(t, protocol.RoleCore, node.Role)
	}
	cluster.requireFailure("its loss would leave no quorum", "cluster", "up", "--data-dir", t.TempDir(), "--nodes", "4", "--zones", "3")
	cluster.requireFailure("expected at least 3", "cluster", "up", "--data-dir", t.TempDir(), "--zones", "2")
	unusedAddress, err := server.FindFreeAddresses(2)
	require.NoError(t, err)
	addArguments := []string{"cluster", "add", "refused=" + unusedAddress[0] + "," + unusedAddress[1], "--cluster-dir", string(directory)}
	cluster.requireFailure("node refused has no zone", addArguments...)

	expected := cluster.pushFile("one", "app:stable")
	cluster.addNode(directory, "node4", "--zone", "zone1")
	require.Contains(t, cluster.requireSuccess("cluster", "status"), "zone zone1 has 2 of the 4 voters")
	cluster.requireFailure("no zone may have a majority", append(addArguments, "--zone", "zone1")...)
	cluster.requireFailure("actual zone count 2", "cluster", "drain", "node3")
	cluster.addNode(directory, "node5", "--zone", "zone2")

	for _, index := range []int{0, 3} {
		require.NoError(t, syscall.Kill(cluster.Nodes[index].PID, syscall.SIGKILL))
	}
	require.Equal(t, expected, cluster.runTagCommand("pull", "app:stable", "--data-dir", t.TempDir()))
	cluster.pushFile("two", "app:stable")
	cluster.requireSuccess("fsck")
}

func TestSixVotersShrinkToFiveAndGetZones(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "6")
	for index := range 4 {
		cluster.pushFile("version "+strconv.Itoa(index), "app:stable")
	}
	cluster.requireSuccess("cluster", "drain", "node6")
	cluster.requireSuccess("cluster", "remove", "node6")
	cluster.Nodes = cluster.Nodes[:5]

	cluster.requireFailure("node2 has no zone", "cluster", "set-zones", "node1=a")
	cluster.requireFailure(`node "node6" not found`, "cluster", "set-zones", "node6=a")
	cluster.requireSuccess("cluster", "set-zones", "node1=a", "node2=a", "node3=b", "node4=b", "node5=c")
	cluster.stopNode(cluster.Nodes[4])
	cluster.startNode(cluster.Nodes[4]) // Its configuration has no zone.
	cluster.waitUntilHealthy()
	require.Regexp(t, `Zone c: +node5`, cluster.requireSuccess("cluster", "status"))
	packs, err := filepath.Glob(filepath.Join(cluster.Nodes[4].DataDirectory, "packs", "replicas", "*"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(packs), 4, "the only node of a zone stores every pack")
}
