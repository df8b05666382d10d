package metadata

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// returnedListTableName is keyed by the digest of a robot's key. Backups include it.
const returnedListTableName = "returned-lists"

// RobotReturn describes a robot's first contact after the latest loss of writes of which it knows. It is zero if there was none.
type RobotReturn struct {
	// CounterFloor is that of the loss. The robot holds no revocation that the cluster has lost below it.
	CounterFloor uint64 `cbor:"1,keyasint"`
	// PreviousFloor is the CounterFloor that this contact has replaced.
	PreviousFloor uint64 `cbor:"2,keyasint,omitempty"`
	// RecordIDs are the protocol.RenewalRequest.HeldRecordIDs of that contact.
	RecordIDs []protocol.RecordID `cbor:"3,keyasint,omitempty"`
}

func (s *RobotStore) getReturnedListTable() *kv.Table[RobotReturn] {
	return kv.NewTable[RobotReturn](s.db, returnedListTableName)
}

// GetRobotReturn returns the record of the robot with publicKey.
func (s *RobotStore) GetRobotReturn(ctx context.Context, publicKey []byte) (RobotReturn, error) {
	record, err := s.getReturnedListTable().Get(ctx, object.ComputeDigest(publicKey).Hex())
	return record.Value, err
}

// RecordRobotReturn has no effect unless this is the first contact of the robot with publicKey at counterFloor.
func (s *RobotStore) RecordRobotReturn(ctx context.Context, publicKey []byte, counterFloor uint64, recordIDs []protocol.RecordID) error {
	_, err := s.getReturnedListTable().Update(ctx, object.ComputeDigest(publicKey).Hex(), func(previous RobotReturn) RobotReturn {
		if previous.CounterFloor >= counterFloor {
			return previous
		}
		return RobotReturn{CounterFloor: counterFloor, PreviousFloor: previous.CounterFloor, RecordIDs: recordIDs}
	})
	return err
}

// prepareReturnedLists adds the record of a new key, which holds nothing that the cluster has lost so far. A robot whose
// enrollment was lost has a record already.
func (s *RobotStore) prepareReturnedLists(ctx context.Context, e *enrollment) error {
	if e.previous.Exists() {
		return nil
	}
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err != nil || counterFloor == 0 {
		return err
	}
	stored, err := s.GetRobotReturn(ctx, e.robot.PublicKey)
	if stored.CounterFloor < counterFloor {
		e.transaction.Then = append(e.transaction.Then, s.getReturnedListTable().Put(object.ComputeDigest(e.robot.PublicKey).Hex(), RobotReturn{CounterFloor: counterFloor}))
	}
	return err
}
