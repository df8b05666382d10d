package server

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// Loopback ports lie below Linux's ephemeral range, so no outgoing connection takes the port of a stopped node.
const (
	firstLoopbackPort = 12_000
	loopbackPortCount = 20_000
)

// LoopbackHostName is the extra host of the certificates of nodes on loopback.
const LoopbackHostName = "localhost"

// InitializeOnLoopback is Initialize for the nodes of FindLoopbackNodes.
func (d ClusterDirectory) InitializeOnLoopback(nodeCount int) error {
	nodes, err := FindLoopbackNodes(nodeCount)
	if err != nil {
		return err
	}
	return d.Initialize(nodes, []string{LoopbackHostName})
}

// AssignZonesInTurn gives nodes the zones zone1 to zoneN, for N = zoneCount, and then starts again with zone1.
func AssignZonesInTurn(nodes []NodeAddress, zoneCount int) error {
	if zoneCount < metadata.MinZoneCount || zoneCount > len(nodes) {
		return fmt.Errorf("invalid zone count %d: expected at least %d, and at most the node count %d", zoneCount, metadata.MinZoneCount, len(nodes))
	}
	for index := range nodes {
		nodes[index].Zone = "zone" + strconv.Itoa(index%zoneCount+1)
	}
	return validateNewCluster(nodes)
}

// FindLoopbackNodes returns nodes named node1, node2 and so on, with free ports of 127.0.0.1.
func FindLoopbackNodes(nodeCount int) ([]NodeAddress, error) {
	if err := ValidateNodeCount(nodeCount); err != nil {
		return nil, err
	}
	addresses, err := FindFreeAddresses(2 * nodeCount)
	if err != nil {
		return nil, err
	}
	nodes := make([]NodeAddress, nodeCount)
	for index := range nodes {
		nodes[index] = NodeAddress{Name: "node" + strconv.Itoa(index+1), Address: addresses[2*index], RaftAddress: addresses[2*index+1]}
	}
	return nodes, nil
}

// FindLoopbackEdges returns edges named edge1, edge2 and so on, with free ports of 127.0.0.1. They take the zones of nodes in turn.
func FindLoopbackEdges(edgeCount int, nodes []NodeAddress) (edges []NodeAddress, err error) {
	if err := ValidateEdgeCount(edgeCount); err != nil || edgeCount == 0 {
		return nil, err
	}
	addresses, err := FindFreeAddresses(edgeCount)
	zones := slices.Sorted(maps.Keys(toTopology(nodes).GroupByFailureDomain()))
	for index, address := range addresses {
		edges = append(edges, NodeAddress{Name: "edge" + strconv.Itoa(index+1), Address: address, Role: protocol.RoleEdge})
		if toTopology(nodes).HasZones() {
			edges[index].Zone = zones[index%len(zones)]
		}
	}
	return edges, err
}

// ListLoopbackNodes returns the nodes of a directory that was initialized with FindLoopbackNodes.
func (d ClusterDirectory) ListLoopbackNodes() ([]NodeAddress, error) {
	config, err := LoadConfig(d.ConfigPath("node1"))
	return config.Nodes, err
}

// reservations keeps the listeners of reserveAddress open until the process exits.
var reservations sync.Map

// reserveAddress claims address among all Wisp processes by binding an abstract socket that is named after it.
// A node's ports are unbound while it starts or is stopped, so a test for a listener alone is not enough.
func reserveAddress(address string) bool {
	listener, err := net.Listen("unix", "@wisp/"+address)
	if err == nil {
		reservations.Store(address, listener)
	}
	return err == nil
}

// FindFreeAddresses returns distinct loopback addresses on which nothing listens, and that no other call in a
// running process has returned.
func FindFreeAddresses(addressCount int) ([]string, error) {
	var addresses []string
	for _, offset := range rand.Perm(loopbackPortCount) {
		address := fmt.Sprintf("127.0.0.1:%d", firstLoopbackPort+offset)
		if reserveAddress(address) && canListen(address) {
			addresses = append(addresses, address)
		}
		if len(addresses) == addressCount {
			return addresses, nil
		}
	}
	return nil, errors.New("no free TCP port on 127.0.0.1")
}

// canListen excludes forks, because a child would keep the listener's port bound until its exec.
func canListen(address string) bool {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
