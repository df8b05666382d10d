package metadata

// The withdrawals that the registry has lost, and that robots have returned. They change no tag: the operator decides what a
// tag names after a restore. They only keep a robot that missed them from returning to such a version when another one fails.

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	lostWithdrawalTableName = "lost-withdrawals"
	// maxLostWithdrawalCount bounds the record of a tag at 53 KB.
	maxLostWithdrawalCount = 4096
)

// RecoverWithdrawals stores the withdrawals of record, whose signature the caller has verified, unless it is from after
// the latest loss of writes. They count for every site, because a wrong one costs only a fallback.
func (s *TagStore) RecoverWithdrawals(ctx context.Context, record protocol.TagRecord) error {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err != nil || record.Sequence > counterFloor {
		return err
	}
	_, err = kv.RetryOnConflict(func() (int64, error) {
		var transaction kv.Transaction
		name := record.Reference().String()
		stored, err := kv.GetForUpdate(ctx, &transaction, s.lostWithdrawals, name)
		merged := stored.Value.AppendMissing(record.ListAllWithdrawals()).KeepLast(maxLostWithdrawalCount)
		if err != nil || merged == stored.Value {
			return 0, err
		}
		transaction.Then = []kv.Operation{s.lostWithdrawals.Put(name, merged)}
		return s.db.Commit(ctx, transaction)
	})
	return err
}
