package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedRobotKeepsItsNameWhileThePauseWithholdsTheCandidate(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "start v2 @lab @depot")
	f.reportVersion("depot", "")
	f.reportVersion("lab", "exit status 1")
	require.True(t, f.checkRollout().Tag.Rollout.IsPaused)

	for range 2 {
		f.reportVersion("lab", "") // The site has returned to v1.
		behind := f.checkRollout().Behind
		require.Len(t, behind, 1)
		require.Equal(t, "lab", behind[0].Site)
		require.Contains(t, behind[0].Reason, "failed its health check here")
		require.False(t, behind[0].IsReady)
		f.robots["lab"] = f.enrollRobot(newTestRobot("lab", behind[0].Name)) // The robot is wiped.
	}

	f.runCommands("rollback")
	for _, robot := range f.getStatus().Robots {
		require.Empty(t, robot.Tags[0].WithheldFailure)
	}
}
