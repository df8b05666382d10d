package site

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// discoveryDelay lets a starting robot find the leader, and its peers' content, before it uses the uplink.
	discoveryDelay = time.Second
	// challengeInterval separates the requests of successive ranks. It exceeds the duration of a lease request at
	// 800 ms RTT: two handshakes, the request and the registry's probe of the leader.
	challengeInterval = 6 * time.Second
	// maxFailureBackoff bounds the recovery time after an outage. A failed request costs few bytes.
	maxFailureBackoff = 10 * time.Second
	// maxRefusalBackoff limits the traffic of a split LAN, where each request costs a TLS handshake.
	maxRefusalBackoff = time.Minute
	// reconnectDelay is how long a leader with a working uplink may need to start a new connection.
	reconnectDelay = 3 * time.Second
	// missingBasePenalty is part of LeaseState.FailureCount, so that agents of releases 3 and 4 compute the same order.
	// failurePenalty exceeds it, because a robot that has failed may have no uplink.
	missingBasePenalty, failurePenalty = 1, 2
)

// election is the state by which a robot decides when to request the lease.
type election struct {
	// startTime is when the robot of rank 0 requests the lease.
	startTime time.Duration
	hadLeader bool
	// requestTime and requestPeerCount describe this robot's latest lease request.
	requestTime      time.Duration
	requestPeerCount int

	// attemptCount and lastAttempt describe all members' unsuccessful requests since a leader was connected.
	attemptCount   int
	lastAttempt    Attempt
	attemptNumbers map[string]int
	// duplicateCount counts the leases that were lost to another agent with the identity of this robot.
	duplicateCount int
	// wasRefused reports that the site's lease has been refused to this group since it last reached the leader.
	wasRefused bool

	// checkTime, unless zero, is when a follower starts, or has started, a CheckRegistry.
	checkTime time.Duration
	checkID   uint64
	// slowEndTime ends LeaseState.WasSlow, and failureYieldTime allows the next yield for a RobotFailed.
	slowEndTime, failureYieldTime time.Duration
	// baseYieldCount counts the yields to followers with the bases of a download, until baseYieldResetTime.
	baseYieldCount     int
	baseYieldResetTime time.Duration

	// failureCount is LeaseState.FailureCount without the missingBasePenalty.
	failureCount int
	// downloadBases is the latest LeaseState.DownloadBases of a leader with a download. It is nil once all requests have ended.
	downloadBases []object.Digest
}

// BuildLeaseRequest returns the request that opens a session. A leader requests no segments until it is answered.
func (m *Machine) BuildLeaseRequest() protocol.LeaseRequest {
	request := protocol.LeaseRequest{
		Peers:     m.view[1:].selectNames(func(peer Member) bool { return !peer.IsSuspect }),
		IsStalled: m.view[0].IsStalled(), IsIsolated: m.config.IsIsolated,
	}
	m.election.requestTime, m.election.requestPeerCount = m.now, len(request.Peers)
	if m.leader != nil {
		m.leader.prepareReconnection()
		request.Epoch, request.IsIsolated, request.Transfers = m.lease.Epoch, m.lease.IsIsolated, m.leader.appendUpdate()
		m.leader.sessionUpdateID = request.Transfers.ID
	}
	return request
}

// HandleDecision applies the registry's answer to a lease request, or its revocation of the lease.
func (m *Machine) HandleDecision(now time.Duration, decision protocol.LeaseDecision) {
	m.now = now
	switch {
	case !decision.IsGranted:
		m.loseLease()
		m.recordAttempt(Attempt{Leader: decision.Leader})
	case decision.IsContinued && m.leader == nil: // This robot has yielded since the request.
	case decision.IsContinued:
		m.leader.handleReconnection()
	default:
		m.endLease()
		m.lease.Role, m.lease.Epoch, m.lease.IsIsolated, m.lease.Grant = RoleLeader, decision.Epoch, decision.IsIsolated, decision.Grant
		m.leader = newLeader(m, decision.Transfers)
	}
}

// HandleDisconnection reports a failed lease request or, with an empty failure, the end of a session. A
// leader keeps the lease: the cause is more likely the site's uplink than the robot.
func (m *Machine) HandleDisconnection(failure string) {
	if m.leader == nil {
		if failure != "" {
			m.HandleFailure(failure)
		}
		return
	}
	m.leader.hasSession = false
	if failure != "" {
		m.recordAttempt(Attempt{Failure: failure})
	}
}

// HandleSilence reports whether the connection of a leader has stopped answering, although its session is open.
func (m *Machine) HandleSilence(isSilent bool) {
	if m.leader != nil {
		m.leader.isSilent = isSilent
	}
}

// HandleFailure reports that this robot cannot lead. It yields, and its peers rank before it in later elections.
func (m *Machine) HandleFailure(failure string) {
	if m.lease.Role == RoleFollower {
		return
	}
	m.endLease()
	m.recordFailure()
	m.lease.RegistryDelay = 0
	m.recordAttempt(Attempt{Failure: failure})
}

// recordFailure ranks this robot after its peers, however often they have failed before.
func (m *Machine) recordFailure() {
	for index := range m.view {
		m.election.failureCount = max(m.election.failureCount, m.view[index].Lease.FailureCount)
	}
	m.election.failureCount += failurePenalty
	m.lease.FailureCount = m.election.failureCount
	m.lease.HasUnmeteredUplink, m.preference.preferenceTime = false, m.now+unmeteredFailureDelay
}

func (m *Machine) recordAttempt(attempt Attempt) {
	attempt.Number = m.lease.LastAttempt.Number + 1
	m.lease.LastAttempt = attempt
}

// loseLease ends the lease because another robot has it. A leader that most of its peers did not follow may be
// unreachable for them, so they rank before it: each of its epochs could cost a window.
func (m *Machine) loseLease() {
	if l := m.leader; l != nil && 2*len(l.group) <= len(m.view) {
		m.recordFailure()
	}
	m.endLease()
}

func (m *Machine) endLease() {
	if m.leader != nil {
		m.leader.endDownloads()
	}
	m.leader, m.lease.Role, m.lease.IsDisconnected = nil, RoleFollower, false
	m.lease.Grant = protocol.Signed[protocol.LeaseGrant]{}
	m.lease.clearDownloads()
}

// stepLease updates this robot's role and the leader that it follows.
func (m *Machine) stepLease() {
	m.lease.WasSlow = m.lease.WasSlow && !m.isDue(m.election.slowEndTime)
	m.lease.IsDisconnected = m.leader != nil && (!m.leader.hasSession || m.leader.isSilent)
	m.view[0].Lease = m.lease
	if m.leader != nil && !m.config.IsStandalone {
		m.leader.checkLeaderEligibility()
		m.view[0].Lease = m.lease
	}

	leader, hasLeader := m.view.FindLeader()
	m.lease.Leader, m.lease.Epoch, m.lease.IsIsolated = leader.Name, leader.Lease.Epoch, leader.Lease.IsIsolated
	m.updateMissingBasePenalty(leader)
	m.view[0].Lease = m.lease
	if m.election.hadLeader {
		m.election.startTime = m.now
	}
	m.election.hadLeader = hasLeader
	m.countAttempts()

	switch {
	case !hasLeader:
		m.election.checkTime = 0
		m.challengeWhenDue()
	case leader.Lease.IsDisconnected:
		if m.election.checkTime == 0 { // The value of computeHandoverDelay precedes this outage.
			m.lease.RegistryDelay = 0
		}
		m.checkRegistryWhenDue(m.view.omitPeer(leader.Name))
	default:
		m.election.attemptCount, m.election.lastAttempt = 0, Attempt{}
		if holders := m.view.listBaseHolders(leader); holders.hasMember(m.view[0].Name) {
			m.checkRegistryWhenDue(holders)
		} else {
			m.election.checkTime, m.lease.RegistryDelay = 0, m.computeHandoverDelay(leader)
		}
		if !leader.Lease.IsIsolated {
			m.election.wasRefused = false
		}
	}
}

func (m *Machine) challengeWhenDue() {
	if m.lease.Role == RoleFollower && m.view[0].TagFailure == "" && m.isDue(m.election.startTime+time.Duration(computeRank(m.view))*challengeInterval) {
		m.lease.Role = RoleChallenger
	}
}

// checkRegistryWhenDue makes candidates, which are followers and begin with this robot, test their uplinks in turn. A lease request
// would take the lease from a healthy leader whenever it is the first to arrive after an outage.
func (m *Machine) checkRegistryWhenDue(candidates View) {
	e := &m.election
	if m.leader != nil || m.view[0].IsStalled() || e.checkID != 0 || m.view.HasRegistryContact() {
		return
	}

	if e.checkTime == 0 {
		e.checkTime = m.now + reconnectDelay + time.Duration(computeRank(candidates))*challengeInterval
	}
	if m.isDue(e.checkTime) {
		e.checkTime, e.checkID = m.now, m.startAction(object.Digest{}, CheckRegistry{})
	}
}

// HasRegistryContact reports whether a follower has reached the registry in a CheckRegistry.
func (v View) HasRegistryContact() bool {
	return slices.ContainsFunc(v, func(member Member) bool { return member.Lease.RegistryDelay != 0 })
}

func (m *Machine) finishRegistryCheck(result Result) {
	e := &m.election
	if e.checkID = 0; e.checkTime == 0 {
		return
	}
	if result.Outcome == Succeeded {
		isFirst := m.lease.RegistryDelay == 0
		m.lease.RegistryDelay = max(m.now-e.checkTime, time.Millisecond)
		if isFirst && m.lease.RegistryDelay > challengeInterval/2 { // That may include the end of an outage.
			e.checkTime, e.checkID = m.now, m.startAction(object.Digest{}, CheckRegistry{})
			return
		}
	}
	e.checkTime += time.Duration(len(m.view)-1) * challengeInterval
}

// countAttempts restarts the election after each unsuccessful request of any member, so the whole site
// backs off as one client.
func (m *Machine) countAttempts() {
	e := &m.election
	for index := range m.view {
		name, attempt := m.view[index].Name, m.view[index].Lease.LastAttempt
		previousNumber, isKnown := e.attemptNumbers[name]
		e.attemptNumbers[name] = attempt.Number
		if !isKnown || attempt.Number <= previousNumber {
			continue
		}

		if attempt.Leader != name && m.view.hasMember(attempt.Leader) {
			attempt.Leader = "" // The LAN is not split: that robot leads, or has just yielded.
		}

		limit := maxFailureBackoff
		if m.view.HasRegistryContact() { // The earlier failures say nothing about the robot that has reached the registry.
			limit = initialBackoff
		}
		if attempt.Leader != "" {
			// A live holder must reach the registry before the other side's holder timeout ends.
			limit = max(initialBackoff, min(maxRefusalBackoff, m.config.HolderTimeout/3))
			e.wasRefused = true
		}
		if attempt.Leader == name { // Each copy would otherwise take the lease back at once.
			e.duplicateCount++
			e.attemptCount = max(e.attemptCount, 1+e.duplicateCount)
		}
		e.startTime = m.now + m.computeBackoff(e.attemptCount, limit)
		e.attemptCount++
		e.lastAttempt = attempt
	}
}

// describeLastAttempt returns the stall reason that follows from the lease, or "".
func (m *Machine) describeLastAttempt() string {
	attempt := m.election.lastAttempt
	if attempt.Leader == "" || m.view[1:].hasMember(attempt.Leader) {
		return attempt.Failure
	}
	if attempt.Leader == m.view[0].Name {
		return "another agent with the identity of this robot has the site lease"
	}
	return fmt.Sprintf("site leader %s is unreachable over the LAN", attempt.Leader)
}

// IsSuccessor reports whether this robot is the first to request the lease if the named peer leaves.
func (v View) IsSuccessor(peerName string) bool {
	return v[0].Name != peerName && computeRank(v.omitPeer(peerName)) == 0
}

func (v View) omitPeer(name string) View {
	return slices.DeleteFunc(slices.Clone(v), func(member Member) bool { return member.Name == name })
}

// computeRank returns the number of peers that request the lease before view[0]. Download progress is no
// criterion: a leader uses the segments of all its peers.
func computeRank(view View) (rank int) {
	self, canSupply := &view[0], view.newSupplyCheck()
	for index := 1; index < len(view); index++ {
		if peer := &view[index]; precedesInElection(peer, self, canSupply) {
			rank++
		}
	}
	return rank
}

func precedesInElection(peer, self *Member, canSupply func(*Member) bool) bool {
	return peer.TagFailure == "" && cmp.Or(
		compareTrueFirst(peer.Lease.Role == RoleChallenger, false),
		compareTrueFirst(canSupply(peer), canSupply(self)),
		compareTrueFirst(peer.Lease.RegistryDelay != 0, self.Lease.RegistryDelay != 0),
		compareTrueFirst(peer.Lease.HasUnmeteredUplink, self.Lease.HasUnmeteredUplink),
		cmp.Compare(peer.Lease.FailureCount, self.Lease.FailureCount),
		compareTrueFirst(!peer.IsTransient, !self.IsTransient),
		compareTrueFirst(len(peer.Manifests) > 0, len(self.Manifests) > 0),
		cmp.Compare(peer.Name, self.Name),
	) < 0
}

// IsAmongSuccessors reports whether this robot leads, requests the lease or has reached the registry in place of the leader, or
// whether fewer than count robots rank before it.
func (v View) IsAmongSuccessors(count int) bool {
	return v[0].Lease.Role != RoleFollower || v[0].Lease.RegistryDelay != 0 || computeRank(v) < count
}
