package localcluster_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

// waitForVersion waits until robots have the digest of version at the sequence that an override gets after the tag's latest change.
func (c *clusterProcess) waitForVersion(version tagResult, robots ...*robotProcess) {
	waitForImage(tagResult{Digest: version.Digest, Sequence: c.runTagCommand("tag", "get", "app:stable").Sequence + 1}, robots...)
}

func TestAgentOfRelease3PreventsNewSelectionsAndRelaysEarlierOnes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	first, fix := cluster.pushFile("one", "app:stable"), cluster.pushFile("fix", "app:fix")
	pinned := cluster.startRobot("pinned", siteToken)
	waitForImage(first, pinned)
	stopProcess(t, pinned.command)
	cluster.requireSuccess("rollout", "pin", "app:fix", "app:stable", "--site", "depot", "--robot", "pinned")

	earlier := cluster.newRobot("earlier", siteToken, cluster.joinEndpoints())
	earlier.arguments[0] = testenv.BuildRelease3(t)
	earlier.startAgent()
	cluster.waitForVersion(first, earlier)
	pinned.startAgent(earlier)
	cluster.waitForVersion(fix, pinned)
	earlier.waitForStatus(func(status robotStatus) bool { return status.IsSiteLeader })

	const reason = `robot "earlier" runs an agent of release 3`
	cluster.requireFailure(reason, "rollout", "start", "app:fix", "app:stable", "--robots-per-site", "1")
	cluster.requireFailure(reason, "rollout", "pin", "app:stable", "--site", "depot", "--robot", "pinned")
	second := cluster.pushFile("two", "app:stable")
	cluster.waitForVersion(second, earlier)
	cluster.waitForVersion(fix, pinned)
	cluster.requireSuccess("rollout", "unpin", "app:stable", "--site", "depot", "--robot", "pinned")
	waitForImage(cluster.runTagCommand("tag", "get", "app:stable"), earlier, pinned)
}

func TestNodeOfRelease3RefusesSelections(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 1)
	cluster.requireSuccess("token", "create", "--site", "depot")
	first, _ := cluster.pushFile("one", "app:stable"), cluster.pushFile("fix", "app:fix")
	cluster.executable = ""
	cluster.requireFailure("invalid percent", "rollout", "start", "app:fix", "app:stable", "--selector", "ring=canary", "--percent", "100")
	cluster.requireFailure("needs at least one site", "rollout", "pin", "app:fix", "app:stable", "--site", "depot", "--robot", "picker")
	cluster.requireFailure("release 3", "fleet", "status", "--selector", "ring=canary")
	require.Equal(t, first, cluster.runTagCommand("tag", "get", "app:stable"))
}

func TestLabelsSelectionsAndPinsPassThroughAnEdgeAndOutlastARestore(t *testing.T) {
	t.Parallel()
	root, directory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, root, "--nodes", "1", "--edges", "1")
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	first, second, fix := cluster.pushFile("one", "app:stable"), cluster.pushFile("two", "app:candidate"), cluster.pushFile("fix", "app:fix")
	var robots []*robotProcess
	for _, name := range []string{"plain", "canary", "pinned"} {
		robot := cluster.newRobot(name, siteToken, cluster.Nodes[1].Endpoint)
		robot.startAgent(robots...)
		waitForImage(first, robot)
		robots = append(robots, robot)
	}
	waitForVersions := func() {
		for index, version := range []tagResult{first, second, fix} {
			cluster.waitForVersion(version, robots[index])
		}
	}
	cluster.requireSuccess("site", "label", "depot", "region=eu")
	cluster.requireSuccess("robot", "label", "canary", "--site", "depot", "ring=canary")
	cluster.requireSuccess("rollout", "start", "app:candidate", "app:stable", "--selector", "region=eu,ring=canary")
	cluster.requireSuccess("rollout", "pin", "app:fix", "app:stable", "--site", "depot", "--robot", "pinned", "--expires", "4h")
	waitForVersions()

	cluster.createBackup(directory)
	cluster.replaceCluster(server.ClusterDirectory(filepath.Join(root, "config")))
	cluster.requireSuccess("backup", "restore", directory)
	cluster.requireSuccess("backup", "confirm")
	for index, robot := range robots {
		stopProcess(t, robot.command)
		robot.arguments = append(robot.arguments, "--registry", cluster.joinEndpoints())
		robot.startAgent(robots[:index]...)
	}
	waitForVersions()
	require.Regexp(t, `ring=canary\s+region=eu +\(from the site\)`, cluster.requireSuccess("robot", "label", "canary", "--site", "depot"))
	require.Regexp(t, `depot/pinned at .*, expires in [34]h`, cluster.requireSuccess("rollout", "status", "app:stable"))
}
