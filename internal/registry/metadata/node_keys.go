package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// formerKeyTableName is keyed by key number. Backups include it.
const formerKeyTableName = "former-node-keys"

// formerKey is the key number of a directory that was written for a node, other than the one with which it runs: an earlier
// one, or one with which it has yet to start. Either may be on its disk, so the number is revoked with that node, and no
// earlier. No record is deleted, and IsRevoked is never cleared.
type formerKey struct {
	// Number is a result of protocol.ComputeCertificateNumber.
	Number int `cbor:"1,keyasint"`
	// NodeName is empty if only a robot has reported the revocation.
	NodeName  string `cbor:"2,keyasint,omitempty"`
	IsRevoked bool   `cbor:"3,keyasint,omitempty"`
	// LastCounterFloor is nil until the revocation has survived a loss of writes. It is then the floor from before that loss.
	LastCounterFloor *uint64 `cbor:"4,keyasint,omitempty"`
}

func (s *NodeStore) openFormerKeyMirror(ctx context.Context) (err error) {
	if s.formerKeyMirror, err = kv.NewMirror(ctx, s.formerKeys); err == nil {
		s.formerKeyMirror.Observe(func(kv.Record[formerKey]) { s.store.Robots.identities.trustChanged.Broadcast() })
	}
	return err
}

// mergeWith returns k with the facts of stored, which has the same number or is zero.
func (k formerKey) mergeWith(stored formerKey) formerKey {
	return formerKey{
		Number: k.Number, NodeName: cmp.Or(k.NodeName, stored.NodeName), IsRevoked: k.IsRevoked || stored.IsRevoked,
		LastCounterFloor: cmp.Or(k.LastCounterFloor, stored.LastCounterFloor),
	}
}

func (s *NodeStore) getCachedFormerKey(number int) formerKey {
	return s.formerKeyMirror.Get(strconv.Itoa(number)).Value
}

// prepareFormerKey adds to transaction that node gives up its key number. With isRevoked, it revokes all numbers of the node.
func (s *NodeStore) prepareFormerKey(ctx context.Context, transaction *kv.Transaction, node Node, isRevoked bool) error {
	key := formerKey{Number: protocol.ComputeCertificateNumber(node.Name, node.KeyNumber), NodeName: node.Name, IsRevoked: isRevoked}
	current, err := kv.GetForUpdate(ctx, transaction, s.formerKeys, strconv.Itoa(key.Number))
	if err != nil {
		return err
	}
	transaction.Then = append(transaction.Then, s.formerKeys.Put(current.Key, key.mergeWith(current.Value)))
	if !isRevoked {
		return nil
	}

	otherKeys, _, err := s.formerKeys.List(ctx, "")
	for _, other := range otherKeys {
		if other.Value.NodeName == node.Name && !other.Value.IsRevoked && other.Value.Number != key.Number {
			other.Value.IsRevoked = true
			transaction.Then = append(transaction.Then, s.formerKeys.Put(other.Key, other.Value))
		}
	}
	return err
}

// RecordKeyNumbers implements protocol.RecordKeyNumbers. It revokes a new number at once if its node has been removed, or
// has a higher one.
func (s *NodeStore) RecordKeyNumbers(ctx context.Context, numbers protocol.KeyNumbers) error {
	if len(numbers) == 0 {
		return nil
	}
	_, err := kv.RetryOnConflict(func() (int64, error) {
		transaction := kv.Transaction{IgnoresRestore: true}
		nodes, countChange, err := s.listNodesForUpdate(ctx, &transaction)
		if err != nil {
			return 0, err
		}
		for name, number := range numbers {
			if number <= protocol.SharedKeyNumber || slices.ContainsFunc(nodes, func(node Node) bool { return node.KeyNumber == number }) {
				continue
			}
			stored, err := kv.GetForUpdate(ctx, &transaction, s.formerKeys, strconv.Itoa(number))
			if err != nil {
				return 0, err
			}
			if node, isListed := FindNode(nodes, name); !stored.Exists() {
				key := formerKey{Number: number, NodeName: name, IsRevoked: !isListed || node.KeyNumber > number}
				transaction.Then = append(transaction.Then, s.formerKeys.Put(stored.Key, key))
			}
		}
		if len(transaction.Then) == 0 {
			return 0, nil
		}
		transaction.Then = append(transaction.Then, countChange)
		return s.db.Commit(ctx, transaction)
	})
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

// ListKeyNumbers returns the numbers of all directories that were written for the node name, as protocol.ComputeCertificateNumber does.
func (s *NodeStore) ListKeyNumbers(ctx context.Context, name string) (numbers []int, err error) {
	node, nodeErr := s.nodes.Get(ctx, name)
	if node.Exists() {
		numbers = append(numbers, protocol.ComputeCertificateNumber(name, node.Value.KeyNumber))
	}
	formerKeys, err := kv.ListValues(ctx, s.formerKeys, "")
	for _, key := range formerKeys {
		if key.NodeName == name {
			numbers = append(numbers, key.Number)
		}
	}
	return numbers, errors.Join(nodeErr, err)
}

// SyncRevokedKeys makes this node's view of the revoked key numbers include every revocation that completed before the call.
func (s *NodeStore) SyncRevokedKeys(ctx context.Context) error { return s.formerKeyMirror.Sync(ctx) }

// ListRevokedNumbers returns this node's possibly stale view of the revoked key numbers.
func (s *NodeStore) ListRevokedNumbers() []int {
	numbers, _ := s.listRevokedNumbers()
	return numbers
}

// listRevokedNumbers returns this node's possibly stale view. revision rises with each revocation.
func (s *NodeStore) listRevokedNumbers() (numbers []int, revision int64) {
	for _, record := range s.formerKeyMirror.List() {
		if record.Value.IsRevoked {
			numbers, revision = append(numbers, record.Value.Number), max(revision, record.Revision)
		}
	}
	return numbers, revision
}

// mirrorAlignmentTimeout bounds the wait of one mirror for another, whose watch may have failed.
const mirrorAlignmentTimeout = 250 * time.Millisecond

// FollowMembership calls apply with the nodes and the revoked key numbers, now and after each change, until the store closes.
// A removal changes both in one transaction, and normally causes one call.
func (s *NodeStore) FollowMembership(ctx context.Context, apply func(nodes Topology, revokedNumbers []int)) error {
	mirror, err := kv.NewMirror(ctx, s.nodes)
	if err != nil {
		return err
	}
	s.db.StartTask(func(ctx context.Context) {
		for ctx.Err() == nil {
			nodesChanged, keysChanged := mirror.Changed(), s.formerKeyMirror.Changed()
			revision := max(mirror.Revision(), s.formerKeyMirror.Revision())
			alignment, cancel := context.WithTimeout(ctx, mirrorAlignmentTimeout)
			_ = errors.Join(mirror.WaitForRevision(alignment, revision), s.formerKeyMirror.WaitForRevision(alignment, revision)) // The late mirror causes another call.
			cancel()

			numbers, _ := s.listRevokedNumbers()
			apply(NewTopology(mirror.List()), numbers)
			select {
			case <-nodesChanged:
			case <-keysChanged:
			case <-ctx.Done():
			}
		}
	})
	return nil
}

// recoverRevokedKeys repeats the revocations of a verified list from before a loss of writes.
func (s *NodeStore) recoverRevokedKeys(ctx context.Context, list protocol.RevocationList) error {
	var numbers []int
	trust := s.store.Trust.getAnnouncedTrust()
	if trust.HasSharedKey() && len(list.CertificateNumbers) > 0 {
		// Any former node can sign the list, and must not revoke the numbers that the rotation will assign.
		nodes, nodesErr := s.ListNodes(ctx)
		maxNumber, err := s.GetMaxKeyNumber(ctx, nodes)
		if err := errors.Join(nodesErr, err); err != nil {
			return err
		}
		numbers = slices.DeleteFunc(slices.Clone(list.CertificateNumbers), func(number int) bool { return number > maxNumber })
	}
	for _, key := range trust.ListNodeKeys() {
		if protocol.ContainsKey(list.NodeKeys, key.Key) {
			numbers = append(numbers, key.Number)
		}
	}

	for _, number := range numbers {
		if number == protocol.SharedKeyNumber {
			continue
		}
		if _, err := s.formerKeys.Update(ctx, strconv.Itoa(number), formerKey{Number: number, IsRevoked: true}.mergeWith); err != nil {
			return err
		}
	}
	return nil
}

func isFormerKeyRecord(key string) bool { return strings.HasPrefix(key, formerKeyTableName+"/") }

// restoreFormerKeys merges those of records into the stored ones, because nodes change also during a restore.
func (s *NodeStore) restoreFormerKeys(ctx context.Context, records []protocol.MetadataRecord) error {
	for _, key := range kv.DecodeRecords[formerKey](records, formerKeyTableName) {
		if _, err := s.formerKeys.Update(ctx, key.Key, func(stored formerKey) formerKey {
			stored.Number, stored.LastCounterFloor = key.Value.Number, nil // An unfinished restore may have been of a later snapshot.
			return stored.mergeWith(key.Value)
		}); err != nil {
			return err
		}
	}
	return nil
}

// mergeKeyRevocations is the part of MergeRevocations for the keys of nodes.
func mergeKeyRevocations(restored, other []protocol.MetadataRecord) []protocol.MetadataRecord {
	for _, key := range kv.DecodeRecords[formerKey](other, formerKeyTableName) {
		recordKey := formerKeyTableName + "/" + strconv.Itoa(key.Value.Number)
		if !key.Value.IsRevoked || kv.FindValue[formerKey](restored, recordKey).IsRevoked {
			continue
		}
		key.Value.LastCounterFloor = nil // The restore loses the node's last writes.
		revoked := protocol.MetadataRecord{Key: recordKey, Value: protocol.Marshal(key.Value)}
		restored = append(slices.DeleteFunc(restored, func(record protocol.MetadataRecord) bool { return record.Key == revoked.Key }), revoked)
	}
	return restored
}
