package metadata

// The withdrawals that the registry has lost, and that robots have returned. They change no tag: the operator decides what a
// tag names after a restore. They only keep a robot that missed them from returning to such a version when another one fails.

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	lostWithdrawalTableName = "lost-withdrawals"
	// maxLostWithdrawalCount bounds the record of a tag at 53 KB.
	maxLostWithdrawalCount = 4096
)

// RecoverWithdrawals stores the withdrawals of record, whose signature the caller has verified, unless it is from after
// the latest loss of writes. A record does not tell a withdrawal from its site from one of the whole tag. So those that the
// registry cannot explain count for every site, because a wrong one costs only a fallback.
func (s *TagStore) RecoverWithdrawals(ctx context.Context, record protocol.TagRecord) error {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err != nil || record.Sequence > counterFloor {
		return err
	}
	lost, err := s.selectLostWithdrawals(ctx, record)
	if err != nil || lost == "" {
		return err
	}
	_, err = kv.RetryOnConflict(func() (int64, error) {
		var transaction kv.Transaction
		name := record.Reference().String()
		stored, err := kv.GetForUpdate(ctx, &transaction, s.lostWithdrawals, name)
		merged := stored.Value.AppendMissing(lost).KeepLast(maxLostWithdrawalCount)
		if err != nil || merged == stored.Value {
			return 0, err
		}
		transaction.Then = []kv.Operation{s.lostWithdrawals.Put(name, merged)}
		return s.db.Commit(ctx, transaction)
	})
	return err
}

// selectLostWithdrawals omits the withdrawals of record that the registry still has, and that may apply only to its site.
func (s *TagStore) selectLostWithdrawals(ctx context.Context, record protocol.TagRecord) (protocol.VersionPrefixes, error) {
	// Lost sequences are never assigned again, so this change has survived, and with it every earlier one.
	entry, err := s.history.Get(ctx, formatHistoryKey(record.Reference(), record.GetEventSequence()))
	if err != nil || (entry.Exists() && (record.Site != "" || entry.Value.Version == record.Version)) {
		return "", err
	}

	lost := record.ListAllWithdrawals()
	event, err := s.GetTag(ctx, record.Reference())
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return lost, nil
	} else if err != nil {
		return "", err
	}
	if pin, isPinned := event.Rollout.FindPin(record.Site); isPinned && pin == record.Version {
		return lost.RemoveVersions(event.SiteRecords.ListWithdrawals(record.Site).Versions), nil
	}
	return lost, nil
}

// HasLostWithdrawal reports whether a robot has returned a withdrawal of version that the registry had lost.
func (s *TagStore) HasLostWithdrawal(ctx context.Context, tag protocol.Reference, version object.Digest) (bool, error) {
	lost, err := s.lostWithdrawals.Get(ctx, tag.String())
	return lost.Value.HasVersion(version), err
}
