package site_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

// newSplitLeader returns the leader of robotCount robots that request testTarget. Those from index sideSize on owe it a reply.
func newSplitLeader(robotCount, sideSize int) *testMachine {
	members := []site.Member{newRequester("a", testTarget)}
	for index := 1; index < robotCount; index++ {
		member := newRequester(fmt.Sprintf("robot-%03d", index), testTarget)
		member.IsReplyPending = index >= sideSize
		members = append(members, member)
	}
	return newTestLeader(nil, members...)
}

func TestLeaderDownloadsOnlyOnceHalfOfItsSiteHasReplied(t *testing.T) {
	t.Parallel()
	for _, robotCount := range []int{2, 3, 5, 38, 250} {
		for _, sideSize := range []int{1, (robotCount - 1) / 2, (robotCount + 1) / 2, robotCount} {
			m := newSplitLeader(robotCount, max(sideSize, 1))
			isSmallerSide := 2*max(sideSize, 1) < robotCount
			creditedBytes := countCreditedBytes(m.supplyPlan(t, m.stepAt(time.Minute), testPlan))
			require.Equal(t, isSmallerSide, creditedBytes == 0, "%d of %d robots have replied", sideSize, robotCount)

			if isSmallerSide {
				for index := range m.View {
					m.View[index].IsReplyPending = false
				}
				require.Positive(t, countCreditedBytes(m.stepAt(m.now)))
			}
		}
	}
}

func TestLargerSideGetsTheLeaseBeforeItsHeartbeatsAreOverdue(t *testing.T) {
	t.Parallel()
	const robotCount, sideSize = 38, 16
	m := newSplitLeader(robotCount, sideSize)
	m.stepAt(time.Minute)
	record, reply := lease.Record{Leader: "a"}, m.BuildProbeReply(1)
	shouldTransferLease := func(group site.View) bool {
		return record.ShouldTransferLease(reply, group[0].Name, protocol.LeaseRequest{Peers: group.ListPeerNames()})
	}
	require.True(t, shouldTransferLease(m.View[sideSize:]))
	require.False(t, shouldTransferLease(m.View[robotCount-sideSize-1:][:2]), "the other pending replies may only be late")
}

func TestSmallerSideOfALargeSiteWaitsForASlowElection(t *testing.T) {
	t.Parallel()
	for robotCount, expectedDelay := range map[int]time.Duration{33: 6 * time.Second, 34: 26 * time.Second} {
		const sideSize = 16
		m := newSplitLeader(robotCount, sideSize)
		m.supplyPlan(t, m.stepAt(time.Minute), testPlan)
		m.View = m.View[:sideSize]
		departureTime := m.now
		require.Zero(t, countCreditedBytes(m.stepAt(departureTime)))
		require.Zero(t, countCreditedBytes(m.stepAt(departureTime+expectedDelay-time.Millisecond)), "%d robots", robotCount)
		require.Positive(t, countCreditedBytes(m.stepAt(departureTime+expectedDelay)), "%d robots", robotCount)
	}
}

func TestKnownIssueSplitDuringADownloadLeavesItsHoldersOnTheSmallerSide(t *testing.T) {
	t.Parallel()
	const robotCount, sideSize = 9, 4
	s := startDownload(0, robotCount)
	// In this time, the simulated uplink carries what one of 5 Mbit/s does until the leader removes the silent followers.
	const undetectedDuration = 3 * time.Second
	for _, r := range s.robots[sideSize:] {
		r.copyTime = s.now + time.Minute
	}
	s.advanceBy(undetectedDuration)
	s.injectFault(split, s.robots[:sideSize], forever)
	s.advanceBy(3 * time.Minute)
	testenv.ExpectFailure(t, s.robots[sideSize].published.StallReason == "", s.robots[sideSize].published.StallReason)
}
