package metadata

// The confirmation of a restore supersedes the keys of the old cluster's machines. Robots and commands refuse those like revoked
// ones, so such a machine releases nothing. The registry still accepts what they have signed, because a robot that was off during
// the restore has no other certificate, list or record.

import (
	"context"
	"slices"
	"strconv"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// exportedKeyNumberKey is the counter with the highest key number of the cluster from which a snapshot was taken.
const exportedKeyNumberKey = "exported-key-number"

// setExportedKeyNumber returns the records of a snapshot with the current value of exportedKeyNumberKey.
func (s *NodeStore) setExportedKeyNumber(ctx context.Context, records []protocol.MetadataRecord) ([]protocol.MetadataRecord, error) {
	nodes, err := s.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	maxNumber, err := s.GetMaxKeyNumber(ctx, nodes)
	if err != nil || maxNumber == protocol.SharedKeyNumber {
		return records, err
	}
	exported := protocol.MetadataRecord{Key: "counters/" + exportedKeyNumberKey, Value: protocol.Marshal(maxNumber)}
	return append(slices.DeleteFunc(records, func(record protocol.MetadataRecord) bool { return record.Key == exported.Key }), exported), nil
}

// supersedeOldKeys covers the numbers below those of the nodes, and the others that the restored cluster had assigned. It spares those with
// which a node runs, or may yet start. It is idempotent.
func (s *NodeStore) supersedeOldKeys(ctx context.Context) error {
	nodes, err := s.ListNodes(ctx)
	if err != nil || len(nodes) == 0 {
		return err
	}
	exported, err := s.store.Counters.counters.Get(ctx, exportedKeyNumberKey)
	if err != nil {
		return err
	}
	lowest := slices.MinFunc(nodes, func(left, right Node) int { return left.KeyNumber - right.KeyNumber })

	for _, key := range s.store.Trust.getAnnouncedTrust().ListNodeKeys() {
		isOld := key.Number < lowest.KeyNumber || key.Number <= int(exported.Value)
		if key.Number == protocol.SharedKeyNumber || !isOld || slices.ContainsFunc(nodes, func(node Node) bool { return node.KeyNumber == key.Number }) {
			continue
		}
		if _, err := s.formerKeys.Update(ctx, strconv.Itoa(key.Number), func(stored formerKey) formerKey {
			if node, isListed := FindNode(nodes, stored.NodeName); isListed && node.KeyNumber < key.Number {
				return stored
			}
			return formerKey{Number: key.Number, IsSuperseded: true}.mergeWith(stored)
		}); err != nil {
			return err
		}
	}
	return nil
}

// listSupersededNumbers returns the numbers of those of keys that no removal has revoked.
func (s *NodeStore) listSupersededNumbers(keys []protocol.NodeKey) (numbers []int) {
	for _, key := range keys {
		if !s.getCachedFormerKey(key.Number).IsRevoked {
			numbers = append(numbers, key.Number)
		}
	}
	return numbers
}

// listRemovedKeys returns those of ListRevokedKeys that are not merely superseded.
func (s *TrustStore) listRemovedKeys() []protocol.NodeKey {
	return slices.DeleteFunc(s.ListRevokedKeys(), func(key protocol.NodeKey) bool { return !s.store.Nodes.getCachedFormerKey(key.Number).IsRevoked })
}

// GetTrustForRobots is GetTrust with the superseded keys. It verifies what robots present to the registry.
func (s *TrustStore) GetTrustForRobots() protocol.Trust {
	return s.getAnnouncedTrust().RetireKeys(s.listRemovedKeys())
}
