package site

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// confirmationTimeout is how long peers may need to learn of a new leader, on a congested LAN.
	confirmationTimeout = 10 * time.Second
	// maxChallengeTimeout limits how long a leader that has lost most of its group waits for their challenge.
	maxChallengeTimeout = 30 * time.Second
	// maxSmallSitePeerCount is the number of peers up to which every follower detects the loss of the leader in 1.5 s.
	maxSmallSitePeerCount = 32
	// largeSiteElectionDelay is how much later than the leader a group without its watchers and successors may detect a split,
	// and remove the robots of the other side.
	largeSiteElectionDelay = 20 * time.Second
)

// leader is the state of a Machine that lasts for one epoch of the lease.
type leader struct {
	*Machine
	grantTime            time.Duration
	hasSession, isSilent bool
	// challengeTimeout is how long another group needs for a lease request, judging by this robot's own.
	challengeTimeout time.Duration
	// wasRefused reports that another group kept the lease against this robot's, and is therefore likely to be larger.
	wasRefused bool
	// peerContactTime, unless zero, is since when only a peer reaches the registry.
	peerContactTime time.Duration
	// handoverDeadline, unless zero, ends the handoverPropagationDelay.
	handoverDeadline time.Duration

	// group has this robot and the peers that have confirmed its lease, and groupNames their names.
	group      View
	groupNames []string
	// departureTimes has the robots that have recently left the group.
	departureTimes map[string]time.Duration

	// downloads is in order of arrival.
	downloads []*download
	pending   map[uint64]pendingAction
	// plans and peerSegments are those of the latest Input.
	plans        map[object.Digest]PlanState
	peerSegments map[object.Digest]protocol.SegmentSet
	// switchedSeries has the series whose robots have switched to a version of unknown cost since their last update.
	switchedSeries map[uint32]bool
	records
	window
	offering
}

// pendingAction is an action whose result is outstanding.
type pendingAction struct {
	download  *download
	progress  *planProgress
	operation any
	// isWithdrawn marks a Credit whose failure is expected.
	isWithdrawn bool
}

func (a pendingAction) isCredit() bool {
	_, isCredit := a.operation.(Credit)
	return isCredit
}

func newLeader(m *Machine, transfers []protocol.Transfer) *leader {
	l := &leader{
		Machine: m, grantTime: m.now, hasSession: true, challengeTimeout: min(max(challengeInterval, 2*(m.now-m.election.requestTime)), maxChallengeTimeout),
		departureTimes: map[string]time.Duration{}, pending: map[uint64]pendingAction{}, switchedSeries: map[uint32]bool{},
		offering: offering{completionTime: m.now},
		window:   window{repeatableBytes: WindowSize, readmissionOffsets: map[string]int64{}, unrecordedSizes: map[object.Digest]int64{}},
	}
	l.wasRefused = m.election.wasRefused && !m.lease.IsIsolated
	l.inheritRecords(transfers)
	if l.maxUnrecordedSize = WindowSize; slices.ContainsFunc(transfers, isRunningRecord) {
		l.maxUnrecordedSize = maxUnrecordedBytes
	}
	return l
}

// checkLeaderEligibility ends the lease if another robot has it, or is better able to download.
func (l *leader) checkLeaderEligibility() {
	self := l.view[0]
	switch current, _ := l.view.FindLeader(); {
	case current.Name != self.Name:
		l.loseLease()
	case self.TagFailure != "":
		l.endLease()
	case !l.view.canSupplySite(self) && slices.ContainsFunc(l.view, l.view.canSupplySite):
		l.HandleFailure(cmp.Or(self.DiskFailure, self.ReadFailure, fmt.Sprintf("robot %s sends invalid data", self.Name)))
	case l.isOnlyRobotDisconnected():
		l.HandleFailure(fmt.Sprintf("robot %s does not reach the registry", self.Name))
	case l.isHandoverDue() && !l.hasRunningCredit():
		l.handOverLease()
	case l.canYieldToBaseHolder():
		l.yieldToBaseHolder()
	case l.isSlow && !l.hasRunningCredit():
		l.lease.WasSlow, l.election.slowEndTime = true, l.now+slowLeaderPeriod
		l.HandleFailure(fmt.Sprintf("robot %s needs more than %s for one download window", self.Name, slowWindowDuration))
	}
}

// isOnlyRobotDisconnected reports whether a peer has reached the registry, and this robot has had as much time to.
func (l *leader) isOnlyRobotDisconnected() bool {
	index := slices.IndexFunc(l.view[1:], func(peer Member) bool { return peer.Lease.RegistryDelay != 0 })
	if !l.lease.IsDisconnected || index < 0 {
		l.peerContactTime = 0
		return false
	}

	l.peerContactTime = cmp.Or(l.peerContactTime, l.now)
	return l.isDue(l.peerContactTime + reconnectDelay + min(2*l.view[1+index].Lease.RegistryDelay, maxChallengeTimeout))
}

// BuildProbeReply returns this robot's answer to a probe.
func (m *Machine) BuildProbeReply(probeID uint64) protocol.ProbeReply {
	reply := protocol.ProbeReply{ID: probeID, IsStalled: m.view[0].IsStalled()}
	if l := m.leader; l != nil {
		isNew := m.now < l.grantTime+confirmationTimeout
		reply.Followers = m.view[1:].selectNames(func(peer Member) bool {
			isConfirmed := isNew || slices.Contains(l.groupNames, peer.Name)
			return isConfirmed && !peer.IsSuspect && !peer.IsReplyPending
		})
		reply.UnconfirmedPeers = m.view[1:].selectNames(func(peer Member) bool { return !peer.IsSuspect && !slices.Contains(reply.Followers, peer.Name) })
		reply.AwaitedHolders = l.listAwaitedHolders()
	} else if m.lease.Role == RoleChallenger { // The grant is still on its way.
		reply.Followers = m.view[1:].selectNames(func(peer Member) bool { return !peer.IsSuspect })
	}
	return reply
}

func (l *leader) step(input Input) {
	l.plans, l.peerSegments = input.Plans, input.PeerSegments
	l.updateGroup()
	l.updateRecords()
	l.updateDownloads()

	l.releaseSmallGaps()
	l.stepEncodings()
	l.stepAdmissions()
	l.stepSuccessors()
	l.activateSources()
	l.stepPlanning()
	l.updateHolders()
	l.markSuspendedRecords()
	l.updateNeededManifests()
	l.updateOffer()
	l.proposeRecords()
	l.issueCredits()
	l.measureBaseWaits()
	l.publishDownloads()
	l.distributePlans()
}

func (l *leader) updateGroup() {
	l.group = l.view.selectGroup()
	names := l.group.ListNames()
	if slices.Equal(names, l.groupNames) {
		return
	}

	// A departure is a failure, which may cost a window. So may a returning holder's lag, which its own failure left.
	for _, name := range l.groupNames {
		if !slices.Contains(names, name) {
			l.departureTimes[name], l.repeatableBytes = l.now, WindowSize
			l.postponeYield()
			l.removeEndedUnrecordedSizes()
		}
	}
	for _, name := range names {
		isAbsentHolder := func(transfer protocol.Transfer) bool { return slices.Contains(transfer.AbsentHolders, name) }
		if delete(l.departureTimes, name); !slices.Contains(l.groupNames, name) && slices.ContainsFunc(l.transfers, isAbsentHolder) {
			l.repeatableBytes = WindowSize
		}
	}
	l.groupNames = names
}

// expectsChallenge reports whether the robots that have just left, or those whose leader has just failed, may be a
// larger group, which is about to take the lease. Dead peers look the same, so the wait is bounded. Stopping only for a
// challenge would be too late: that takes seconds, in which this robot would download bytes that the larger group
// cannot get. Peers whose reply is pending count as departed, because an idle site needs 15 s or more to remove them.
func (l *leader) expectsChallenge() bool {
	timeout := l.challengeTimeout
	if len(l.group)-1+len(l.departureTimes) > maxSmallSitePeerCount {
		timeout += largeSiteElectionDelay
	}
	maps.DeleteFunc(l.departureTimes, func(_ string, departureTime time.Duration) bool { return l.isDue(departureTime + timeout) })
	pendingCount := l.group.countPendingReplies()
	hasShrunk := len(l.view) <= l.election.requestPeerCount && l.hasAbsentHolders()
	mayBeSmallerGroup := len(l.departureTimes)+pendingCount > len(l.group)-pendingCount
	return mayBeSmallerGroup || ((l.wasRefused || hasShrunk) && !l.isDue(l.grantTime+l.challengeTimeout))
}

func (v View) countPendingReplies() (count int) {
	for index := range v {
		if v[index].IsReplyPending {
			count++
		}
	}
	return count
}

func (l *leader) hasAbsentHolders() bool {
	return slices.ContainsFunc(l.transfers, func(transfer protocol.Transfer) bool { return len(l.listAbsentHolders(transfer)) > 0 })
}
