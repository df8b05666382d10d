package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestUnprovenKeysAreStoredForEachReportedRobot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	require.NoError(t, f.store.Counters.AdvanceCounters(t.Context(), 1000))
	leader, follower := f.addRobot("leader"), f.addRobot("follower")
	request := protocol.LeaseRequest{TrustVersion: protocol.TrustVersion{ChainLength: 1}}
	reporter := f.OpenReporter(t.Context(), leader.Principal, Grant{Key: "depot", Epoch: 1}, request)
	reporter.HandleMessage(buildReport(buildState(1), leader, follower))
	reporter.Close()
	f.flushReports()
	require.NoError(t, f.store.Robots.RemoveRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "leader"}))

	otherNode := openTestFleet(t, f.store, "other")
	awaitedRobot, err := otherNode.FindAwaitedRobot(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, "depot/follower", awaitedRobot)

	// A session without the claim ends the wait, so a false claim of the removed leader does not last.
	f.openSession(follower, 0).HandleMessage(buildReport(buildState(1), follower))
	f.flushReports()
	awaitedRobot, err = otherNode.FindAwaitedRobot(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, awaitedRobot)
}
