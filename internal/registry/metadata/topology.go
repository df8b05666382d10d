package metadata

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// Topology is a list of nodes, and the only code that derives a node's duties from its role. Either all core nodes
// have a zone, or none has. No method modifies the list.
type Topology []Node

// NewTopology returns the nodes of records.
func NewTopology(records []kv.Record[Node]) (nodes Topology) {
	for _, record := range records {
		nodes = append(nodes, record.Value)
	}
	return nodes
}

// ListCoreNodes returns the nodes that have the metadata, hold sessions and run encoding jobs.
func (t Topology) ListCoreNodes() Topology { return t.selectRole(protocol.RoleCore) }

// ListEdgeNodes returns the nodes that have none of the duties of a core node.
func (t Topology) ListEdgeNodes() Topology { return t.selectRole(protocol.RoleEdge) }

// ListVoters returns the nodes that Raft admits, including unstarted ones.
func (t Topology) ListVoters() Topology { return t.ListCoreNodes() }

// ListStorageNodes returns the nodes that may hold replicas, including draining ones.
func (t Topology) ListStorageNodes() Topology { return t.ListCoreNodes() }

// ListActiveNodes returns the nodes that are not draining.
func (t Topology) ListActiveNodes() Topology {
	return slices.DeleteFunc(slices.Clone(t), func(node Node) bool { return node.IsDraining })
}

// ListStartedNodes omits the added nodes that have not started, which have neither a vote nor replicas.
func (t Topology) ListStartedNodes() Topology {
	return slices.DeleteFunc(slices.Clone(t), func(node Node) bool { return node.IsUnstarted })
}

func (t Topology) selectRole(role protocol.NodeRole) Topology {
	return slices.DeleteFunc(slices.Clone(t), func(node Node) bool { return node.Role != role })
}

// HasZones reports whether any node has a zone.
func (t Topology) HasZones() bool {
	return slices.ContainsFunc(t, func(node Node) bool { return node.Zone != "" })
}

// GetFailureDomain names the set of nodes that may fail together with n: its zone or, without zones, n alone.
func (n Node) GetFailureDomain() string { return cmp.Or(n.Zone, n.Name) }

// GroupByFailureDomain returns the nodes of each result of Node.GetFailureDomain.
func (t Topology) GroupByFailureDomain() map[string]Topology {
	groups := map[string]Topology{}
	for _, node := range t {
		groups[node.GetFailureDomain()] = append(groups[node.GetFailureDomain()], node)
	}
	return groups
}
