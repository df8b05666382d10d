package localcluster_test

import (
	"path/filepath"
	"testing"
)

func TestRetiringKeysInvalidatesArchives(t *testing.T) {
	t.Parallel()
	directory, archive := t.TempDir(), filepath.Join(t.TempDir(), "archive")
	cluster := startCluster(t, directory, "--nodes", "1")
	robot := cluster.startRobot("robot", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(cluster.pushFile("one", "app:stable"), robot)
	cluster.requireSuccess("archive", "save", "app:stable", archive)
	loadArguments := []string{"archive", "load", archive, "--data-dir", robot.dataDirectory}
	for _, command := range []string{"rotate", "retire"} {
		cluster.requireSuccess(loadArguments...)
		cluster.requireSuccess("keys", command, "--cluster-dir", filepath.Join(directory, "config"))
		cluster.restartEachNode()
	}
	cluster.waitForFailure("signature", loadArguments...)
}
