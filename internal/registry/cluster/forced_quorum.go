package cluster

// Only the node that runs the operator's command establishes a forced generation, and only while that command runs.
// The other nodes follow its report. So whichever nodes return later, a command that has ended discards no commit.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ForcedQuorumTimeout is how long ForceQuorum allows a recovery.
const ForcedQuorumTimeout = 10 * time.Minute

var endForcedQuorum = protocol.NewRoute[protocol.Empty, memberState]("members/end-override", protocol.ScopeNode)

// ForceQuorum bypasses the recovery rule once: the nodes that this one reaches, whose names it returns,
// continue from the newest log among them. Commits that only other nodes hold are lost. The forced quorum
// has no effect if ctx ends before its generation is established.
func (m *Member) ForceQuorum(ctx context.Context) ([]string, error) {
	states := m.queryStatesUntil(ctx, func(states []memberState) bool {
		return slices.ContainsFunc(states, func(state memberState) bool { return state.isServing() && !state.IsInMinority })
	})
	nodes, err := selectForcedQuorumNodes(states, m.config.Self.Name)
	if err != nil {
		return nil, err
	}
	names := metadata.ListNodeNames(nodes)
	// This node has the forced quorum before any other, and is its first name. See queryStatesAndCheckForcedQuorum.
	isSelf := func(name string) bool { return name == m.config.Self.Name }
	forcedNames := append([]string{m.config.Self.Name}, slices.DeleteFunc(slices.Clone(names), isSelf)...)
	own, err := m.allowRecovery(ctx, forcedNames)
	getOwnResponse := func(context.Context, []string) (memberState, error) { return own, err }
	responses := collectStates(ctx, m, nodes, allowRecovery, getOwnResponse, forcedNames, includesServingNode)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.forcedQuorumCommand = ctx
	context.AfterFunc(ctx, func() { m.abandonForcedQuorum(ctx, nodes) })
	if len(responses) < len(nodes) {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "only %d of the nodes %v accepted the override: repeat it", len(responses), names)
	}
	return names, nil
}

// selectForcedQuorumNodes returns the nodes of states that a forced quorum of the node selfName includes, or why it is refused.
func selectForcedQuorumNodes(states []memberState, selfName string) ([]metadata.Node, error) {
	needsOverride := isMinority(states) // Their voters may have a Raft quorum, which acknowledges no write.
	if index := slices.IndexFunc(states, memberState.isServing); index >= 0 && !needsOverride {
		return nil, protocol.Errorf(protocol.CodeConflict, "node %s has a quorum: no override is needed", states[index].Node.Name)
	}
	// On slow disks, the read that proves a quorum times out.
	if !needsOverride && isElectionPossible(states) && slices.ContainsFunc(states, func(state memberState) bool { return state.IsEstablished }) {
		return nil, protocol.Errorf(protocol.CodeConflict, "a majority of the voters is running: no override is needed; if they do not serve, check their disks and Raft ports")
	}
	newest := findNewestState(states)
	if newest.Position == (raftlog.Position{}) {
		return nil, protocol.Errorf(protocol.CodeConflict, "no reachable node has readable metadata: start one that has, or restore a backup")
	}
	isForeign := func(state memberState) bool { return state.isForeign }
	if own, _ := findState(states, selfName); !own.HistoryID.IsFinal() && slices.ContainsFunc(states, isForeign) {
		return nil, protocol.Errorf(protocol.CodeConflict, "the other nodes have metadata of different histories: run the command for a node whose metadata is to continue")
	}

	isRemoved := func(state memberState) bool {
		_, isListed := metadata.FindNode(newest.Nodes, state.Node.Name)
		return !isListed
	}
	states = slices.DeleteFunc(states, func(state memberState) bool { return isForeign(state) || isRemoved(state) })
	nodes := listReportingNodes(states)
	if _, isIncluded := findState(states, selfName); !isIncluded {
		if len(nodes) == 0 {
			nodes = newest.Nodes
		}
		return nil, protocol.Errorf(protocol.CodeConflict, "node %s has not joined the cluster, or was removed: run the command for one of the nodes %v", selfName, metadata.ListNodeNames(nodes))
	}
	if isRemoved(newest) {
		return nil, protocol.Errorf(protocol.CodeConflict, "node %s was removed from the cluster: stop it, and repeat the command", newest.Node.Name)
	}
	return nodes, nil
}

func (m *Member) allowRecovery(ctx context.Context, nodeNames []string) (memberState, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ctx.Err() != nil {
		return memberState{}, ctx.Err() // endForcedQuorum may have preceded this call.
	}
	m.config.Logger.Warn("the operator has overridden the recovery rule", "nodes", nodeNames)
	m.stopInstance()
	m.forcedNodeNames, m.forcedQuorumExpiryTime = nodeNames, time.Now().Add(ForcedQuorumTimeout)
	return m.getLocalState(), nil
}

// abandonForcedQuorum lets nodes recover as usual, unless the forced quorum of command was established or replaced.
func (m *Member) abandonForcedQuorum(command context.Context, nodes []metadata.Node) {
	m.mutex.Lock()
	isCurrent := m.forcedQuorumCommand == command
	m.mutex.Unlock()
	if isCurrent {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(command), stateQueryTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, node := range nodes {
			calls.Go(func() { _, _ = callNode(ctx, m, node, endForcedQuorum, m.endForcedQuorum, protocol.Empty{}) }) // expireForcedQuorum covers a failure.
		}
		calls.Wait()
	}
}

func (m *Member) endForcedQuorum(context.Context, protocol.Empty) (memberState, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.discardForcedQuorum()
	return memberState{Node: m.config.Self}, nil
}

// queryStatesAndCheckForcedQuorum is queryStates, and discards a forced quorum that the node of its command has lost in a restart.
// Without a forced quorum, which includes only nodes with a direct link, it is queryStatesWithRelays.
func (m *Member) queryStatesAndCheckForcedQuorum(ctx context.Context, silentNames *[]string) ([]memberState, error) {
	m.mutex.Lock()
	names, expiryTime := m.forcedNodeNames, m.forcedQuorumExpiryTime
	m.mutex.Unlock()
	if len(names) == 0 {
		return m.queryStatesWithRelays(ctx, silentNames), nil
	}
	states := m.queryStates(ctx)
	if state, isFound := findState(states, names[0]); !isFound || state.HasForcedQuorum || state.IsEstablished {
		return states, nil
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.forcedQuorumExpiryTime.Equal(expiryTime) {
		m.discardForcedQuorum()
	}
	return nil, fmt.Errorf("the force-quorum of node %s has ended", names[0])
}

// expireForcedQuorum covers a node that abandonForcedQuorum has not reached.
func (m *Member) expireForcedQuorum() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Now().After(m.forcedQuorumExpiryTime) {
		m.discardForcedQuorum()
	}
}

// discardForcedQuorum returns the member to its previous log, unless the forced quorum is established. It needs m.mutex.
func (m *Member) discardForcedQuorum() {
	m.forcedNodeNames = nil
	if instance := m.instance.Load(); instance != nil && instance.isProvisional.Load() {
		instance.skipsTransfer.Store(true)
		m.stopInstance()
	}
}

// hasForcedQuorumEnded reports whether rule has a forced quorum that was since discarded or replaced. It needs m.mutex.
func (m *Member) hasForcedQuorumEnded(rule recoveryRule) bool {
	return len(rule.forcedNodeNames) > 0 && !slices.Equal(rule.forcedNodeNames, m.forcedNodeNames)
}

// checkForcedQuorumAdmission keeps other nodes out of a forced generation that may never be established.
func (m *Member) checkForcedQuorumAdmission(instance *etcdInstance, name string) error {
	if instance.isProvisional.Load() && !slices.Contains(m.getRecoveryRule().forcedNodeNames, name) {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s is part of an unfinished force-quorum without node %s: cancel or repeat that command, or wait up to %s",
			m.config.Self.Name, name, ForcedQuorumTimeout)
	}
	return nil
}
