package cluster

// Membership of a node that starts.
//
// A node cannot detect that its disk was rolled back, so it never votes with the log that it finds there:
// a Raft identity runs once. If the other nodes have a quorum, the node copies their database, joins as a new
// learner and is promoted (join.go). Otherwise enough nodes stop and report their logs, and the node with the
// newest log starts a new generation, a Raft cluster that the others then join (recovery.go). pair.go lets
// two of three nodes do so. lineage.go decides which logs are comparable, and write_quorum.go when the voters may answer.
//
// Timeouts here decide only when a step is tried. Every step is safe at any time.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	stepInterval         = 20 * time.Millisecond
	stepRetryInterval    = 80 * time.Millisecond
	stagingRetryInterval = time.Second
	waitLogInterval      = 5 * time.Second
	quorumProbeTimeout   = time.Second
	peerSearchTimeout    = 200 * time.Millisecond
	stateQueryTimeout    = 2 * time.Second
	// stallTimeout is how long Raft gets to restore a quorum that appears possible before members are replaced.
	stallTimeout = 10 * time.Second
)

var (
	errWaitingForRaft = errors.New("waiting for a Raft leader and a majority of voters")
	errNoWriteQuorum  = errors.New("too few nodes have the metadata: a write needs a majority of all started nodes, in two zones if there are zones")
	errStaging        = errors.New("cannot install a copy of the metadata database")
)

// stallTimer measures for how many consecutive steps, and how long, a condition has held.
type stallTimer struct {
	startTime time.Time
	stepCount int
}

// isExpired counts one step. Requiring several steps keeps a pause of this process from expiring the timer.
func (t *stallTimer) isExpired() bool {
	const minStepCount = 4
	if t.stepCount++; t.stepCount <= minStepCount {
		t.startTime = time.Now()
	}
	return time.Since(t.startTime) > stallTimeout
}

// stallTimers belong to the goroutine of maintainMembership.
type stallTimers struct {
	withoutLeader    leaderTimer
	withoutQuorum    stallTimer
	withoutPromotion promotionTimer
	withoutMajority  establishmentTimer
	// silentNames have not answered in the last step.
	silentNames []string
}

// maintainMembership makes the member a voter of an established generation, at the start and whenever it ceases to be one.
func (m *Member) maintainMembership(ctx context.Context) {
	logLimit := rate.Sometimes{Interval: waitLogInterval}
	if source, isFound := m.findServingPeer(ctx); isFound {
		_ = m.joinAsLearner(ctx, source) // The loop repeats it, and reports the error.
	}

	for timers := (stallTimers{}); ctx.Err() == nil; {
		err := m.addUnsupportedNodes(m.advanceMembership(ctx, &timers))
		m.waitReason.Store(&err)
		delay := stepInterval
		if err != nil && !errors.Is(err, errWaitingForRaft) && ctx.Err() == nil {
			logLimit.Do(func() { m.config.Logger.Info("waiting for a metadata quorum", "reason", err) })
			delay = stepRetryInterval
		}
		if errors.Is(err, errStaging) {
			delay = stagingRetryInterval
		}
		_ = notify.Sleep(ctx, delay)
	}
}

func (m *Member) advanceMembership(ctx context.Context, timers *stallTimers) error {
	m.stopDamagedInstance()
	m.expireForcedQuorum()
	instance := m.instance.Load()
	if instance.hasLeader() {
		m.completeJoin(ctx, instance)
		timers.withoutLeader = leaderTimer{}
	}
	if instance.isServing() {
		*timers = stallTimers{}
		m.loggedNames.Store(nil)
		m.saveLineage(instance)
		if m.requiresWriteQuorum(instance) && instance.lacksWriteQuorum.Load() {
			return errNoWriteQuorum
		}
		return m.excludeSilentNode(ctx)
	}
	timers.withoutMajority.rotateLeadership(ctx, instance)
	states, err := m.queryStatesAndCheckForcedQuorum(ctx, &timers.silentNames)
	if err != nil {
		return err
	}
	if timers.withoutPromotion.isExpired(instance, states, len(m.ListNodes())) {
		m.abandonGeneration(instance)
		return errNoPromotion
	}
	source, hasSource := chooseSource(states)
	if !hasSource {
		timers.withoutLeader = leaderTimer{}
		return m.recoverQuorum(ctx, omitExcludedNode(omitFormerNodes(states)), &timers.withoutQuorum)
	}
	timers.withoutQuorum = stallTimer{}
	if source.isRelayed() {
		return fmt.Errorf("node %s has a quorum, but only node %s reaches it", source.Node.Name, source.relay.Name)
	}
	isMember := instance != nil && !isClosed(instance.StoppingNotify()) && source.MemberIDs[m.config.Self.Name] == uint64(instance.MemberID())
	if !isMember || m.isMemberDefective(ctx, source, &timers.withoutLeader) {
		timers.withoutLeader = leaderTimer{}
		return m.joinAsLearner(ctx, source)
	}
	if source.IsEstablished {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.establishInstance(instance)
	}
	return cmp.Or(timers.withoutLeader.linkError, errWaitingForRaft)
}

// chooseSource returns a node with a quorum in a generation that is established or can still become so.
func chooseSource(states []memberState) (source memberState, isFound bool) {
	promised := getHighestPromise(states)
	for _, state := range states {
		if state.isServing() {
			return state, true
		}
		if state.hasQuorum() && state.Position.Generation >= promised {
			source, isFound = state, true
		}
	}
	return source, isFound
}

// completeJoin promotes a learner that has caught up, and notes when its generation is established.
func (m *Member) completeJoin(ctx context.Context, instance *etcdInstance) {
	if !instance.hasCaughtUp(ctx) {
		return
	}
	if !instance.isVoter() {
		_ = changeMembership(ctx, instance, instance.PromoteMember, uint64(instance.MemberID())) // The next step repeats it.
	}

	if instance.isEstablished.Load() {
		return
	}
	states := m.queryVoters(ctx, instance)
	confirmedNames := selectConfirmedVoters(states, instance.generation)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	rule := recoveryRule{nodeNames: metadata.ListNodeNames(m.stored.Nodes)}
	if instance.isProvisional.Load() {
		isCommandRunning := m.forcedQuorumCommand != nil && m.forcedQuorumCommand.Err() == nil
		if !isCommandRunning && !slices.ContainsFunc(states, func(state memberState) bool {
			return state.IsEstablished && state.Position.Generation == instance.generation
		}) {
			return
		}
		rule.forcedNodeNames = m.forcedNodeNames
	}
	if rule.hasEnoughVoters(confirmedNames) && instance.hasRequiredNodes(confirmedNames, states) {
		m.establishInstance(instance)
	}
}

// hasEnoughVoters reports whether voterNames has a majority of the nodes, or all nodes of the forced quorum.
func (r recoveryRule) hasEnoughVoters(voterNames []string) bool {
	listedCount := 0
	for _, name := range r.nodeNames {
		if slices.Contains(voterNames, name) {
			listedCount++
		}
	}
	isMajority := listedCount > len(r.nodeNames)/2
	isForcedQuorum := len(r.forcedNodeNames) > 0 && listedCount >= len(r.forcedNodeNames) && includesAll(voterNames, r.forcedNodeNames)
	return isMajority || isForcedQuorum
}

// queryVoters returns the reports of the voters and the required nodes of instance.
func (m *Member) queryVoters(ctx context.Context, instance *etcdInstance) []memberState {
	members := instance.Cluster().Members()
	nodes := slices.DeleteFunc(m.listAddresses(), func(node metadata.Node) bool {
		return !slices.Contains(instance.requiredNames, node.Name) &&
			!slices.ContainsFunc(members, func(member *membership.Member) bool { return member.Name == node.Name && !member.IsLearner })
	})

	ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
	defer cancel()
	return collectStates(ctx, m, nodes, getMemberState, m.getState, m.getCallerInfo(), includesServingNode)
}

// selectConfirmedVoters returns the nodes that have applied their own promotion. The log of each one therefore lists all
// voters that were promoted before it, which a recovery needs to know whom to wait for. A promotion that is merely
// committed is not enough: it can be committed without its own member.
func selectConfirmedVoters(states []memberState, generation uint64) (names []string) {
	for _, state := range states {
		if state.Position.Generation != generation {
			continue
		}
		if state.IsEstablished {
			return metadata.ListNodeNames(state.Nodes) // That node has counted the voters.
		}
		if slices.Contains(state.VoterIDs, state.RunningID) {
			names = append(names, state.Node.Name)
		}
	}
	return names
}
