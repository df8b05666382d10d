package localcluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// startRobotOfFullRegistry pushes a release, and leaves freePercent of the node's disk free. The reserve is 20%.
func startRobotOfFullRegistry(t *testing.T, freePercent uint64) (*robotProcess, tagResult) {
	root := t.TempDir()
	mountPoint := filepath.Join(root, "node1")
	mountDisk(t, mountPoint)
	cluster := startCluster(t, root, "--nodes", "1")
	release := cluster.pushFile(string(testenv.GenerateContent("model", 300_000)), "app:stable") // A first version is not encoded in advance.

	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(mountPoint, &usage))
	filler, err := os.Create(filepath.Join(mountPoint, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	require.NoError(t, unix.Fallocate(int(filler.Fd()), 0, 0, int64(usage.Bavail-usage.Blocks*freePercent/100)*usage.Frsize))

	return cluster.startRobot("robot", cluster.requireSuccess("token", "create", "--site", "depot")), release
}

func TestRegistryThatRefusesPushesStillServesNewUpdates(t *testing.T) {
	t.Parallel()
	robot, release := startRobotOfFullRegistry(t, 19)
	robot.cluster.requireFailure("disk is full", "push", "rootfs:"+t.TempDir(), "app:next")
	waitForImage(release, robot)
}

func TestKnownIssueRegistryFarBelowItsReserveServesNoNewUpdate(t *testing.T) {
	t.Parallel()
	robot, release := startRobotOfFullRegistry(t, 14)
	robot.expectStall("disk is full", release)
}
