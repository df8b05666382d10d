package site

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// DefaultHolderTimeout is the default of Config.HolderTimeout.
	DefaultHolderTimeout = 5 * time.Minute
	// discoveryDelay lets a starting robot find the leader, and its peers' content, before it uses the uplink.
	discoveryDelay = time.Second
	// challengeInterval separates the lease requests of successive ranks. It exceeds the duration of a
	// request at 800 ms RTT: two handshakes, the request and the registry's probe of the holder.
	challengeInterval = 6 * time.Second
	// maxFailureBackoff bounds the recovery time after an outage. A failed request costs few bytes.
	maxFailureBackoff = 10 * time.Second
	// maxRefusalBackoff limits the traffic of a split LAN, where each request costs a TLS handshake.
	maxRefusalBackoff  = time.Minute
	initialBackoff     = 500 * time.Millisecond
	maxBackoffExponent = 16
)

// Config configures a Machine.
type Config struct {
	// HolderTimeout is how long a leader waits for unreachable robots before it downloads their bytes again.
	HolderTimeout time.Duration
	// FormerNames are the names that this robot had before its store was deleted. It does not wait for them.
	FormerNames []string
	// IsStandalone makes the robot a permanent leader without a lease, for a pull outside of a site.
	IsStandalone bool
	// Random supplies the jitter of retries.
	Random *rand.Rand
}

// Decision is the behavior that a Machine requires until its next Step.
type Decision struct {
	// Lease is published to peers. The robot keeps a registry session open unless its role is RoleFollower.
	Lease LeaseState
	// Download is the target to download, or zero. Downloads are sequential, because two manifests may share
	// files: the second plan then has the first manifest as a base.
	Download Target
	// IsRepeated reports that an unreachable robot may hold the bytes of Download, and HolderTimeout has ended.
	IsRepeated bool
	// Transfers is what a leader records with the lease.
	Transfers []protocol.Transfer
	// UpdateID is the protocol.TransferUpdate.ID of Transfers, or zero once the registry has confirmed them.
	UpdateID uint64
	// UnreachableManifests are held only by robots that became unreachable less than HolderTimeout ago.
	UnreachableManifests []object.Digest
	// StallReason is the reason why this robot cannot update, or is empty.
	StallReason string
	// AttemptCount counts the unsuccessful lease requests of all members since there was a leader.
	AttemptCount int
	// Deadline is the latest time for the next Step, or zero if only an event requires one.
	Deadline time.Duration

	// These repeat the Machine's fields for its Window.
	possibleRecords                  []protocol.TransferUpdate
	maxExposedBytes, unrecordedBytes int64
}

func (d *Decision) limitDeadline(deadline time.Duration) {
	if d.Deadline == 0 || deadline < d.Deadline {
		d.Deadline = deadline
	}
}

// Machine is one robot's coordination state. Times are monotonic durations since its creation. They affect
// only liveness and cost: the registry's epoch check is what excludes a second downloader. Call Step after
// each Handle method. A Machine is not safe for concurrent use.
type Machine struct {
	config        Config
	lease         LeaseState
	observedEpoch uint64

	// electionTime is when the robot of rank 0 requests the lease.
	electionTime time.Duration
	hadLeader    bool
	// attemptCount and attemptReason describe all members' unsuccessful requests since the last leader.
	attemptCount   int
	attemptReason  string
	attemptNumbers map[string]int

	download          Target
	isAwaitingHolders bool
	failures          map[object.Digest]downloadFailure
	transfers         []protocol.Transfer
	holderDeadlines   map[object.Digest]time.Duration
	// possibleRecords lists what the registry's record may be: the latest confirmed update, then all later ones.
	possibleRecords []protocol.TransferUpdate
	updateCount     uint64
	// maxExposedBytes bounds what any holder lacks because of the current lease: its initial lag and all later requests.
	maxExposedBytes int64
	// unrecordedBytes were requested since the registry's record was last up to date.
	unrecordedBytes int64
	// grantTime is the time of the first Step with the current lease, or zero before it.
	grantTime time.Duration
	// expiredTransfers are the latest records whose holder timeout has ended, oldest first.
	expiredTransfers []protocol.Transfer
	policy           protocol.UplinkPolicy
}

// NewMachine returns the Machine of a robot that has just started.
func NewMachine(config Config) *Machine {
	machine := &Machine{
		config:         config,
		electionTime:   discoveryDelay,
		attemptNumbers: map[string]int{},
		failures:       map[object.Digest]downloadFailure{},
	}
	if config.IsStandalone {
		machine.lease.Role = RoleLeader
	}
	return machine
}

// HandleDecision applies the registry's answer to a lease request, or its revocation of the lease.
func (m *Machine) HandleDecision(decision protocol.LeaseDecision) {
	if !decision.IsGranted {
		m.endAttempt(true, fmt.Sprintf("site leader %s is unreachable over the LAN", decision.Holder))
		m.lease.LastAttempt.IsPreempted = m.isAwaitingHolders
		return
	}
	if m.lease.Role != RoleLeader || m.lease.Epoch != decision.Epoch {
		m.download, m.transfers, m.holderDeadlines, m.grantTime = Target{}, m.removeFormerNames(decision.Transfers), nil, 0
		m.maxExposedBytes = 0
		clear(m.failures)
	}
	m.possibleRecords = nil // The registry refuses the updates of earlier sessions.
	m.appendPossibleRecord(decision.Transfers)
	m.lease.Role, m.lease.Epoch = RoleLeader, decision.Epoch
}

// HandleFailure reports that this robot cannot lead, because its uplink or its disk failed. It yields, and
// its peers rank before it in later elections.
func (m *Machine) HandleFailure(reason string) {
	m.lease.FailureCount++
	m.endAttempt(false, reason)
}

func (m *Machine) endAttempt(isRefused bool, reason string) {
	m.lease.Role, m.lease.Epoch = RoleFollower, 0
	m.lease.LastAttempt = Attempt{Number: m.lease.LastAttempt.Number + 1, IsRefused: isRefused, Reason: reason}
}

// Step returns the decision for view at time now, and sets Lease, ObservedEpoch and StallReason of view[0].
func (m *Machine) Step(now time.Duration, view View) Decision {
	var decision Decision
	if m.lease.Role == RoleLeader {
		m.stepLeader(view)
	}
	view[0].Lease = m.lease
	if leader, found := view.FindLeader(); found {
		m.observedEpoch = leader.Lease.Epoch
	}
	view[0].ObservedEpoch = m.observedEpoch
	m.stepElection(now, view, &decision)
	decision.Lease, decision.AttemptCount = m.lease, m.attemptCount
	if m.isAwaitingHolders = false; m.lease.Role == RoleLeader {
		m.updateTransfers(now, view, &decision)
		m.selectDownload(now, view, &decision)
		m.proposeTransfers(&decision)
	}
	view[0].Lease = decision.Lease
	decision.StallReason = cmp.Or(view[0].TagFailure, findRequestStallReason(view), view[0].DiskFailure, findTagConflict(view), m.attemptReason)
	view[0].StallReason = decision.StallReason
	return decision
}

// stepLeader releases the lease if another robot has it, or is better able to download.
func (m *Machine) stepLeader(view View) {
	view[0].Lease = m.lease
	switch leader, _ := view.FindLeader(); {
	case leader.Name != view[0].Name || view[0].TagFailure != "":
		m.lease.Role, m.lease.Epoch = RoleFollower, 0
	case !view.canSupplySite(view[0]) && slices.ContainsFunc(view, view.canSupplySite):
		m.HandleFailure(cmp.Or(view[0].DiskFailure, fmt.Sprintf("robot %s sends invalid data", view[0].Name)))
	}
}

func (m *Machine) stepElection(now time.Duration, view View, decision *Decision) {
	_, hasLeader := view.FindLeader()
	if m.hadLeader {
		m.electionTime = now
	}
	m.hadLeader = hasLeader
	m.countAttempts(now, view)
	if hasLeader {
		m.attemptCount, m.attemptReason = 0, ""
		return
	}
	if m.lease.Role != RoleFollower || view[0].TagFailure != "" {
		return
	}
	if challengeTime := m.electionTime + time.Duration(computeRank(view))*challengeInterval; now < challengeTime {
		decision.limitDeadline(challengeTime)
	} else {
		m.lease.Role = RoleChallenger
	}
}

// countAttempts restarts the election after each unsuccessful request of any member, so the whole site
// backs off as one client.
func (m *Machine) countAttempts(now time.Duration, view View) {
	for _, member := range view {
		attempt := member.Lease.LastAttempt
		previousNumber, isKnown := m.attemptNumbers[member.Name]
		m.attemptNumbers[member.Name] = attempt.Number
		if !isKnown || attempt.Number <= previousNumber {
			continue
		}
		limit := maxFailureBackoff
		if attempt.IsRefused {
			// A live holder must reach the registry before the other side's holder timeout ends.
			limit = max(initialBackoff, min(maxRefusalBackoff, m.config.HolderTimeout/3))
		}
		if attempt.IsPreempted {
			m.attemptCount = maxBackoffExponent
		}
		m.electionTime = now + m.computeBackoff(m.attemptCount, limit)
		m.attemptCount++
		m.attemptReason = attempt.Reason
	}
}

func (m *Machine) computeBackoff(retryCount int, limit time.Duration) time.Duration {
	delay := min(initialBackoff<<min(retryCount, maxBackoffExponent), limit)
	return delay - time.Duration(m.config.Random.Int64N(int64(delay/2)))
}

// IsSuccessor reports whether this robot is the first to request the lease if the named peer leaves.
func (v View) IsSuccessor(peerName string) bool {
	return v[0].Name != peerName && computeRank(slices.DeleteFunc(slices.Clone(v), func(member Member) bool { return member.Name == peerName })) == 0
}

// computeRank returns the number of peers that request the lease before view[0]. Download progress is no
// criterion: a leader uses the segments of all its peers, and the registry compares the sides of a split LAN.
func computeRank(view View) int {
	self := view[0]
	return len(view[1:].selectNames(func(peer Member) bool {
		return peer.TagFailure == "" && cmp.Or(
			compareTrueFirst(peer.Lease.Role == RoleChallenger, false),
			compareTrueFirst(view.canSupplySite(peer), view.canSupplySite(self)),
			cmp.Compare(peer.Lease.FailureCount, self.Lease.FailureCount),
			compareTrueFirst(!peer.IsTransient, !self.IsTransient),
			compareTrueFirst(len(peer.Manifests) > 0, len(self.Manifests) > 0),
			cmp.Compare(peer.Name, self.Name),
		) < 0
	}))
}

func findRequestStallReason(view View) string {
	for _, request := range view[0].Requests {
		stall, _ := view.FindStall(request.Target.Manifest)
		if reason := cmp.Or(request.Failure, stall.Reason); reason != "" {
			return reason
		}
	}
	return strings.Join(slices.Sorted(maps.Values(view[0].FollowFailures)), "; ")
}

func findTagConflict(view View) string {
	leader, _ := view.FindLeader()
	for _, conflict := range leader.TagConflicts {
		if slices.Contains(view[0].FollowedTags, conflict.Reference) {
			return conflict.Reason
		}
	}
	return ""
}
