package cluster

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ListNodes returns the last known nodes of the cluster. It needs no quorum.
func (m *Member) ListNodes() []metadata.Node { return slices.Clone(m.publishedState.Load().Nodes) }

// SetNodes records the current voters of the cluster. Only the started ones are admitted, and a recovery waits for them.
// revokedKeyNumbers are those of all removed and replaced nodes, also of ones that this member has never known.
func (m *Member) SetNodes(nodes []metadata.Node, revokedKeyNumbers ...int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasNodeSource = true
	m.storeNodes(nodes, revokedKeyNumbers...)
}

// storeNodes records the current list, so each known node that it lacks was removed. It needs m.mutex.
func (m *Member) storeNodes(nodes []metadata.Node, revokedKeyNumbers ...int) {
	m.raiseMinKeyNumbers(nodes)
	hasNewRevocation := m.addRevokedKeyNumbers(revokedKeyNumbers)
	started := metadata.Topology(nodes).ListStartedNodes()
	unstartedNames := selectUnlistedNames(started, metadata.ListNodeNames(nodes))
	if hasNewRevocation || !slices.Equal(started, m.stored.Nodes) || !slices.Equal(unstartedNames, m.stored.OmittedNames) {
		m.stored.RemovedNames = selectUnlistedNames(nodes, metadata.ListNodeNames(m.stored.Nodes), m.stored.OmittedNames, m.stored.RemovedNames)
		m.stored.Nodes, m.stored.OmittedNames = started, unstartedNames
		m.saveState()
	}
}

func selectUnlistedNames(nodes []metadata.Node, names ...[]string) []string {
	return slices.DeleteFunc(slices.Concat(names...), func(name string) bool {
		_, isListed := metadata.FindNode(nodes, name)
		return isListed
	})
}

// listAddresses returns each address at which a node may answer. If the stored and the configured one differ, either can be
// outdated: the nodes may have moved while they were stopped, or one may have moved since this configuration was written.
func (m *Member) listAddresses() []metadata.Node {
	nodes := m.ListNodes()
	addAddress := func(node metadata.Node) {
		if !slices.ContainsFunc(nodes, func(other metadata.Node) bool { return other.Name == node.Name && other.Endpoint == node.Endpoint }) {
			nodes = append(nodes, node)
		}
	}

	addAddress(m.config.Self)
	for _, node := range m.config.Peers {
		if _, isListed := metadata.FindNode(nodes, node.Name); isListed {
			addAddress(node)
		}
	}
	for _, caller := range m.callers.Range {
		if node := caller.(metadata.Node); m.AuthorizeNode(node.Name, node.KeyNumber) == nil {
			addAddress(node)
		}
	}
	return nodes
}

func (m *Member) listAddressesOf(name string) []metadata.Node {
	return selectNodes(m.listAddresses(), []string{name})
}

func (m *Member) listPeerAddresses() []metadata.Node {
	return slices.DeleteFunc(m.listAddresses(), func(node metadata.Node) bool { return node.Name == m.config.Self.Name })
}

// adoptLoggedNodes replaces the stored list, which may be lost or outdated, with that of log. It needs m.mutex.
func (m *Member) adoptLoggedNodes(log raftlog.Log) {
	m.loggedNames.Store(&log.MemberNames)
	nodes := make(metadata.Topology, len(log.NodeRecords))
	for index, record := range log.NodeRecords {
		if protocol.Unmarshal(record, &nodes[index]) != nil {
			return
		}
	}
	m.raiseMinKeyNumbers(nodes)
	m.adoptNodes(nodes.ListVoters().ListStartedNodes())
}

// adoptNodes stores nodes unless SetNodes keeps the list current. They may be outdated, so no node that they lack counts
// as removed. It needs m.mutex.
func (m *Member) adoptNodes(nodes []metadata.Node) {
	if !m.hasNodeSource && len(nodes) > 0 && !slices.Equal(nodes, m.stored.Nodes) {
		m.stored.OmittedNames = selectUnlistedNames(nodes, metadata.ListNodeNames(m.stored.Nodes), m.stored.OmittedNames)
		m.stored.Nodes, m.stored.RemovedNames = nodes, selectUnlistedNames(nodes, m.stored.RemovedNames)
		m.saveState()
	}
}

// omitFormerNodes drops the reports of nodes that left the cluster before the newest generation.
func omitFormerNodes(states []memberState) []memberState {
	newest := findNewestState(states)
	return slices.DeleteFunc(states, func(state memberState) bool {
		_, isListed := metadata.FindNode(newest.Nodes, state.Node.Name)
		return !isListed && state.Position.Generation != newest.Position.Generation
	})
}
