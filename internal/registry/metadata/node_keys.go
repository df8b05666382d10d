package metadata

import (
	"context"
	"slices"
	"strconv"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// formerKeyTableName is keyed by key number. Backups include it.
const formerKeyTableName = "former-node-keys"

// formerKey is a key number that a node has had. A node that starts with a new directory may still have the previous one on its
// disk, so the number is revoked with that node, and no earlier. IsRevoked is never cleared.
type formerKey struct {
	Number int `cbor:"1,keyasint"`
	// NodeName is empty if only a robot has reported the revocation.
	NodeName  string `cbor:"2,keyasint,omitempty"`
	IsRevoked bool   `cbor:"3,keyasint,omitempty"`
}

func (s *NodeStore) openFormerKeyMirror(ctx context.Context) (err error) {
	if s.formerKeyMirror, err = kv.NewMirror(ctx, s.formerKeys); err == nil {
		s.formerKeyMirror.Observe(func(kv.Record[formerKey]) { s.store.Robots.identities.trustChanged.Broadcast() })
	}
	return err
}

// prepareFormerKey adds to transaction that node gives up its key number. With isRevoked, it revokes all numbers of the node.
func (s *NodeStore) prepareFormerKey(ctx context.Context, transaction *kv.Transaction, node Node, isRevoked bool) error {
	if node.KeyNumber == protocol.SharedKeyNumber {
		return nil
	}
	current, err := kv.GetForUpdate(ctx, transaction, s.formerKeys, strconv.Itoa(node.KeyNumber))
	if err != nil {
		return err
	}
	key := formerKey{Number: node.KeyNumber, NodeName: node.Name, IsRevoked: isRevoked || current.Value.IsRevoked}
	transaction.Then = append(transaction.Then, s.formerKeys.Put(current.Key, key))
	if !isRevoked {
		return nil
	}

	earlierKeys, _, err := s.formerKeys.List(ctx, "") // Only a change of the nodes adds one that is not revoked.
	for _, earlier := range earlierKeys {
		if earlier.Value.NodeName == node.Name && !earlier.Value.IsRevoked && earlier.Key != current.Key {
			earlier.Value.IsRevoked = true
			transaction.Then = append(transaction.Then, s.formerKeys.Put(earlier.Key, earlier.Value))
		}
	}
	return err
}

// GetMaxKeyNumber returns the highest key number of nodes and of all former nodes.
func (s *NodeStore) GetMaxKeyNumber(ctx context.Context, nodes []Node) (maxNumber int, err error) {
	formerKeys, err := kv.ListValues(ctx, s.formerKeys, "")
	for _, key := range formerKeys {
		maxNumber = max(maxNumber, key.Number)
	}
	for _, node := range nodes {
		maxNumber = max(maxNumber, node.KeyNumber)
	}
	return maxNumber, err
}

// SyncRevokedKeys makes this node's view of the revoked key numbers include every revocation that completed before the call.
func (s *NodeStore) SyncRevokedKeys(ctx context.Context) error { return s.formerKeyMirror.Sync(ctx) }

// listRevokedNumbers returns this node's possibly stale view. revision rises with each revocation.
func (s *NodeStore) listRevokedNumbers() (numbers []int, revision int64) {
	for _, record := range s.formerKeyMirror.List() {
		if record.Value.IsRevoked {
			numbers, revision = append(numbers, record.Value.Number), max(revision, record.Revision)
		}
	}
	return numbers, revision
}

// FollowRevokedNumbers calls apply with the revoked key numbers, now and after each change, until the store closes.
func (s *NodeStore) FollowRevokedNumbers(apply func([]int)) {
	s.db.StartTask(func(ctx context.Context) {
		_ = s.formerKeyMirror.WaitUntil(ctx, func() bool { // The only error is that of ctx.
			numbers, _ := s.listRevokedNumbers()
			apply(numbers)
			return false
		})
	})
}

// recoverRevokedKeys repeats the revocations of a verified list from before a loss of writes.
func (s *NodeStore) recoverRevokedKeys(ctx context.Context, list protocol.RevocationList) error {
	for _, key := range s.store.Trust.getAnnouncedTrust().ListNodeKeys() {
		if key.Number == protocol.SharedKeyNumber || !protocol.ContainsKey(list.NodeKeys, key.Key) {
			continue
		}
		_, err := s.formerKeys.Update(ctx, strconv.Itoa(key.Number), func(stored formerKey) formerKey {
			stored.Number, stored.IsRevoked = key.Number, true
			return stored
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeKeyRevocations is the part of MergeRevocations for the keys of nodes.
func mergeKeyRevocations(restored, other []protocol.MetadataRecord) []protocol.MetadataRecord {
	for _, key := range kv.DecodeRecords[formerKey](other, formerKeyTableName) {
		if !key.Value.IsRevoked {
			continue
		}
		revoked := protocol.MetadataRecord{Key: formerKeyTableName + "/" + strconv.Itoa(key.Value.Number), Value: protocol.Marshal(key.Value)}
		restored = append(slices.DeleteFunc(restored, func(record protocol.MetadataRecord) bool { return record.Key == revoked.Key }), revoked)
	}
	return restored
}
