package localcluster_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func TestRobotThatTheSnapshotLacksReturnsAfterTheConfirmation(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root, "--nodes", "1")
	release := cluster.pushFile("one", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)
	robot := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(release, robot)
	stopProcess(t, robot.command)

	_, err := cluster.restoreWithKeysFrom(filepath.Join(root, "config"), backupDirectory)
	require.NoError(t, err)
	robot.startAgent()
	waitForImage(cluster.pushFile("two", "app:stable"), robot)
}

func TestRobotOutlastsARepeatedRestoreThatAnotherRobotReports(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root, "--nodes", "1")
	release := cluster.pushFile("one", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)
	absent := cluster.startRobot("absent", cluster.requireSuccess("token", "create", "--site", "harbor"))
	informed := cluster.startRobot("informed", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(release, absent, informed)
	stopProcess(t, absent.command)

	directory := filepath.Join(root, "config")
	for _, content := range []string{"two", "three"} {
		var err error
		directory, err = cluster.restoreWithKeysFrom(directory, backupDirectory)
		require.NoError(t, err)
		release = cluster.pushFile(content, "app:stable")
		waitForImage(release, informed)
	}
	absent.startAgent()
	waitForImage(release, absent)
}

func TestRobotFollowsARestoreWithTheSecretsOfTheFirstCluster(t *testing.T) {
	t.Parallel()
	for _, isFailback := range []bool{true, false} {
		t.Run(fmt.Sprint("isFailback=", isFailback), func(t *testing.T) {
			t.Parallel()
			root, backupDirectory := t.TempDir(), t.TempDir()
			cluster, firstDirectory := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
			firstCommand, firstToken := cluster.Nodes[0].Command, cluster.AdminToken
			robot := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"))
			waitForImage(cluster.pushFile("one", "app:stable"), robot)

			directory := firstDirectory
			for _, content := range []string{"two", "three"} {
				cluster.requireSuccess("backup", "create", backupDirectory)
				var err error
				directory, err = cluster.restoreWithKeysFrom(directory, backupDirectory)
				require.NoError(t, err)
				waitForImage(cluster.pushFile(content, "app:stable"), robot)
			}

			cluster.requireSuccess("backup", "create", backupDirectory)
			if isFailback {
				cluster.stopAllNodes()
				cluster.Nodes[0].Command, cluster.AdminToken = firstCommand, firstToken
				cluster.startAllNodes()
				cluster.restoreOnEmptyDisk(backupDirectory)
			} else {
				_, err := cluster.restoreWithKeysFrom(firstDirectory, backupDirectory)
				require.NoError(t, err)
			}
			waitForImage(cluster.pushFile("four", "app:stable"), robot)
		})
	}
}

func TestKnownIssueRestoreRevokesNoMachineOfTheOldCluster(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster, oldDirectory := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	cluster.requireSuccess("backup", "create", backupDirectory)
	_, err := cluster.restoreWithKeysFrom(oldDirectory, backupDirectory)
	require.NoError(t, err)
	testenv.ExpectFailure(t, !cluster.canSignTags(server.ClusterDirectory(oldDirectory), "node1"), "robots accept the tags of the old machine")
}

func TestKnownIssueMachineOfTheOldClusterRevokesTheRestoredNode(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster, oldDirectory := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	cluster.requireSuccess("backup", "create", backupDirectory)
	directory, err := cluster.restoreWithKeysFrom(oldDirectory, backupDirectory)
	require.NoError(t, err)
	trust, err := client.Call(t.Context(), cluster.newClient(), protocol.GetTrust, protocol.Empty{})
	require.NoError(t, err)
	old, err := credentials.LoadNode(filepath.Join(oldDirectory, "node1"), trust.ClusterID)
	require.NoError(t, err)
	require.True(t, cluster.canSignTags(server.ClusterDirectory(directory), "node1"))

	keys := slices.DeleteFunc(trust.ListNodeKeys(), func(key protocol.NodeKey) bool { return key.Number == old.KeyNumber })
	list := protocol.Sign(old.Signer, protocol.RevocationList{Site: "depot", NodeKeys: keys})
	_, returnErr := client.Call(t.Context(), cluster.newClient(), protocol.ReturnRevocations, []protocol.Signed[protocol.RevocationList]{list})
	_, statusErr := cluster.runWisp("cluster", "status")
	t.Log(returnErr, statusErr)
	testenv.ExpectFailure(t, statusErr == nil, "the old machine's list revokes the restored node's key")
}

// The next restore from the same copy of the secrets gets exactly these keys.
func TestKnownIssueUnusedDirectoryForARestoreCanSignTags(t *testing.T) {
	t.Parallel()
	root, unused := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root, "--nodes", "1")
	cluster.requireSuccess("registry", "init", "--output-dir", unused, "--keys-from", filepath.Join(root, "config"), "--node", "node1=127.0.0.1:1")
	testenv.ExpectFailure(t, !cluster.canSignTags(server.ClusterDirectory(unused), "node1"), "robots accept the tags of the unused directory")
}
