package cluster

// Only the node with the newest log starts a generation, and it needs the reports and fences of nodes to which it may have
// no link. A third node relays those. That changes no rule of a recovery, which assumes nothing about the path of a message.

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

var relayRequest = protocol.NewRoute[relayedRequest, memberState]("members/relay", protocol.ScopeNode)

// relayedRequest asks the node TargetName for its report. Any other node forwards it to that one.
type relayedRequest struct {
	TargetName string     `cbor:"1,keyasint"`
	Caller     callerInfo `cbor:"2,keyasint"`
	// Fence, unless nil, precedes the report.
	Fence *fenceRequest `cbor:"3,keyasint,omitempty"`
}

func (m *Member) serveRelay(ctx context.Context, request relayedRequest) (memberState, error) {
	// The target has seen only the certificate of the relay, whose list of nodes may be older.
	if err := m.AuthorizeNode(request.Caller.Node.Name, request.Caller.Node.KeyNumber); err != nil {
		return memberState{}, err
	}
	switch {
	case request.TargetName != m.config.Self.Name:
		return m.sendRelayedRequest(ctx, m.listAddressesOf(request.TargetName), request)
	case request.Fence != nil:
		return m.serveFence(ctx, *request.Fence)
	}
	return m.serveState(ctx, request.Caller)
}

// sendRelayedRequest returns the first report that one of nodes gives for request.
func (m *Member) sendRelayedRequest(ctx context.Context, nodes []metadata.Node, request relayedRequest) (memberState, error) {
	return callAnyNode(nodes, func(node metadata.Node) (memberState, error) {
		state, err := callNode(ctx, m, node, relayRequest, m.serveRelay, request)
		state.relay = node
		return state, err
	})
}

// callAnyNode calls nodes concurrently, and returns the first success or all errors.
func callAnyNode[Result any](nodes []metadata.Node, call func(metadata.Node) (Result, error)) (result Result, failures error) {
	if len(nodes) == 0 {
		return result, protocol.Errorf(protocol.CodeUnavailable, "the node has no known address")
	}
	type response struct {
		result Result
		err    error
	}
	responses := make(chan response, len(nodes))
	for _, node := range nodes {
		go func() {
			result, err := call(node)
			responses <- response{result, err}
		}()
	}

	for range nodes {
		next := <-responses
		if next.err == nil {
			return next.result, nil
		}
		failures = errors.Join(failures, next.err)
	}
	return result, failures
}

// queryStatesWithRelays is queryStates, and adds relayed reports of the nodes in silentNames unless the direct ones
// suffice. It replaces silentNames with the nodes that have not answered directly.
func (m *Member) queryStatesWithRelays(ctx context.Context, silentNames *[]string) []memberState {
	ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
	defer cancel()
	caller := m.getCallerInfo()
	targets := selectNodes(m.ListNodes(), *silentNames)
	relays := slices.DeleteFunc(m.listPeerAddresses(), func(node metadata.Node) bool { return slices.Contains(*silentNames, node.Name) })
	relayedReports := make(chan []memberState, 1)
	go func() {
		relayedReports <- m.collectReports(targets, includesServingNode, func(target metadata.Node) (memberState, error) {
			return m.sendRelayedRequest(ctx, relays, relayedRequest{TargetName: target.Name, Caller: caller})
		})
	}()

	reports := m.collectReports(m.listAddresses(), isQueryComplete, func(node metadata.Node) (memberState, error) {
		return callNode(ctx, m, node, getMemberState, m.getState, caller)
	})
	states := normalizeStates(reports, m.config.Self.Name)
	*silentNames = nil
	if _, hasSource := chooseSource(states); hasSource || isPairComplete(states) {
		return states
	}
	absentNames, _ := classifyNodes(metadata.ListNodeNames(m.ListNodes()), states)
	if *silentNames = slices.DeleteFunc(absentNames, func(name string) bool { return name == m.config.Self.Name }); len(*silentNames) == 0 {
		return states
	}

	for _, report := range <-relayedReports {
		if slices.Contains(*silentNames, report.Node.Name) {
			reports = append(reports, report)
		}
	}
	return normalizeStates(reports, m.config.Self.Name)
}

// sendFence reaches the node of state on the path of that report.
func (m *Member) sendFence(ctx context.Context, state memberState, request fenceRequest) (memberState, error) {
	if !state.isRelayed() {
		return callNode(ctx, m, state.Node, fenceMember, m.fenceMember, request)
	}
	return m.sendRelayedRequest(ctx, []metadata.Node{state.relay}, relayedRequest{TargetName: state.Node.Name, Caller: callerInfo{Node: m.config.Self}, Fence: &request})
}

func (s memberState) isRelayed() bool { return s.relay.Name != "" }
