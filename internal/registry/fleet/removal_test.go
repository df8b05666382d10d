package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestKnownIssueNewSessionListsARemovedRobotThatKeptRunning(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, retired := f.addRobot("leader"), f.addRobot("retired")
	reportInNewSession := func() {
		require.NoError(t, f.store.Robots.SyncRobots(t.Context()))
		f.openSession(leader, 1).HandleMessage(buildReport(buildState(1), leader, retired))
		f.flushReports()
	}
	reportInNewSession()
	require.NoError(t, f.store.Robots.RemoveRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "retired"}))
	reportInNewSession()

	require.NoError(t, f.store.Robots.SyncRobots(t.Context()))
	robot, found := findRobot(f.store.Robots.ListRobots("depot"), "retired")
	require.True(t, found)
	testenv.ExpectFailure(t, robot.IsRemoved, "the robot is listed")
}

func TestKnownIssueDelayedReportListsARemovedRobot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, retired := f.addRobot("leader"), f.addRobot("retired")
	require.NoError(t, f.store.Robots.SyncRobots(t.Context()))
	session, delayedReport := f.openSession(leader, 1), buildReport(buildState(1), leader, retired)
	require.NoError(t, f.store.Robots.RemoveRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "retired"}))
	require.NoError(t, f.store.Robots.SyncRobots(t.Context()))
	session.HandleMessage(delayedReport)
	f.flushReports()

	require.NoError(t, f.store.Robots.SyncRobots(t.Context()))
	robot, found := findRobot(f.store.Robots.ListRobots("depot"), "retired")
	require.True(t, found)
	testenv.ExpectFailure(t, robot.IsRemoved, "the robot is listed")
}
