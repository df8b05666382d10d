package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

const agentTag = "wisp/agent:stable"

// pushAgent lets r adopt the image first, because encoding a whole binary for the uplink takes long.
func (r *testRobot) pushAgent(content []byte) object.Digest {
	s, directory := r.site, r.site.TempDir()
	require.NoError(s, os.WriteFile(filepath.Join(directory, "wisp"), content, 0o755))
	s.runAdmin("adopt", "rootfs:"+directory, "--data-dir", r.directory)
	return s.pushSource("rootfs:"+directory, agentTag)
}

// newRelease2Robot makes release 2 the site's executable. The registry refuses its enrollment, so release 3 enrolls the robot.
func (s *testSite) newRelease2Robot() *testRobot {
	s.executable = testenv.BuildRelease3(s)
	robot := s.newRobot().startAgent()
	robot.stopAgent(syscall.SIGTERM)
	s.executable = testenv.BuildRelease2(s)
	return robot
}

// isRunningBinary reports whether the launcher of r has a child whose executable is content.
func (r *testRobot) isRunningBinary(content []byte) bool {
	paths, _ := filepath.Glob("/proc/[0-9]*/status") // The pattern is valid.
	for _, path := range paths {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", r.process.Process.Pid)) {
			actual, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "exe")) // The process may have exited.
			return object.ComputeDigest(actual) == object.ComputeDigest(content)
		}
	}
	return false
}

func TestAgentUpdatesItselfAndReturnsFromBrokenBinaries(t *testing.T) {
	s := startSite(t)
	installed, err := os.ReadFile(s.executable)
	require.NoError(t, err)
	updated := slices.Concat(installed, []byte("next release"))
	arguments := []string{"--self-update", agentTag, "--on-activate", "false"}
	robot := s.newRobot().startAgent(arguments...)

	require.Contains(t, robot.waitForActivationResult(robot.pushAgent([]byte("#!/bin/sh\nexit 3"))), "exit status 3")
	require.Empty(t, robot.waitForActivationResult(robot.pushAgent(updated)))
	require.True(t, robot.isRunningBinary(updated))

	require.Contains(t, robot.waitForActivationResult(robot.pushAgent([]byte("not a program"))), "exec format error")
	require.True(t, robot.isRunningBinary(updated))

	// This binary kills the launcher, as a power loss would.
	rebooting := robot.pushAgent([]byte("#!/bin/sh\nkill -KILL $PPID"))
	for range 3 {
		require.Error(t, robot.process.Wait())
		robot.process = s.buildCommand(t.Context(), robot.endpoint, robot.token, robot.process.Args[1:]...)
		require.NoError(t, robot.process.Start())
	}
	require.Contains(t, robot.waitForActivationResult(rebooting), "restarts interrupted 3 attempts")
	require.True(t, robot.isRunningBinary(updated))

	require.Zero(t, robot.stopAgent(syscall.SIGTERM))
	require.NoError(t, os.Truncate(filepath.Join(robot.directory, "binaries", object.ComputeDigest(updated).Hex()), 100))
	require.True(t, robot.startAgent(arguments...).isRunningBinary(installed))
}

func TestAgentReturnsFromABinaryThatHangs(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot().startAgent("--self-update", agentTag, "--hook-timeout", "1s")
	require.Contains(t, robot.waitForActivationResult(robot.pushAgent([]byte("#!/bin/sh\nexec sleep 600"))), "not healthy within 11s")
}

func TestAgentRunsTheBinaryOfItsReference(t *testing.T) {
	s := startSite(t)
	installed, err := os.ReadFile(s.executable)
	require.NoError(t, err)
	updated := slices.Concat(installed, []byte("next release"))
	robot := s.newRobot().startAgent("--follow", agentTag)
	version := robot.pushAgent(updated)
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	s.waitUntil("the image has passed its steps", func() bool {
		statuses, err := imageStore.ListReferences()
		return err == nil && statuses[agentTag].Phase == store.PhaseHealthy
	})
	robot.stopAgent(syscall.SIGTERM)
	require.Empty(t, robot.startAgent("--self-update", agentTag).waitForActivationResult(version))
	require.True(t, robot.isRunningBinary(updated))
}

func TestPullOutlastsTheRestartsOfASelfUpdate(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot().startAgent("--self-update", agentTag, "--manual-activation")
	require.NotEmpty(t, robot.waitForActivationResult(robot.pushAgent([]byte("#!/bin/sh\nsleep 2"))))
	s.pushImage(followedTag, fileSizes{"map": 4 * mebibyte})
	robot.isRadioWeak.Store(true)
	result := make(chan error)
	go func() {
		_, err := s.runCommand("", "", "pull", followedTag, "--data-dir", robot.directory) // Without a token, it needs the agent.
		result <- err
	}()
	s.waitUntil("the pull runs", func() bool { return len(robot.getStatus().Updates) > 0 })
	s.runAdmin("activate", agentTag, "--data-dir", robot.directory)
	s.waitUntil("the trial has ended", func() bool { return robot.getStatus().Images[0].HealthFailure != "" })
	robot.isRadioWeak.Store(false)
	require.NoError(t, <-result)
}

func TestLauncherOfRelease3StartsThisRelease(t *testing.T) {
	s := startSite(t)
	current, err := os.ReadFile(s.executable)
	require.NoError(t, err)
	s.executable = testenv.BuildRelease3(t)
	robot := s.newRobot().startAgent("--self-update", agentTag)
	require.Empty(t, robot.waitForActivationResult(robot.pushAgent(current)))
	require.True(t, robot.isRunningBinary(current))
}

func TestLauncherOfRelease2IsRefusedAndKeepsItsAgent(t *testing.T) {
	s := startSite(t)
	current, currentErr := os.ReadFile(s.executable)
	installed, installedErr := os.ReadFile(testenv.BuildRelease2(t))
	require.NoError(t, errors.Join(currentErr, installedErr))
	robot := s.newRelease2Robot().startAgent("--self-update", agentTag)
	require.Contains(t, robot.waitForActivationResult(robot.pushAgent(current)), "the installed binary is of release 2")
	require.True(t, robot.isRunningBinary(installed))
}

func TestAgentDoesNotReturnToRelease3AtASiteWithAPolicy(t *testing.T) {
	s := startSite(t)
	earlier, err := os.ReadFile(testenv.BuildRelease3(t))
	require.NoError(t, err)
	s.runAdmin("activation", "set", "depot", "--max-concurrent", "1")
	robot := s.newRobot().startAgent("--self-update", agentTag)
	require.Contains(t, robot.waitForActivationResult(robot.pushAgent(earlier)), "would ignore the site's activation policy")
	require.False(t, robot.isRunningBinary(earlier))
}
