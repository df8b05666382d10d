package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/localcluster"
)

func TestMovedRobotInstallsTheVersionOfItsNewSite(t *testing.T) {
	s := startSite(t)
	r := s.startAgents(1)[0]
	stable, canary := s.pushImage(followedTag, firstBuild), s.pushImage("app:candidate", secondBuild)
	s.runAdmin("rollout", "start", "app:candidate", followedTag, "--site", "depot")
	s.requireImage(followedTag, canary, secondBuild, r)

	moveRobot := func(token string) {
		r.stopAgent(syscall.SIGTERM)
		r.token = token
		r.startAgent("--follow", followedTag)
	}
	moveRobot(strings.TrimSpace(s.runAdmin("token", "create", "--site", "yard")))
	s.requireImage(followedTag, stable, firstBuild, r)
	require.Equal(t, stable, r.pullImage(followedTag).Digest)

	moveRobot(s.siteToken)
	s.requireImage(followedTag, canary, secondBuild, r)
}

// restartRegistry runs changeDisk on the node's data directory while the node is stopped.
func (s *testSite) restartRegistry(changeDisk func(directory string)) {
	s.Helper()
	dataDirectory := s.cluster.Nodes[0].DataDirectory
	s.cluster.Stop()
	changeDisk(dataDirectory)

	var err error
	s.cluster, err = localcluster.Start(s.Context(), localcluster.Options{Executable: s.executable, Directory: s.clusterDirectory, NodeCount: 1})
	require.NoError(s, err)
	s.Cleanup(s.cluster.Stop)
}

func TestRegistryThatLostTagMovesIsReportedAndRecovers(t *testing.T) {
	s := startSite(t)
	r, copyDirectory := s.startAgents(1)[0], filepath.Join(t.TempDir(), "copy")
	first, second := s.pushImage(followedTag, firstBuild), s.pushImage("app:second", secondBuild)
	s.restartRegistry(func(directory string) { testenv.RunCommand(t, exec.Command("cp", "-a", directory, copyDirectory)) })
	for range 3 {
		s.moveTag(first)
		s.moveTag(second)
	}
	s.waitUntil("the robot has the last move", func() bool { return r.pullImage(followedTag).Digest == second })

	s.restartRegistry(func(directory string) {
		require.NoError(t, immutable.RemoveAll(directory))
		require.NoError(t, os.Rename(copyDirectory, directory))
	})
	s.waitUntil("the robot reports the loss", func() bool { return strings.Contains(r.getStatus().StallReason, "has lost moves of "+followedTag) })
	_, err := r.runCommand("pull", followedTag)
	require.ErrorContains(t, err, "has lost moves")

	s.moveTag(first)
	s.requireImage(followedTag, first, firstBuild, r)
	require.Empty(t, r.getStatus().StallReason)
}

func TestTagRecordOfAnotherClusterIsReplaced(t *testing.T) {
	s := startSite(t)
	r, own := s.startAgents(1)[0], s.pushImage(followedTag, firstBuild)
	s.requireImage(followedTag, own, firstBuild, r)
	r.stopAgent(syscall.SIGTERM)

	other := &testSite{T: t, executable: s.executable}
	var err error
	other.cluster, err = localcluster.Start(t.Context(), localcluster.Options{Executable: s.executable, Directory: t.TempDir(), NodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(other.cluster.Stop)
	for _, build := range []fileSizes{secondBuild, firstBuild, secondBuild} { // Its sequence must be the higher one.
		other.pushImage(followedTag, build)
	}
	other.runAdmin("pull", followedTag, "--data-dir", r.directory)

	r.startAgent("--follow", followedTag)
	s.requireImage(followedTag, own, firstBuild, r)
}
