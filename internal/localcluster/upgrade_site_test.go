package localcluster_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// controlBytes bounds the handshakes, sessions and plans of one step of an upgrade.
const controlBytes = 150_000

// upgradeFleet is a cluster and one site that have both started with an earlier release.
type upgradeFleet struct {
	*clusterProcess
	// robots[0] is the first leader.
	robots         []*robotProcess
	imageDirectory string
	firstRelease   tagResult
	// uplink counts the payload in both directions. The registry's data is delayed while that exceeds uplinkLimit.
	uplink      relay.Counter
	uplinkLimit atomic.Int64
}

// startReleaseCluster uses the executable at the path previous for the nodes and the clients.
func startReleaseCluster(t *testing.T, previous string, nodeCount int) *clusterProcess {
	local, err := localcluster.Start(t.Context(), localcluster.Options{Executable: previous, Directory: t.TempDir(), NodeCount: nodeCount})
	require.NoError(t, err)
	local.Stop()

	cluster := &clusterProcess{Description: local.Description, t: t, executable: previous}
	cluster.startAllNodes()
	return cluster
}

func (c *clusterProcess) upgradeNode(node *localcluster.Node) {
	c.restartNodeWith(node, testenv.BuildWisp(c.t))
}

func (c *clusterProcess) restartNodeWith(node *localcluster.Node, executable string) {
	c.stopNode(node)
	node.Command[0] = executable
	c.startNode(node)
	c.waitUntilHealthy()
}

func startReleaseFleet(t *testing.T, previous string, nodeCount int, robotNames ...string) *upgradeFleet {
	f := &upgradeFleet{clusterProcess: startReleaseCluster(t, previous, nodeCount), imageDirectory: t.TempDir()}
	busybox, err := os.ReadFile(testenv.RequireProgram(t, "busybox"))
	require.NoError(t, err)
	f.writeImageFile("busybox", busybox)
	f.firstRelease = f.pushData(testenv.GenerateContent("first", 2_000_000))

	endpoints, siteToken := f.startUplink(), f.requireSuccess("token", "create", "--site", "depot")
	for _, name := range robotNames {
		robot := f.newRobot(name, siteToken, endpoints)
		robot.arguments[0] = f.executable
		robot.startAgent(f.robots...)
		waitForImage(f.firstRelease, robot)
		f.robots = append(f.robots, robot)
	}
	waitForPeerCount(len(f.robots)-1, f.robots...)
	return f
}

func (f *upgradeFleet) startUplink() string {
	f.uplinkLimit.Store(math.MaxInt64)
	copyUp := func(output io.Writer, input io.Reader) { _, _ = io.Copy(output, io.TeeReader(input, &f.uplink)) }
	copyDown := func(output io.Writer, input io.Reader) { copyUp(output, io.TeeReader(input, f)) }

	var endpoints []string
	for _, node := range f.Nodes {
		endpoint, err := relay.Listen(f.t.Context(), "127.0.0.1:0", func(robot net.Conn) { relay.ForwardConnection(robot, node.Endpoint, copyUp, copyDown) })
		require.NoError(f.t, err)
		endpoints = append(endpoints, endpoint)
	}
	return strings.Join(endpoints, ",")
}

// Write blocks while the uplink has exceeded its limit.
func (f *upgradeFleet) Write(data []byte) (int, error) {
	for f.uplink.Load() > f.uplinkLimit.Load() && f.t.Context().Err() == nil {
		time.Sleep(pollInterval)
	}
	return len(data), nil
}

func (f *upgradeFleet) writeImageFile(name string, content []byte) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.imageDirectory, name), content, 0o755))
}

func (f *upgradeFleet) pushData(content []byte) tagResult {
	f.writeImageFile("data", content)
	return f.runTagCommand("push", "rootfs:"+f.imageDirectory, "app:stable")
}

func (f *upgradeFleet) upgradeNodes() {
	for _, node := range f.Nodes {
		f.upgradeNode(node)
	}
	f.executable = ""
}

func (f *upgradeFleet) upgradeAgent(robot *robotProcess, flags ...string) {
	stopProcess(f.t, robot.command)
	robot.arguments = slices.Concat([]string{testenv.BuildWisp(f.t)}, robot.arguments[1:], flags)
	robot.startAgent(slices.DeleteFunc(slices.Clone(f.robots), func(peer *robotProcess) bool { return peer == robot })...)
}

// requireUplinkCost runs step, during which the uplink may carry controlBytes more than payloadBytes.
func (f *upgradeFleet) requireUplinkCost(payloadBytes int64, step func()) {
	f.t.Helper()
	initialBytes := f.uplink.Load()
	step()
	f.t.Logf("uplink bytes: %d for a payload of %d", f.uplink.Load()-initialBytes, payloadBytes)
	require.LessOrEqual(f.t, f.uplink.Load()-initialBytes, payloadBytes+controlBytes)
}

// waitForFleetStatus expects every robot to be listed and ready.
func (f *upgradeFleet) waitForFleetStatus() {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		output, err := f.runWisp("fleet", "status", "--json")
		require.NoError(t, err)
		var status protocol.FleetStatus
		require.NoError(t, json.Unmarshal([]byte(output), &status))

		require.Len(t, status.Robots, len(f.robots), output)
		for _, robot := range status.Robots {
			require.EqualValues(t, "ready", robot.Tags[0].State, output)
		}
	}, waitTimeout, pollInterval)
}

// startShell starts app:stable with the earlier release, and returns a function that runs a command in that container.
func (f *upgradeFleet) startShell(robot *robotProcess) (runCommand func(string) string) {
	container := exec.CommandContext(f.t.Context(), f.executable, "run", "app:stable", "--data-dir", robot.dataDirectory, "--", "/busybox", "sh")
	container.Stderr = f.t.Output()
	input, err := container.StdinPipe()
	require.NoError(f.t, err)
	output, err := container.StdoutPipe()
	require.NoError(f.t, err)
	container.Cancel = input.Close
	require.NoError(f.t, container.Start())
	f.t.Cleanup(func() { _ = container.Wait() })

	lines := bufio.NewScanner(output)
	return func(command string) string {
		_, err := fmt.Fprintf(input, "%s 2>&1\n", command)
		require.NoError(f.t, err)
		require.True(f.t, lines.Scan(), "the container has exited")
		return lines.Text()
	}
}

func TestSiteUpgrade(t *testing.T) { runForSupportedReleases(t, testSiteUpgrade) }

// The steps are those of docs/upgrading.md.
func testSiteUpgrade(t *testing.T, previous string) {
	for name, firstIndex := range map[string]int{"leader first": 0, "follower first": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReleaseFleet(t, previous, 3, "a", "b", "c")
			first, others := f.robots[firstIndex], slices.Delete(slices.Clone(f.robots), firstIndex, firstIndex+1)
			content := testenv.GenerateContent("first", 2_000_000)
			pushEdit := func(offset int) tagResult {
				content[offset]++
				return f.pushData(content)
			}

			// Whichever releases run together, every robot gets each build, and the site downloads one delta for it.
			for step, upgrade := range []func(){f.upgradeNodes, func() { f.upgradeAgent(first) }, func() { f.upgradeAgent(others[0]); f.upgradeAgent(others[1]) }} {
				f.requireUplinkCost(0, func() {
					upgrade()
					waitForImage(pushEdit(step*500_000), f.robots...)
					f.waitForFleetStatus()
				})
			}
			f.requireSuccess("rollout", "wait", "app:stable")
			f.requireSuccess("fsck")
			for _, robot := range f.robots {
				f.requireSuccess("verify", "--data-dir", robot.dataDirectory)
			}
		})
	}
}

func TestUpgradeDuringADownloadRepeatsOnlyTheWindow(t *testing.T) {
	t.Parallel()
	const payloadBytes, windowBytes = 12_000_000, 1 << 20
	f := startReleaseFleet(t, testenv.BuildRelease3(t), 1, "a", "b")

	f.requireUplinkCost(payloadBytes+windowBytes, func() {
		f.uplinkLimit.Store(f.uplink.Load() + payloadBytes*2/3)
		release := f.pushData(testenv.GenerateContent("second", payloadBytes))
		testenv.WaitUntil(t, func() bool { return f.uplink.Load() > f.uplinkLimit.Load() })

		f.upgradeNodes()
		f.uplinkLimit.Store(math.MaxInt64)
		f.upgradeAgent(f.robots[1])
		waitForImage(release, f.robots[1])
		f.upgradeAgent(f.robots[0])
		waitForImage(release, f.robots[0])
	})
}

func TestAgentsThatAreUpgradedBeforeTheNodesContinue(t *testing.T) {
	t.Parallel()
	f := startReleaseFleet(t, testenv.BuildRelease3(t), 1, "a", "b")

	f.requireUplinkCost(1_000_000, func() {
		f.upgradeAgent(f.robots[0])
		f.upgradeAgent(f.robots[1])
		waitForImage(f.pushData(testenv.GenerateContent("second", 1_000_000)), f.robots...)
		f.upgradeNodes()
		f.waitForFleetStatus()
	})
}

func TestContainerSurvivesUpgradeUpdatesAndCollections(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "runc")
	for name, buildRelease := range map[string]func(testing.TB) string{"release 1": testenv.BuildRelease1, "release 3": testenv.BuildRelease3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startReleaseFleet(t, buildRelease(t), 1, "a").requireContainerSurvival(t)
		})
	}
}

func (f *upgradeFleet) requireContainerSurvival(t *testing.T) {
	robot := f.robots[0]
	runCommand := f.startShell(robot)
	require.Equal(t, "started", runCommand("echo started | /busybox tee /written"))

	f.upgradeNodes()
	f.upgradeAgent(robot, "--disk-budget", "0")
	for index := range 4 {
		waitForImage(f.pushData(testenv.GenerateContent(index, 100_000)), robot)
	}
	f.requireSuccess("image", "delete", "app@"+f.firstRelease.Digest)
	f.requireSuccess("gc")
	f.requireSuccess("prune", "--data-dir", robot.dataDirectory)

	// The container has not opened the file before, so no kernel cache keeps it.
	expected := fmt.Sprintf("%x  /data", sha256.Sum256(testenv.GenerateContent("first", 2_000_000)))
	require.Equal(t, expected, runCommand("/busybox sha256sum /data"))
	require.Equal(t, "started", runCommand("/busybox cat /written"))
	require.Equal(t, "100000 /data\n", f.requireSuccess("run", "app:stable", "--data-dir", robot.dataDirectory, "--", "/busybox", "wc", "-c", "/data"))
}
