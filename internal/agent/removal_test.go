package agent_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRobotIsRemovedOnlyOnceItHasStopped(t *testing.T) {
	s := startSite(t)
	leader := s.startAgents(1)[0]
	s.requireRollout("first", leader)
	arguments := []string{"--follow", followedTag, "--name", "retired", leader.formatPeersFlag()}
	follower := s.newRobot().startAgent(arguments...)
	s.requireRollout("second", leader, follower)

	s.requireAdminError(`robot "retired" of site "depot" is running`, "robot", "remove", "retired", "--site", "depot", "--timeout", "0s")
	require.Len(t, s.getFleetStatus().Robots, 2)

	follower.stopAgent(syscall.SIGKILL) // The fleet's status shows it as online for minutes.
	s.runAdmin("robot", "remove", "retired", "--site", "depot")
	s.requireRollout("third", leader)
	require.Len(t, s.getFleetStatus().Robots, 1)

	follower.startAgent(arguments...)
	s.waitForRobotCount(2)
	s.runAdmin("robot", "remove", "retired", "--site", "depot", "--force")
}

func TestRemovedFollowerThatResumesIsListedAgain(t *testing.T) {
	s := startSite(t)
	leader := s.startAgents(1)[0]
	follower := s.newRobot().startAgent("--follow", followedTag, "--name", "paused", leader.formatPeersFlag())
	s.requireRollout("first", leader, follower)

	// The robot's state does not change, so its leader makes no report.
	require.NoError(t, follower.process.Process.Signal(syscall.SIGSTOP))
	s.runAdmin("robot", "remove", "paused", "--site", "depot")
	require.Len(t, s.getFleetStatus().Robots, 1)
	require.NoError(t, follower.process.Process.Signal(syscall.SIGCONT))
	s.waitForRobotCount(2)
}
