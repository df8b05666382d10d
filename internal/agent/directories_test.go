package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

// formatDirectoryFlag returns the flag of an agent that publishes followedTag in directory.
func (s *testSite) formatDirectoryFlag(directory string) string {
	path := filepath.Join(s.TempDir(), "wisp.toml")
	config := fmt.Sprintf("[[agent.reference]]\nfollow = '%s'\nsite_data = false\ndirectory = '%s'\n", followedTag, directory)
	require.NoError(s, os.WriteFile(path, []byte(config), 0o600))
	return "--config-file=" + path
}

// runAsRelease4 is runAsRelease3 for release 4.
func (s *testSite) runAsRelease4(run func()) {
	defer func(current string) { s.executable = current }(s.executable)
	s.executable = testenv.BuildRelease4(s)
	run()
}

// startDirectoryRobot returns a robot that has published the version first in directory.
func (s *testSite) startDirectoryRobot(flags ...string) (robot *testRobot, directory string, first object.Digest) {
	directory, first = filepath.Join(s.TempDir(), "maps"), s.pushImage(followedTag, fileSizes{"first": 100})
	robot = s.newRobot().startAgent(append(flags, s.formatDirectoryFlag(directory))...)
	require.Empty(s, robot.waitForActivationResult(first))
	return robot, directory, first
}

func TestInstalledCommandOfRelease4ActivatesThroughTheAgent(t *testing.T) {
	s := startSite(t)
	robot, directory, first := s.startDirectoryRobot("--manual-activation")
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	s.runAsRelease4(func() {
		require.Equal(t, second, robot.pullImage(followedTag).Digest)
		require.Equal(t, first, robot.getActiveDigest())
		s.runAdmin("activate", followedTag, "--data-dir", robot.directory)
		require.Empty(t, robot.waitForActivationResult(second))
		require.Equal(t, second, robot.getActiveDigest())
		require.FileExists(t, directory+"/current/second")
	})
}

func TestAgentOfRelease4TakesOverAWaitingImage(t *testing.T) {
	s := startSite(t)
	robot, directory, _ := s.startDirectoryRobot("--manual-activation")
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	robot.pullImage(followedTag)
	robot.stopAgent(syscall.SIGTERM)

	s.runAsRelease4(func() {
		require.Empty(t, robot.startAgent(s.formatDirectoryFlag(directory)).waitForActivationResult(second))
	})
	require.Equal(t, second, robot.getActiveDigest())
	require.FileExists(t, directory+"/current/second")
}

func TestManualActivationOfAnAgentOfRelease4Applies(t *testing.T) {
	s := startSite(t)
	robot, directory, first := s.startDirectoryRobot()
	robot.lockUpdates()
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	robot.pullImage(followedTag)
	robot.stopAgent(syscall.SIGTERM)

	s.runAsRelease4(func() {
		robot.startAgent(s.formatDirectoryFlag(directory), "--manual-activation")
		robot.pullImage("app@" + first.String()) // It writes the state.
		robot.pullImage(followedTag)
	})
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	statuses, err := imageStore.ListReferences()
	require.NoError(t, err)
	require.Equal(t, second, statuses[followedTag].Current.Version)
	require.Equal(t, first, statuses[followedTag].Selected.Version)
}

func TestPullOfRelease4WithoutAnAgentActivatesNoImageWithoutItsFiles(t *testing.T) {
	s := startSite(t)
	robot, _, first := s.startDirectoryRobot()
	robot.stopAgent(syscall.SIGTERM)
	s.pushImage(followedTag, fileSizes{"second": 100})
	s.runAsRelease4(func() {
		robot.pullImage(followedTag)
		require.Equal(t, first, robot.getActiveDigest())
	})
}

func TestPullOfRelease4DoesNotRetryAnImageWhoseRollbackWaits(t *testing.T) {
	s := startSite(t)
	robot, _, first := s.startDirectoryRobot()
	robot.stopAgent(syscall.SIGTERM)
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	robot.pullImage(followedTag)
	imageStore, err := store.OpenExisting(robot.directory)
	require.NoError(t, err)
	getStatus := func() store.ReferenceStatus {
		statuses, err := imageStore.ListReferences()
		require.NoError(t, err)
		return statuses[followedTag]
	}
	_, err = imageStore.Activate(t.Context(), followedTag)
	require.NoError(t, err)
	require.NoError(t, imageStore.FinishStep(getStatus().Activation, nil))
	require.NoError(t, imageStore.FinishStep(getStatus().Activation, errors.New("unhealthy")))
	require.Equal(t, second, getStatus().Active.Version)

	s.runAsRelease4(func() { robot.pullImage(followedTag) })
	require.True(t, getStatus().IsCurrentRejected())
	require.Equal(t, first, getStatus().Selected.Version)
}
