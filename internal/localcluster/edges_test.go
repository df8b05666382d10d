package localcluster_test

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func TestAgentsGetUpdatesThroughEdgesThatChange(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, directory := startCluster(t, root, "--nodes", "1", "--edges", "1"), server.ClusterDirectory(filepath.Join(root, "config"))
	require.Equal(t, protocol.RoleEdge, cluster.Nodes[1].Role)
	cluster.waitUntilHealthy()
	cluster.addNode(directory, "edge2", "--role", "edge")
	first, second := cluster.Nodes[1], cluster.Nodes[2]

	var robots []*robotProcess
	for site, executable := range map[string]string{"current": testenv.BuildWisp(t), "earlier": testenv.BuildRelease3(t)} {
		robot := cluster.newRobot("robot", cluster.requireSuccess("token", "create", "--site", site), first.Endpoint+","+second.Endpoint)
		robot.arguments[0] = executable
		robot.startAgent()
		robots = append(robots, robot)
	}
	cluster.stopNode(second)
	cluster.requireFailure("edge2 has state unreachable", "cluster", "status")
	waitForImage(cluster.pushFile(hex.EncodeToString(testenv.GenerateContent(1, 3<<20)), "app:stable"), robots...)
	parts, err := os.ReadDir(filepath.Join(first.DataDirectory, "parts"))
	require.NoError(t, err)
	require.NotEmpty(t, parts)

	cluster.startNode(second)
	cluster.waitUntilHealthy()
	cluster.requireFailure("is an edge", "cluster", "drain", first.Name)
	cluster.Nodes = slices.Delete(cluster.Nodes, 1, 2)
	cluster.requireSuccess("cluster", "remove", first.Name)
	waitForImage(cluster.pushFile("two", "app:stable"), robots...)

	cluster.requireSuccess("keys", "rotate", "--cluster-dir", string(directory))
	cluster.restartEachNode()
	cluster.requireSuccess("keys", "retire", "--cluster-dir", string(directory))
	waitForImage(cluster.pushFile("three", "app:stable"), robots...)
}

func TestRemovedEdgeStaysRefusedAfterARestoreListsItAgain(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root, "--nodes", "1", "--edges", "1")
	cluster.waitUntilHealthy()
	removed := cluster.Nodes[1]
	cluster.Nodes = cluster.Nodes[:1]
	cluster.requireSuccess("cluster", "remove", removed.Name)
	cluster.createBackup(backupDirectory)

	cluster.restoreOnEmptyDisk(backupDirectory)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, err := cluster.runWisp("cluster", "status")
		require.ErrorContains(collector, err, removed.Name+" has state no_quorum")
		require.Contains(collector, output, "wisp cluster replace "+removed.Name)
	}, waitTimeout, pollInterval)

	cluster.requireSuccess("cluster", "replace", removed.Name, "--cluster-dir", filepath.Join(root, "config"))
	cluster.Nodes = append(cluster.Nodes, removed)
	cluster.stopNode(removed)
	cluster.startNode(removed)
	cluster.waitUntilHealthy()
}
