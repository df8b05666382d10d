package agent_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// retireKeysWithoutRobot returns a robot that has missed a key retirement, and an archive with the retired signature.
func (s *testSite) retireKeysWithoutRobot() (returning *testRobot, archive string) {
	returning = s.newRobot().startAgent()
	returning.stopAgent(syscall.SIGTERM)
	s.pushImage(followedTag, firstBuild)
	archive, _ = s.saveArchive()
	for _, command := range []string{"rotate", "retire"} {
		s.runAdmin("keys", command, "--cluster-dir", filepath.Join(s.clusterDirectory, "config"))
		s.restartNode()
	}
	return returning, archive
}

func TestKnownIssueRobotWithoutUplinkAndPeersTrustsARetiredKey(t *testing.T) {
	returning, archive := startSite(t).retireKeysWithoutRobot()
	returning.isUplinkDown.Store(true)
	_, err := returning.runCommand("archive", "load", archive)
	testenv.ExpectFailure(t, err != nil, "the robot loaded an archive with a retired signature")
}

func TestReturningRobotLearnsAKeyRetirementFromPeers(t *testing.T) {
	s := startSite(t)
	returning, archive := s.retireKeysWithoutRobot()
	peer := s.newRobot().startAgent()

	returning.isUplinkDown.Store(true)
	_, err := returning.runCommand("archive", "load", archive, peer.formatPeersFlag())
	require.ErrorContains(t, err, "signature")
}
