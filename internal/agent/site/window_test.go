package site_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// testLeader is robot "a" with its Machine and Window. All sizes are in segments.
type testLeader struct {
	machine  *site.Machine
	window   *site.Window
	decision site.Decision
	proposal site.HolderProposal
	// lags has the reachable robots.
	lags                       map[string]int64
	inFlightCount, storedCount int64
	observedEpoch              uint64
	isCopied                   bool
}

func newTestLeader(lags map[string]int64, recordedHolders ...string) *testLeader {
	return &testLeader{
		machine: newLeader(protocol.Transfer{Manifest: testTarget.Manifest, Plan: testPlan.ID, Holders: recordedHolders}),
		window:  site.NewWindow(1, testTarget), lags: lags, observedEpoch: 1, isCopied: true,
	}
}

// fillWindow requests as many segments as the window allows, and returns their number.
func (l *testLeader) fillWindow() (requestedCount int) {
	var view site.View
	state := site.Replication{LocalBytes: l.storedCount * segmentSize, Robots: map[string]site.Replica{}, IsCopied: func(string) bool { return l.isCopied }}
	for _, name := range slices.Sorted(maps.Keys(l.lags)) {
		member := newRequester(name, testTarget)
		member.Plans, member.ObservedEpoch, member.Proposal = []site.Plan{testPlan}, l.observedEpoch, l.proposal
		view, state.Robots[name] = append(view, member), site.Replica{LagBytes: l.lags[name] * segmentSize}
	}
	for count := -1; count != 0; requestedCount += count {
		state.InFlightBytes = l.inFlightCount * segmentSize
		count, l.proposal = l.window.Step(view, l.machine.Step(time.Second, view), state)
		view[0].Proposal, count = l.proposal, count*protocol.SegmentSize/segmentSize
		l.decision = l.machine.Step(time.Second, view)
		l.machine.HandleRequest(int64(count) * segmentSize)
		l.inFlightCount += int64(count)
	}
	return requestedCount
}

// receiveSegments stores segments, which all robots except laggingRobots sync.
func (l *testLeader) receiveSegments(count int64, laggingRobots ...string) {
	l.inFlightCount, l.storedCount = l.inFlightCount-count, l.storedCount+count
	for _, name := range laggingRobots {
		l.lags[name] += count
	}
}

func (l *testLeader) confirmRecord() { l.machine.HandleTransfersSaved(l.decision.UpdateID) }

func (l *testLeader) listHolders() []string { return l.decision.Transfers[0].Holders }

func TestSuccessorRequestsOneWindowBeforeItsRecordIsConfirmed(t *testing.T) {
	t.Parallel()
	leader := newTestLeader(map[string]int64{"a": 0, "b": 0}, "a", "b", "failed-leader")
	require.Equal(t, windowSegments, leader.fillWindow())
	leader.receiveSegments(5)
	require.Zero(t, leader.fillWindow())
	leader.confirmRecord()
	require.Equal(t, 5, leader.fillWindow())
	require.Equal(t, []string{"a", "b"}, leader.listHolders())
	require.Zero(t, leader.decision.UpdateID)
}

func TestSuccessorNeedsHolderStateFromItsOwnEpoch(t *testing.T) {
	t.Parallel()
	leader := newTestLeader(map[string]int64{"a": 0, "b": 0}, "b")
	leader.observedEpoch = 0
	require.Zero(t, leader.fillWindow())
	require.Equal(t, []string{"b"}, leader.listHolders())
	require.Empty(t, leader.decision.StallReason)
	leader.observedEpoch = 1
	require.Equal(t, windowSegments, leader.fillWindow())
	require.Equal(t, []string{"a", "b"}, leader.listHolders())
}

func TestSuccessorWaitsForHolderThatLeavesBeforeItsBytesAreCopied(t *testing.T) {
	t.Parallel()
	for isCopied, expectedCount := range map[bool]int{false: 0, true: 5} {
		leader := newTestLeader(map[string]int64{"a": 0, "b": 0}, "b")
		leader.isCopied = isCopied
		require.Equal(t, windowSegments, leader.fillWindow())
		leader.receiveSegments(5)
		delete(leader.lags, "b")
		require.Zero(t, leader.fillWindow())
		leader.confirmRecord()
		require.Equal(t, expectedCount, leader.fillWindow())
		require.Equal(t, isCopied, leader.decision.StallReason == "")
	}
}

func TestHungDiskLimitsTheWindowOnlyWhileItsRobotIsRecorded(t *testing.T) {
	t.Parallel()
	for hungRobot, expectedHolders := range map[string][]string{"a": {"b", "c"}, "b": {"a", "c"}} {
		leader := newTestLeader(map[string]int64{"a": 0, "b": 0, "c": 0}, "a", "b", "c")
		require.Equal(t, windowSegments, leader.fillWindow())
		leader.confirmRecord()
		leader.receiveSegments(6, hungRobot)
		require.Zero(t, leader.fillWindow())
		require.Len(t, leader.listHolders(), 3)
		leader.receiveSegments(1, hungRobot)
		require.Zero(t, leader.fillWindow())
		require.Equal(t, expectedHolders, leader.listHolders())
		leader.confirmRecord()
		require.Equal(t, 7, leader.fillWindow())

		leader.lags[hungRobot] = 0
		leader.fillWindow()
		require.Equal(t, expectedHolders, leader.listHolders(), "an intermittent disk must not interrupt the download often")
		leader.storedCount += 256
		leader.fillWindow()
		require.Len(t, leader.listHolders(), 3)
	}
}

func TestRobotBecomesHolderOnlyIfItsLagAndTheBytesInFlightFitTheWindow(t *testing.T) {
	t.Parallel()
	leader := newTestLeader(map[string]int64{"a": 0}, "a")
	require.Equal(t, windowSegments, leader.fillWindow())
	leader.lags["b"] = 2
	leader.receiveSegments(1)
	require.Zero(t, leader.fillWindow())
	require.Equal(t, []string{"a"}, leader.listHolders())
	leader.receiveSegments(1)
	require.Zero(t, leader.fillWindow())
	require.Equal(t, []string{"a", "b"}, leader.listHolders())
}

func TestWindowIgnoresPeersThatSyncLazily(t *testing.T) {
	t.Parallel()
	leader := newTestLeader(map[string]int64{"a": 0, "b": 0, "c": 0, "d": 0, "e": 5}, "a")
	require.Equal(t, windowSegments, leader.fillWindow())
	require.Equal(t, []string{"a", "b", "c", "d"}, leader.listHolders())
}

func TestFirstWindowIncludesTheInitialLagOfANewHolder(t *testing.T) {
	t.Parallel()
	leader := newTestLeader(map[string]int64{"a": 0, "b": 4}, "a")
	require.Equal(t, windowSegments-4, leader.fillWindow())
	delete(leader.lags, "b")
	require.Zero(t, leader.fillWindow())
	leader.confirmRecord()
	require.Equal(t, 4, leader.fillWindow())
}
