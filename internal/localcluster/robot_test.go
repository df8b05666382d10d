package localcluster_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// robotProcess is a "wisp agent" that follows app:stable. It keeps the token and CA file of its installation.
type robotProcess struct {
	cluster       *clusterProcess
	dataDirectory string
	arguments     []string
	command       *exec.Cmd
}

type robotStatus struct {
	IsSiteLeader bool        `json:"is_site_leader"`
	PeerCount    int         `json:"peer_count"`
	Images       []tagResult `json:"images"`
	Addresses    []string    `json:"addresses"`
	StallReason  string      `json:"stall_reason"`
}

func copyFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return writeFile(t, content)
}

func writeFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func (c *clusterProcess) startRobot(name, siteToken string, peers ...*robotProcess) *robotProcess {
	robot := c.newRobot(name, siteToken, c.joinEndpoints())
	robot.startAgent(peers...)
	return robot
}

func (c *clusterProcess) newRobot(name, siteToken, endpoints string) *robotProcess {
	robot := &robotProcess{cluster: c, dataDirectory: c.t.TempDir()}
	robot.arguments = []string{
		testenv.BuildWisp(c.t), "agent", "--data-dir", robot.dataDirectory, "--name", name, "--follow", "app:stable", "--listen", "127.0.0.1:0",
		"--registry", endpoints, "--ca-file", copyFile(c.t, c.CAFile), "--token-file", writeFile(c.t, []byte(siteToken)),
	}
	return robot
}

func (r *robotProcess) startAgent(peers ...*robotProcess) {
	var addresses []string
	for _, peer := range peers {
		addresses = append(addresses, peer.waitForStatus(func(status robotStatus) bool { return len(status.Addresses) > 0 }).Addresses...)
	}
	r.command = startProcess(r.cluster.t, append(r.arguments, "--peers="+strings.Join(addresses, ","))...)
}

func (r *robotProcess) waitForStatus(isExpected func(robotStatus) bool) (status robotStatus) {
	r.cluster.t.Helper()
	client := &clusterProcess{t: r.cluster.t, executable: r.arguments[0]}
	require.EventuallyWithT(r.cluster.t, func(t *assert.CollectT) {
		status = robotStatus{}
		output, err := client.runWisp("status", "--json", "--data-dir", r.dataDirectory)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		require.True(t, isExpected(status), output)
	}, waitTimeout, pollInterval)
	return status
}

func waitForImage(expected tagResult, robots ...*robotProcess) {
	for _, robot := range robots {
		robot.waitForStatus(func(status robotStatus) bool { return len(status.Images) == 1 && status.Images[0] == expected })
	}
}

func waitForPeerCount(expected int, robots ...*robotProcess) {
	for _, robot := range robots {
		robot.waitForStatus(func(status robotStatus) bool { return status.PeerCount == expected && len(status.Addresses) > 0 })
	}
}

func TestRevokedRobotLosesRegistryAndPeers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	first := cluster.pushFile("one", "app:stable")
	leader := cluster.startRobot("lost", siteToken)
	waitForImage(first, leader)
	follower, poweredOff := cluster.startRobot("follower", siteToken, leader), cluster.startRobot("off", siteToken, leader)
	waitForPeerCount(2, leader, follower, poweredOff)
	stopProcess(t, poweredOff.command)

	cluster.requireFailure("not found", "robot", "revoke", "lost", "--site", "other")
	cluster.requireSuccess("robot", "revoke", "lost", "--site", "depot")
	waitForPeerCount(0, follower, leader)
	poweredOff.startAgent(leader, follower)
	waitForImage(cluster.pushFile("two", "app:stable"), follower, poweredOff)
	waitForPeerCount(1, follower, poweredOff)

	stopProcess(t, leader.command)
	leader.startAgent(follower, poweredOff)
	replacement := cluster.startRobot("lost", cluster.requireSuccess("token", "create", "--site", "depot"), follower)
	waitForImage(cluster.pushFile("three", "app:stable"), follower, poweredOff, replacement)
	waitForPeerCount(2, follower, poweredOff, replacement)
	waitForPeerCount(0, leader)
	waitForImage(first, leader)

	stopProcess(t, leader.command)
	require.NoError(t, os.Remove(filepath.Join(leader.dataDirectory, "agent", "identity")))
	require.NotEmpty(t, leader.runUntilLogLine("is revoked"))
}

func TestRobotsFollowKeyRotations(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster, keysFlag := startCluster(t, directory), "--cluster-dir="+filepath.Join(directory, "config")
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	leader := cluster.startRobot("leader", siteToken)
	waitForImage(cluster.pushFile("one", "app:stable"), leader)
	follower, poweredOff := cluster.startRobot("follower", siteToken, leader), cluster.startRobot("off", siteToken, leader)
	alone := cluster.startRobot("alone", cluster.requireSuccess("token", "create", "--site", "field"))
	waitForImage(cluster.pushFile("two", "app:stable"), leader, follower, poweredOff, alone)
	stopProcess(t, poweredOff.command)
	stopProcess(t, alone.command)
	release := cluster.pushFile("three", "app:stable")
	waitForImage(release, leader, follower)
	originalKeys := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.CopyFS(originalKeys, os.DirFS(filepath.Join(directory, "config"))))
	currentCAFile := cluster.CAFile
	cluster.CAFile = copyFile(t, cluster.CAFile)

	stopLoad := cluster.startLoad()
	cluster.requireSuccess("keys", "rotate", keysFlag)
	cluster.requireSuccess("keys", "rotate", keysFlag)
	cluster.requireFailure("restart it first", "keys", "retire", keysFlag)
	cluster.restartEachNode()
	cluster.requireFailure("is outdated", "keys", "rotate", "--cluster-dir", originalKeys)
	cluster.requireSuccess("keys", "retire", keysFlag)
	cluster.restartEachNode()
	stopLoad()

	// The leader received release with a signature that is now retired.
	poweredOff.startAgent(leader)
	alone.startAgent()
	waitForImage(release, poweredOff, alone)
	stopProcess(t, follower.command)
	follower.startAgent(leader)
	waitForImage(cluster.pushFile("four", "app:stable"), leader, follower, poweredOff, alone)
	waitForPeerCount(2, leader, follower, poweredOff)

	// A node with the retired keys is refused, although the robot's CA file still lists its authority.
	cluster.stopAllNodes()
	for _, node := range cluster.Nodes {
		startProcess(t, testenv.BuildWisp(t), "registry", "serve", "--config", filepath.Join(originalKeys, node.Name, "config.toml"), "--data-dir", t.TempDir())
	}
	cluster.CAFile = currentCAFile
	cluster.waitForFailure("unknown authority", "tag", "list")
	stopProcess(t, alone.command)
	require.Contains(t, alone.runUntilLogLine("keeps its previous enrollment", "--name", "renamed"), "unknown authority")
}

// runUntilLogLine runs the agent until it logs a line that contains text, and returns that line, or "" after waitTimeout.
func (r *robotProcess) runUntilLogLine(text string, arguments ...string) string {
	ctx, cancel := context.WithTimeout(r.cluster.t.Context(), waitTimeout)
	command := exec.CommandContext(ctx, r.arguments[0], slices.Concat(r.arguments[1:], arguments)...)
	defer func() {
		cancel()
		_ = command.Wait() // It reports the cancellation.
	}()
	log, err := command.StderrPipe()
	require.NoError(r.cluster.t, err)
	require.NoError(r.cluster.t, command.Start())

	for lines := bufio.NewScanner(log); lines.Scan(); {
		if strings.Contains(lines.Text(), text) {
			return lines.Text()
		}
	}
	return ""
}

func TestRestoreListsLaterRobotsAndReadmitsNothing(t *testing.T) {
	t.Parallel()
	directory, backupDirectory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, directory, "--nodes", "1")
	siteToken, pushToken := cluster.requireSuccess("token", "create", "--site", "depot"), cluster.requireSuccess("token", "create", "--scope", "push")
	leader := cluster.startRobot("leader", siteToken)
	waitForImage(cluster.pushFile("one", "app:stable"), leader)
	stolen, poweredOff := cluster.startRobot("stolen", siteToken, leader), cluster.startRobot("off", siteToken, leader)
	waitForPeerCount(2, leader, stolen, poweredOff)
	cluster.requireSuccess("rollout", "wait", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)

	follower := cluster.startRobot("follower", siteToken, leader)
	waitForImage(cluster.pushFile("two", "app:stable"), follower, poweredOff)
	stopProcess(t, poweredOff.command)
	cluster.requireSuccess("token", "revoke", protocol.ComputeTokenID(protocol.HashToken(strings.TrimSpace(pushToken))))
	cluster.requireSuccess("robot", "revoke", "stolen", "--site", "depot")
	waitForPeerCount(1, leader, follower)

	cluster.restoreOnEmptyDisk(backupDirectory)

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, err := cluster.runWisp("fleet", "status", "--json")
		require.NoError(t, err)
		var status protocol.FleetStatus
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		var states []string
		for _, robot := range status.Robots {
			states = append(states, fmt.Sprint(robot.Name, " ", robot.IsEnrolled, " ", robot.Tags[0].State))
		}
		require.Equal(t, []string{"follower true ready", "leader true ready", "off true behind"}, states)
	}, waitTimeout, pollInterval)
	for _, token := range []string{pushToken, siteToken} {
		cluster.requireFailure("is revoked", "tag", "get", "app:stable", "--token-file", writeFile(t, []byte(token)))
	}
	cluster.requireSuccess("robot", "revoke", "stolen", "--site", "depot")
	cluster.requireSuccess("robot", "revoke", "follower", "--site", "depot")
}

func TestPeersExcludeRobotThatIsRevokedByName(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory := startCluster(t, t.TempDir(), "--nodes", "1"), t.TempDir()
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	leader := cluster.startRobot("leader", siteToken)
	waitForImage(cluster.pushFile("one", "app:stable"), leader)
	cluster.requireSuccess("backup", "create", backupDirectory)
	stolen := cluster.startRobot("picker", siteToken, leader)
	waitForPeerCount(1, leader, stolen)
	stopProcess(t, stolen.command)

	cluster.restoreOnEmptyDisk(backupDirectory)
	untrusted := httptest.NewTLSServer(nil)
	defer untrusted.Close()
	stolen.arguments[slices.Index(stolen.arguments, "--registry")+1] = untrusted.URL
	stolen.startAgent(leader)
	waitForImage(cluster.pushFile("two", "app:stable"), leader, stolen)
	cluster.requireFailure("not found", "robot", "revoke", "picker", "--site", "depot")
	waitForPeerCount(0, leader, stolen)

	replacement := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"), leader)
	waitForPeerCount(1, leader, replacement)
}

func (c *clusterProcess) emptyDisk() {
	c.stopAllNodes()
	require.NoError(c.t, os.RemoveAll(c.Nodes[0].DataDirectory))
	c.startEmpty()
}

func (c *clusterProcess) restoreOnEmptyDisk(backupDirectory string) {
	c.emptyDisk()
	c.requireSuccess("backup", "restore", backupDirectory)
	c.requireSuccess("backup", "confirm")
}

// restoreWithOutdatedKeys returns a cluster that was restored with keysDirectory, and two stopped robots. Only the first has
// the later change of "wisp keys" with lostCommand.
func restoreWithOutdatedKeys(t *testing.T, lostCommand string) (_ *clusterProcess, keysDirectory string, _, _ *robotProcess) {
	directory, backupDirectory, outdatedKeys := t.TempDir(), t.TempDir(), t.TempDir()
	cluster, keysDirectory := startCluster(t, directory, "--nodes", "1"), filepath.Join(directory, "config")
	robot := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"))
	outdatedRobot := cluster.startRobot("spare", cluster.requireSuccess("token", "create", "--site", "harbor"))
	waitForImage(cluster.pushFile("one", "app:stable"), robot, outdatedRobot)
	cluster.requireSuccess("rollout", "wait", "app:stable")
	stopProcess(t, outdatedRobot.command)
	cluster.requireSuccess("backup", "create", backupDirectory)
	cluster.requireSuccess("keys", "rotate", "--cluster-dir", keysDirectory)
	require.NoError(t, os.CopyFS(outdatedKeys, os.DirFS(keysDirectory)))
	cluster.stopAllNodes()
	cluster.startAllNodes()
	cluster.requireSuccess("keys", lostCommand, "--cluster-dir", keysDirectory)
	cluster.stopAllNodes()
	cluster.startAllNodes()
	waitForImage(cluster.pushFile("two", "app:stable"), robot)
	stopProcess(t, robot.command)

	require.NoError(t, os.RemoveAll(keysDirectory))
	require.NoError(t, os.CopyFS(keysDirectory, os.DirFS(outdatedKeys)))
	cluster.restoreOnEmptyDisk(backupDirectory)
	return cluster, keysDirectory, robot, outdatedRobot
}

func TestRotationAfterARestoreWaitsForEveryRobot(t *testing.T) {
	t.Parallel()
	cluster, outdatedKeys, _, outdatedRobot := restoreWithOutdatedKeys(t, "rotate")
	outdatedRobot.startAgent()
	cluster.requireSuccess("rollout", "wait", "app:stable", "--percent", "50")
	cluster.requireFailure("robot depot/picker has not connected", "keys", "rotate", "--cluster-dir", outdatedKeys)

	cluster.requireSuccess("robot", "remove", "picker", "--site", "depot")
	cluster.requireSuccess("keys", "rotate", "--cluster-dir", outdatedKeys)
}

func TestReplacementBeyondTheSpareKeysCanOverrideAnAbsentRobot(t *testing.T) {
	t.Parallel()
	cluster, keysDirectory, _, _ := restoreWithOutdatedKeys(t, "rotate")
	arguments := []string{"cluster", "replace", "node1", "--cluster-dir", keysDirectory}
	var err error
	for attemptCount := 0; err == nil && attemptCount < 30; attemptCount++ {
		_, err = cluster.runWisp(arguments...)
	}
	require.ErrorContains(t, err, "add --accept-outdated-keys")
	cluster.requireSuccess(append(arguments, "--accept-outdated-keys")...)
}

func TestKnownIssueRotationIgnoresNewerKeysOfARobotThatTheSnapshotLacks(t *testing.T) {
	t.Parallel()
	directory, backupDirectory, outdatedKeys := t.TempDir(), t.TempDir(), t.TempDir()
	cluster, keysDirectory := startCluster(t, directory, "--nodes", "1"), filepath.Join(directory, "config")
	image := cluster.pushFile("one", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)
	require.NoError(t, os.CopyFS(outdatedKeys, os.DirFS(keysDirectory)))
	cluster.requireSuccess("keys", "rotate", "--cluster-dir", keysDirectory)
	cluster.stopAllNodes()
	cluster.startAllNodes()
	robot := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(image, robot)
	stopProcess(t, robot.command)

	require.NoError(t, os.RemoveAll(keysDirectory))
	require.NoError(t, os.CopyFS(keysDirectory, os.DirFS(outdatedKeys)))
	cluster.restoreOnEmptyDisk(backupDirectory)
	_, err := cluster.runWisp("keys", "rotate", "--cluster-dir", keysDirectory)
	testenv.ExpectFailure(t, err != nil, "the rotation forked the trust chain")
}

func TestKnownIssueRetirementLocksOutARobotThatTheSnapshotLacks(t *testing.T) {
	t.Parallel()
	directory, backupDirectory := t.TempDir(), t.TempDir()
	cluster := startCluster(t, directory, "--nodes", "1")
	image := cluster.pushFile("one", "app:stable")
	cluster.requireSuccess("backup", "create", backupDirectory)
	robot := cluster.startRobot("picker", cluster.requireSuccess("token", "create", "--site", "depot"))
	waitForImage(image, robot)
	stopProcess(t, robot.command)

	cluster.restoreOnEmptyDisk(backupDirectory)
	for _, command := range []string{"rotate", "retire"} {
		cluster.requireSuccess("keys", command, "--cluster-dir", filepath.Join(directory, "config"))
		cluster.stopAllNodes()
		cluster.startAllNodes()
	}
	robot.startAgent()
	robot.expectStall("authentication failed", cluster.pushFile("two", "app:stable"))
}

func TestRotationIsRefusedOnceARobotProvesNewerKeys(t *testing.T) {
	t.Parallel()
	cluster, outdatedKeys, robot, _ := restoreWithOutdatedKeys(t, "rotate")
	cluster.requireFailure("has not connected", "keys", "rotate", "--cluster-dir", outdatedKeys)
	cluster.requireFailure("has not connected", "keys", "retire", "--cluster-dir", outdatedKeys)
	copiedKeys := t.TempDir()
	require.NoError(t, os.CopyFS(copiedKeys, os.DirFS(outdatedKeys)))
	cluster.requireSuccess("keys", "rotate", "--cluster-dir", copiedKeys, "--accept-outdated-keys")

	robot.startAgent()
	waitForRefusedRotation(t, cluster, outdatedKeys)
	cluster.requireFailure("a robot has reported 2", "keys", "retire", "--cluster-dir", outdatedKeys)
}

func TestRetirementThatARobotProvesCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster, outdatedKeys, robot, outdatedRobot := restoreWithOutdatedKeys(t, "retire")
	robot.startAgent()
	waitForRefusedRotation(t, cluster, outdatedKeys)
	cluster.requireSuccess("keys", "retire", "--cluster-dir", outdatedKeys)
	cluster.requireFailure("has not connected", "keys", "rotate", "--cluster-dir", outdatedKeys)

	outdatedRobot.startAgent()
	cluster.requireSuccess("rollout", "wait", "app:stable", "--timeout", "1m")
	cluster.requireSuccess("keys", "rotate", "--cluster-dir", outdatedKeys)
}

func TestProofOfNewerKeysPersistsUntilTheOperatorOverridesIt(t *testing.T) {
	t.Parallel()
	cluster, outdatedKeys, robot, _ := restoreWithOutdatedKeys(t, "rotate")
	robot.startAgent()
	waitForRefusedRotation(t, cluster, outdatedKeys)
	stopProcess(t, robot.command)
	cluster.stopAllNodes()
	cluster.startAllNodes()
	cluster.requireFailure("a robot has reported 2", "keys", "rotate", "--cluster-dir", outdatedKeys)
	cluster.requireSuccess("keys", "retire", "--cluster-dir", outdatedKeys, "--accept-outdated-keys")
}

func waitForRefusedRotation(t *testing.T, cluster *clusterProcess, outdatedKeys string) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		rotatedKeys := t.TempDir()
		require.NoError(attempt, os.CopyFS(rotatedKeys, os.DirFS(outdatedKeys)))
		output, err := cluster.runWisp("keys", "rotate", "--cluster-dir", rotatedKeys)
		require.Error(attempt, err)
		require.Contains(attempt, fmt.Sprint(output, err), "a robot has reported 2")
	}, waitTimeout, pollInterval)
}
