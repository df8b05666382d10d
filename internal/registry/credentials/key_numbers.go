package credentials

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// spareKeyCount keys are announced to robots before any node holds them. So adding, moving and restoring nodes usually
	// changes no Trust, and two copies of the secrets cannot announce contradicting changes.
	spareKeyCount = 24
	// skippedKeyCount numbers are left to nodes that were added after a copy of the secrets was made, and may be revoked.
	skippedKeyCount = 4
)

// AssignKeyNumber gives the node a key number that no machine is known to have had, and returns it. If no spare key is left, it
// announces more, which is a change of c.Trust.
func (c *Cluster) AssignKeyNumber(name string) int {
	c.MaxKeyNumber++
	if !c.hasSigningKey(c.MaxKeyNumber) {
		keys := c.Trust.ListNodeKeys()
		previousIndex := len(slices.DeleteFunc(slices.Clone(keys), func(key protocol.NodeKey) bool { return !c.isCurrentKey(key) }))
		c.appendTrust(c.Trust.WithNodeKeys(slices.Insert(keys, previousIndex, c.deriveNodeKeys(listSpareNumbers(c.MaxKeyNumber))...)))
	}

	if c.KeyNumbers == nil {
		c.KeyNumbers = map[string]int{}
	}
	c.KeyNumbers[name] = c.MaxKeyNumber
	return c.MaxKeyNumber
}

// ReplaceNodes gives each of names a new key number, and forgets all other nodes. No number is kept, because the secrets
// do not record which nodes were removed.
func (c *Cluster) ReplaceNodes(names []string) {
	c.MaxKeyNumber, c.KeyNumbers = c.getLastSkippedNumber(), nil
	for _, name := range slices.Sorted(slices.Values(names)) {
		c.AssignKeyNumber(name)
	}
}

// CanReplaceNodes reports whether ReplaceNodes finds spare keys for nodeCount nodes, and so leaves c.Trust unchanged.
func (c *Cluster) CanReplaceNodes(nodeCount int) bool {
	return c.hasSigningKey(c.getLastSkippedNumber() + nodeCount)
}

func (c *Cluster) getLastSkippedNumber() int {
	if c.MaxKeyNumber == 0 {
		return 0
	}
	return c.MaxKeyNumber + skippedKeyCount
}

// RecordClusterNodes replaces KeyNumbers with the nodes of a running cluster. A node keeps a higher number with which it
// has not yet started.
func (c *Cluster) RecordClusterNodes(status protocol.ClusterStatus) {
	numbers := map[string]int{}
	for _, node := range status.Nodes {
		numbers[node.Name] = max(node.KeyNumber, c.KeyNumbers[node.Name])
	}
	c.KeyNumbers = numbers
	c.MaxKeyNumber = slices.Max(append(slices.Collect(maps.Values(numbers)), c.MaxKeyNumber, status.MaxKeyNumber))
}

// ListPendingNumbers returns the entries of KeyNumbers with which the nodes of status have not yet started.
func (c *Cluster) ListPendingNumbers(status protocol.ClusterStatus) protocol.KeyNumbers {
	numbers := protocol.KeyNumbers{}
	for _, node := range status.Nodes {
		if number := c.KeyNumbers[node.Name]; number > node.KeyNumber {
			numbers[node.Name] = number
		}
	}
	return numbers
}

func listSpareNumbers(firstNumber int) []int {
	numbers := make([]int, spareKeyCount)
	for index := range numbers {
		numbers[index] = firstNumber + index
	}
	return numbers
}

// deriveSigningKey returns the key of a number. No key reveals another.
func (c *Cluster) deriveSigningKey(number int) ed25519.PrivateKey {
	if number == protocol.SharedKeyNumber {
		return ed25519.NewKeyFromSeed(c.SigningSeed[:])
	}
	mac := hmac.New(sha256.New, c.SigningSeed[:])
	mac.Write(protocol.Marshal([]any{"wisp.node-key.v1", number}))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

func (c *Cluster) deriveNodeKeys(numbers []int) (keys []protocol.NodeKey) {
	for _, number := range numbers {
		keys = append(keys, protocol.NodeKey{Number: number, Key: c.deriveSigningKey(number).Public().(ed25519.PublicKey)})
	}
	return keys
}

// getSigningKey returns the key with which the node of a number signs. Until the first rotation of a cluster of release 3,
// that is the shared key.
func (c *Cluster) getSigningKey(number int) ed25519.PrivateKey {
	if len(c.Trust.KeyNumbers) == 0 {
		number = protocol.SharedKeyNumber
	}
	return c.deriveSigningKey(number)
}

func (c *Cluster) hasSigningKey(number int) bool {
	return protocol.ContainsKey(c.Trust.ListNodeKeys(), c.getSigningKey(number).Public().(ed25519.PublicKey))
}

// isCurrentKey reports whether key belongs to the latest rotation.
func (c *Cluster) isCurrentKey(key protocol.NodeKey) bool {
	return key.Key.Equal(c.deriveSigningKey(key.Number).Public())
}
