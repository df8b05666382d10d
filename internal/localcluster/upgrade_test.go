package localcluster_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestLimitedTokenIsRefusedByEveryNodeUntilTheLastIsUpgraded(t *testing.T) {
	t.Parallel()
	cluster := startRelease1Cluster(t, 3)
	cluster.upgradeNode(cluster.Nodes[0])
	cluster.executable = ""
	for _, node := range cluster.Nodes[:2] {
		for _, limit := range []string{"--repository=app", "--expires=1d"} {
			cluster.requireFailure("upgrade", "token", "create", "--scope", "push", limit, "--registry", node.Endpoint)
		}
	}
	require.NotRegexp(t, "push.*false", cluster.requireSuccess("token", "list"), "a token without its limits must be revoked")
}

// Release 1 pushes, moves and reads tags through all nodes throughout. A download needs a node of the client's own release.
func TestRollingUpgradeFromRelease1KeepsServing(t *testing.T) {
	t.Parallel()
	cluster := startRelease1Cluster(t, 3)
	previous := cluster.executable

	cluster.pushFile("one", "app:stable")
	time.Sleep(time.Second) // Release 1 lists the versions of one second by digest, not in the order of their pushes.
	expected := cluster.pushFile("two", "app:stable")
	cluster.requireSuccess("token", "create", "--site", "depot")
	listRecords := func() (outputs []string) {
		for _, query := range [][]string{{"tag", "history", "app:stable"}, {"image", "list", "app"}, {"token", "list"}} {
			outputs = append(outputs, cluster.requireSuccess(append(query, "--json")...))
		}
		return outputs
	}
	expectedRecords := listRecords()

	pullThrough := func(executable string, node *localcluster.Node) error {
		client := &clusterProcess{Description: cluster.Description, t: t, executable: executable}
		_, err := client.runWisp("pull", "app:stable", "--data-dir", t.TempDir(), "--registry", node.Endpoint)
		return err
	}

	readTag := func(int) error {
		_, err := cluster.runWisp("tag", "get", "app:stable")
		return err
	}

	stopLoad, previousCommand := cluster.repeatConcurrently(append(cluster.prepareWrites(), readTag)...), slices.Clone(cluster.Nodes[0].Command)
	for _, node := range cluster.Nodes {
		require.NoError(t, pullThrough(previous, node))
		cluster.upgradeNode(node)
		require.NoError(t, pullThrough(testenv.BuildWisp(t), node))
		require.ErrorContains(t, pullThrough(previous, node), "another release")
	}
	stopLoad()
	require.Equal(t, expectedRecords, listRecords())

	cluster.executable = ""
	cluster.requireSuccess("fsck")
	require.Equal(t, expected, cluster.runTagCommand("pull", "app:stable", "--data-dir", t.TempDir()))
	var status protocol.ClusterStatus
	require.NoError(t, json.Unmarshal([]byte(cluster.requireSuccess("cluster", "status", "--json")), &status))
	for _, node := range status.Nodes {
		require.NotEmpty(t, node.Metadata.Checksum)
		require.Empty(t, node.Metadata.LastDamage)
	}

	// Release 1 would ignore what this release has added, so it must not return, even on an empty disk.
	cluster.stopNode(cluster.Nodes[0])
	previousCommand[slices.Index(previousCommand, "--data-dir")+1] = t.TempDir()
	output, err := exec.CommandContext(t.Context(), previous, previousCommand[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "expected format version 1, actual format version 3")
}

func TestRollingUpgradeFromRelease2FailsNoOperation(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease2(t), 3)
	stopLoad := cluster.startLoad()
	for _, node := range cluster.Nodes {
		cluster.upgradeNode(node)
	}
	stopLoad()

	cluster.executable = ""
	cluster.requireSuccess("fsck")
}

func TestRelease1RestoresOnlySnapshotsFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster, directory := startRelease1Cluster(t, 1), t.TempDir()
	node := cluster.Nodes[0]
	expected, previousCommand := cluster.pushFile("one", "app:stable"), slices.Clone(node.Command)
	cluster.requireSuccess("backup", "create", directory)
	cluster.upgradeNode(node)
	cluster.requireSuccess("backup", "create", directory)

	cluster.stopAllNodes()
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	node.Command = previousCommand
	cluster.startAllNodes()
	cluster.requireFailure("this snapshot needs release 3", "backup", "restore", directory)
	cluster.requireSuccess("backup", "restore", directory, "--snapshot", "1")
	require.Equal(t, expected.Digest, cluster.runTagCommand("tag", "get", "app:stable").Digest)
}

func TestEveryNodeOfMixedClusterRefusesRestore(t *testing.T) {
	t.Parallel()
	cluster, directory := startRelease1Cluster(t, 3), t.TempDir()
	cluster.requireSuccess("backup", "create", directory)
	cluster.upgradeNode(cluster.Nodes[0])
	cluster.executable = ""
	for _, node := range cluster.Nodes {
		cluster.requireFailure("needs the current release on all nodes", "backup", "restore", directory, "--registry", node.Endpoint)
	}
}

func TestNodeThatIsReplacedByRelease1CountsAsNotUpgraded(t *testing.T) {
	t.Parallel()
	cluster := startRelease1Cluster(t, 3)
	replaced := cluster.Nodes[0]
	cluster.upgradeNode(replaced)
	cluster.stopNode(replaced)
	require.NoError(t, os.RemoveAll(replaced.DataDirectory))
	replaced.Command[0] = cluster.executable
	cluster.startNode(replaced)
	cluster.waitUntilHealthy()
	for _, node := range cluster.Nodes[1:] {
		cluster.upgradeNode(node)
	}

	cluster.executable = ""
	cluster.requireFailure("upgrade or remove", "token", "create", "--scope", "push", "--expires=1d", "--registry", cluster.Nodes[1].Endpoint)
	cluster.upgradeNode(replaced)
	cluster.requireSuccess("token", "create", "--scope", "push", "--expires=1d")
}

func TestPlanOfRelease2NeedsNoSpaceForHolesAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster, imageDirectory := startReleaseCluster(t, testenv.BuildRelease2(t), 1), t.TempDir()
	require.NoError(t, os.WriteFile(imageDirectory+"/lastlog", []byte("root"), 0o600))
	require.NoError(t, os.Truncate(imageDirectory+"/lastlog", 40<<20))
	cluster.requireSuccess("push", "rootfs:"+imageDirectory, "app:stable")
	pull := []string{"pull", "app:stable", "--data-dir", testenv.CreateLoopFilesystem(t, "32M").MountPoint}
	cluster.requireFailure("insufficient disk space", pull...)

	cluster.upgradeNode(cluster.Nodes[0])
	cluster.executable = ""
	cluster.requireSuccess(pull...)
}
