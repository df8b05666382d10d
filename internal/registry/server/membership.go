package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func listAddresses(status protocol.ClusterStatus) (addresses []NodeAddress) {
	for _, node := range status.Nodes {
		addresses = append(addresses, toAddress(metadata.Node{Name: node.Name, Endpoint: node.Endpoint, RaftAddress: node.RaftAddress, Zone: node.Zone, Role: node.Role}))
	}
	return addresses
}

func toAddress(node metadata.Node) NodeAddress {
	return NodeAddress{Name: node.Name, Address: strings.TrimPrefix(node.Endpoint, "https://"), RaftAddress: node.RaftAddress, Zone: node.Zone, Role: node.Role}
}

func toAddresses(nodes []metadata.Node) (addresses []NodeAddress) {
	for _, node := range nodes {
		addresses = append(addresses, toAddress(node))
	}
	return addresses
}

// registerNode records this node's address and release, and follows the list of nodes from then on.
func (n *Node) registerNode(ctx context.Context) error {
	if err := n.Metadata.Format.CheckFormatVersion(ctx); err != nil {
		return err
	}
	if err := n.recordNode(ctx); err != nil {
		return err
	}
	if err := n.Metadata.Format.FollowMinFormatVersion(ctx, n.upgradeIdentity); err != nil {
		return err
	}
	n.deferStop(n.pollAddedNodes())

	return n.Metadata.Nodes.FollowMembership(ctx, func(nodes metadata.Topology, revokedNumbers []int) {
		n.nodes.Store(&nodes)
		n.edges.SetNodes(nodes, revokedNumbers)
		n.member.SetNodes(nodes.ListVoters(), revokedNumbers...)
	})
}

func (n *Node) recordNode(ctx context.Context) error {
	if err := n.Metadata.Nodes.UpdateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes, err := n.recordOwnAddress(nodes)
		if err != nil {
			return nil, err
		}
		return nodes, n.excludeUnsupportedReleases(ctx, nodes)
	}); err != nil {
		return err
	}
	// The directories that were written with this one may be on their machines, although those nodes have not started with them.
	numbers := protocol.KeyNumbers{}
	for _, node := range n.config.Nodes {
		numbers[node.Name] = n.credentials.InitialKeyNumbers[node.Name]
	}
	if err := n.Metadata.Nodes.RecordKeyNumbers(ctx, numbers); err != nil {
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

// recordStartedNodes lets each added node join that answers for the first time, unless that gives its zone a majority.
// It also ends IsJoining for a voter, because a node of release 4 does not know that field.
func (n *Node) recordStartedNodes(ctx context.Context) {
	var queries sync.WaitGroup
	defer queries.Wait()
	for _, added := range *cmp.Or(n.nodes.Load(), new(metadata.Topology)) {
		queries.Go(func() {
			if !added.IsUnstarted && !added.IsJoining {
				return
			}
			if state := n.queryNodeStatus(ctx, added).State; state == protocol.NodeUnreachable || (added.IsJoining && state != protocol.NodeVoter) {
				return
			}
			_ = n.Metadata.Nodes.UpdateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) { // The next call repeats it.
				if index := slices.Index(nodes, added); index >= 0 && (added.IsJoining || metadata.Topology(nodes).CheckFirstStart(added) == nil) {
					nodes[index].IsUnstarted, nodes[index].IsJoining = false, added.IsUnstarted
				}
				return nodes, nil
			})
		})
	}
}

// getOwnRecord returns this node as its directory describes it.
func (n *Node) getOwnRecord() metadata.Node {
	self, _ := metadata.FindNode(n.config.listNodes(), n.config.Name)
	self.KeyNumber = n.credentials.KeyNumber
	return self
}

// listInitialNodes returns the nodes as this one's directory describes them.
func (n *Node) listInitialNodes() metadata.Topology {
	nodes := n.config.listNodes()
	for index, node := range nodes {
		nodes[index].KeyNumber = n.credentials.InitialKeyNumbers[node.Name]
	}
	return nodes
}

// recordOwnAddress makes this node's directory the source of its address and key number. The first start records all configured nodes.
func (n *Node) recordOwnAddress(nodes []metadata.Node) ([]metadata.Node, error) {
	if len(nodes) == 0 {
		nodes = n.listInitialNodes()
	}

	self := n.getOwnRecord()
	if index := slices.IndexFunc(nodes, func(node metadata.Node) bool { return node.Name == self.Name }); index >= 0 {
		if self.KeyNumber < nodes[index].KeyNumber {
			return nil, metadata.NewReplacedNodeError(self.Name, nodes[index].KeyNumber, self.KeyNumber)
		}
		self.IsDraining, self.Zone, self.Role = nodes[index].IsDraining, nodes[index].Zone, nodes[index].Role
		nodes[index] = self
	}
	return nodes, nil
}

// updateNodes refuses a result that is not a valid cluster.
func (n *Node) updateNodes(ctx context.Context, modify func([]metadata.Node) ([]metadata.Node, error)) error {
	return n.Metadata.Nodes.UpdateNodes(ctx, func(previous []metadata.Node) ([]metadata.Node, error) {
		nodes, err := modify(slices.Clone(previous))
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(validateNodes(toAddresses(nodes)), metadata.Topology(nodes).ValidateZoneChange(previous)); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "%w", err)
		}
		return nodes, nil
	})
}

func (n *Node) addNode(ctx context.Context, request protocol.AddNodeRequest) error {
	added := NodeAddress{Name: request.Name, Address: request.Address, RaftAddress: request.RaftAddress, Zone: request.Zone, Role: request.Role}
	if err := n.Metadata.Trust.AnnounceKeyNumber(ctx, request.KeyNumber, request.TrustChain); err != nil {
		return err
	}
	return n.updateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		if existing, _ := metadata.FindNode(nodes, added.Name); existing.Name != "" && toAddress(existing) == added {
			return nodes, nil
		}
		if err := n.checkNewKeyNumber(ctx, nodes, request.Name, request.KeyNumber); err != nil {
			return nil, err
		}
		if added.Role == protocol.RoleEdge { // Release 3 would take its certificate for a voter's.
			if err := n.Metadata.Format.RequireUpgradedNodes(ctx, metadata.Release4FormatVersion); err != nil {
				return nil, err
			}
		}
		// The node may run any release that accepts the metadata, until it records its own.
		version, err := n.Metadata.Format.GetMinFormatVersion(ctx)
		node := added.toNode()
		node.FormatVersion, node.KeyNumber, node.IsUnstarted = version, request.KeyNumber, added.Role == protocol.RoleCore
		return append(nodes, node), err
	})
}

// waitForAddedNodes gives the unstarted nodes other than exceptName a few seconds, because the command may follow their start at once.
func (n *Node) waitForAddedNodes(ctx context.Context, exceptName string) {
	const timeout, pollInterval = 5 * time.Second, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		nodes, _ := n.Metadata.Nodes.ListNodes(ctx) // The caller's own read reports a failure.
		isAwaited := func(node metadata.Node) bool { return node.IsUnstarted && node.Name != exceptName }
		if !slices.ContainsFunc(nodes, isAwaited) || notify.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

func (n *Node) drainNode(ctx context.Context, request protocol.DrainNodeRequest) error {
	if request.IsDraining {
		n.waitForAddedNodes(ctx, request.Name)
	}
	return n.updateNodes(ctx, func(nodes []metadata.Node) ([]metadata.Node, error) {
		node, isFound := metadata.FindNode(nodes, request.Name)
		if !isFound {
			return nil, protocol.Errorf(protocol.CodeNotFound, "node %q not found", request.Name)
		}
		if node.Role == protocol.RoleEdge {
			return nil, protocol.Errorf(protocol.CodeInvalid, `node %s is an edge, which stores no packs: run "wisp cluster remove %[1]s" without draining it`, node.Name)
		}
		for index := range nodes {
			if nodes[index].Name == request.Name {
				nodes[index].IsDraining = request.IsDraining
			}
		}
		activeCount := len(metadata.Topology(nodes).ListStorageNodes().ListStartedNodes().ListActiveNodes())
		if request.IsDraining && !node.IsUnstarted && activeCount < minReplicatedNodeCount {
			return nil, protocol.Errorf(protocol.CodeConflict, "draining node %s would leave %d nodes for %d replicas: add a node first, and start it",
				request.Name, activeCount, minReplicatedNodeCount)
		}
		return nodes, nil
	})
}
