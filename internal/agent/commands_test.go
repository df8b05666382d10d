package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func (s *testSite) newDirectRobot() *testRobot {
	r := s.newRobot()
	r.token = strings.TrimSpace(s.runAdmin("token", "create", "--scope", "pull"))
	return r
}

func TestPull(t *testing.T) {
	t.Parallel()
	for name, newRobot := range map[string]func(*testSite) *testRobot{
		"direct":         (*testSite).newDirectRobot,
		"site_leader":    (*testSite).newRobot,
		"site_follower":  func(s *testSite) *testRobot { s.startAgents(1); return s.newRobot() },
		"follower_agent": func(s *testSite) *testRobot { return s.startAgents(2)[1] },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t)
			r := newRobot(s)
			first := s.pushImage("tool:1", firstBuild)
			require.Equal(t, first, r.pullImage("tool@"+first.String()).Digest)
			s.requireImage("tool@"+first.String(), first, firstBuild, r)
			require.Equal(t, first, r.pullImage("tool:1").Digest)
			s.requireUplinkBytes(3 * mebibyte)

			second := s.pushImage("tool:1", secondBuild)
			expected := protocol.ImageStatus{Reference: protocol.Reference{Repository: "tool", Tag: "1"}, Digest: second, Sequence: 2}
			require.Equal(t, expected, r.pullImage("tool:1"))
			require.Contains(t, r.getStatus().Images, expected)
			s.requireImage("tool:1", second, secondBuild, r)
			s.requireUplinkBytes(mebibyte)

			_, err := r.runCommand("pull", "tool:absent")
			require.ErrorContains(t, err, "tool:absent")
		})
	}
}

func TestPullWithoutAgentUsesPeers(t *testing.T) {
	s := startSite(t)
	first := s.pushImage(followedTag, firstBuild)
	// A process that has exited is no holder, so it does not postpone the agent's download.
	s.newRobot().pullImage(followedTag)
	s.requireImage(followedTag, first, firstBuild, s.startAgents(1)...)
	s.requireUplinkBytes(6 * mebibyte)
	r := s.newRobot()
	r.pullImage(followedTag)
	s.requireImage(followedTag, first, firstBuild, r)
	s.requireUplinkBytes(0)
}

func TestFollowerNeedsNoUplinkAfterEnrollment(t *testing.T) {
	s := startSite(t)
	robots := s.startAgents(2)
	robots[1].isUplinkDown.Store(true)
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, robots...)
	require.Equal(t, s.pushImage("tool:1", secondBuild), robots[1].pullImage("tool:1").Digest)
	require.Zero(t, robots[1].openConnectionCount.Load())
}

func TestPullFailsIfTheRegistryHasLostAFile(t *testing.T) {
	s := startSite(t)
	s.pushImage("tool:1", fileSizes{"lost": 4 * mebibyte})
	var packPath string
	require.NoError(t, filepath.Walk(filepath.Join(s.cluster.Nodes[0].DataDirectory, "packs"), func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Size() >= 4*mebibyte {
			packPath = path
		}
		return err
	}))
	s.restartRegistry(func(string) {
		content, err := os.ReadFile(packPath)
		require.NoError(t, err)
		clear(content[mebibyte : 2*mebibyte])
		require.NoError(t, os.WriteFile(packPath, content, 0))
	})

	for _, r := range []*testRobot{s.newDirectRobot(), s.newRobot()} {
		_, err := r.runCommand("pull", "tool:1")
		require.ErrorContains(t, err, "the registry has lost or deleted content of the target version")
	}
}

func TestCommandErrors(t *testing.T) {
	s := startSite(t)
	_, err := s.startAgents(1)[0].runCommand("agent")
	require.ErrorContains(t, err, "an agent is already running")
	r := s.newDirectRobot()
	r.startProcess()
	r.waitForStallReason("site token")
	r.stopAgent(syscall.SIGTERM)
	_, err = r.runCommand("agent", "--follow", "app")
	require.ErrorContains(t, err, "invalid reference")
	r.token = "incorrect"
	_, err = r.runCommand("pull", followedTag)
	require.ErrorContains(t, err, "token")
	r.isUplinkDown.Store(true)
	_, err = r.runCommand("pull", followedTag)
	require.ErrorContains(t, err, "registry is unreachable")
	require.Empty(t, r.getStatus().Images)
}

// corruptFile changes a stored file's content but not its size or mtime, as bit rot does.
func (r *testRobot) corruptFile(path string, size int) {
	t := r.site
	t.Helper()
	objectPath := r.getObjectPath(path, size)
	info, err := os.Stat(objectPath)
	require.NoError(t, err)
	require.NoError(t, immutable.ClearFlag(objectPath))
	require.NoError(t, os.Chmod(objectPath, 0o644))
	require.NoError(t, os.WriteFile(objectPath, make([]byte, size), 0))
	if err := os.Chtimes(objectPath, info.ModTime(), info.ModTime()); err != nil {
		require.ErrorIs(t, err, os.ErrNotExist, "only a quarantine may precede this")
	}
}

func (r *testRobot) getObjectPath(path string, size int) string {
	imageStore, err := store.OpenExisting(r.directory)
	require.NoError(r.site, err)
	return imageStore.GetObjectPath(object.ComputeDigest(testenv.GenerateContent(path, size)))
}

func TestVerifyRepairsFromPeerOrRegistry(t *testing.T) {
	s := startSite(t)
	robots := append(s.startAgents(2), s.newDirectRobot())
	first := s.pushImage(followedTag, firstBuild)
	robots[2].pullImage(followedTag)
	s.requireImage(followedTag, first, firstBuild, robots...)
	s.requireUplinkBytes(6 * mebibyte)
	for _, step := range []struct {
		robots      []*testRobot
		uplinkBytes int64
	}{{robots[1:2], 0}, {robots[:2], mebibyte}, {robots[2:], mebibyte}} {
		for _, r := range step.robots {
			r.corruptFile("first", mebibyte)
		}
		for _, r := range step.robots {
			_, err := r.runCommand("verify")
			require.NoError(t, err)
		}
		s.requireImage(followedTag, first, firstBuild, step.robots...)
		s.requireUplinkBytes(step.uplinkBytes)
	}
}

func TestVerifyFailsWithoutSource(t *testing.T) {
	s := startSite(t)
	r := s.startAgents(1)[0]
	s.requireImage(followedTag, s.pushImage(followedTag, firstBuild), firstBuild, r)
	require.Zero(t, r.stopAgent(syscall.SIGTERM))
	r.isUplinkDown.Store(true)
	_, err := r.runCommand("verify")
	require.NoError(t, err)
	r.corruptFile("first", mebibyte)
	_, err = r.runCommand("verify")
	require.ErrorContains(t, err, followedTag)
	require.ErrorContains(t, err, "registry is unreachable")
	require.Empty(t, r.getStatus().Images)
}

func TestPullOfRootLeavesTheAgentFilesToTheOwnerOfTheStore(t *testing.T) {
	testenv.RequireRoot(t)
	s := startSite(t)
	r := s.newRobot()
	_, err := store.Open(r.directory)
	require.NoError(t, err)
	testenv.RunCommand(t, exec.CommandContext(t.Context(), "chown", "-R", "1234", r.directory))
	s.pushImage(followedTag, firstBuild)
	r.pullImage(followedTag)
	require.Empty(t, testenv.RunCommand(t, exec.CommandContext(t.Context(), "find", filepath.Join(r.directory, "agent"), "!", "-uid", "1234")))
}
