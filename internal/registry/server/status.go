package server

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

// A node reports a missing quorum before its caller times out.
const (
	quorumProbeTimeout = 2 * time.Second
	nodeStatusTimeout  = 3 * time.Second
)

const replicationRecheckDelay = time.Second

var getNodeStatus = protocol.NewRoute[protocol.Empty, protocol.NodeStatus]("node/status", protocol.ScopeNode)

var getOwnClusterStatus = protocol.NewRoute[protocol.Empty, protocol.ClusterStatus]("node/cluster-status", protocol.ScopeNode)

// GetOwnClusterStatus is protocol.GetClusterStatus with the certificate of the running node of config in place of a token.
func GetOwnClusterStatus(ctx context.Context, config Config) (protocol.ClusterStatus, error) {
	return callOwnNode(ctx, config, getOwnClusterStatus)
}

// GetReadiness fails with protocol.CodeUnavailable until the node has joined a quorum and opened its services.
var GetReadiness = protocol.NewRoute[protocol.Empty, Readiness]("node/readiness", protocol.ScopePublic)

// Readiness identifies the process that serves an endpoint.
type Readiness struct {
	PID int `cbor:"1,keyasint"`
}

func getReadiness(context.Context, protocol.Empty) (Readiness, error) {
	return Readiness{PID: os.Getpid()}, nil
}

func (n *Node) getNodeStatus(ctx context.Context, _ protocol.Empty) (protocol.NodeStatus, error) {
	status := protocol.NodeStatus{State: protocol.NodeJoining, Error: n.getWaitReason()}
	_ = n.useServices(ctx, func(ctx context.Context) error { // Without services, the node is joining.
		status = n.probeQuorum(ctx)
		status.RobotTrustSignatures, status.RobotsWithUnprovenKeys = n.Metadata.Trust.GetRobotTrustSignatures(), n.leases.ListRobotsWithUnprovenKeys()
		if err := n.Packs.CheckHealth(); err != nil {
			status.StorageError = err.Error()
		}
		if err := n.checkOwnKey(); err != nil {
			status.KeyError = err.Error()
		}
		return nil
	})
	status.TrustNumber, status.FormatVersion = n.credentials.Trust.Number, metadata.FormatVersion
	return status, nil
}

// listNodes returns the last known nodes with its error.
func (n *Node) listNodes(ctx context.Context) (metadata.Topology, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	nodes, err := n.Metadata.Nodes.ListNodes(ctx)
	if err != nil {
		return n.member.ListNodes(), err
	}
	return nodes, nil
}

func (n *Node) probeQuorum(ctx context.Context) protocol.NodeStatus {
	if n.member.IsHung() {
		return protocol.NodeStatus{State: protocol.NodeNoQuorum, Error: cluster.ErrStalled.Error()}
	}
	if err := n.checkSpeed(); err != nil && !errors.Is(err, cluster.ErrStalled) {
		return protocol.NodeStatus{State: protocol.NodeVoter, Error: err.Error()}
	}
	if err := n.checkQuorum(ctx); err != nil {
		return protocol.NodeStatus{State: protocol.NodeNoQuorum, Error: cmp.Or(n.getWaitReason(), err.Error())}
	}
	return protocol.NodeStatus{State: protocol.NodeVoter, IsLeader: n.member.IsLeader()}
}

func (n *Node) checkQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	_, err := n.Metadata.KV.ReadRevision(ctx)
	return err
}

func (n *Node) getWaitReason() string {
	if reason := n.member.GetWaitReason(); reason != nil {
		return reason.Error()
	}
	return ""
}

func (n *Node) queryNodeStatuses(ctx context.Context, nodes []metadata.Node) protocol.ClusterStatus {
	status := protocol.ClusterStatus{ClusterID: n.config.ClusterID, Nodes: make([]protocol.NodeStatus, len(nodes))}
	var queries sync.WaitGroup
	var copies map[string]protocol.MetadataStatus
	queries.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
		defer cancel()
		copies = n.member.CompareMetadata(ctx, false)
	})
	for index, node := range nodes {
		queries.Go(func() { status.Nodes[index] = n.queryNodeStatus(ctx, node) })
	}
	queries.Wait()

	for index, node := range status.Nodes {
		status.Nodes[index].Metadata = copies[node.Name]
		status.HasQuorum = status.HasQuorum || node.State == protocol.NodeVoter
	}
	return status
}

// getClusterStatus reports a quorum only with the current list of nodes, because commands act on that list.
func (n *Node) getClusterStatus(ctx context.Context, _ protocol.Empty) (protocol.ClusterStatus, error) {
	nodes, err := n.listNodes(ctx)
	status := n.queryNodeStatuses(ctx, nodes)
	if status.HasQuorum && err != nil {
		if nodes, err = n.Metadata.Nodes.ListNodes(ctx); err == nil {
			status = n.queryNodeStatuses(ctx, nodes)
		}
	}
	if status.HasQuorum = status.HasQuorum && err == nil; !status.HasQuorum {
		return status, nil
	}
	addZoneWarnings(&status, nodes)
	_, restoreErr := n.Metadata.Backups.ExcludeRestore(ctx)
	status.IsRestoring = errors.Is(restoreErr, metadata.ErrRestoring)
	if status.IsRestoreHeld, err = n.Metadata.Backups.IsHeld(ctx); err != nil {
		return status, err
	}
	if status.IsRestoreAwaited, err = n.Metadata.Backups.IsRestoreAwaited(ctx); err != nil {
		return status, err
	}
	if status.AwaitedRobot, err = n.fleet.FindAwaitedRobot(ctx, status.Nodes); err != nil {
		return status, err
	}
	if status.MaxKeyNumber, err = n.Metadata.Nodes.GetMaxKeyNumber(ctx, nodes); err != nil {
		return status, err
	}
	if status.OutdatedRobot, err = n.findRobotWithRevokedKey(ctx); err != nil {
		return status, err
	}
	summary, err := n.Packs.SummarizeReplication(ctx)
	if err == nil && summary.UnderReplicatedCount > 0 && len(summary.UnreachableNodes) == 0 && notify.Sleep(ctx, replicationRecheckDelay) == nil {
		// A push is acknowledged while its third replicas are still being written.
		summary, err = n.Packs.SummarizeReplication(ctx)
	}
	for index := range status.Nodes {
		node := &status.Nodes[index]
		if node.IsDiskFull = slices.Contains(summary.FullNodes, node.Name) && node.StorageError == ""; node.IsDraining {
			node.NeededPackCount = summary.NeededPackCounts[node.Name]
		}
	}
	status.Replication = &protocol.ReplicationStatus{
		PackCount: summary.PackCount, PackBytes: summary.PackBytes,
		UnderReplicatedCount: summary.UnderReplicatedCount, UnavailableCount: summary.UnavailableCount,
	}
	return status, err
}

func (n *Node) checkMetadata(ctx context.Context, _ protocol.Empty) (map[string]protocol.MetadataStatus, error) {
	return n.member.CompareMetadata(ctx, true), nil
}

func (n *Node) queryNodeStatus(ctx context.Context, node metadata.Node) (status protocol.NodeStatus) {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	var err error
	if node.Name == n.config.Name {
		status, err = n.getNodeStatus(ctx, protocol.Empty{})
	} else {
		status, err = getNodeStatus.Invoke(ctx, transport.RequirePeer(n.transport, node.Name), node.Endpoint, protocol.Empty{})
	}
	if err != nil {
		status = protocol.NodeStatus{State: protocol.NodeUnreachable, Error: err.Error()}
		if node.KeyNumber == protocol.SharedKeyNumber { // The record of a replaced node still has the format of the former machine.
			status.FormatVersion = max(node.FormatVersion, 1)
		}
	}
	status.Name, status.Endpoint, status.RaftAddress, status.IsDraining = node.Name, node.Endpoint, node.RaftAddress, node.IsDraining
	status.KeyNumber, status.Zone, status.Role = node.KeyNumber, node.Zone, node.Role
	return status
}
