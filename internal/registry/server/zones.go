package server

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// AssignZones gives nodes the zones of zonesByNode. It keeps the zones of the other nodes.
func AssignZones(nodes []NodeAddress, zonesByNode protocol.NodeZones) error {
	for _, name := range slices.Sorted(maps.Keys(zonesByNode)) {
		index := slices.IndexFunc(nodes, func(node NodeAddress) bool { return node.Name == name })
		if index < 0 {
			return protocol.Errorf(protocol.CodeNotFound, "node %q not found", name)
		}
		nodes[index].Zone = zonesByNode[name]
	}
	return nil
}

// validateNewCluster is validateNodes for a layout that is no step of a change, so a quorum must outlast each zone.
func validateNewCluster(nodes []NodeAddress) error {
	if err := validateNodes(nodes); err != nil {
		return err
	}
	return toTopology(nodes).CheckZoneTolerance()
}

// addZoneWarnings completes status, which has one element for each of nodes.
func addZoneWarnings(status *protocol.ClusterStatus, nodes metadata.Topology) {
	if err := cmp.Or(nodes.ListStartedNodes().CheckZoneTolerance(), nodes.CheckZoneTolerance()); err != nil {
		status.ZoneWarning = err.Error()
	}
	for index, node := range nodes {
		if err := nodes.CheckFirstStart(node); err != nil && node.IsUnstarted && status.Nodes[index].State == protocol.NodeJoining {
			status.Nodes[index].Error = err.Error()
		}
	}
}

// setZones changes all zones in one transaction. Repair then moves the replicas.
func (n *Node) setZones(ctx context.Context, zonesByNode protocol.NodeZones) error {
	return n.updateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		addresses := toAddresses(nodes)
		if err := AssignZones(addresses, zonesByNode); err != nil {
			return nil, err
		}
		for index := range nodes {
			nodes[index].Zone = addresses[index].Zone
		}
		if err := validateNewCluster(addresses); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "%w", err)
		}
		// Release 3 would acknowledge a push with both replicas in one zone, and erase its own zone when it starts.
		return nodes, n.Metadata.Format.RequireUpgradedNodes(ctx, metadata.Release4FormatVersion)
	})
}
