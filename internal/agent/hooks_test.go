package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// lockUpdates takes the update lock as an application does.
func (r *testRobot) lockUpdates() *os.File {
	imageStore, err := store.OpenExisting(r.directory)
	require.NoError(r.site, err)
	lock, err := imageStore.LockUpdates()
	require.NoError(r.site, err)
	r.site.Cleanup(func() { lock.Close() })
	return lock
}

// waitForReason waits until "wisp status" and "wisp fleet status" both contain expected.
func (r *testRobot) waitForReason(expected string) {
	s := r.site
	s.Helper()
	s.waitUntil("both statuses contain "+expected, func() bool {
		return strings.Contains(s.runAdmin("status", "--data-dir", r.directory), expected) && strings.Contains(s.runAdmin("fleet", "status"), expected)
	})
}

// blockedHook is the running --on-activate of a robot's second version. It succeeds when it gets SIGUSR1.
type blockedHook struct {
	robot     *testRobot
	arguments []string
	version   object.Digest
	processID int
}

func (s *testSite) startBlockedHook(timeout time.Duration) blockedHook {
	path := filepath.Join(s.TempDir(), "pid")
	script := fmt.Sprintf(`if test $WISP_SEQUENCE = 2 && test ! -e %s; then trap "exit 0" USR1; printf $$ >%[1]s; while test -e %[1]s; do sleep 0.1; done; fi`, path)
	hook := blockedHook{arguments: []string{"--follow", followedTag, "--hook-timeout", timeout.String(), "--on-activate", script}}
	hook.robot = s.newRobot().startAgent(hook.arguments...)
	require.Empty(s, hook.robot.waitForActivationResult(s.pushImage(followedTag, fileSizes{"first": 100})))
	hook.version = s.pushImage(followedTag, fileSizes{"second": 100})
	s.waitUntil("the hook runs", func() bool {
		content, _ := os.ReadFile(path) // It is absent before the hook.
		hook.processID, _ = strconv.Atoi(string(content))
		return hook.processID != 0
	})
	return hook
}

func TestHookThatEndsBeforeItsAgentIsRepeated(t *testing.T) {
	hook := startSite(t).startBlockedHook(time.Minute)
	require.NoError(t, syscall.Kill(hook.processID, syscall.SIGTERM))
	hook.robot.site.waitUntil("the agent has seen the hook's exit", func() bool { return syscall.Kill(hook.processID, 0) != nil })
	hook.robot.stopAgent(syscall.SIGTERM)
	require.Empty(t, hook.robot.startAgent(hook.arguments...).waitForActivationResult(hook.version))
}

func TestPauseOfTheAgentIsNoHookTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	hook := startSite(t).startBlockedHook(timeout)
	require.NoError(t, hook.robot.process.Process.Signal(syscall.SIGSTOP))
	time.Sleep(timeout)
	require.NoError(t, hook.robot.process.Process.Signal(syscall.SIGCONT))
	hook.robot.getStatus()
	require.NoError(t, syscall.Kill(hook.processID, syscall.SIGUSR1), "the agent has terminated the hook")
	require.Empty(t, hook.robot.waitForActivationResult(hook.version))
}

func TestUpdateLockWaitsForTheHookOfAKilledAgent(t *testing.T) {
	hook := startSite(t).startBlockedHook(time.Minute)
	hook.robot.stopAgent(syscall.SIGKILL)
	hook.robot.lockUpdates()
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", hook.processID)) // It is empty for a zombie.
	require.Empty(t, string(commandLine))
}

func TestHookRunsBetweenConsecutiveLocks(t *testing.T) {
	s := startSite(t)
	path := filepath.Join(s.TempDir(), "running")
	robot := s.newRobot().startAgent("--follow", followedTag, "--on-activate", "printf $WISP_DIGEST >"+path)
	require.Empty(t, robot.waitForActivationResult(s.pushImage(followedTag, fileSizes{"first": 100})))

	lock := robot.lockUpdates()
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	s.waitUntil("the agent is blocked on the lock, so that no gap is too short", func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", robot.process.Process.Pid)) // The pattern is valid.
		return robot.getStatus().Images[0].IsUpdateLocked && slices.ContainsFunc(paths, func(path string) bool {
			target, _ := os.Readlink(path) // The descriptor may be closed.
			return target == lock.Name()
		})
	})
	require.NoError(t, lock.Close())
	s.waitUntil("a task gets the second version", func() bool {
		defer robot.lockUpdates().Close()
		running, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, robot.getActiveDigest().String(), string(running))
		return string(running) == second.String()
	})
}

func TestUpdateLockOutlastsAWipe(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot()
	robot.pullImage(followedTag)
	lock := robot.lockUpdates()
	s.requireAdminError("holds the update lock", "wipe", "--data-dir", robot.directory)

	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	s.runAdmin("wipe", "--data-dir", robot.directory)
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	robot.startAgent("--follow", followedTag, "--on-activate", "true").waitForReason("holds the update lock")
}

func TestRunningHookIsNotReportedAsAnApplication(t *testing.T) {
	s := startSite(t)
	s.requireAdminError("--on-activate", "activate", followedTag, "--data-dir", s.startBlockedHook(waitTimeout).robot.directory)
}

func TestStatusNamesTheRuntimeThatAHookWaitsFor(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot()
	robot.pullImage(followedTag)
	robot.startAgent("--follow", followedTag, "--on-activate", "true", "--docker-address", filepath.Join(s.TempDir(), "stopped.sock")).waitForReason("stopped.sock")
}

func TestWaitingVersionDoesNotHideAFailure(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot().startAgent("--follow", followedTag, "--manual-activation", "--on-activate", "exit 7")
	require.NotEmpty(t, robot.waitForActivationResult(s.pushImage(followedTag, fileSizes{"first": 100})))
	require.Empty(t, robot.waitForActivationResult(s.pushImage(followedTag, fileSizes{"second": 100})))
	s.runAdmin("rollout", "wait", followedTag)
	robot.waitForReason("exit status 7")
}

func TestFailedHookNeverStartsAWithdrawnVersion(t *testing.T) {
	startRollout, setTag := "rollout start app:second app:stable --site depot", "tag set app:second app:stable"
	for name, commands := range map[string]struct{ release, withdraw string }{
		"candidate": {startRollout, "rollout rollback app:stable"},
		"pause":     {startRollout, "rollout pause app:stable"},
		"rollback":  {setTag, "rollout rollback app:stable"},
		"tag set":   {setTag, "tag set app:first app:stable"},
		"pin":       {setTag, "rollout pin app:first app:stable --site depot"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			failurePath := filepath.Join(s.TempDir(), "failure")
			robot := s.newRobot().startAgent("--follow", followedTag, "--on-activate", "! grep -qs $WISP_DIGEST "+failurePath)
			first, second := s.pushImage("app:first", fileSizes{"first": 100}), s.pushImage("app:second", fileSizes{"second": 100})
			runStep := func(command string, version, failing object.Digest) {
				require.NoError(t, os.WriteFile(failurePath, []byte(failing.String()), 0o600))
				s.runAdmin(strings.Fields(command)...)
				require.Equal(t, version == failing, robot.waitForActivationResult(version) != "")
			}
			runStep("tag set app:first app:stable", first, second)
			runStep(commands.release, second, first)
			runStep(commands.withdraw, first, first)
			s.runAdmin("lock", "--data-dir", robot.directory, "--", "true") // It activates a selected fallback.
			require.Equal(t, first, robot.getActiveDigest())

			if name != "pin" { // The release of a withdrawn version withdraws nothing.
				runStep(setTag, second, second)
				s.waitUntil("the first version is active", func() bool { return robot.getActiveDigest() == first })
			}
		})
	}
}
