package agent_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/damage"
	"github.com/wisp-registry/wisp/internal/object"
)

// newFailingRobot returns a robot whose data directory fails on request.
func (s *testSite) newFailingRobot() (*testRobot, *damage.Filesystem) {
	testenv.RequireRoot(s)
	r := s.newRobot()
	backingDirectory := r.directory
	r.directory = filepath.Join(s.TempDir(), "mount")
	filesystem, err := damage.Mount(backingDirectory, r.directory)
	require.NoError(s, err)
	s.Cleanup(func() {
		r.stopAgent(syscall.SIGKILL)
		require.NoError(s, filesystem.Unmount())
	})
	return r, filesystem
}

func TestTransientReadErrorsCostNoFile(t *testing.T) {
	s := startSite(t)
	digest := s.pushImage(followedTag, firstBuild)
	robot, filesystem := s.newFailingRobot()
	robot.pullImage(followedTag)
	robot.isUplinkDown.Store(true)

	filesystem.StartFailing(damage.Access{Operation: damage.Read, Kind: "store/layer/objects/*/*"})
	_, err := robot.runCommand("verify")
	require.ErrorContains(t, err, "unreadable objects remain in app:stable")
	require.Empty(t, robot.getStatus().Images)
	require.Equal(t, []string{followedTag}, robot.getStatus().DamagedReferences)

	robot.startAgent()
	require.Positive(t, filesystem.StopFailing())
	s.requireImage(followedTag, digest, firstBuild, robot)
}

func TestUpdatesContinueWhileOneStateFileFails(t *testing.T) {
	s := startSite(t)
	robot, filesystem := s.newFailingRobot()
	robot.startAgent("--follow", followedTag)
	for _, kind := range []damage.Kind{"store/state.json", "store/state-copy.json"} {
		for _, operation := range []damage.Operation{damage.Read, damage.Write, damage.Sync} {
			filesystem.StartFailing(damage.Access{Operation: operation, Kind: kind})
			files := fileSizes{filepath.Base(string(kind)) + string(operation): 100}
			s.requireImage(followedTag, s.pushImage(followedTag, files), files, robot)
			require.Positive(t, filesystem.StopFailing())
		}
	}
}

func TestAgentRepairsAnImageThatItDoesNotFollow(t *testing.T) {
	s := startSite(t)
	digest := s.pushImage(followedTag, firstBuild)
	robot := s.newRobot().startAgent()
	robot.pullImage(followedTag)
	robot.corruptFile("first", mebibyte)
	// The object is corrupt or, if the agent has already quarantined it, missing.
	corruptDigest := object.ComputeDigest(testenv.GenerateContent("first", mebibyte))
	s.requireAdminError(corruptDigest.String(), "export", followedTag, filepath.Join(t.TempDir(), "rootfs"), "--data-dir", robot.directory)
	s.requireImage(followedTag, digest, firstBuild, robot)
}
