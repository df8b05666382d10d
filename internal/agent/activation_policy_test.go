package agent_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// formatWindow returns a daily window of two hours that begins offset from now, in Tokyo.
func formatWindow(offset time.Duration) []string {
	start := time.Now().Add(offset).In(time.FixedZone("JST", 9*60*60))
	return []string{"activation", "set", "depot", "--time-zone", "Asia/Tokyo", "--window", start.Format("15:04-") + start.Add(2*time.Hour).Format("15:04")}
}

func (s *testSite) closeWindow() { s.runAdmin(formatWindow(6 * time.Hour)...) }
func (s *testSite) openWindow()  { s.runAdmin(formatWindow(-time.Hour)...) }

// waitForDeferral waits until version is ready, and a restart with it is deferred for reason.
func (r *testRobot) waitForDeferral(version object.Digest, reason string) {
	r.site.Helper()
	r.site.waitUntil("the robot waits because of: "+reason, func() bool {
		images := r.getStatus().Images
		return len(images) > 0 && images[0].Digest == version && images[0].IsDeferred && strings.Contains(images[0].WaitReason, reason)
	})
}

func (s *testSite) waitForFleetState(state protocol.ProgressState, reason string) protocol.TagCounts {
	s.Helper()
	var status protocol.FleetStatus
	s.waitUntil(fmt.Sprintf("fleet status shows %s: %s", state, reason), func() bool {
		status = decodeJSON[protocol.FleetStatus](s, s.runAdmin("fleet", "status", "--json"))
		return !slices.ContainsFunc(status.Robots, func(robot protocol.RobotStatus) bool {
			return len(robot.Tags) == 0 || robot.Tags[0].State != state || !strings.Contains(robot.Tags[0].Reason, reason)
		})
	})
	return status.Tags[0].TagCounts
}

func TestWindowDefersRestartsAcrossAgentRestartsAndOutages(t *testing.T) {
	s := startSite(t)
	hook, waitForHook := s.newHookLog()
	flags := []string{"--follow", followedTag, "--on-activate", hook}
	s.closeWindow()
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent(flags...)
	waitForHook(first) // A first image restarts nothing.

	second := s.pushImage(followedTag, fileSizes{"second": 100})
	robot.waitForDeferral(second, "outside the activation window")
	counts := s.waitForFleetState(protocol.StateWaiting, "outside the activation window")
	require.Equal(t, []int{1, 0, 0, 0}, []int{counts.WaitingCount, counts.BehindCount, counts.UpToDateCount, counts.ReadyCount})
	require.Regexp(t, `waiting:\s+outside the activation window`, s.runAdmin("status", "--data-dir", robot.directory))

	// No other process activates the image.
	robot.stopAgent(syscall.SIGKILL)
	s.runAdmin("lock", "--data-dir", robot.directory, "--", "true")
	robot.pullImage(followedTag)
	require.Equal(t, first, robot.getActiveDigest())

	s.openWindow()
	robot.isUplinkDown.Store(true)
	robot.startAgent(flags...).waitForDeferral(second, "no trusted time")
	require.Equal(t, first, robot.getActiveDigest())
	robot.isUplinkDown.Store(false)
	waitForHook(first, second)
	s.waitForFleetState(protocol.StateReady, "")
}

func TestRollbackWaitsForTheWindowUnlessItIgnoresIt(t *testing.T) {
	s := startSite(t)
	hook, waitForHook := s.newHookLog()
	robot, versions := s.newRobot().startAgent("--follow", followedTag, "--on-activate", hook), []object.Digest{}
	for _, name := range []string{"first", "second", "third"} {
		versions = append(versions, s.pushImage(followedTag, fileSizes{name: 100}))
		waitForHook(versions...)
		require.Empty(t, robot.waitForActivationResult(versions[len(versions)-1]))
	}
	s.closeWindow()

	s.runAdmin("rollout", "rollback", followedTag, "--ignore-window")
	waitForHook(append(versions, versions[1])...)
	require.Empty(t, robot.waitForActivationResult(versions[1]))

	s.runAdmin("rollout", "rollback", followedTag)
	robot.waitForDeferral(versions[0], "outside the activation window")
	require.Equal(t, []string{followedTag}, robot.getStatus().WithdrawnReferences)
	counts := s.waitForFleetState(protocol.StateWaiting, "the active version is withdrawn")
	require.Equal(t, []int{1, 1}, []int{counts.WithdrawnCount, counts.BehindCount})

	s.runAdmin("activate", followedTag, "--data-dir", robot.directory)
	waitForHook(append(versions, versions[1], versions[0])...)
}

func TestLocalRollbackNeedsNoWindowDockOrNetwork(t *testing.T) {
	s := startSite(t)
	hook, waitForHook := s.newHookLog()
	dockedPath, failPath := filepath.Join(t.TempDir(), "docked"), filepath.Join(t.TempDir(), "fail")
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	failingHook := fmt.Sprintf(`%s; test $WISP_DIGEST = %s || { until test -e %s; do sleep 0.1; done; false; }`, hook, first, failPath)
	flags := []string{"--follow", followedTag, "--on-activate", failingHook, "--activation-check", "test -e " + dockedPath}
	robot := s.newRobot().startAgent(flags...)
	require.Empty(t, robot.waitForActivationResult(first))
	s.runAdmin(append(formatWindow(-time.Hour), "--max-concurrent", "1")...)

	second := s.pushImage(followedTag, fileSizes{"second": 100})
	robot.waitForDeferral(second, "the activation check does not succeed")
	require.NoError(t, os.WriteFile(dockedPath, nil, 0o600))
	waitForHook(first, second)

	s.closeWindow()
	s.waitUntil("the robot has stored the closed window", func() bool {
		state, _ := os.ReadFile(filepath.Join(robot.directory, "store", "state.json")) // A torn read is repeated.
		var stored struct {
			Policy struct {
				Signed protocol.Signed[protocol.ActivationPolicy]
			} `json:"activation_policy"`
		}
		_ = json.Unmarshal(state, &stored)
		policy, _ := stored.Policy.Signed.DecodeUnverified()
		return policy.Revision == 2
	})
	require.NoError(t, os.Remove(dockedPath))
	s.cluster.Stop()
	require.NoError(t, os.WriteFile(failPath, nil, 0o600))
	waitForHook(first, second, first)
}

// restartLog records when hooks begin and end. A hook lasts until the test ends it.
type restartLog struct {
	*testSite
	directory string
}

func (l restartLog) formatHook(name string) string {
	return fmt.Sprintf(`cd %s; test -e enabled || exit 0; touch %[2]s.running; ls *.running | wc -l >>counts; until test -e %[2]s.ended; do sleep 0.1; done; rm %[2]s.running`, l.directory, name)
}

func (l restartLog) createFile(name string) {
	require.NoError(l, os.WriteFile(filepath.Join(l.directory, name), nil, 0o600))
}

// waitForRunningRobot returns a robot whose hook runs, and has not been told to end.
func (l restartLog) waitForRunningRobot() (name string) {
	l.Helper()
	l.waitUntil("a hook runs", func() bool {
		paths, _ := filepath.Glob(filepath.Join(l.directory, "*.running")) // The pattern is valid.
		return slices.ContainsFunc(paths, func(path string) bool {
			name = strings.TrimSuffix(filepath.Base(path), ".running")
			_, err := os.Stat(filepath.Join(l.directory, name+".ended"))
			return err != nil
		})
	})
	return name
}

func TestRestartLimitHoldsAcrossLeaderChangesAndSplitLANs(t *testing.T) {
	s := startSite(t)
	log, robots := restartLog{s, t.TempDir()}, map[string]*testRobot{}
	startRobot := func(name string, flags ...string) *testRobot {
		if robots[name] == nil {
			robots[name] = s.newRobot()
		}
		return robots[name].startAgent(append(flags, "--name", name, "--follow", followedTag, "--on-activate", log.formatHook(name))...)
	}
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	require.Empty(t, startRobot("leader").waitForActivationResult(first))
	require.Empty(t, startRobot("follower", robots["leader"].formatPeersFlag()).waitForActivationResult(first))
	require.Empty(t, startRobot("isolated", "--isolated").waitForActivationResult(first))
	s.runAdmin("activation", "set", "depot", "--max-concurrent", "1")
	log.createFile("enabled")

	second := s.pushImage(followedTag, fileSizes{"second": 100})
	holder := log.waitForRunningRobot()
	for name, robot := range robots {
		if name != holder {
			robot.waitForDeferral(second, "all restart slots of the site are in use")
		}
	}
	require.Equal(t, []string{holder}, decodeJSON[protocol.SiteActivation](t, s.runAdmin("activation", "get", "depot", "--json")).RestartingRobots)

	// The watchdog ends the hook of a killed agent, whose successor repeats it in the same slot.
	robots["leader"].stopAgent(syscall.SIGKILL)
	s.waitUntil("the follower leads", func() bool { return robots["follower"].getStatus().IsSiteLeader })
	startRobot("leader", robots["follower"].formatPeersFlag())
	for range robots {
		log.createFile(log.waitForRunningRobot() + ".ended")
	}
	s.waitForFleetState(protocol.StateReady, "")
	s.waitUntil("all slots are released", func() bool { return strings.Contains(s.runAdmin("activation", "list"), "none") })

	counts, err := os.ReadFile(filepath.Join(log.directory, "counts"))
	require.NoError(t, err)
	require.Equal(t, []string{"1"}, slices.Compact(strings.Fields(string(counts))))
}

func TestActivationCommandsValidateAndClearAPolicy(t *testing.T) {
	s := startSite(t)
	s.requireAdminError("not found", "activation", "set", "absent", "--max-concurrent", "1")
	s.requireAdminError("not found", "activation", "get", "absent")
	s.requireAdminError("invalid window", "activation", "set", "depot", "--window", "weekends")
	s.requireAdminError("invalid time zone", "activation", "set", "depot", "--time-zone", "Berlin")
	s.requireAdminError("invalid limit", "activation", "set", "depot", "--max-concurrent", "-1")
	require.JSONEq(t, "[]", s.runAdmin("activation", "list", "--json"))

	s.runAdmin("activation", "set", "depot", "--window", "Mon-Thu,Sat 02:00-04:00,Sun 00:00-24:00", "--time-zone", "Europe/Berlin")
	site := decodeJSON[protocol.SiteActivation](t, s.runAdmin("activation", "set", "depot", "--max-concurrent", "2", "--json"))
	expected := protocol.ActivationPolicy{Site: "depot", Windows: []string{"Mon-Thu,Sat 02:00-04:00", "Sun 00:00-24:00"}, TimeZone: "Europe/Berlin", MaxConcurrent: 2}
	require.Equal(t, expected, site.ActivationPolicy)
	require.NotNil(t, site.NextWindow)
	require.Contains(t, s.runAdmin("audit"), "Europe/Berlin")

	s.runAdmin("activation", "clear", "depot")
	require.JSONEq(t, "[]", s.runAdmin("activation", "list", "--json"))
}

func TestPolicyIsRefusedWhileARobotRunsRelease3(t *testing.T) {
	s := startSite(t)
	current := s.executable
	s.executable = testenv.BuildRelease3(t)
	robot := s.newRobot().startAgent("--name", "picker-7", "--follow", followedTag)
	s.executable = current
	s.requireAdminError(`robot "picker-7" of site "depot"`, "activation", "set", "depot", "--max-concurrent", "1")

	robot.stopAgent(syscall.SIGTERM)
	robot.startAgent("--follow", followedTag)
	s.waitUntil("the policy is accepted", func() bool {
		_, err := s.runCommand(s.registryEndpoint, s.cluster.AdminToken, "activation", "set", "depot", "--max-concurrent", "1")
		return err == nil
	})
}

func TestRelease3AgentGetsOnlyItsOwnBinaryAtASiteWithAPolicy(t *testing.T) {
	s := startSite(t)
	current, release3 := s.executable, testenv.BuildRelease3(t)
	binary, err := os.ReadFile(current)
	require.NoError(t, err)
	first := s.pushImage(followedTag, fileSizes{"first": 100}) // Its record predates the policy.
	leader := s.newRobot().startAgent("--follow", followedTag, "--self-update", agentTag)
	t.Cleanup(func() { leader.stopAgent(syscall.SIGTERM) }) // The launcher then stops its agent.
	s.waitForVersion(first, leader)
	s.waitUntil("the policy is accepted", func() bool {
		_, err := s.runCommand(s.registryEndpoint, s.cluster.AdminToken, "activation", "set", "depot", "--max-concurrent", "1")
		return err == nil
	})

	// One robot asks the leader for the tag, and the other the registry.
	s.executable = release3
	joined := s.newRobot().startAgent("--follow", followedTag, "--self-update", agentTag, leader.formatPeersFlag())
	t.Cleanup(func() { joined.stopAgent(syscall.SIGTERM) })
	isolated := s.newRobot().startAgent("--follow", followedTag, "--isolated")
	s.executable = current
	s.waitUntil("the robot has found the leader", func() bool { return joined.getStatus().SiteLeader != "" })
	_, err = joined.runCommand("pull", followedTag)
	require.ErrorContains(t, err, "has an activation policy")
	isolated.waitForStallReason("has an activation policy")
	require.Empty(t, joined.getStatus().Images)
	require.Empty(t, isolated.getStatus().Images)

	leader.pushAgent(binary)
	s.waitUntil("the robot runs this release and the application", func() bool {
		isApplication := func(image protocol.ImageStatus) bool { return image.Digest == first }
		return slices.ContainsFunc(joined.getStatus().Images, isApplication) && joined.isRunningBinary(binary)
	})
	require.Empty(t, isolated.getStatus().Images)
	s.runAdmin("activation", "clear", "depot")
	s.waitForVersion(first, isolated)
}
