package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func listAddresses(status protocol.ClusterStatus) (addresses []NodeAddress) {
	for _, node := range status.Nodes {
		addresses = append(addresses, toAddress(metadata.Node{Name: node.Name, Endpoint: node.Endpoint, RaftAddress: node.RaftAddress}))
	}
	return addresses
}

func toAddress(node metadata.Node) NodeAddress {
	return NodeAddress{Name: node.Name, Address: strings.TrimPrefix(node.Endpoint, "https://"), RaftAddress: node.RaftAddress}
}

// WriteAddedNode writes the directory of a node that is to join the cluster of status.
func (d ClusterDirectory) WriteAddedNode(status protocol.ClusterStatus, added NodeAddress) error {
	secrets, err := d.readCurrentSecrets(status)
	if err != nil {
		return err
	}
	nodes := listAddresses(status)
	if !slices.Contains(nodes, added) {
		nodes = append(nodes, added)
	}
	if err := validateNodes(nodes); err != nil {
		return err
	}
	return d.writeNode(secrets, nodes, added)
}

// registerNode records this node's address and release, and follows the list of nodes from then on.
func (n *Node) registerNode(ctx context.Context) error {
	if err := n.Metadata.Format.CheckFormatVersion(ctx); err != nil {
		return err
	}
	if err := n.recordNode(ctx); err != nil {
		return err
	}
	n.deferStop(n.pollAddedNodes())

	return n.Metadata.Nodes.FollowNodes(ctx, func(nodes []metadata.Node) {
		n.nodes.Store(&nodes)
		n.member.SetNodes(nodes)
	})
}

func (n *Node) recordNode(ctx context.Context) error {
	if err := n.Metadata.Nodes.UpdateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes = n.recordOwnAddress(nodes)
		return nodes, n.excludeUnsupportedReleases(ctx, nodes)
	}); err != nil {
		return err
	}
	return n.Metadata.Format.CompleteUpgrade(ctx)
}

// pollAddedNodes repeats recordStartedNodes until stop is called.
func (n *Node) pollAddedNodes() (stop func()) {
	const pollInterval = time.Second
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		for notify.Sleep(ctx, pollInterval) == nil {
			n.recordStartedNodes(ctx)
		}
	})
	return func() { cancel(); task.Wait() }
}

// recordStartedNodes lets each added node join that answers for the first time.
func (n *Node) recordStartedNodes(ctx context.Context) {
	var queries sync.WaitGroup
	defer queries.Wait()
	for _, added := range *cmp.Or(n.nodes.Load(), new([]metadata.Node)) {
		queries.Go(func() {
			if !added.IsUnstarted || n.queryNodeStatus(ctx, added).State == protocol.NodeUnreachable {
				return
			}
			_ = n.Metadata.Nodes.UpdateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) { // The next call repeats it.
				if index := slices.Index(nodes, added); index >= 0 {
					nodes[index].IsUnstarted = false
				}
				return nodes, nil
			})
		})
	}
}

// recordOwnAddress makes this node's configuration the source of its address. The first start records all configured nodes.
func (n *Node) recordOwnAddress(nodes []metadata.Node) []metadata.Node {
	if len(nodes) == 0 {
		return n.config.listNodes()
	}

	self, _ := metadata.FindNode(n.config.listNodes(), n.config.Name)
	if index := slices.IndexFunc(nodes, func(node metadata.Node) bool { return node.Name == self.Name }); index >= 0 {
		self.IsDraining = nodes[index].IsDraining
		nodes[index] = self
	}
	return nodes
}

// updateNodes refuses a result that is not a valid cluster.
func (n *Node) updateNodes(ctx context.Context, modify func([]metadata.Node) ([]metadata.Node, error)) error {
	return n.Metadata.Nodes.UpdateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes, err := modify(nodes)
		if err != nil {
			return nil, err
		}
		var addresses []NodeAddress
		for _, node := range nodes {
			addresses = append(addresses, toAddress(node))
		}
		if err := validateNodes(addresses); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "%w", err)
		}
		return nodes, nil
	})
}

func (n *Node) addNode(ctx context.Context, request protocol.AddNodeRequest) error {
	added := NodeAddress(request)
	return n.updateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		if existing, _ := metadata.FindNode(nodes, added.Name); existing.Name != "" && toAddress(existing) == added {
			return nodes, nil
		}
		// The node may run any release that accepts the metadata, until it records its own.
		version, err := n.Metadata.Format.GetMinFormatVersion(ctx)
		node := added.toNode()
		node.FormatVersion, node.IsUnstarted = version, true
		return append(nodes, node), err
	})
}

func (n *Node) drainNode(ctx context.Context, request protocol.DrainNodeRequest) error {
	return n.updateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		if _, isFound := metadata.FindNode(nodes, request.Name); !isFound {
			return nil, protocol.Errorf(protocol.CodeNotFound, "node %q not found", request.Name)
		}
		activeCount := 0
		for index := range nodes {
			if nodes[index].Name == request.Name {
				nodes[index].IsDraining = request.IsDraining
			}
			if !nodes[index].IsDraining {
				activeCount++
			}
		}
		if request.IsDraining && activeCount < minReplicatedNodeCount {
			return nil, protocol.Errorf(protocol.CodeConflict, "draining node %s would leave %d nodes for %d replicas: add a node first", request.Name, activeCount, minReplicatedNodeCount)
		}
		return nodes, nil
	})
}

// removeNode deletes the node's record and waits until the Raft leader has removed its member.
func (n *Node) removeNode(ctx context.Context, request protocol.RemoveNodeRequest) error {
	if err := n.deleteNodeRecord(ctx, request); err != nil {
		return err
	}
	// This node's own eviction may interrupt CompleteUpgrade. The next start of a node repeats it.
	if err := n.Metadata.Format.CompleteUpgrade(ctx); err != nil && request.Name != n.config.Name {
		return err
	}
	return n.member.WaitForEviction(ctx, request.Name)
}

func (n *Node) deleteNodeRecord(ctx context.Context, request protocol.RemoveNodeRequest) error {
	return n.updateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		if _, isFound := metadata.FindNode(nodes, request.Name); !isFound {
			return nodes, nil
		}
		status, err := n.getClusterStatus(ctx, protocol.Empty{})
		if err == nil {
			err = checkRemoval(status, request)
		}
		return slices.DeleteFunc(nodes, func(node metadata.Node) bool { return node.Name == request.Name }), err
	})
}

func checkRemoval(status protocol.ClusterStatus, request protocol.RemoveNodeRequest) error {
	voterCount, remainingCount := 0, len(status.Nodes)-1
	for _, node := range status.Nodes {
		switch {
		case node.Name != request.Name:
			if node.State == protocol.NodeVoter {
				voterCount++
			}
		case !node.IsDraining:
			return protocol.Errorf(protocol.CodeConflict, "node %s is not draining: run \"wisp cluster drain %s\" first", node.Name, node.Name)
		case node.NeededPackCount > 0 && !request.IsDataLossAccepted:
			return protocol.Errorf(protocol.CodeConflict, "%d packs of node %s are not yet fully replicated on other nodes", node.NeededPackCount, node.Name)
		}
	}
	if voterCount <= remainingCount/2 {
		return protocol.Errorf(protocol.CodeConflict, "only %d of the %d remaining nodes vote, which is no quorum", voterCount, remainingCount)
	}
	return nil
}
