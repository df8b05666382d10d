package agent_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReturningRobotLearnsAKeyRetirementFromPeers(t *testing.T) {
	s := startSite(t)
	returning, peer := s.newRobot().startAgent(), s.newRobot()
	returning.stopAgent(syscall.SIGTERM)
	s.pushImage(followedTag, firstBuild)
	archive, _ := s.saveArchive()
	for _, command := range []string{"rotate", "retire"} {
		s.runAdmin("keys", command, "--cluster-dir", filepath.Join(s.clusterDirectory, "config"))
		s.cluster.Nodes[0].Stop()
		require.NoError(t, s.cluster.Nodes[0].Start(t.Context()))
	}
	peer.startAgent()

	returning.isUplinkDown.Store(true)
	_, err := returning.runCommand("archive", "load", archive, peer.formatPeersFlag())
	require.ErrorContains(t, err, "signature")
}
