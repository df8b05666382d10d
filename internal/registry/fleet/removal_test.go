package fleet

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func answerWith(robotNames ...string) func(context.Context) ([]string, error) {
	return func(context.Context) ([]string, error) { return robotNames, nil }
}

// reportRemovedRobot delivers a report that names the robot "retired", after that robot's removal.
func (f *testFleet) reportRemovedRobot() (*Reporter, protocol.LeaderMessage) {
	leader, retired := f.addRobot("leader"), f.addRobot("retired")
	session, report := f.openSession(leader, 1), buildReport(buildState(1), leader, retired)
	require.NoError(f, f.store.Robots.RemoveRobot(f.Context(), protocol.RobotRequest{Site: "depot", Robot: "retired"}))
	require.NoError(f, f.store.Robots.SyncRobots(f.Context()))
	require.True(f, session.HandleMessage(report))
	return session, report
}

func TestDelayedReportListsNoRemovedRobot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	session, report := f.reportRemovedRobot()
	require.NotContains(t, f.getRobots(), "retired")
	require.False(t, session.HandleMessage(report), "one confirmation runs at a time")

	for queryCount := 1; queryCount <= returnQueryCount; queryCount++ {
		require.Equal(t, queryCount < returnQueryCount, session.queryReturns(t.Context(), answerWith("leader")))
	}
	require.NotContains(t, f.getRobots(), "retired")
	require.True(t, session.HandleMessage(report), "a later report needs another confirmation")
}

func TestReturnedRobotThatMissesOneQueryIsListed(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	session, _ := f.reportRemovedRobot()
	require.True(t, session.queryReturns(t.Context(), answerWith("leader")))
	require.False(t, session.queryReturns(t.Context(), answerWith("leader", "retired")))
	require.Equal(t, buildState(1).Images, f.getRobots()["retired"].Images)
}
