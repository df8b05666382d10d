package localcluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// removeFirstNode returns the message of "cluster remove".
func (c *clusterProcess) removeFirstNode() string {
	removed := c.Nodes[0]
	c.stopNode(removed)
	c.Nodes = c.Nodes[1:]
	c.requireSuccess("cluster", "drain", removed.Name)
	command := exec.CommandContext(c.t.Context(), testenv.BuildWisp(c.t), "cluster", "remove", removed.Name, "--registry", c.joinEndpoints(), "--ca-file", c.CAFile)
	command.Env = append(os.Environ(), "WISP_TOKEN="+c.AdminToken, "XDG_CONFIG_HOME="+c.t.TempDir())
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}

// canSignTags reports whether the keys that the registry gives to robots accept a record of the node's directory.
func (c *clusterProcess) canSignTags(directory server.ClusterDirectory, nodeName string) bool {
	trust, err := client.Call(c.t.Context(), c.newClient(), protocol.GetTrust, protocol.Empty{})
	require.NoError(c.t, err)
	node, err := credentials.LoadNode(filepath.Dir(directory.ConfigPath(nodeName)), trust.ClusterID)
	require.NoError(c.t, err)
	_, err = protocol.Sign(node.Signer, protocol.TagRecord{Sequence: 1}).Verify(trust)
	return err == nil
}

func (r *robotProcess) setEndpoints(nodes ...*localcluster.Node) {
	cluster := clusterProcess{Description: localcluster.Description{Nodes: nodes}}
	r.arguments[slices.Index(r.arguments, "--registry")+1] = cluster.joinEndpoints()
}

// startSiteOnFirstNode starts a robot for each of executables, whose certificates and records all come from the first node.
// The first robot leads, and reaches all nodes afterwards.
func (c *clusterProcess) startSiteOnFirstNode(executables ...string) (robots []*robotProcess) {
	siteToken, release := c.requireSuccess("token", "create", "--site", "depot"), c.pushFile("one", "app:stable")
	for index, executable := range executables {
		robot := c.newRobot("robot-"+string(rune('a'+index)), siteToken, c.Nodes[0].Endpoint)
		robot.arguments[0] = executable
		robot.startAgent(robots...)
		waitForImage(release, robot)
		robots = append(robots, robot)
	}
	for _, robot := range slices.Backward(robots) {
		stopProcess(c.t, robot.command)
	}
	for index, robot := range robots {
		robot.setEndpoints(c.Nodes...)
		robot.startAgent(robots[:index]...)
		robot.waitForStatus(func(status robotStatus) bool { return status.IsSiteLeader == (index == 0) })
	}
	waitForPeerCount(len(robots)-1, robots...)
	return robots
}

func TestRemovedNodeCannotSignTags(t *testing.T) {
	t.Parallel()
	root, wisp := t.TempDir(), testenv.BuildWisp(t)
	cluster, directory := startCluster(t, root), server.ClusterDirectory(filepath.Join(root, "config"))
	robots := cluster.startSiteOnFirstNode(wisp, wisp, wisp)
	leader, follower, poweredOff := robots[0], robots[1], robots[2]
	cluster.requireSuccess("rollout", "wait", "app:stable")
	stopProcess(t, poweredOff.command)
	backupDirectory := t.TempDir()
	cluster.requireSuccess("backup", "create", backupDirectory)

	release := cluster.pushFile("two", "app:stable")
	archives := []string{t.TempDir(), t.TempDir()}
	for index, archive := range archives {
		cluster.requireSuccess("archive", "save", "app:stable", archive, "--registry", cluster.Nodes[index].Endpoint)
	}
	cluster.addNode(directory, "added")
	removed := cluster.Nodes[0]
	require.NotContains(t, cluster.removeFirstNode(), "keys rotate")
	require.True(t, cluster.canSignTags(directory, "added"))
	require.False(t, cluster.canSignTags(directory, "node1"))

	// This robot reaches no node, so it learns of the removal from its peers.
	cluster.waitForFailure("signature does not match", "archive", "load", archives[0], "--data-dir", follower.dataDirectory)
	poweredOff.setEndpoints(removed)
	poweredOff.startAgent(leader, follower)
	waitForImage(release, robots...)
	for _, robot := range robots {
		cluster.waitForFailure("signature does not match", "archive", "load", archives[0], "--data-dir", robot.dataDirectory)
		cluster.requireSuccess("archive", "load", archives[1], "--data-dir", robot.dataDirectory)
	}
	waitForImage(cluster.pushFile("three", "app:stable"), robots...)

	// The backup precedes the removal, and the new node has the name and address of a former one.
	address := cluster.Nodes[0].Endpoint
	cluster.stopAllNodes()
	restored := server.ClusterDirectory(t.TempDir())
	cluster.requireSuccess("registry", "init", "--output-dir", string(restored), "--keys-from", string(directory), "--node", "node1="+strings.TrimPrefix(address, "https://")+","+servertest.FindFreeAddress(t))
	cluster.Nodes = cluster.Nodes[:1]
	cluster.Nodes[0].Command = []string{wisp, "registry", "serve", "--config", restored.ConfigPath("node1"), "--data-dir", t.TempDir()}
	var err error
	cluster.AdminToken, err = restored.ReadAdminToken()
	require.NoError(t, err)
	cluster.startAllNodes()
	cluster.requireSuccess("backup", "restore", backupDirectory)
	cluster.requireSuccess("backup", "confirm")
	testenv.WaitUntil(t, func() bool { return !cluster.canSignTags(directory, "node1") })
	waitForImage(cluster.pushFile("four", "app:stable"), robots...)
}

func TestAgentOfRelease3GetsUpdatesAfterARemoval(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	cluster, directory := startCluster(t, root), server.ClusterDirectory(filepath.Join(root, "config"))
	robots := cluster.startSiteOnFirstNode(testenv.BuildRelease3(t), testenv.BuildWisp(t))
	cluster.addNode(directory, "added")
	require.Contains(t, cluster.removeFirstNode(), `robot depot/robot-a may run one: erase that machine's directory, or run "wisp keys rotate"`)

	// The certificate of the leader stays that of the removed node.
	waitForImage(cluster.pushFile("two", "app:stable"), robots...)
	stopProcess(t, robots[1].command)
	robots[1].startAgent(robots[0])
	waitForPeerCount(1, robots...)
	waitForImage(cluster.pushFile("three", "app:stable"), robots...)
}

func TestClusterOfRelease3GetsOwnKeysWithItsFirstRotation(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 3)
	directory := server.ClusterDirectory(filepath.Dir(cluster.CAFile))
	keysFlag := "--cluster-dir=" + string(directory)
	robots := cluster.startSiteOnFirstNode(testenv.BuildRelease3(t), testenv.BuildWisp(t))
	cluster.executable = ""
	cluster.addNode(directory, "added")
	cluster.requireFailure("upgrade it first", "keys", "rotate", keysFlag)
	for _, node := range cluster.Nodes[:2] {
		cluster.upgradeNode(node)
	}
	cluster.stopNode(cluster.Nodes[2])
	cluster.requireFailure("upgrade it first", "keys", "rotate", keysFlag)
	cluster.startNode(cluster.Nodes[2])
	cluster.waitUntilHealthy()
	cluster.upgradeNode(cluster.Nodes[2])
	require.Contains(t, cluster.removeFirstNode(), "the signing key that all nodes of release 3 share")
	require.True(t, cluster.canSignTags(directory, "node1"))

	for _, change := range []string{"rotate", "retire"} {
		cluster.requireSuccess("keys", change, keysFlag)
		cluster.restartEachNode()
		waitForImage(cluster.pushFile(change, "app:stable"), robots...)
	}
	require.False(t, cluster.canSignTags(directory, "node1"))
	cluster.addNode(directory, "last")
	require.NotContains(t, cluster.removeFirstNode(), "share")
	require.False(t, cluster.canSignTags(directory, "node2"))
	waitForImage(cluster.pushFile("last", "app:stable"), robots...)

	cluster.executable = testenv.BuildRelease3(t)
	cluster.requireFailure("read the cluster's secrets", "keys", "rotate", keysFlag)
}

func TestKnownIssueRemovedNodeOfRelease3KeepsTheSharedKey(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 1)
	directory := server.ClusterDirectory(filepath.Dir(cluster.CAFile))
	cluster.executable = ""
	cluster.upgradeNode(cluster.Nodes[0])
	replaced := server.ClusterDirectory(t.TempDir())
	require.NoError(t, os.CopyFS(string(replaced), os.DirFS(string(directory))))
	cluster.replaceOnlyNode(string(directory))
	testenv.ExpectFailure(t, !cluster.canSignTags(replaced, "node1"), "robots accept the tags of the replaced machine")
}

func TestArchiveCarriesTheRemovalOfANode(t *testing.T) {
	t.Parallel()
	root, wisp := t.TempDir(), testenv.BuildWisp(t)
	cluster := startCluster(t, root)
	robots, earlier, later := cluster.startSiteOnFirstNode(wisp, wisp), t.TempDir(), t.TempDir()
	for index, robot := range robots { // The site reaches only the node that is removed.
		stopProcess(t, robot.command)
		robot.setEndpoints(cluster.Nodes[0])
		robot.startAgent(robots[:index]...)
	}
	cluster.requireSuccess("archive", "save", "app:stable", earlier, "--registry", cluster.Nodes[0].Endpoint)
	cluster.stopNode(cluster.Nodes[0])
	cluster.requireSuccess("cluster", "replace", cluster.Nodes[0].Name, "--cluster-dir", filepath.Join(root, "config"))
	cluster.requireSuccess("archive", "load", earlier, "--data-dir", robots[0].dataDirectory)

	release := cluster.pushFile("two", "app:stable")
	cluster.requireSuccess("archive", "save", "app:stable", later)
	cluster.requireSuccess("archive", "load", later, "--data-dir", robots[0].dataDirectory)
	waitForImage(release, robots...)
	for _, robot := range robots {
		cluster.waitForFailure("signature does not match", "archive", "load", earlier, "--data-dir", robot.dataDirectory)
	}
}

// restoreWithKeysFrom replaces a cluster of one node with a new one from the secrets of source, and returns its directory and
// the error of the restore.
func (c *clusterProcess) restoreWithKeysFrom(source, backupDirectory string, options ...string) (string, error) {
	c.stopAllNodes()
	directory, node := server.ClusterDirectory(c.t.TempDir()), c.Nodes[0]
	address := node.Name + "=" + strings.TrimPrefix(node.Endpoint, "https://") + "," + servertest.FindFreeAddress(c.t)
	c.requireSuccess(append([]string{"registry", "init", "--output-dir", string(directory), "--keys-from", source, "--node", address}, options...)...)
	node.Command = []string{testenv.BuildWisp(c.t), "registry", "serve", "--config", directory.ConfigPath(node.Name), "--data-dir", c.t.TempDir()}
	var err error
	c.AdminToken, err = directory.ReadAdminToken()
	require.NoError(c.t, err)
	c.startAllNodes()
	if _, err := c.runWisp("backup", "restore", backupDirectory); err != nil {
		return string(directory), err
	}
	c.requireSuccess("backup", "confirm")
	return string(directory), nil
}

func (c *clusterProcess) replaceOnlyNode(directory string) {
	c.requireSuccess("cluster", "replace", c.Nodes[0].Name, "--cluster-dir", directory)
	c.stopAllNodes()
	c.startAllNodes()
}

func TestRobotReportsARevokedKeyThatARestoreHasRepeated(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster, offlineCopy := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	cluster.pushFile("one", "app:stable")
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	cluster.requireSuccess("backup", "create", backupDirectory)
	directory, err := cluster.restoreWithKeysFrom(offlineCopy, backupDirectory)
	require.NoError(t, err)
	cluster.requireSuccess("token", "confirm", "--all")
	cluster.replaceOnlyNode(directory)
	robot := cluster.startRobot("picker", siteToken)
	waitForImage(cluster.pushFile("two", "app:stable"), robot)

	directory, err = cluster.restoreWithKeysFrom(offlineCopy, backupDirectory)
	require.NoError(t, err)
	cluster.waitForFailure("wisp cluster replace node1", "cluster", "status")
	cluster.replaceOnlyNode(directory)
	waitForImage(cluster.pushFile("three", "app:stable"), robot)
}

func TestRestoreRefusesKeysThatContradictTheBackup(t *testing.T) {
	t.Parallel()
	root, backupDirectory, offlineCopy := t.TempDir(), t.TempDir(), t.TempDir()
	cluster, directory := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	cluster.pushFile("one", "app:stable")
	require.NoError(t, os.CopyFS(offlineCopy, os.DirFS(directory)))
	for _, rotated := range []string{offlineCopy, directory} {
		cluster.requireSuccess("keys", "rotate", "--cluster-dir", rotated)
	}
	cluster.stopAllNodes()
	cluster.startAllNodes()
	cluster.requireSuccess("backup", "create", backupDirectory)

	_, err := cluster.restoreWithKeysFrom(offlineCopy, backupDirectory)
	require.ErrorContains(t, err, "key changes contradict the backup's 1")
	_, err = cluster.restoreWithKeysFrom(directory, backupDirectory)
	require.NoError(t, err)
}

func TestKnownIssueRestoreLocksOutALostRobotOfAReplacedNode(t *testing.T) {
	t.Parallel()
	root, backupDirectory := t.TempDir(), t.TempDir()
	cluster, directory := startCluster(t, root, "--nodes", "1"), filepath.Join(root, "config")
	image := cluster.pushFile("one", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)
	robot := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(image, robot)
	stopProcess(t, robot.command)
	cluster.replaceOnlyNode(directory)
	observer := cluster.startRobot("observer", cluster.requireSuccess("token", "create", "--site", "harbor"))
	waitForImage(image, observer)

	_, err := cluster.restoreWithKeysFrom(directory, backupDirectory)
	require.NoError(t, err)
	image = cluster.pushFile("two", "app:stable")
	waitForImage(image, observer)
	robot.startAgent()
	robot.expectStall("authentication failed", image)
}
