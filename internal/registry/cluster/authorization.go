package cluster

// Which machines are nodes of the cluster. A certificate states a name and a key number (see protocol.NodeKey). Several machines
// can have had one name, and only that with the highest number is the node. The stored state decides, so no quorum is needed.

import (
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// AuthorizeNode refuses the certificate of a machine that was removed from the cluster or replaced.
func (m *Member) AuthorizeNode(name string, keyNumber int) error {
	return m.authorizeForInstance(m.instance.Load(), name, keyNumber)
}

// authorizeForInstance is AuthorizeNode for an instance that may not be stored yet, or nil.
func (m *Member) authorizeForInstance(instance *etcdInstance, name string, keyNumber int) error {
	state := m.publishedState.Load()
	listed, isListed := metadata.FindNode(state.Nodes, name)
	isRevoked := slices.Contains(state.RevokedKeyNumbers, keyNumber)

	// A restore can leave a listed node with a revoked number. That node keeps its vote, so that the operator can replace it.
	hasOtherRevokedKey := isRevoked && isListed && keyNumber != listed.KeyNumber
	if minNumber := m.GetMinKeyNumber(name); keyNumber < minNumber || hasOtherRevokedKey {
		return metadata.NewReplacedNodeError(name, minNumber, keyNumber)
	}

	// A removed node is accepted while it is a Raft member, running or in the log from which this one recovers: its eviction
	// needs its vote, and a recovery its report.
	loggedNames := m.loggedNames.Load()
	if isLogged := loggedNames != nil && slices.Contains(*loggedNames, name); isLogged || instance.hasMember(name) || isListed {
		return nil
	}
	// Without a quorum, the list may lack a node that was added, so only those whose removal this one has seen are refused.
	if isRevoked || slices.Contains(state.RemovedNames, name) || instance.isServing() {
		return metadata.NewUnknownNodeError(name)
	}
	return nil
}

// GetMinKeyNumber returns the highest key number that a node of the given name is known to have had.
func (m *Member) GetMinKeyNumber(name string) int {
	if name == m.config.Self.Name {
		return m.config.Self.KeyNumber
	}
	state := m.publishedState.Load()
	listed, _ := metadata.FindNode(state.Nodes, name)
	return max(listed.KeyNumber, state.MinKeyNumbers[name])
}

// addRevokedKeyNumbers needs m.mutex. The caller saves the state if isChanged.
func (m *Member) addRevokedKeyNumbers(numbers []int) (isChanged bool) {
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.stored.RevokedKeyNumbers, numbers))))
	isChanged = len(merged) > len(m.stored.RevokedKeyNumbers)
	m.stored.RevokedKeyNumbers = merged
	return isChanged
}

// raiseMinKeyNumbers takes a list from this member's own metadata. It needs m.mutex.
func (m *Member) raiseMinKeyNumbers(nodes []metadata.Node) {
	numbers := map[string]int{}
	maps.Copy(numbers, m.stored.MinKeyNumbers)
	for _, node := range nodes {
		if node.KeyNumber > numbers[node.Name] {
			numbers[node.Name] = node.KeyNumber
		}
	}
	if !maps.Equal(numbers, m.stored.MinKeyNumbers) {
		m.stored.MinKeyNumbers = numbers
		m.saveState()
	}
}
