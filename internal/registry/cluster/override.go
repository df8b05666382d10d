package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// OverrideTimeout is how long ForceQuorum allows a recovery.
const OverrideTimeout = 10 * time.Minute

// ForceQuorum overrides the recovery rule once: the nodes that this one reaches, whose names it returns,
// continue from the newest log among them. Commits that only other nodes hold are lost.
func (m *Member) ForceQuorum(ctx context.Context) ([]string, error) {
	states := m.queryStatesUntil(ctx, includesServingNode)
	if index := slices.IndexFunc(states, memberState.isServing); index >= 0 {
		return nil, protocol.Errorf(protocol.CodeConflict, "node %s has a quorum: no override is needed", states[index].Node.Name)
	}
	if findNewestState(states).Position == (raftlog.Position{}) {
		return nil, protocol.Errorf(protocol.CodeConflict, "no reachable node has readable metadata: start one that has, or restore a backup")
	}
	isForeign := func(state memberState) bool { return state.isForeign }
	if own, _ := findState(states, m.config.Self.Name); !own.HistoryID.IsFinal() && slices.ContainsFunc(states, isForeign) {
		return nil, protocol.Errorf(protocol.CodeConflict, "the other nodes have metadata of different histories: run the command for a node whose metadata is to continue")
	}
	nodes := listReportingNodes(slices.DeleteFunc(omitFormerNodes(states), isForeign))
	names := metadata.ListNodeNames(nodes)
	if responses := collectStates(ctx, m, nodes, allowRecovery, m.allowRecovery, names, includesServingNode); len(responses) < len(nodes) {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "only %d of the nodes %v accepted the override: repeat it", len(responses), names)
	}
	return names, nil
}

func (m *Member) allowRecovery(_ context.Context, nodeNames []string) (memberState, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.config.Logger.Warn("the operator has overridden the recovery rule", "nodes", nodeNames)
	m.stopInstance()
	m.forcedNodeNames, m.overrideExpiryTime = nodeNames, time.Now().Add(OverrideTimeout)
	return m.getLocalState(), nil
}

// expireOverride keeps an override that has failed from taking effect later.
func (m *Member) expireOverride() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.forcedNodeNames) == 0 || time.Now().Before(m.overrideExpiryTime) {
		return
	}
	m.forcedNodeNames = nil
	if instance := m.instance.Load(); instance != nil && instance.isProvisional.Load() {
		m.stopInstance()
	}
}
