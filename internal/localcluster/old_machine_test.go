package localcluster_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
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

func TestRobotRefusesTheOldMachinesAfterTheConfirmation(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster, oldDirectory := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	robot := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(cluster.pushFile("one", "app:stable"), robot)
	cluster.requireSuccess("backup", "create", backupDirectory)
	cluster.pushFile("old", "app:archived")
	archivePath := filepath.Join(t.TempDir(), "old.wisp")
	cluster.requireSuccess("archive", "save", "app:archived", archivePath)

	_, err := cluster.restoreWithKeysFrom(oldDirectory, backupDirectory)
	require.NoError(t, err)
	require.False(t, cluster.canSignTags(server.ClusterDirectory(oldDirectory), "node1"))
	waitForImage(cluster.pushFile("two", "app:stable"), robot)
	cluster.waitForFailure("signature does not match", "archive", "load", archivePath, "--data-dir", robot.dataDirectory)
	cluster.requireSuccess("cluster", "status")
}

func TestRestoreWithOutdatedSecretsEndsTheKeysThatTheSnapshotKnows(t *testing.T) {
	t.Parallel()
	root, firstBackup, secondBackup := t.TempDir(), t.TempDir(), t.TempDir()
	cluster, outdated := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	cluster.requireSuccess("backup", "create", firstBackup)
	latest := outdated
	for range 2 {
		var err error
		latest, err = cluster.restoreWithKeysFrom(latest, firstBackup)
		require.NoError(t, err)
	}
	cluster.requireSuccess("backup", "create", secondBackup)

	// The new node repeats the number of the first restore, and so needs another. A new user has not stored that number.
	cluster.environment = append(cluster.environment, "XDG_CONFIG_HOME="+t.TempDir())
	restored, err := cluster.restoreWithKeysFrom(outdated, secondBackup)
	require.NoError(t, err)
	cluster.replaceOnlyNode(restored)
	require.True(t, cluster.canSignTags(server.ClusterDirectory(restored), "node1"))
	require.False(t, cluster.canSignTags(server.ClusterDirectory(latest), "node1"))
}

// The next restore from the same copy of the secrets gets exactly these keys.
func TestKnownIssueUnusedDirectoryForARestoreCanSignTags(t *testing.T) {
	t.Parallel()
	root, unused := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root, "--nodes", "1")
	cluster.requireSuccess("registry", "init", "--output-dir", unused, "--keys-from", filepath.Join(root, "config"), "--node", "node1=127.0.0.1:1")
	testenv.ExpectFailure(t, !cluster.canSignTags(server.ClusterDirectory(unused), "node1"), "robots accept the tags of the unused directory")
}
