package localcluster_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// stagedFleet is a cluster and three sites of release 3, during a staged rollout. Its checks use only commands.
type stagedFleet struct {
	*clusterProcess
	// pinned, stable and candidate are in use. A rollback has withdrawn withdrawn, which followed stable.
	pinned, stable, withdrawn, candidate string
	// depot has the candidate, and harbor is pinned. spare passed withdrawn, and has been off since before the rollback.
	depot         []*robotProcess
	harbor, spare *robotProcess
	// failureDirectory has a file for each digest that fails the health check of spare.
	failureDirectory                   string
	pullToken, revokedToken, siteToken string
}

func startStagedFleet(t *testing.T, previous string) *stagedFleet {
	f := &stagedFleet{clusterProcess: startReleaseCluster(t, previous, 3), failureDirectory: t.TempDir()}
	f.pinned = f.pushFile("pinned", "app:stable").Digest
	f.siteToken = f.requireSuccess("token", "create", "--site", "depot")
	f.depot = append(f.depot, f.startEarlierRobot("first", f.siteToken, nil))
	f.depot = append(f.depot, f.startEarlierRobot("second", f.siteToken, f.depot))
	f.harbor = f.startEarlierRobot("crane", f.requireSuccess("token", "create", "--site", "harbor"), nil)
	f.spare = f.startEarlierRobot("spare", f.requireSuccess("token", "create", "--site", "yard"), nil,
		"--health-check", "test ! -e "+f.failureDirectory+"/$WISP_DIGEST", "--hook-timeout", "3s")
	f.requireSuccess("rollout", "pin", "app@"+f.pinned, "app:stable", "--site", "harbor")

	releaseBuild := func(content string) string {
		digest := f.pushFile(content, "app:stable").Digest
		f.requireSuccess("rollout", "wait", "app:stable", "--active")
		return digest
	}
	f.stable, f.withdrawn = releaseBuild("stable"), releaseBuild("withdrawn")
	stopProcess(t, f.spare.command)
	f.requireSuccess("rollout", "rollback", "app:stable")
	f.candidate = f.pushFile("candidate", "app:candidate").Digest
	f.requireSuccess("rollout", "start", "app:candidate", "app:stable", "--site", "depot")

	f.pullToken = strings.TrimSpace(f.requireSuccess("token", "create", "--scope", "pull", "--repository", "app"))
	f.revokedToken = strings.TrimSpace(f.requireSuccess("token", "create", "--scope", "pull"))
	f.requireSuccess("token", "revoke", protocol.ComputeTokenID(protocol.HashToken(f.revokedToken)))
	return f
}

func (f *stagedFleet) startEarlierRobot(name, siteToken string, peers []*robotProcess, flags ...string) *robotProcess {
	robot := f.newRobot(name, siteToken, f.joinEndpoints())
	robot.arguments = slices.Concat([]string{f.executable}, robot.arguments[1:], flags)
	robot.startAgent(peers...)
	robot.waitForDigest(f.pinned)
	return robot
}

func (r *robotProcess) waitForDigest(expected string) tagResult {
	r.cluster.t.Helper()
	return r.waitForStatus(func(status robotStatus) bool { return len(status.Images) == 1 && status.Images[0].Digest == expected }).Images[0]
}

// waitForActiveFile waits until the image that r would start has expected as the content of pushFile.
func (r *robotProcess) waitForActiveFile(expected string) {
	r.cluster.t.Helper()
	command, parent := &clusterProcess{t: r.cluster.t, executable: r.arguments[0]}, r.cluster.t.TempDir()
	require.EventuallyWithT(r.cluster.t, func(t *assert.CollectT) {
		directory := filepath.Join(parent, rand.Text())
		_, err := command.runWisp("export", "app:stable", directory, "--data-dir", r.dataDirectory)
		require.NoError(t, err)
		actual, err := os.ReadFile(filepath.Join(directory, "file"))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}, waitTimeout, pollInterval)
}

// listRecords returns what an upgrade must keep, in the fields that every release prints.
func (f *stagedFleet) listRecords() (records struct {
	History []tagResult
	Tokens  []struct {
		ID, Scope, Site, Robot string
		IsRevoked              bool `json:"is_revoked"`
	}
	Fleet struct{ Robots []struct{ Site, Name string } }
},
) {
	require.NoError(f.t, errors.Join(
		json.Unmarshal([]byte(f.requireSuccess("tag", "history", "app:stable", "--json")), &records.History),
		json.Unmarshal([]byte(f.requireSuccess("token", "list", "--json")), &records.Tokens),
		json.Unmarshal([]byte(f.requireSuccess("fleet", "status", "--json")), &records.Fleet),
	))
	return records
}

// requireWithdrawnRobot expects the current command to report only spare as withdrawn, whichever release answers.
func (f *stagedFleet) requireWithdrawnRobot() {
	f.t.Helper()
	command := *f.clusterProcess
	command.executable = ""
	var status protocol.FleetStatus
	require.NoError(f.t, json.Unmarshal([]byte(command.requireSuccess("fleet", "status", "--json")), &status))
	require.Equal(f.t, 1, status.Tags[0].WithdrawnCount)
	for _, robot := range status.Robots {
		require.Equal(f.t, robot.Name == "spare", robot.Tags[0].IsActiveWithdrawn, robot.Name)
	}
}

// requireStagedRollout reads the version of each site, and the access of each token, through every node.
func (f *stagedFleet) requireStagedRollout() {
	f.t.Helper()
	for _, node := range f.Nodes {
		reader := &clusterProcess{Description: f.Description, t: f.t, executable: f.executable}
		reader.Nodes, reader.AdminToken = []*localcluster.Node{node}, f.pullToken
		require.Equal(f.t, f.stable, reader.runTagCommand("tag", "get", "app:stable").Digest)
		reader.requireFailure("load", "tag", "get", "load:build")
		reader.AdminToken = f.revokedToken
		reader.requireFailure("revoked", "tag", "get", "app:stable")
	}

	// A change of the tag makes the registry compute each site's record again, and reaches only enrolled robots.
	previous := f.depot[0].waitForDigest(f.candidate)
	f.requireSuccess("rollout", "pin", "app@"+f.pinned, "app:stable", "--site", "harbor", "--registry", f.Nodes[0].Endpoint)
	f.requireSuccess("rollout", "pause", "app:stable", "--registry", f.Nodes[1].Endpoint)
	f.requireSuccess("rollout", "resume", "app:stable", "--registry", f.Nodes[2].Endpoint)
	sequence := f.runTagCommand("tag", "get", "app:stable").Sequence
	require.Greater(f.t, sequence, previous.Sequence)
	for robot, expected := range map[*robotProcess]string{f.depot[0]: f.candidate, f.depot[1]: f.candidate, f.harbor: f.pinned} {
		status := robot.waitForStatus(func(status robotStatus) bool { return status.Images[0].Sequence >= sequence })
		require.Equal(f.t, expected, status.Images[0].Digest)
	}
	f.requireSuccess("rollout", "wait", "app:stable", "--active")
}

// startRecordedLoad pushes to load:build and reads it. stop returns the acknowledged pushes.
func (f *stagedFleet) startRecordedLoad() (stop func() []tagResult) {
	command, source := *f.clusterProcess, f.t.TempDir()
	pushes := []tagResult{f.pushFile("load", "load:build")}
	var acknowledgedSequence atomic.Int64
	runCommand := func(arguments ...string) (result tagResult, err error) {
		output, err := command.runWisp(append(arguments, "--json")...)
		return result, errors.Join(err, json.Unmarshal([]byte(output), &result))
	}

	stopOperations := f.repeatConcurrently(func(round int) error {
		if err := os.WriteFile(filepath.Join(source, "file"), []byte(strconv.Itoa(round)), 0o600); err != nil {
			return err
		}
		result, err := runCommand("push", "rootfs:"+source, "load:build")
		pushes = append(pushes, result)
		acknowledgedSequence.Store(int64(result.Sequence))
		time.Sleep(pollInterval)
		return err
	}, func(int) error {
		expected := int(acknowledgedSequence.Load())
		result, err := runCommand("tag", "get", "load:build")
		if err == nil && result.Sequence < expected {
			return fmt.Errorf("stale read: expected sequence at least %d, actual sequence %d", expected, result.Sequence)
		}
		return err
	})
	return func() []tagResult { stopOperations(); return pushes }
}

func (f *stagedFleet) requirePushes(pushes []tagResult) {
	versions := f.requireSuccess("image", "list", "load", "--json")
	for index, push := range pushes {
		require.Equal(f.t, index+1, push.Sequence)
		require.Contains(f.t, versions, push.Digest)
	}
	require.Equal(f.t, pushes[len(pushes)-1], f.runTagCommand("pull", "load:build", "--data-dir", f.t.TempDir()))
	f.requireSuccess("fsck")
}

func TestUpgradeDuringAStagedRolloutLosesNothing(t *testing.T) {
	runForSupportedReleases(t, testUpgradeDuringAStagedRollout)
}

func testUpgradeDuringAStagedRollout(t *testing.T, previous string) {
	f := startStagedFleet(t, previous)
	stopLoad := f.startRecordedLoad()
	upgradeAgent := func(robot *robotProcess, peers ...*robotProcess) {
		stopProcess(t, robot.command)
		robot.arguments[0] = testenv.BuildWisp(t)
		robot.startAgent(peers...)
	}

	f.requireStagedRollout()
	f.requireWithdrawnRobot()
	for _, upgrade := range []func(){
		func() { f.upgradeNode(f.Nodes[0]) },
		func() { f.upgradeNode(f.Nodes[1]) },
		func() { f.upgradeNode(f.Nodes[2]) },
		func() { f.executable = "" },
		func() { upgradeAgent(f.depot[1], f.depot[0]) },
		func() { upgradeAgent(f.depot[0], f.depot[1]) },
		func() { upgradeAgent(f.harbor) },
	} {
		expected := f.listRecords()
		upgrade()
		require.Equal(t, expected, f.listRecords())
		f.requireWithdrawnRobot()
		f.requireStagedRollout()
	}
	f.requireSuccess("gc", "--min-garbage-percent", "0")
	f.requirePushes(stopLoad())

	// The site token still enrolls, and the new robot gets the candidate.
	f.startRobot("third", f.siteToken, f.depot...).waitForDigest(f.candidate)

	// The candidate fails on spare, which learns of the withdrawal only from the converted tag.
	require.NoError(t, os.WriteFile(filepath.Join(f.failureDirectory, f.candidate), nil, 0o600))
	f.requireSuccess("rollout", "expand", "app:stable", "--percent", "100")
	f.spare.startAgent()
	f.waitForFailure("health check", "rollout", "wait", "app:stable", "--timeout", "1s")
	f.spare.waitForActiveFile("stable")

	f.harbor.waitForActiveFile("pinned")
	f.requireSuccess("rollout", "unpin", "app:stable", "--site", "harbor")
	f.harbor.waitForActiveFile("candidate")
	f.requireSuccess("rollout", "rollback", "app:stable")
	require.Equal(t, f.stable, f.runTagCommand("tag", "get", "app:stable").Digest)
}
