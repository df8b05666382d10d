package cluster

// Empty disks look the same in a new cluster and below missing mounts. So the first generation of a history needs the
// consent of every node: it needs all their reports, and a node without consent reports its empty disk as unreadable.
// A node consents until it has served, unless Config.IsFormerMember is set, and again after AllowEmptyStart.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// formerMemberLogError is the memberState.LogError of an empty disk without consent. Release 3 also starts no history beside it.
const formerMemberLogError = "its data directory is empty, but this is not its first start"

const changedNodesRemedy = `if nodes were added or removed, create new node directories with "wisp registry init --keys-from"`

// ErrEmptyDirectories is the result of GetWaitReason while only AllowEmptyStart can start the cluster.
var ErrEmptyDirectories = protocol.Errorf(protocol.CodeUnavailable, "every node has an empty data directory, and they cannot tell that this is their first start: "+
	`if they have served before, mount their disks and restart them; to start a new cluster or to restore a backup, run "wisp registry start-empty --config FILE" for one node`)

var consentToEmptyStart = protocol.NewRoute[protocol.Empty, memberState]("members/consent-to-empty-start", protocol.ScopeNode)

// checkFirstStart returns nil if states, none of which has a log, allow a new history.
func checkFirstStart(states []memberState) (err error) {
	for _, state := range states {
		if state.LogError == formerMemberLogError {
			err = ErrEmptyDirectories
		} else if state.LogError != "" {
			return fmt.Errorf("no node has readable metadata: node %s: %s", state.Node.Name, state.LogError)
		}
	}
	return err
}

// AllowEmptyStart lets the nodes start one new history. It fails unless all of them report an empty disk and the same nodes.
func (m *Member) AllowEmptyStart(ctx context.Context) error {
	states := m.queryStatesUntil(ctx, includesServingNode)
	if err := checkEmptyStart(metadata.ListNodeNames(m.ListNodes()), states); err != nil {
		return err
	}

	// A node of release 3 lacks the route, and always consents. The caller notices any other failure, because no cluster starts.
	collectStates(ctx, m, listReportingNodes(states), consentToEmptyStart, m.consentToEmptyStart, protocol.Empty{}, includesServingNode)
	return nil
}

func checkEmptyStart(nodeNames []string, states []memberState) error {
	for _, state := range states {
		switch {
		case state.Position != raftlog.Position{} || state.isForeign:
			return protocol.Errorf(protocol.CodeConflict, "node %s has metadata: to discard it, stop the node and move its data directory away", state.Node.Name)
		case state.LogError != "" && state.LogError != formerMemberLogError:
			return protocol.Errorf(protocol.CodeConflict, "node %s has unreadable metadata (%s): to discard it, stop the node and move its data directory away",
				state.Node.Name, state.LogError)
		}
	}

	// On an empty disk the list is that of the configuration, which "wisp cluster add" and "remove" do not update on the other nodes.
	expected := formatSortedNames(nodeNames)
	for _, state := range states {
		if listed := formatSortedNames(metadata.ListNodeNames(state.Nodes)); listed != expected {
			return protocol.Errorf(protocol.CodeConflict, "this node's configuration lists %s, but that of node %s lists %s: %s", expected, state.Node.Name, listed, changedNodesRemedy)
		}
	}
	if absent, _ := classifyNodes(nodeNames, states); len(absent) > 0 {
		return protocol.Errorf(protocol.CodeConflict, "no answer from %s: an empty start needs all nodes, because any may have the data; %s",
			strings.Join(absent, ", "), changedNodesRemedy)
	}
	return nil
}

func formatSortedNames(names []string) string {
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
}

func (m *Member) consentToEmptyStart(context.Context, protocol.Empty) (memberState, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state := m.getLocalState(); state.LogError == formerMemberLogError {
		m.config.Logger.Warn("the operator has allowed a start with empty data directories")
		m.isFormerMember = false
	}
	return memberState{Node: m.config.Self}, nil
}
