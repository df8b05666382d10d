package server

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// removeNode deletes the node's record, which revokes its keys, and waits until the Raft leader has removed its member.
func (n *Node) removeNode(ctx context.Context, request protocol.RemoveNodeRequest) (protocol.NodeRevocation, error) {
	revocation, err := n.describeRevocation(ctx) // A node that has removed itself can read nothing.
	if err != nil {
		return revocation, err
	}
	if err := n.deleteNodeRecord(ctx, request); err != nil {
		return revocation, err
	}
	// The other node may have been the last of release 3. This node is not, and would wait for a quorum that it has left.
	if request.Name != n.config.Name {
		if err := n.Metadata.Format.CompleteUpgrade(ctx); err != nil {
			return revocation, err
		}
	}
	return revocation, n.member.WaitForEviction(ctx, request.Name)
}

func (n *Node) deleteNodeRecord(ctx context.Context, request protocol.RemoveNodeRequest) error {
	return n.updateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		removed, isCoreNode := metadata.FindNode(metadata.Topology(nodes).ListCoreNodes(), request.Name)
		nodes = slices.DeleteFunc(nodes, func(node metadata.Node) bool { return node.Name == request.Name })
		if !isCoreNode {
			return nodes, nil
		}
		status, err := n.getClusterStatus(ctx, protocol.Empty{})
		if err == nil {
			err = checkRemoval(status, request, removed)
		}
		return nodes, err
	})
}

func checkRemoval(status protocol.ClusterStatus, request protocol.RemoveNodeRequest, removed metadata.Node) error {
	if status.Replication == nil { // Each NeededPackCount is then 0.
		return protocol.Errorf(protocol.CodeUnavailable, "cannot count the packs of node %s without a quorum", request.Name)
	}
	for _, node := range status.Nodes {
		switch {
		case node.Name != request.Name:
		case !node.IsDraining:
			return protocol.Errorf(protocol.CodeConflict, "node %s is not draining: run \"wisp cluster drain %s\" first", node.Name, node.Name)
		case node.NeededPackCount > 0 && !request.IsDataLossAccepted:
			return protocol.Errorf(protocol.CodeConflict, "%d packs of node %s are not yet fully replicated on other nodes", node.NeededPackCount, node.Name)
		}
	}
	if removed.IsUnstarted || removed.IsJoining { // No write quorum counts it, so its removal changes none.
		return nil
	}
	if voterCount, remainingCount := countOtherVoters(status, request.Name), len(status.ListCoreNodes())-1; voterCount <= remainingCount/2 {
		return protocol.Errorf(protocol.CodeConflict, "only %d of the %d remaining nodes vote, which is no quorum", voterCount, remainingCount)
	}
	return nil
}

func countOtherVoters(status protocol.ClusterStatus, name string) (voterCount int) {
	for _, node := range status.Nodes {
		if node.Name != name && node.State == protocol.NodeVoter {
			voterCount++
		}
	}
	return voterCount
}

// replaceNode raises the node's key number, which revokes its earlier keys, and removes its Raft member.
func (n *Node) replaceNode(ctx context.Context, request protocol.ReplaceNodeRequest) (protocol.NodeRevocation, error) {
	revocation, err := n.describeRevocation(ctx)
	if err != nil {
		return revocation, err
	}
	if err := n.Metadata.Nodes.RecordKeyNumbers(ctx, request.PendingKeyNumbers); err != nil {
		return revocation, err
	}
	if err := n.Metadata.Trust.AnnounceKeyNumber(ctx, request.KeyNumber, request.TrustChain); err != nil {
		return revocation, err
	}
	err = n.Metadata.Nodes.ReplaceNode(ctx, request.Name, func(nodes []metadata.Node) ([]metadata.Node, error) {
		index := slices.IndexFunc(nodes, func(node metadata.Node) bool { return node.Name == request.Name })
		if index < 0 {
			return nil, protocol.Errorf(protocol.CodeNotFound, "node %q not found", request.Name)
		}
		if err := n.checkReplacement(ctx, nodes, request); err != nil {
			return nil, err
		}
		nodes[index].KeyNumber = request.KeyNumber
		return nodes, nil
	})
	if err != nil || request.Name == n.config.Name {
		return revocation, err
	}
	return revocation, n.member.EvictMember(ctx, request.Name)
}

// checkReplacement lets the only node of a cluster replace its own key.
func (n *Node) checkReplacement(ctx context.Context, nodes []metadata.Node, request protocol.ReplaceNodeRequest) error {
	if err := n.checkNewKeyNumber(ctx, nodes, request.Name, request.KeyNumber); err != nil {
		return err
	}
	nodes = metadata.Topology(nodes).ListVoters()
	if _, isVoter := metadata.FindNode(nodes, request.Name); !isVoter || len(nodes) == 1 {
		return nil
	}
	if request.Name == n.config.Name {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s cannot replace itself: stop it, or use the endpoint of another node", request.Name)
	}
	if err := n.checkQuorumWithout(ctx, nodes, request.Name); err != nil {
		return err
	}
	for _, node := range nodes {
		if node.Name == request.Name || node.FormatVersion >= metadata.Release4FormatVersion {
			continue
		}
		isMember, err := n.member.IsRaftMember(ctx, node.Name)
		if err != nil {
			return err
		}
		// The nodes that a forced quorum has left out are lost, so none can be upgraded before another is replaced.
		if isLost := !isMember && n.member.GetEpoch() != 0; !isLost {
			return protocol.Errorf(protocol.CodeConflict, "node %s runs release 3, which would still accept the replaced machine: upgrade it first", node.Name)
		}
	}
	return nil
}

// checkQuorumWithout refuses to evict a Raft member unless a majority of nodes vote without it.
func (n *Node) checkQuorumWithout(ctx context.Context, nodes []metadata.Node, name string) error {
	if isMember, err := n.member.IsRaftMember(ctx, name); err != nil || !isMember {
		return err
	}
	if voterCount := countOtherVoters(n.queryNodeStatuses(ctx, nodes), name); voterCount <= len(nodes)/2 {
		return protocol.Errorf(protocol.CodeConflict, "only %d of the %d nodes vote without node %s, which is no quorum", voterCount, len(nodes), name)
	}
	return nil
}

// checkNewKeyNumber refuses a number that another machine may have. The command of release 3 sends protocol.SharedKeyNumber,
// with which a node can join only a cluster that has never had another, and only under a name that was not removed.
func (n *Node) checkNewKeyNumber(ctx context.Context, nodes []metadata.Node, name string, number int) error {
	if err := n.Metadata.Nodes.SyncRevokedKeys(ctx); err != nil {
		return err
	}
	isRevoked := slices.Contains(n.Metadata.Nodes.ListRevokedNumbers(), protocol.ComputeCertificateNumber(name, number))
	maxNumber, err := n.Metadata.Nodes.GetMaxKeyNumber(ctx, nodes)
	if err == nil && (isRevoked || number <= maxNumber && maxNumber != protocol.SharedKeyNumber) {
		return protocol.Errorf(protocol.CodeConflict, "expected a key number above %d, actual key number %d: repeat the command, with the current release", maxNumber, number)
	}
	return err
}

// describeRevocation returns which robots a revocation at this time does not reach.
func (n *Node) describeRevocation(ctx context.Context) (protocol.NodeRevocation, error) {
	trust, trustErr := n.getTrust(ctx, protocol.Empty{})
	outdatedRobot, fleetErr := n.fleet.FindOutdatedRobot(ctx, protocol.NodeRevocationFeatureLevel)
	return protocol.NodeRevocation{HasOwnKeyOnly: !trust.HasSharedKey(), OutdatedRobot: outdatedRobot}, errors.Join(trustErr, fleetErr)
}

// checkOwnKey sends clients to another node if robots refuse this one's signatures. A listed node gets a revoked key number
// if it is restored from a copy of the cluster directory that lacks added nodes, or if a forced quorum loses its removal.
func (n *Node) checkOwnKey() error {
	if !n.Metadata.Trust.IsOwnKeyRevoked() {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable, `key number %d is revoked: run "wisp cluster replace %s", and restart the node with its new directory`, n.credentials.KeyNumber, n.config.Name)
}

// findRobotWithRevokedKey returns protocol.ClusterStatus.OutdatedRobot.
func (n *Node) findRobotWithRevokedKey(ctx context.Context) (string, error) {
	if err := n.Metadata.Nodes.SyncRevokedKeys(ctx); err != nil || len(n.Metadata.Trust.ListRevokedKeys()) == 0 {
		return "", err
	}
	return n.fleet.FindOutdatedRobot(ctx, protocol.NodeRevocationFeatureLevel)
}

func (n *Node) getRevokedNodes(ctx context.Context, _ protocol.Empty) (signed protocol.Signed[protocol.RevokedNodes], err error) {
	if err := n.Metadata.Nodes.SyncRevokedKeys(ctx); err != nil {
		return signed, err
	}
	if keys := n.Metadata.Trust.ListRevokedKeys(); len(keys) > 0 {
		signed = protocol.Sign(n.credentials.Signer, protocol.RevokedNodes{Keys: keys})
	}
	return signed, n.checkOwnKey()
}
