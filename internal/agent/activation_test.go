package agent_test

import (
	"bufio"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

// getActiveDigest returns the version that a start of followedTag uses.
func (r *testRobot) getActiveDigest() object.Digest {
	output := r.site.runAdmin("export", followedTag, filepath.Join(r.site.TempDir(), "rootfs"), "--json", "--data-dir", r.directory)
	return decodeJSON[struct{ Digest object.Digest }](r.site, output).Digest
}

// waitForActivationResult returns the health failure of version, once its activation has a result.
func (r *testRobot) waitForActivationResult(version object.Digest) (failure string) {
	r.site.waitUntil("the activation has a result", func() bool {
		status := r.getStatus()
		if len(status.Images) == 0 || status.Name == "" {
			return false
		}
		failure = status.Images[0].HealthFailure
		return status.Images[0].Digest == version && !status.Images[0].IsHealthCheckPending
	})
	return failure
}

// newHookLog returns a hook that logs its digest, and a function that waits for the expected log.
func (s *testSite) newHookLog() (hook string, waitForLog func(expected ...object.Digest)) {
	path := filepath.Join(s.TempDir(), "hook.log")
	return "echo $WISP_DIGEST >>" + path, func(expected ...object.Digest) {
		s.Helper()
		var expectedText strings.Builder
		for _, digest := range expected {
			expectedText.WriteString(digest.String() + "\n")
		}
		s.waitUntil("the hook has run for\n"+expectedText.String(), func() bool {
			actual, _ := os.ReadFile(path) // The file is absent before the first hook.
			return string(actual) == expectedText.String()
		})
	}
}

func TestUpdateLockDefersActivation(t *testing.T) {
	s := startSite(t)
	readyHook, waitForReady := s.newHookLog()
	activationHook, waitForActivation := s.newHookLog()
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag, "--on-ready", readyHook, "--on-activate", activationHook)
	waitForActivation(first)

	holder := s.buildCommand(t.Context(), "", "", "lock", "--data-dir", robot.directory, "--", "sh", "-c", "echo locked; cat")
	input, err := holder.StdinPipe()
	require.NoError(t, err)
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	require.True(t, bufio.NewScanner(output).Scan())

	second := s.pushImage(followedTag, fileSizes{"second": 100})
	waitForReady(first, second)
	s.requireAdminError("holds the update lock", "activate", followedTag, "--data-dir", robot.directory)
	require.Equal(t, first, robot.getActiveDigest())
	require.Equal(t, first, robot.getStatus().Images[0].ActiveDigest)
	require.Contains(t, s.runAdmin("status", "--data-dir", robot.directory), "holds the update lock")
	waitForActivation(first)

	require.NoError(t, input.Close())
	require.NoError(t, holder.Wait())
	waitForActivation(first, second)
	require.Equal(t, second, robot.getActiveDigest())
}

func TestUpdateLockLastsExactlyAsLongAsTheCommand(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot()
	robot.pullImage(followedTag)
	input, inputWriter, err := os.Pipe()
	require.NoError(t, err)
	defer inputWriter.Close()

	// The command starts a daemon that lasts until the end of the test, and exits after a line of input.
	holder := s.buildCommand(t.Context(), "", "", "lock", "--data-dir", robot.directory, "--", "sh", "-c",
		"setsid tail --pid "+strconv.Itoa(os.Getpid())+" -f /dev/null >/dev/null & until test $(grep -lsx PPid:.$PPID /proc/*/status | wc -l) = 2; do sleep 0.1; done; echo locked; read line")
	holder.Stdin = input
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	require.True(t, bufio.NewScanner(output).Scan())
	require.NoError(t, holder.Process.Kill())
	require.Error(t, holder.Wait())
	s.requireAdminError("holds the update lock", "activate", followedTag, "--data-dir", robot.directory)

	require.NoError(t, inputWriter.Close())
	s.waitUntil("the lock is free", func() bool {
		_, err := s.runCommand("", "", "activate", followedTag, "--data-dir", robot.directory)
		return err == nil
	})
}

func TestFailedHealthCheckRollsBackWithoutNetwork(t *testing.T) {
	s := startSite(t)
	activationHook, waitForActivation := s.newHookLog()
	healthyHook, waitForHealthy := s.newHookLog()
	healthy := s.pushImage(followedTag, fileSizes{"healthy": 100})
	arguments := []string{
		"--follow", followedTag, "--manual-activation", "--hook-timeout", "5s", "--on-activate", activationHook,
		"--health-check", "test $WISP_SEQUENCE != 2 && " + healthyHook,
	}
	robot := s.newRobot().startAgent(arguments...)
	waitForHealthy(healthy)
	broken := s.pushImage(followedTag, fileSizes{"broken": 100})
	robot.pullImage(followedTag)
	require.Equal(t, healthy, robot.getActiveDigest())

	robot.stopAgent(syscall.SIGTERM)
	robot.isUplinkDown.Store(true)
	robot.startAgent(arguments...)
	s.runAdmin("activate", followedTag, "--data-dir", robot.directory)
	waitForActivation(healthy, broken, healthy)
	waitForHealthy(healthy, healthy)
	require.Equal(t, healthy, robot.getActiveDigest())

	// Automatic activation skips the failed version, also after a restart, and takes the next one.
	robot.stopAgent(syscall.SIGKILL)
	robot.isUplinkDown.Store(false)
	robot.startAgent(append(arguments, "--manual-activation=false")...)
	s.waitUntil("the failure is reported", func() bool { return strings.Contains(s.runAdmin("fleet", "status"), "health check of app:stable") })
	require.Contains(t, s.runAdmin("rollout", "status", followedTag), "0 of 1")
	require.Equal(t, healthy, robot.getActiveDigest())
	fixed := s.pushImage(followedTag, fileSizes{"fixed": 100})
	waitForHealthy(healthy, healthy, fixed)
	require.Equal(t, fixed, robot.getActiveDigest())
}

func TestRolloutWaitsForTheHealthCheck(t *testing.T) {
	s := startSite(t)
	s.pushImage(followedTag, fileSizes{"broken": 100})
	s.newRobot().startAgent("--follow", followedTag, "--hook-timeout", "3s", "--health-check", "false")
	s.requireAdminError("failed on 1 of 1 robots", "rollout", "wait", followedTag)
}

func TestVerifyRepairsAnActiveImageThatIsNoLongerTheReadyOne(t *testing.T) {
	s := startSite(t)
	active := s.pushImage(followedTag, fileSizes{"first": mebibyte})
	robot := s.newRobot().startAgent("--follow", followedTag, "--manual-activation")
	robot.pullImage(followedTag)
	ready := s.pushImage(followedTag, fileSizes{"second": 100})
	robot.pullImage(followedTag)
	robot.corruptFile("first", mebibyte)
	_, err := robot.runCommand("verify")
	require.NoError(t, err)
	require.Equal(t, active, robot.getActiveDigest())
	require.Equal(t, ready, robot.getStatus().Images[0].Digest)
}

func TestChangeOfPlatformIsAnActivation(t *testing.T) {
	s := startSite(t)
	layout := ocitest.NewLayout(t, s.TempDir())
	buildImage := func(architecture string) v1.Descriptor {
		return layout.AddImage(architecture, ocitest.BuildLayer(t, ocitest.NewFile(architecture, architecture)))
	}
	version := s.pushSource(layout.AddTag("latest", layout.AddIndex(buildImage("amd64"), buildImage("arm64"))), followedTag)
	hook, waitForHook := s.newHookLog()
	robot := s.newRobot().startAgent("--follow", followedTag, "--on-activate", hook, "--platform", "linux/arm64")
	requireActive := func(architecture string) {
		directory := filepath.Join(s.TempDir(), "rootfs")
		s.runAdmin("export", followedTag, directory, "--data-dir", robot.directory)
		require.FileExists(t, filepath.Join(directory, architecture))
	}
	waitForHook(version)

	lock := robot.lockUpdates()
	robot.stopAgent(syscall.SIGTERM)
	robot.startAgent("--follow", followedTag, "--on-activate", hook, "--platform", "linux/amd64").waitForReason("holds the update lock")
	requireActive("arm64")
	require.NoError(t, lock.Close())
	waitForHook(version, version)
	requireActive("amd64")
}
