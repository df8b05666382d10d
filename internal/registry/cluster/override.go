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

// OverrideTimeout is how long ForceQuorum allows a recovery.
const OverrideTimeout = 10 * time.Minute

var endOverride = protocol.NewRoute[protocol.Empty, memberState]("members/end-override", protocol.ScopeNode)

// ForceQuorum overrides the recovery rule once: the nodes that this one reaches, whose names it returns,
// continue from the newest log among them. Commits that only other nodes hold are lost. The override
// has no effect if ctx ends before its generation is established.
func (m *Member) ForceQuorum(ctx context.Context) ([]string, error) {
	nodes, err := selectOverrideNodes(m.queryStatesUntil(ctx, includesServingNode), m.config.Self.Name)
	if err != nil {
		return nil, err
	}
	names := metadata.ListNodeNames(nodes)
	// This node has the override before any other, and is its first name. See queryStatesAndCheckOverride.
	isSelf := func(name string) bool { return name == m.config.Self.Name }
	forcedNames := append([]string{m.config.Self.Name}, slices.DeleteFunc(slices.Clone(names), isSelf)...)
	own, err := m.allowRecovery(ctx, forcedNames)
	getOwnResponse := func(context.Context, []string) (memberState, error) { return own, err }
	responses := collectStates(ctx, m, nodes, allowRecovery, getOwnResponse, forcedNames, includesServingNode)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.overrideCommand = ctx
	context.AfterFunc(ctx, func() { m.abandonOverride(ctx, nodes) })
	if len(responses) < len(nodes) {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "only %d of the nodes %v accepted the override: repeat it", len(responses), names)
	}
	return names, nil
}

// selectOverrideNodes returns the nodes of states that an override of the node selfName includes, or why it is refused.
func selectOverrideNodes(states []memberState, selfName string) ([]metadata.Node, error) {
	if index := slices.IndexFunc(states, memberState.isServing); index >= 0 {
		return nil, protocol.Errorf(protocol.CodeConflict, "node %s has a quorum: no override is needed", states[index].Node.Name)
	}
	// On slow disks, the read that proves a quorum times out.
	if isElectionPossible(states) && slices.ContainsFunc(states, func(state memberState) bool { return state.IsEstablished }) {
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
		return memberState{}, ctx.Err() // endOverride may have preceded this call.
	}
	m.config.Logger.Warn("the operator has overridden the recovery rule", "nodes", nodeNames)
	m.stopInstance()
	m.forcedNodeNames, m.overrideExpiryTime = nodeNames, time.Now().Add(OverrideTimeout)
	return m.getLocalState(), nil
}

// abandonOverride lets nodes recover as usual, unless the override of command was established or replaced.
func (m *Member) abandonOverride(command context.Context, nodes []metadata.Node) {
	m.mutex.Lock()
	isCurrent := m.overrideCommand == command
	m.mutex.Unlock()
	if isCurrent {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(command), stateQueryTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, node := range nodes {
			calls.Go(func() { _, _ = callNode(ctx, m, node, endOverride, m.endOverride, protocol.Empty{}) }) // expireOverride covers a failure.
		}
		calls.Wait()
	}
}

func (m *Member) endOverride(context.Context, protocol.Empty) (memberState, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.discardOverride()
	return memberState{Node: m.config.Self}, nil
}

// queryStatesAndCheckOverride is queryStates, and discards an override that the node of its command has lost in a restart.
func (m *Member) queryStatesAndCheckOverride(ctx context.Context) ([]memberState, error) {
	m.mutex.Lock()
	names, expiryTime := m.forcedNodeNames, m.overrideExpiryTime
	m.mutex.Unlock()
	states := m.queryStates(ctx)
	if len(names) == 0 {
		return states, nil
	}
	if state, isFound := findState(states, names[0]); !isFound || state.HasOverride || state.IsEstablished {
		return states, nil
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.overrideExpiryTime.Equal(expiryTime) {
		m.discardOverride()
	}
	return nil, fmt.Errorf("the force-quorum of node %s has ended", names[0])
}

// expireOverride covers a node that abandonOverride has not reached.
func (m *Member) expireOverride() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Now().After(m.overrideExpiryTime) {
		m.discardOverride()
	}
}

// discardOverride returns the member to its previous log, unless the override is established. It needs m.mutex.
func (m *Member) discardOverride() {
	m.forcedNodeNames = nil
	if instance := m.instance.Load(); instance != nil && instance.isProvisional.Load() {
		instance.skipsTransfer.Store(true)
		m.stopInstance()
	}
}

// hasOverrideEnded reports whether rule has an override that was since discarded or replaced. It needs m.mutex.
func (m *Member) hasOverrideEnded(rule recoveryRule) bool {
	return len(rule.forcedNodeNames) > 0 && !slices.Equal(rule.forcedNodeNames, m.forcedNodeNames)
}

// checkOverrideAdmission keeps other nodes out of a forced generation that may never be established.
func (m *Member) checkOverrideAdmission(instance *etcdInstance, name string) error {
	if instance.isProvisional.Load() && !slices.Contains(m.getRecoveryRule().forcedNodeNames, name) {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s is part of an unfinished force-quorum without node %s: cancel or repeat that command, or wait up to %s",
			m.config.Self.Name, name, OverrideTimeout)
	}
	return nil
}
