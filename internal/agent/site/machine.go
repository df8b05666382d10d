package site

import (
	"cmp"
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

	initialBackoff     = 500 * time.Millisecond
	maxBackoffExponent = 16
)

// Config configures a Machine.
type Config struct {
	// HolderTimeout is how long robots wait for unreachable ones before they download the same bytes again.
	HolderTimeout time.Duration
	// FormerNames are the names that this robot had before its store was deleted. It does not wait for them.
	FormerNames []string
	// IsStandalone makes the robot a permanent leader without a lease, for a pull outside of a site.
	IsStandalone bool
	// IsIsolated makes the robot request an isolated lease from the start.
	IsIsolated bool
	// Random supplies the jitter of retries.
	Random *rand.Rand
}

// Input is the state of the site at a Step.
type Input struct {
	View View
	// Plans has the plans that this robot stores, by ID. Only a leader needs it. It must be no older than View, and
	// than every Result that the Machine has received.
	Plans map[object.Digest]PlanState
	// PeerSegments has, by plan ID, the segments that peers store of the plans that are not among Plans.
	PeerSegments map[object.Digest]protocol.SegmentSet
	// RoundTrip is the current one to the registry, or zero. Only a leader that is downloading needs it.
	RoundTrip time.Duration
	// PathBytes is how much a leader must have requested and not received to keep the uplink busy. Zero, as over TCP,
	// selects the whole window.
	PathBytes int64
	// NodeLimitedBytes is how much a leader has ever received while the registry, and not the path, limited the rate.
	NodeLimitedBytes int64
	// HasUnmeteredUplink reports that this robot's next connection is unmetered. IsConnectionMetered reports that a leader's
	// open one is not.
	HasUnmeteredUplink, IsConnectionMetered bool
}

// Decision is the result of a Step.
type Decision struct {
	// Actions are to be started now, in order. The other fields apply until the next Step.
	Actions []Action
	// Installations are the running attempts to install an image, by manifest.
	Installations map[object.Digest]Installation
	// Lease is published to peers. The robot keeps a registry session open unless its role is RoleFollower.
	Lease LeaseState
	// Update is the latest change of the lease's records. Its ID is zero once the registry has confirmed it.
	Update protocol.TransferUpdate
	// DistributedPlans are those that spread along a tree from this robot: its downloads, and the finished ones that
	// a robot still needs.
	DistributedPlans []object.Digest
	// IsDownloading reports that this robot needs its disk for a download.
	IsDownloading bool
	// NeedsInterfaceTest asks, in one Decision only, for another test of this robot's unmetered uplink.
	NeedsInterfaceTest bool
	// StallReason is the reason why this robot cannot update, or is empty.
	StallReason string
	// AttemptCount counts the unsuccessful lease requests of all members since a leader reached the registry.
	AttemptCount int
	// Deadline is the latest time for the next Step, or zero if only an event requires one.
	Deadline time.Duration
}

// Machine is one robot's coordination state. Times are monotonic durations since its creation. They affect
// only liveness and cost: the registry's epoch check is what excludes a second downloader. Call Step after
// each Handle method. A Machine is not safe for concurrent use.
type Machine struct {
	config Config
	// now and view are the arguments of the latest Step, and decision is its result.
	now      time.Duration
	view     View
	decision Decision
	// actions are those that the next Decision returns. lastID also numbers transfer updates.
	actions []Action
	lastID  uint64

	requests      []*requestState
	queuedTargets []Target
	lease         LeaseState
	election      election
	preference    uplinkPreference
	// leader is nil unless this robot has the lease.
	leader *leader
	policy protocol.UplinkPolicy
}

// NewMachine returns the Machine of a robot that has just started.
func NewMachine(config Config) *Machine {
	m := &Machine{config: config, election: election{startTime: discoveryDelay, attemptNumbers: map[string]int{}}}
	if config.IsStandalone {
		m.lease.Role, m.leader = RoleLeader, newLeader(m, nil)
	}
	return m
}

// Step returns the decision for input at time now, and sets Lease, Requests and StallReason of input.View[0].
func (m *Machine) Step(now time.Duration, input Input) Decision {
	m.now, m.view, m.decision = now, input.View, Decision{}
	m.stepUplinkPreference(input)
	if m.leader != nil && (m.leader.pathBytes == 0) != (input.PathBytes == 0) {
		m.leader.handleTransportChange()
	}
	m.stepLease()
	m.stepRequests()
	self := &m.view[0]
	if self.Lease = m.lease; m.leader != nil {
		m.leader.roundTrip, m.leader.pathBytes, m.leader.nodeLimitedBytes = input.RoundTrip, input.PathBytes, input.NodeLimitedBytes
		m.leader.step(input)
		self.Lease = m.lease
		m.stepRequests() // A new download is a source.
	}

	self.StallReason = cmp.Or(self.TagFailure, findRequestStallReason(m.view), self.DiskFailure, self.ReadFailure, findTagConflict(m.view), m.view.GetTagHoldReason(), m.describeLastAttempt())
	m.decision.Lease, m.decision.StallReason, m.decision.AttemptCount = m.lease, self.StallReason, m.election.attemptCount
	m.decision.Actions, m.actions = m.actions, nil
	return m.decision
}

// IsLeader reports whether the next Step needs Input.Plans.
func (m *Machine) IsLeader() bool { return m.leader != nil }

// HandleResult reports the end of an action.
func (m *Machine) HandleResult(now time.Duration, result Result) {
	m.now = now
	if index := slices.IndexFunc(m.requests, func(r *requestState) bool { return r.running.ID == result.ID }); index >= 0 {
		m.finishInstallation(m.requests[index], result)
	} else if result.ID == m.election.checkID {
		m.finishRegistryCheck(result)
	} else if m.leader != nil {
		m.leader.handleResult(result)
	}
}

// HandlePolicy applies the site's uplink policy, which replaces the previous one and its remaining bytes.
func (m *Machine) HandlePolicy(policy protocol.UplinkPolicy) { m.policy = policy }

func (m *Machine) startAction(manifest object.Digest, operation any) (actionID uint64) {
	m.lastID++
	m.actions = append(m.actions, Action{ID: m.lastID, Manifest: manifest, Operation: operation})
	return m.lastID
}

// isDue reports whether deadline has passed, and otherwise requests a Step at that time.
func (m *Machine) isDue(deadline time.Duration) bool {
	if m.now < deadline && (m.decision.Deadline == 0 || deadline < m.decision.Deadline) {
		m.decision.Deadline = deadline
	}
	return m.now >= deadline
}

func (m *Machine) computeBackoff(retryCount int, limit time.Duration) time.Duration {
	delay := min(initialBackoff<<min(retryCount, maxBackoffExponent), limit)
	return delay - time.Duration(m.config.Random.Int64N(int64(delay/2)))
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

// GetTagHoldReason returns LeaseState.TagHoldReason of the site's leader.
func (v View) GetTagHoldReason() string {
	leader, _ := v.FindLeader()
	return leader.Lease.TagHoldReason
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
