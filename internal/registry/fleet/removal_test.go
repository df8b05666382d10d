package fleet

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func answerWith(robotNames ...string) func(context.Context) ([]string, error) {
	return func(context.Context) ([]string, error) { return robotNames, nil }
}

// removeRobot removes the robot "retired".
func (f *testFleet) removeRobot(requiresAbsence bool) {
	require.NoError(f, f.store.Robots.RemoveRobot(f.Context(), protocol.RobotRequest{Site: "depot", Robot: "retired", RequiresAbsence: requiresAbsence}))
	require.NoError(f, f.store.Robots.SyncRobots(f.Context()))
}

// reportRemovedRobot delivers a report that names the robot "retired", after that robot's removal.
func (f *testFleet) reportRemovedRobot() (session *Reporter, retired testRobot) {
	leader, retired := f.addRobot("leader"), f.addRobot("retired")
	session = f.openSession(leader, 1)
	f.removeRobot(false)
	session.HandleMessage(buildReport(buildState(1), leader, retired))
	return session, retired
}

func TestDelayedReportListsNoRemovedRobot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	session, retired := f.reportRemovedRobot()
	require.NotContains(t, f.getRobots(), "retired")
	for range 3 {
		require.True(t, session.queryReturns(t.Context(), answerWith("leader")))
	}
	require.NotContains(t, f.getRobots(), "retired")

	session.HandleMessage(buildReport(protocol.RobotState{IsOffline: true}, retired))
	require.False(t, session.queryReturns(t.Context(), nil), "the leader reports the return of an offline robot")
	require.NotContains(t, f.getRobots(), "retired")
	session.HandleMessage(buildReport(buildState(1), retired))
	require.True(t, session.queryReturns(t.Context(), answerWith("leader")), "a later report needs another confirmation")
}

func TestReturnedRobotThatMissesQueriesIsListed(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	session, _ := f.reportRemovedRobot()
	for range 20 {
		require.True(t, session.queryReturns(t.Context(), answerWith("leader")))
	}
	require.False(t, session.queryReturns(t.Context(), answerWith("leader", "retired")))
	require.Equal(t, buildState(1).Images, f.getRobots()["retired"].Images)

	require.False(t, session.queryReturns(t.Context(), nil))
	f.removeRobot(false)
	require.False(t, session.queryReturns(t.Context(), nil), "the report precedes the second removal")
}

func TestReturnCheckQueriesAfterAReportAndRepeatsItsQuery(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, retired := f.addRobot("leader"), f.addRobot("retired")
	session := f.openSession(leader, 1)
	f.removeRobot(false)
	var queryCount, checkCount atomic.Int32
	check := session.NewReturnCheck(func(context.Context) ([]string, error) {
		if queryCount.Add(1) == 1 {
			return []string{"leader"}, nil
		}
		return []string{"leader", "retired"}, nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		_ = notify.RunWatcher(ctx, func(ctx context.Context, watcher *notify.Watcher) error {
			defer checkCount.Add(1)
			return check(ctx, watcher)
		})
	})
	testenv.WaitUntil(t, func() bool { return checkCount.Load() > 0 })
	require.Zero(t, queryCount.Load())

	session.HandleMessage(buildReport(buildState(1), leader, retired))
	testenv.WaitUntil(t, func() bool { return len(f.getRobots()) == 2 })
	require.GreaterOrEqual(t, queryCount.Load(), int32(2))
}

func TestRobotThatReturnsWithoutAReportIsListedUnlessItsRemovalWasForced(t *testing.T) {
	t.Parallel()
	for _, requiresAbsence := range []bool{true, false} {
		f := newTestFleet(t)
		leader, retired := f.addRobot("leader"), f.addRobot("retired")
		session := f.openSession(leader, 1)
		session.HandleMessage(buildReport(buildState(1), leader, retired))
		f.removeRobot(requiresAbsence)
		require.Equal(t, requiresAbsence, session.queryReturns(t.Context(), answerWith("leader")))
		require.NotContains(t, f.getRobots(), "retired")

		require.False(t, session.queryReturns(t.Context(), answerWith("leader", "retired")))
		_, isListed := f.getRobots()["retired"]
		require.Equal(t, requiresAbsence, isListed)
	}
}
