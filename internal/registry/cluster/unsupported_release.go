package cluster

// A node of release 1 or 2 counts as unreachable in both directions. It neither checks the lineage of a log nor undoes an
// abandoned force-quorum, so it must not admit, fence or replace a member of this release. Each such step begins with a report.
//
// Release 3 also takes a report without HasLineage for one of those releases.

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var errUnsupportedCaller = protocol.Errorf(protocol.CodeInvalid, "the calling node is refused: %w", protocol.ErrUnsupportedNode)

func (m *Member) serveState(ctx context.Context, caller callerInfo) (memberState, error) {
	if caller.Node.Name == "" {
		return memberState{}, errUnsupportedCaller
	}
	return m.getState(ctx, caller)
}

func (m *Member) serveFence(ctx context.Context, request fenceRequest) (memberState, error) {
	if request.Lineage == nil {
		return memberState{}, errUnsupportedCaller
	}
	return m.fenceMember(ctx, request)
}

// acceptRelease reports whether state is from a supported release, and records the answer for addUnsupportedNodes.
func (m *Member) acceptRelease(state memberState) bool {
	m.isReleaseSupported.Store(state.Node.Name, state.HasLineage)
	return state.HasLineage
}

// addUnsupportedNodes extends reason, for which the member waits, with the nodes whose latest report was refused.
func (m *Member) addUnsupportedNodes(reason error) error {
	if reason == nil {
		return nil
	}
	for _, node := range m.ListNodes() {
		if isSupported, hasReported := m.isReleaseSupported.Load(node.Name); hasReported && !isSupported.(bool) {
			reason = fmt.Errorf("%w; node %s: %w", reason, node.Name, protocol.ErrUnsupportedNode)
		}
	}
	return reason
}
