package localcluster_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/backup/backuptest"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

func (c *clusterProcess) createBackup(directory string) (result backup.Result) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.requireSuccess("backup", "create", directory, "--json")), &result))
	return result
}

// replaceCluster destroys all nodes and starts one empty node, with the keys of source, at the first endpoint.
func (c *clusterProcess) replaceCluster(source server.ClusterDirectory) {
	c.stopAllNodes()
	addresses, err := source.ListLoopbackNodes()
	require.NoError(c.t, err)
	directory := server.ClusterDirectory(c.t.TempDir())
	c.requireSuccess("registry", "init", "--output-dir", string(directory), "--keys-from", string(source), "--node", "new="+addresses[0].Address+","+addresses[0].RaftAddress)
	c.AdminToken, err = directory.ReadAdminToken()
	require.NoError(c.t, err)
	c.Nodes = c.Nodes[:1]
	c.Nodes[0].Command = []string{c.Nodes[0].Command[0], "registry", "serve", "--config", directory.ConfigPath("new"), "--data-dir", c.t.TempDir()}
	c.startAllNodes()
}

// startEmpty starts all nodes, which must be stopped and have empty data directories, as a new cluster.
func (c *clusterProcess) startEmpty() {
	for _, node := range c.Nodes {
		c.startNode(node)
	}
	require.EventuallyWithT(c.t, func(t *assert.CollectT) { // It fails until all nodes listen.
		_, err := c.runWisp("registry", "start-empty", "--config", getConfigPath(c.Nodes[0]))
		require.NoError(t, err)
	}, waitTimeout, pollInterval)
	c.waitUntilHealthy()
}

func TestRestoreIntoNodesOfRelease3IsRefused(t *testing.T) {
	t.Parallel()
	cluster, directory := startReleaseCluster(t, testenv.BuildRelease3(t), 1), t.TempDir()
	cluster.requireSuccess("backup", "create", directory)
	cluster.executable = ""
	cluster.requireFailure("upgrade all nodes first", "backup", "restore", directory)
}

func TestRobotsContinueAfterRestore(t *testing.T) {
	t.Parallel()
	root, directory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root)
	saved := cluster.pushFile("one", "app:stable")
	early := cluster.startRobot("early", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(saved, early)
	cluster.createBackup(directory)
	cluster.requireFailure("needs nodes with empty data directories", "backup", "restore", directory)

	// The backup has neither these robots nor their site token.
	siteToken := cluster.requireSuccess("token", "create", "--site", "field")
	late := cluster.startRobot("late", siteToken)
	waitForImage(saved, late)
	lateFollower := cluster.startRobot("follower", siteToken, late)
	for round := range 2 {
		lost, lostTag := cluster.pushFile("lost"+strconv.Itoa(round), "app:stable"), cluster.pushFile("other", "app:new")
		waitForImage(lost, early, late, lateFollower)
		cluster.replaceCluster(server.ClusterDirectory(filepath.Join(root, "config")))
		cluster.requireSuccess("backup", "restore", directory)
		cluster.requireSuccess("backup", "confirm")
		cluster.requireSuccess("fsck")
		restored := cluster.runTagCommand("tag", "get", "app:stable")
		require.Equal(t, saved.Digest, restored.Digest)
		require.Greater(t, restored.Sequence, lost.Sequence)
		require.Greater(t, cluster.pushFile("other", "app:new").Sequence, lostTag.Sequence)
	}
	cluster.requireFailure("already been restored", "backup", "restore", directory)
	stopProcess(t, late.command)
	waitForImage(cluster.pushFile("two", "app:stable"), early, lateFollower)
}

func TestRobotsWaitForConfirmationOfRestore(t *testing.T) {
	t.Parallel()
	root, directory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root, "--nodes", "1")
	siteToken, good := cluster.requireSuccess("token", "create", "--site", "depot"), cluster.pushFile("good", "app:stable")
	leader := cluster.startRobot("leader", siteToken)
	robots := []*robotProcess{leader, cluster.startRobot("follower", siteToken, leader)}
	waitForImage(good, robots...)
	bad := cluster.pushFile("bad", "app:stable")
	cluster.createBackup(directory)
	rolledBack := cluster.runTagCommand("tag", "set", "app@"+good.Digest, "app:stable")
	waitForImage(rolledBack, robots...)

	cluster.replaceCluster(server.ClusterDirectory(filepath.Join(root, "config")))
	cluster.requireSuccess("backup", "restore", directory)
	for _, robot := range robots {
		robot.waitForStatus(func(status robotStatus) bool { return status.StallReason == protocol.RestoreHoldReason })
		cluster.requireFailure("wisp backup confirm", "pull", "app:stable", "--data-dir", robot.dataDirectory)
	}
	require.Contains(t, cluster.requireSuccess("cluster", "status"), "wisp backup confirm")
	require.Regexp(t, "Restore: .*wisp backup confirm", cluster.requireSuccess("fleet", "status"))
	var review backup.Review
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, err := cluster.runWisp("backup", "confirm", "--dry-run", "--json")
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal([]byte(output), &review))
		require.Equal(t, 2, review.ReportedCount)
	}, waitTimeout, pollInterval)
	require.Len(t, review.Differences, 1)
	difference := review.Differences[0]
	require.Equal(t, []string{"follower", "leader"}, difference.Robots)
	require.Equal(t, []string{good.Digest, bad.Digest}, []string{difference.ActiveDigest.String(), difference.TargetDigest.String()})

	corrected := cluster.runTagCommand("tag", "set", "app@"+good.Digest, "app:stable")
	require.NotContains(t, cluster.requireSuccess("backup", "confirm", "--dry-run"), "follower")
	waitForImage(rolledBack, robots...)
	cluster.requireSuccess("backup", "confirm")
	waitForImage(corrected, robots...)
	for _, robot := range robots {
		robot.waitForStatus(func(status robotStatus) bool { return status.StallReason == "" })
	}
}

func TestBackupIsConsistentDuringCollection(t *testing.T) {
	t.Parallel()
	root, directory, source := t.TempDir(), t.TempDir(), t.TempDir()
	cluster := startCluster(t, root)
	cluster.pushFile("kept", "app:stable")
	previous := cluster.pushFile("first", "app:build")
	collectGarbage := func(int) error {
		_, err := cluster.runWisp("gc")
		return err
	}
	stop := cluster.repeatConcurrently(collectGarbage, func(int) error {
		deleted := "app@" + previous.Digest
		writeErr := os.WriteFile(filepath.Join(source, "file"), []byte(rand.Text()), 0o600)
		output, pushErr := cluster.runWisp("push", "rootfs:"+source, "app:build", "--json")
		_, deleteErr := cluster.runWisp("image", "delete", deleted)
		return errors.Join(writeErr, pushErr, deleteErr, json.Unmarshal([]byte(output), &previous))
	})
	const snapshotCount = 10
	for range snapshotCount {
		cluster.requireSuccess("backup", "verify", directory, "--snapshot", strconv.Itoa(cluster.createBackup(directory).Number))
	}
	stop()

	cluster.replaceCluster(server.ClusterDirectory(filepath.Join(root, "config")))
	stop = cluster.repeatConcurrently(func(round int) error {
		if err := collectGarbage(round); err != nil && !strings.Contains(err.Error(), protocol.RestoreHoldReason) {
			return err
		}
		return nil
	})
	cluster.requireSuccess("backup", "restore", directory, "--snapshot", strconv.Itoa(snapshotCount-1))
	cluster.requireSuccess("backup", "confirm")
	stop()
	cluster.requireSuccess("gc")
	cluster.requireSuccess("fsck")
	cluster.requireSuccess("pull", "app:build", "--data-dir", t.TempDir())
}

func TestBackupIsIncrementalAndRepairsItself(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, t.TempDir(), "--nodes", "1"), filepath.Join(t.TempDir(), "new backup")
	content := make([]byte, 3<<20)
	rand.Read(content)
	cluster.pushFile(string(content), "app:stable")
	require.Greater(t, cluster.createBackup(directory).CopiedBytes, int64(len(content)))
	require.Zero(t, cluster.createBackup(directory).CopiedBytes)

	backuptest.CorruptObject(t, directory, object.ComputeDigest(content[:1<<20]))
	cluster.requireFailure("no intact copy of object "+object.ComputeDigest(content).String(), "backup", "verify", directory)
	require.InEpsilon(t, len(content), cluster.createBackup(directory).CopiedBytes, 0.01)
	cluster.requireSuccess("backup", "verify", directory, "--snapshot", "1")
	cluster.requireFailure("has no snapshot 4", "backup", "verify", directory, "--snapshot", "4")
	cluster.requireFailure("neither empty nor a backup", "backup", "create", filepath.Dir(directory))

	other := startCluster(t, t.TempDir(), "--nodes", "1")
	other.requireFailure("belongs to cluster", "backup", "create", directory)
	other.requireFailure("--keys-from", "backup", "restore", directory)
}
