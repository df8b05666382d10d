package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// returnedListTableName has, by the digest of a robot's key, the counter floor at which that robot last returned its revocation lists.
const returnedListTableName = "returned-lists"

func (s *RobotStore) getReturnedListTable() *kv.Table[uint64] {
	return kv.NewTable[uint64](s.db, returnedListTableName)
}

// HasReturnedLists reports whether RecordReturnedLists has been called for publicKey since the cluster reached counterFloor.
func (s *RobotStore) HasReturnedLists(ctx context.Context, publicKey []byte, counterFloor uint64) (bool, error) {
	record, err := s.getReturnedListTable().Get(ctx, object.ComputeDigest(publicKey).Hex())
	return record.Value >= counterFloor, err
}

// RecordReturnedLists records that the robot with publicKey holds no revocation that the cluster has lost below counterFloor.
func (s *RobotStore) RecordReturnedLists(ctx context.Context, publicKey []byte, counterFloor uint64) error {
	_, err := s.getReturnedListTable().Update(ctx, object.ComputeDigest(publicKey).Hex(), func(previous uint64) uint64 { return max(previous, counterFloor) })
	return err
}

// prepareReturnedLists adds the write of RecordReturnedLists for a new key, which holds nothing that the cluster has lost so far.
func (s *RobotStore) prepareReturnedLists(ctx context.Context, e *enrollment) error {
	if e.previous.Exists() {
		return nil
	}
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if counterFloor > 0 {
		e.transaction.Then = append(e.transaction.Then, s.getReturnedListTable().Put(object.ComputeDigest(e.robot.PublicKey).Hex(), counterFloor))
	}
	return err
}
