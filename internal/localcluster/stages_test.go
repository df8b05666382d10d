package localcluster_test

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// soakFleet has a cluster whose tag app:stable names stable, and whose tag app:candidate names candidate.
type soakFleet struct {
	*clusterProcess
	stable, candidate string
	// directory has a file for each digest that fails the health check, and a line in "checks" for each check.
	directory string
	// uplink carries the traffic of all robots. It delivers nothing while partition is locked.
	uplink    relay.Counter
	partition sync.RWMutex
}

func startSoakFleet(t *testing.T, nodeCount string) *soakFleet {
	t.Parallel()
	f := &soakFleet{directory: t.TempDir(), clusterProcess: startCluster(t, t.TempDir(), "--nodes", nodeCount)}
	f.stable, f.candidate = f.pushFile("stable", "app:stable").Digest, f.pushFile("candidate", "app:candidate").Digest
	return f
}

// Write implements the io.Writer through which all bytes of the uplink pass.
func (f *soakFleet) Write(data []byte) (int, error) {
	f.partition.RLock()
	defer f.partition.RUnlock()
	return f.uplink.Write(data)
}

// newSiteRobot returns a robot that has not started. Each call creates a site token.
func (f *soakFleet) newSiteRobot(site, name string, flags ...string) *robotProcess {
	copyBytes := func(output io.Writer, input io.Reader) { _, _ = io.Copy(output, io.TeeReader(input, f)) }
	var endpoints []string
	for _, node := range f.Nodes {
		endpoint, err := relay.Listen(f.t.Context(), "127.0.0.1:0", func(robot net.Conn) { relay.ForwardConnection(robot, node.Endpoint, copyBytes, copyBytes) })
		require.NoError(f.t, err)
		endpoints = append(endpoints, endpoint)
	}
	robot := f.newRobot(name, f.requireSuccess("token", "create", "--site", site), strings.Join(endpoints, ","))
	robot.arguments = append(robot.arguments, flags...)
	return robot
}

func (f *soakFleet) startCheckedRobot(site, name string, peers ...*robotProcess) *robotProcess {
	check := "cd " + f.directory + `; echo >>checks; echo probing; if test -e $WISP_DIGEST; then printf 'lidar \033[2Jlost\n' >&2; exit 7; fi`
	robot := f.newSiteRobot(site, name, "--health-check", check, "--health-interval", "1s", "--health-failures", "2")
	robot.startAgent(peers...)
	return robot
}

func (f *soakFleet) failChecks(digest string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, digest), nil, 0o600))
}

func (f *soakFleet) waitForRollout(isExpected func(protocol.RolloutStatus) bool) (status protocol.RolloutStatus) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		output, err := f.runWisp("rollout", "status", "app:stable", "--json")
		require.NoError(t, err)
		status = protocol.RolloutStatus{}
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		require.True(t, isExpected(status), output)
	}, waitTimeout, pollInterval)
	return status
}

func (f *soakFleet) waitForActiveCount(expected int) {
	f.t.Helper()
	f.waitForRollout(func(status protocol.RolloutStatus) bool { return status.ActiveCount == expected })
}

func (f *soakFleet) startStages(flags string) {
	f.requireSuccess(strings.Fields("rollout start app:candidate app:stable " + flags)...)
}

func (f *soakFleet) readMetrics() string {
	_, metrics := f.readPage(f.Nodes[0].Endpoint + "/metrics")
	return metrics
}

func isSoakCounting(status protocol.RolloutStatus) bool {
	return status.Soak != nil && status.Soak.ElapsedSeconds > 0
}

func TestGoodBuildCompletesOnceWithoutACommandAndANode(t *testing.T) {
	f := startSoakFleet(t, "3")
	first := f.startCheckedRobot("lab", "first")
	second, depot := f.startCheckedRobot("lab", "second", first), f.startCheckedRobot("depot", "picker")
	f.waitForActiveCount(3)

	startTime := time.Now()
	f.startStages("--stage site=lab,robots-per-site=1 --stage site=lab --stage percent=100 --soak 3s --on-failure rollback")
	f.waitForRollout(isSoakCounting)
	require.NoError(t, syscall.Kill(f.Nodes[0].PID, syscall.SIGKILL))
	for _, robot := range []*robotProcess{depot, first, second} {
		robot.waitForDigest(f.candidate)
		require.GreaterOrEqual(t, time.Since(startTime), 2*3*time.Second)
	}

	f.requireSuccess("rollout", "wait", "app:stable", "--active", "--all-stages")
	var history []protocol.TagEvent
	require.NoError(t, json.Unmarshal([]byte(f.requireSuccess("tag", "history", "app:stable", "--json")), &history))
	var stageIndexes []int
	for _, event := range history {
		if event.StagePlan != nil {
			stageIndexes = append(stageIndexes, event.StagePlan.StageIndex)
			require.Equal(t, protocol.ComputeTokenID(protocol.HashToken(f.AdminToken)), event.Actor.TokenID)
		}
	}
	require.ElementsMatch(t, []int{0, 1, 2}, stageIndexes)
	require.Regexp(t, `Stage 2: +site=lab \(passed\)\nStage 3: +percent=100 \(completed\)`, f.requireSuccess("rollout", "status", "app:stable"))
}

func TestBuildThatFailsDuringItsSoakIsRolledBack(t *testing.T) {
	f := startSoakFleet(t, "1")
	f.startCheckedRobot("lab", "canary")
	depot := f.startCheckedRobot("depot", "picker")
	f.waitForActiveCount(2)
	f.startStages("--site lab --stage percent=100 --soak 1m --on-failure rollback")
	f.waitForRollout(isSoakCounting)
	require.Regexp(t, `Stage 1: +site=lab \(soaking\)\nStage 2: +percent=100 \(pending\)\nSoak: +\d+s of 1m0s`, f.requireSuccess("rollout", "status", "app:stable"))

	f.failChecks(f.candidate)
	f.requireFailure("was rolled back because the health check failed on 1 robot, first on canary at lab", "rollout", "wait", "app:stable", "--all-stages")
	require.Contains(t, f.requireSuccess("rollout", "status", "app:stable"), `exit status 7: lidar \x1b[2Jlost`)
	status := f.waitForRollout(func(status protocol.RolloutStatus) bool { return status.ActiveCount == 2 })
	require.Equal(t, f.stable, status.Tag.GetNewestVersion().String())
	require.Zero(t, status.Tag.StagePlan.StageIndex)
	require.Contains(t, f.readMetrics(), `wisp_rollout_rolled_back{tag="app:stable"} 1`)
	depot.waitForActiveFile("stable")
}

func TestPartitionedCanaryBlocksItsPromotion(t *testing.T) {
	f := startSoakFleet(t, "1")
	f.startCheckedRobot("lab", "canary")
	f.waitForActiveCount(1)
	f.startStages("--stage site=lab --stage percent=100 --soak 4s")
	f.waitForRollout(isSoakCounting)

	f.partition.Lock()
	endPartition := sync.OnceFunc(f.partition.Unlock)
	defer endPartition()
	status := f.waitForRollout(func(status protocol.RolloutStatus) bool { return status.Soak == nil || status.Soak.Refusal != "" })
	require.Equal(t, f.stable, status.Tag.Version.String())
	require.Contains(t, status.Soak.Refusal, "canary at lab: the site did not answer")
	require.Contains(t, f.readMetrics(), `wisp_rollout_stage_blocked{tag="app:stable"} 1`)

	endPartition()
	f.requireSuccess("rollout", "wait", "app:stable", "--all-stages")
	require.Equal(t, f.candidate, f.runTagCommand("tag", "get", "app:stable").Digest)
}

func TestRobotOfRelease3ProvesASoakOnlyIfThatIsAllowed(t *testing.T) {
	f := startSoakFleet(t, "1")
	robot := f.newSiteRobot("lab", "earlier", "--health-check", "true")
	robot.arguments[0] = testenv.BuildRelease3(t)
	robot.startAgent()
	f.waitForActiveCount(1)

	f.startStages("--stage site=lab --stage percent=100 --soak 1s")
	f.requireFailure("earlier at lab: the robot repeats no health check", "rollout", "wait", "app:stable", "--soak", "1s")
	status := f.waitForRollout(func(status protocol.RolloutStatus) bool { return status.ActiveCount == 1 })
	require.Equal(t, [2]int64{1, 0}, [2]int64{int64(status.Soak.UncheckedCount), status.Soak.ElapsedSeconds})

	f.startStages("--stage site=lab --stage percent=100 --soak 1s --allow-unchecked")
	f.requireSuccess("rollout", "wait", "app:stable", "--all-stages")
	require.Equal(t, f.candidate, f.runTagCommand("tag", "get", "app:stable").Digest)
}

func TestRestorePausesStagesUntilAnOperatorResumesThem(t *testing.T) {
	f := startSoakFleet(t, "1")
	robot := f.startCheckedRobot("lab", "canary")
	f.waitForActiveCount(1)
	stopProcess(t, robot.command)
	f.startStages("--stage site=lab --stage percent=100 --soak 1s")
	backupDirectory := t.TempDir()
	f.requireSuccess("backup", "create", backupDirectory)
	f.requireSuccess("rollout", "rollback", "app:stable")

	f.restoreOnEmptyDisk(backupDirectory)
	robot.startAgent()
	f.requireFailure("paused because the registry has lost writes", "rollout", "wait", "app:stable", "--all-stages")
	f.requireSuccess("rollout", "resume", "app:stable")
	f.requireSuccess("rollout", "wait", "app:stable", "--all-stages")
	require.Equal(t, f.candidate, f.runTagCommand("tag", "get", "app:stable").Digest)
}

func TestRepeatedChecksCostNoUplinkBytesAndFailAWait(t *testing.T) {
	f := startSoakFleet(t, "1")
	robot := f.startCheckedRobot("lab", "first")
	f.startCheckedRobot("lab", "second", robot)
	f.waitForActiveCount(2)
	f.requireSuccess("tag", "set", "app:candidate", "app:stable")
	f.requireSuccess("rollout", "wait", "app:stable", "--active", "--soak", "2s")

	countChecks := func() int {
		content, _ := os.ReadFile(filepath.Join(f.directory, "checks")) // An error counts none.
		return len(content)
	}
	requireSilentChecks := func() { // A heartbeat may interrupt one attempt.
		require.Eventually(t, func() bool {
			initialBytes, initialCount := f.uplink.Load(), countChecks()
			for countChecks() < initialCount+6 && t.Context().Err() == nil {
				time.Sleep(pollInterval)
			}
			return f.uplink.Load() == initialBytes
		}, waitTimeout, pollInterval)
	}
	requireSilentChecks()

	f.failChecks(f.candidate)
	f.requireFailure("lidar", "rollout", "wait", "app:stable", "--active", "--soak", "1m")
	requireSilentChecks()
	robot.waitForActiveFile("candidate")
}
