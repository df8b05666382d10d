package metadata

// A removed machine can still sign, but robots may also hold what it signed before a loss of writes. A loss removes only the
// latest writes. So if a node's revocation survives one, so does everything that the node has signed as a member, and that loss
// is no reason to accept its signature. Each loss therefore marks the revocations that it has left.

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// markSurvival takes the counter floor from before a loss of writes that k has survived.
func (k *formerKey) markSurvival(counterFloor uint64) {
	if k.IsRevoked && k.LastCounterFloor == nil {
		k.LastCounterFloor = &counterFloor
	}
}

// markSurvivingRevocations calls markSurvival for the records that were written before endRevision.
func (s *NodeStore) markSurvivingRevocations(ctx context.Context, counterFloor uint64, endRevision int64) error {
	keys, _, err := s.formerKeys.List(ctx, "")
	for _, key := range keys {
		if key.Revision >= endRevision {
			continue
		}
		if _, err := s.formerKeys.Update(ctx, key.Key, func(stored formerKey) formerKey {
			if key.Value.IsRevoked {
				stored.markSurvival(counterFloor)
			}
			return stored
		}); err != nil {
			return err
		}
	}
	return err
}

// MarkSurvivingRevocations prepares the records of a snapshot for its restore. Call it before MergeRevocations.
func MarkSurvivingRevocations(records []protocol.MetadataRecord) {
	counterFloor := kv.FindValue[uint64](records, "counters/"+counterFloorKey)
	for index, record := range records {
		if isFormerKeyRecord(record.Key) {
			records[index] = kv.EditRecord(record, func(key *formerKey) { key.markSurvival(counterFloor) })
		}
	}
}

// ListRevokedKeysWithLostWrites returns those of ListRevokedKeys that may have signed a write which the cluster lost when its
// counter floor rose above counterFloor.
func (s *TrustStore) ListRevokedKeysWithLostWrites(counterFloor uint64) []protocol.NodeKey {
	return slices.DeleteFunc(s.ListRevokedKeys(), func(key protocol.NodeKey) bool {
		lastFloor := s.store.Nodes.getCachedFormerKey(key.Number).LastCounterFloor
		return lastFloor != nil && *lastFloor <= counterFloor
	})
}
