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

func TestKnownIssueRestoreRevokesNoMachineOfTheOldCluster(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster, oldDirectory := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	cluster.requireSuccess("backup", "create", backupDirectory)
	_, err := cluster.restoreWithKeysFrom(oldDirectory, backupDirectory)
	require.NoError(t, err)
	testenv.ExpectFailure(t, !cluster.canSignTags(server.ClusterDirectory(oldDirectory), "node1"), "robots accept the tags of the old machine")
}
