package localcluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
)

// runForUnsupportedReleases calls test in parallel subtests, with the binaries of releases 1 and 2.
func runForUnsupportedReleases(t *testing.T, test func(t *testing.T, previous string)) {
	t.Parallel()
	for name, buildRelease := range map[string]func(testing.TB) string{"release 1": testenv.BuildRelease1, "release 2": testenv.BuildRelease2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, buildRelease(t))
		})
	}
}

// requireRefusedPeer stops node, and runs this build in its place until that names a node which it refuses.
func (c *clusterProcess) requireRefusedPeer(node *localcluster.Node) {
	c.stopNode(node)
	upgraded := &robotProcess{cluster: c, arguments: slices.Concat([]string{testenv.BuildWisp(c.t)}, node.Command[1:])}
	require.Regexp(c.t, `node node\d: .* upgrade them together`, upgraded.runUntilLogLine("it runs release 1 or 2"))
}

func TestNodesOfAnUnsupportedReleaseAreUpgradedOnlyTogether(t *testing.T) {
	runForUnsupportedReleases(t, func(t *testing.T, previous string) {
		cluster := startReleaseCluster(t, previous, 3)
		first, previousCommand := cluster.pushFile("one", "app:stable"), slices.Clone(cluster.Nodes[0].Command)
		cluster.requireRefusedPeer(cluster.Nodes[0])
		cluster.pushFile("two", "app:stable")
		cluster.startNode(cluster.Nodes[0]) // The refused attempt has not converted its data.
		cluster.waitUntilHealthy()
		last := cluster.pushFile("three", "app:stable")

		cluster.stopAllNodes()
		for _, node := range cluster.Nodes {
			node.Command[0] = testenv.BuildWisp(t)
		}
		cluster.executable = ""
		cluster.startAllNodes()
		cluster.requireSuccess("fsck")
		require.Equal(t, last, cluster.runTagCommand("pull", "app:stable", "--data-dir", t.TempDir()))
		require.Equal(t, first.Digest, cluster.runTagCommand("pull", "app@"+first.Digest, "--data-dir", t.TempDir()).Digest)

		// A machine that still has the earlier release neither joins nor disturbs the other nodes.
		replaced := cluster.Nodes[0]
		cluster.stopNode(replaced)
		previousCommand[slices.Index(previousCommand, "--data-dir")+1] = t.TempDir()
		earlierNode := startProcess(t, previousCommand...)
		cluster.waitForFailure("release 1 or 2", "cluster", "status")
		last = cluster.pushFile("four", "app:stable")
		require.NoError(t, earlierNode.Process.Kill())
		require.Error(t, earlierNode.Wait())
		cluster.startNode(replaced)
		cluster.waitUntilHealthy()
		require.Equal(t, last, cluster.runTagCommand("tag", "get", "app:stable", "--registry", replaced.Endpoint))
	})
}

func TestNodeWaitsUntilAnUpgradeToRelease3IsComplete(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease2(t), 3)
	expected := cluster.pushFile("one", "app:stable")
	for _, node := range cluster.Nodes[:2] {
		cluster.restartNodeWith(node, testenv.BuildRelease3(t))
	}
	cluster.requireRefusedPeer(cluster.Nodes[0])
	cluster.startNode(cluster.Nodes[0])
	cluster.waitUntilHealthy()

	cluster.executable = ""
	cluster.upgradeNode(cluster.Nodes[2])
	require.Equal(t, expected, cluster.runTagCommand("tag", "get", "app:stable", "--registry", cluster.Nodes[2].Endpoint))
}

func TestAgentAndCommandOfAnUnsupportedReleaseAreRefused(t *testing.T) {
	runForUnsupportedReleases(t, func(t *testing.T, previous string) {
		cluster := startCluster(t, t.TempDir(), "--nodes", "1")
		robot := cluster.newRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"), cluster.joinEndpoints())
		tokens := cluster.requireSuccess("token", "list", "--json")

		robot.arguments[0] = previous
		require.Contains(t, robot.runUntilLogLine("release 1 or 2"), "install the current package")
		command := &clusterProcess{Description: cluster.Description, t: t, executable: previous}
		command.requireFailure("install the current package", "token", "create", "--scope", "admin")
		require.Equal(t, tokens, cluster.requireSuccess("token", "list", "--json"))

		robot.arguments[0] = testenv.BuildWisp(t)
		robot.startAgent()
		waitForImage(cluster.pushFile("one", "app:stable"), robot)
	})
}

func TestRobotOfRelease1KeepsItsImageUntilItIsUpgraded(t *testing.T) {
	t.Parallel()
	f := startReleaseFleet(t, testenv.BuildRelease1(t), 1, "a", "b")
	f.upgradeNodes()
	release := f.pushData([]byte("second"))
	for _, robot := range f.robots {
		robot.waitForStatus(func(status robotStatus) bool {
			return strings.Contains(status.StallReason, "install the current package")
		})
	}
	f.requireFailure("0 of 2", "rollout", "wait", "app:stable", "--timeout", "1s")

	f.upgradeAgent(f.robots[0])
	waitForImage(release, f.robots[0])
	waitForImage(f.firstRelease, f.robots[1])
	f.upgradeAgent(f.robots[1])
	waitForImage(release, f.robots[1])
}

func TestAgentWaitsForNodesOfRelease1(t *testing.T) {
	t.Parallel()
	f := startReleaseFleet(t, testenv.BuildRelease1(t), 1, "a")
	robot := f.robots[0]
	f.upgradeAgent(robot)
	robot.waitForStatus(func(status robotStatus) bool { return strings.Contains(status.StallReason, "it runs release 1 or 2") })
	release := f.pushData([]byte("second"))
	waitForImage(f.firstRelease, robot)
	f.upgradeNodes()
	waitForImage(release, robot)
}

func TestRestoreIntoNodesOfAnUnsupportedReleaseIsRefused(t *testing.T) {
	runForUnsupportedReleases(t, func(t *testing.T, previous string) {
		cluster, directory := startReleaseCluster(t, previous, 1), t.TempDir()
		cluster.requireSuccess("backup", "create", directory)
		cluster.executable = ""
		cluster.requireFailure("release 1 or 2", "backup", "restore", directory)
	})
}

func TestLaterSnapshotIsRefusedBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	cluster, directory := startReleaseCluster(t, testenv.BuildRelease4(t), 1), t.TempDir()
	node, previous, emptyDirectory := cluster.Nodes[0], cluster.executable, filepath.Join(t.TempDir(), "data")
	cluster.stopNode(node)
	require.NoError(t, os.CopyFS(emptyDirectory, os.DirFS(node.DataDirectory)))
	cluster.startNode(node)
	cluster.upgradeNode(node)
	cluster.executable = ""
	cluster.pushFile("one", "app:stable")
	cluster.requireSuccess("backup", "create", directory)

	cluster.stopNode(node)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Rename(emptyDirectory, node.DataDirectory))
	node.Command[0] = previous
	cluster.startNode(node)
	cluster.waitUntilHealthy()
	cluster.requireFailure("select an earlier snapshot", "backup", "restore", directory)
	cluster.pushFile("two", "app:stable")
}

func TestNodeOfRelease2RefusesUpgradedDataBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 1)
	node := cluster.Nodes[0]
	cluster.upgradeNode(node)
	identityPath, statePath := filepath.Join(node.DataDirectory, "node-identity"), filepath.Join(node.DataDirectory, "etcd", "gate-state.v1")
	cluster.stopNode(node)
	readFiles := func() (contents []string) {
		for _, path := range []string{identityPath, statePath} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents = append(contents, string(content))
		}
		return contents
	}
	expected := readFiles()

	earlier := &clusterProcess{t: t, executable: testenv.BuildRelease2(t)}
	earlier.requireFailure(`actual identity "format 5,`, node.Command[1:]...)
	require.Equal(t, expected, readFiles())
	cluster.startNode(node)
	cluster.waitUntilHealthy()
}

func TestKnownIssueEnrolledAgentOfRelease2IsNotRefused(t *testing.T) {
	t.Parallel()
	f := startReleaseFleet(t, testenv.BuildRelease2(t), 1, "a")
	f.upgradeNodes()
	release := f.pushData([]byte("second"))
	isRefused := func(status robotStatus) bool {
		return strings.Contains(status.StallReason, "install the current package")
	}
	status := f.robots[0].waitForStatus(func(status robotStatus) bool { return isRefused(status) || slices.Contains(status.Images, release) })
	testenv.ExpectFailure(t, isRefused(status), "the agent has received a release")
}

func TestNodeOfRelease3RefusesAConditionalRolloutChange(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 1)
	cluster.pushFile("one", "app:stable")
	cluster.pushFile("two", "app:stable")
	cluster.requireSuccess("token", "create", "--site", "depot")
	cluster.executable = ""
	for _, hasCandidate := range []bool{false, true} {
		if hasCandidate {
			cluster.pushFile("three", "app:candidate")
			cluster.requireSuccess("rollout", "start", "app:candidate", "app:stable", "--site", "depot")
		}
		expected := cluster.runTagCommand("tag", "get", "app:stable")
		cluster.requireFailure(map[bool]string{false: "no staged rollout", true: "if-sequence"}[hasCandidate], "rollout", "rollback", "app:stable", "--if-sequence", "1")
		require.Equal(t, expected, cluster.runTagCommand("tag", "get", "app:stable"))
	}
}

func TestOptionsThatANodeOfRelease3IgnoresFailOrApply(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 1)
	for _, site := range []string{"depot", "harbor"} {
		cluster.requireSuccess("token", "create", "--site", site)
	}
	cluster.executable = ""
	cluster.requireFailure("release 3 has ignored", "uplink", "set", "depot", "--max-metered-update", "50MB")
	cluster.requireFailure("release 3 has ignored", "uplink", "set", "depot", "--heartbeat-interval", "1m")
	cluster.requireSuccess("uplink", "set", "depot", "--heartbeat-interval", "0", "--mbps", "2")

	page := cluster.requireSuccess("fleet", "status", "--limit", "1", "--json")
	require.Contains(t, page, "depot")
	require.NotContains(t, page, "harbor")
	require.Contains(t, cluster.requireSuccess("fleet", "status", "--limit", "1", "--after", "depot", "--json"), "harbor")
}
