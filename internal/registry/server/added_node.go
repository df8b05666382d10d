package server

import (
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// WriteAddedNode writes the directory of a node that is to join the cluster of status, and returns the request that adds it.
// A repetition keeps the node's key number.
func (d ClusterDirectory) WriteAddedNode(status protocol.ClusterStatus, added NodeAddress) (protocol.AddNodeRequest, error) {
	request := protocol.AddNodeRequest{Name: added.Name, Address: added.Address, RaftAddress: added.RaftAddress, Zone: added.Zone, Role: added.Role}
	secrets, err := d.readCurrentSecrets(status)
	if err != nil {
		return request, err
	}
	nodes := listAddresses(status)
	if !slices.Contains(nodes, added) {
		nodes = append(nodes, added)
		secrets.Keys.AssignKeyNumber(added.Name)
	}
	request.KeyNumber, request.TrustChain = secrets.Keys.KeyNumbers[added.Name], secrets.getUndeliveredChain(status)
	return request, d.writeOneNode(secrets, status, nodes, added)
}

// WriteReplacedNode writes a node's directory with a new key number, and returns the request that revokes the previous one.
func (d ClusterDirectory) WriteReplacedNode(status protocol.ClusterStatus, name string) (protocol.ReplaceNodeRequest, error) {
	request := protocol.ReplaceNodeRequest{Name: name}
	secrets, err := d.readCurrentSecrets(status)
	if err != nil {
		return request, err
	}
	nodes := listAddresses(status)
	index := slices.IndexFunc(nodes, func(node NodeAddress) bool { return node.Name == name })
	if index < 0 {
		return request, fmt.Errorf("node %q not found", name)
	}
	request.PendingKeyNumbers = secrets.Keys.ListPendingNumbers(status)
	request.KeyNumber = secrets.Keys.AssignKeyNumber(name)
	request.TrustChain = secrets.getUndeliveredChain(status)
	return request, d.writeOneNode(secrets, status, nodes, nodes[index])
}

// getUndeliveredChain returns nil if every node of status has all key changes.
func (s clusterSecrets) getUndeliveredChain(status protocol.ClusterStatus) protocol.TrustChain {
	if !slices.ContainsFunc(status.ListCoreNodes(), func(node protocol.NodeStatus) bool { return node.TrustNumber < len(s.Keys.Chain) }) {
		return nil
	}
	return s.Keys.Chain
}

func (d ClusterDirectory) writeOneNode(secrets clusterSecrets, status protocol.ClusterStatus, nodes []NodeAddress, node NodeAddress) error {
	if err := validateNodes(nodes); err != nil {
		return err
	}
	if len(secrets.Keys.Chain) > secrets.storedChainLength { // AssignKeyNumber has announced further spare keys.
		if err := d.checkKeyChange(secrets, status); err != nil {
			return err
		}
	}
	if err := d.writeSecrets(secrets); err != nil {
		return err
	}
	return d.writeNode(secrets, nodes, node)
}
