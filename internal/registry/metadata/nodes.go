package metadata

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// The limits on a cluster's core nodes, each of which votes, and on its edges.
const (
	MaxNodeCount = 9
	MaxEdgeCount = 64
)

// Node is a member of the registry cluster, whether or not it is running.
type Node struct {
	// Name is unique among the current nodes. A later node may have the same one, with a higher KeyNumber.
	Name string `cbor:"1,keyasint"`
	// Endpoint is the https://host:port at which other nodes reach it.
	Endpoint string `cbor:"2,keyasint"`
	// IsDraining excludes the node from placement, and makes repair copy its replicas to other nodes.
	IsDraining bool `cbor:"3,keyasint,omitempty"`
	// RaftAddress is the host:port for metadata replication.
	RaftAddress string `cbor:"4,keyasint,omitempty"`
	// FormatVersion is that of the release with which the node last started, or 0 for release 1.
	FormatVersion int `cbor:"5,keyasint,omitempty"`
	// IsUnstarted is set from a node's addition until it first answers. Until then, Raft does not admit it and no recovery counts it.
	IsUnstarted bool `cbor:"6,keyasint,omitempty"`
	// KeyNumber (see protocol.NodeKey) never falls. A certificate with Name and a lower number is that of a former machine.
	KeyNumber int `cbor:"7,keyasint,omitempty"`
	// Zone names the nodes that may fail together with this one. It is empty in a cluster without zones.
	Zone string `cbor:"8,keyasint,omitempty"`
	// Role is interpreted by Topology.
	Role protocol.NodeRole `cbor:"9,keyasint,omitempty"`
	// IsJoining follows IsUnstarted until the node has the metadata and records its address, or votes. Until then, no write waits for it.
	IsJoining bool `cbor:"20,keyasint,omitempty"`
}

// FindNode returns the node with the given name.
func FindNode(nodes []Node, name string) (Node, bool) {
	for _, node := range nodes {
		if node.Name == name {
			return node, true
		}
	}
	return Node{}, false
}

// NewUnknownNodeError refuses a request of a node that is not listed.
func NewUnknownNodeError(name string) error {
	return protocol.Errorf(protocol.CodeForbidden, "node %q is not a node of this cluster: it was removed, or never added", name)
}

// NewReplacedNodeError refuses a machine whose name belongs to one with another key.
func NewReplacedNodeError(name string, expectedKeyNumber, actualKeyNumber int) error {
	return protocol.Errorf(protocol.CodeForbidden, "this directory of node %s was removed or replaced: expected key number %d, actual key number %d: start the node with its latest directory",
		name, expectedKeyNumber, actualKeyNumber)
}

// ListNodeNames returns the sorted names of nodes.
func ListNodeNames(nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return names
}

// NodeStore holds the list of nodes, and the key numbers that they no longer use.
type NodeStore struct {
	subject
	nodes           *kv.Table[Node]
	formerKeys      *kv.Table[formerKey]
	formerKeyMirror *kv.Mirror[formerKey]
}

// Table returns the table of nodes, keyed by name.
func (s *NodeStore) Table() *kv.Table[Node] { return s.nodes }

// ListNodes returns all nodes in name order.
func (s *NodeStore) ListNodes(ctx context.Context) (Topology, error) {
	return kv.ListValues(ctx, s.nodes, "")
}

// UpdateNodes atomically replaces the list of nodes with the result of modify, which may be called several times.
// It calls ApplyRequest, and revokes the keys of the nodes that the result lacks.
func (s *NodeStore) UpdateNodes(ctx context.Context, modify func([]Node) ([]Node, error)) error {
	return s.ReplaceNode(ctx, "", modify)
}

// ReplaceNode is UpdateNodes, and also revokes the earlier keys of the node replacedName if modify raises its key number.
func (s *NodeStore) ReplaceNode(ctx context.Context, replacedName string, modify func([]Node) ([]Node, error)) error {
	_, err := kv.ApplyRequest(ctx, s.db, func(transaction *kv.Transaction) (protocol.Empty, error) {
		transaction.IgnoresRestore = true // An unfinished restore must not keep a node from starting.
		return protocol.Empty{}, s.prepareNodeUpdate(ctx, transaction, replacedName, modify)
	})
	return err
}

// listNodesForUpdate makes transaction conflict with every change of the nodes or of their former keys. If it makes one
// itself, it must include countChange.
func (s *NodeStore) listNodesForUpdate(ctx context.Context, transaction *kv.Transaction) (nodes []Node, countChange kv.Operation, err error) {
	const changeCountKey = "node-changes"
	changeCount, countErr := kv.GetForUpdate(ctx, transaction, s.store.Counters.counters, changeCountKey)
	nodes, err = s.ListNodes(ctx)
	return nodes, s.store.Counters.counters.Put(changeCountKey, changeCount.Value+1), errors.Join(countErr, err)
}

func (s *NodeStore) prepareNodeUpdate(ctx context.Context, transaction *kv.Transaction, replacedName string, modify func([]Node) ([]Node, error)) error {
	previous, countChange, err := s.listNodesForUpdate(ctx, transaction)
	if err != nil {
		return err
	}
	nodes, err := modify(slices.Clone(previous))
	if err != nil || slices.Equal(previous, nodes) {
		return err
	}
	transaction.Then = []kv.Operation{countChange}
	for _, node := range nodes {
		if !slices.Contains(previous, node) {
			if _, err := kv.GetForUpdate(ctx, transaction, s.nodes, node.Name); err != nil {
				return err
			}
			transaction.Then = append(transaction.Then, s.nodes.Put(node.Name, node))
		}
	}
	for _, node := range previous {
		next, isKept := FindNode(nodes, node.Name)
		if !isKept {
			transaction.Then = append(transaction.Then, s.nodes.Delete(node.Name))
		}
		if !isKept || next.KeyNumber != node.KeyNumber {
			if err := s.prepareFormerKey(ctx, transaction, node, !isKept || node.Name == replacedName); err != nil {
				return err
			}
		}
	}
	return nil
}

// FollowNodes calls apply with the list of nodes, now and after each change, until the store closes.
func (s *NodeStore) FollowNodes(ctx context.Context, apply func(Topology)) error {
	mirror, err := kv.NewMirror(ctx, s.nodes)
	if err != nil {
		return err
	}
	s.db.StartTask(func(ctx context.Context) {
		_ = mirror.WaitUntil(ctx, func() bool { // The only error is that of ctx.
			apply(NewTopology(mirror.List()))
			return false
		})
	})
	return nil
}
