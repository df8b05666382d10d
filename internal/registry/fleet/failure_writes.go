package fleet

// The writes of the failureTable. Every node attempts them, and their conditions let one succeed.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	failureCleanupInterval = time.Minute
	// failureBatchSize leaves room in a transaction for the fence of a restore.
	failureBatchSize = 100
)

// storeFailures is repeated after an error.
func (s *Service) storeFailures(ctx context.Context) {
	for _, tag := range s.failures.listTags(s.failures.pending) {
		if err := s.storeTagFailures(ctx, tag); err != nil {
			s.config.Logger.Debug("repeat the write of a tag's failures", "tag", tag, "error", err)
			if protocol.IsRetryable(err) {
				return
			}
		}
	}
}

// storeTagFailures stores or discards each pending failure of reference.
func (s *Service) storeTagFailures(ctx context.Context, reference protocol.Reference) error {
	pending, _ := s.failures.copyFailures(reference)
	if len(pending) == 0 {
		return nil
	}
	ctx, err := s.store.Backups.ExcludeRestore(access.WithPrincipal(ctx, access.Principal{})) // It is not the caller's change, so it is not audited.
	if err != nil {
		return err
	}
	if err := errors.Join(s.store.Tags.SyncTags(ctx), s.store.Robots.SyncRobots(ctx)); err != nil { // The tag is then as late as the reports.
		return err
	}
	event, exists, err := s.store.Tags.GetCachedTag(ctx, reference)
	if err != nil {
		return err
	}
	if exists {
		if err := s.writeFailures(ctx, event, pending); err != nil {
			return err
		}
	}

	s.failures.mutex.Lock()
	defer s.failures.mutex.Unlock()
	for key, record := range pending {
		if s.failures.pending[reference][key] == record {
			deleteFailure(s.failures.pending, reference, key)
		}
	}
	return nil
}

func (s *Service) writeFailures(ctx context.Context, event protocol.TagEvent, pending failuresByKey) error {
	tag, err := s.loadRolloutEvent(ctx, event)
	if err != nil {
		return err
	}
	current := failuresByKey{}
	for _, record := range pending {
		if record, isCurrent := s.classifyFailure(tag, record); isCurrent {
			current[record.formatKey()] = record
		}
	}
	return s.updateFailures(ctx, slices.Sorted(maps.Keys(current)), func(stored kv.Record[failureRecord]) []kv.Operation {
		record, previous := current[stored.Key], stored.Value
		isLater := record.Sequence > previous.Sequence && previous.isSuperseded(tag)
		startsToCount := record.IsOfCandidate && !previous.countsAgainst(tag) && record.Sequence >= previous.Sequence
		if stored.Exists() && !isLater && !startsToCount {
			return nil
		}
		return []kv.Operation{s.failures.table.Put(stored.Key, record)}
	})
}

// updateFailures commits what buildWrites returns for the current record of each of keys. The mirror then has those writes.
func (s *Service) updateFailures(ctx context.Context, keys []string, buildWrites func(kv.Record[failureRecord]) []kv.Operation) error {
	for batch := range slices.Chunk(keys, failureBatchSize) {
		_, err := kv.RetryOnConflict(func() (int64, error) {
			var transaction kv.Transaction
			for _, key := range batch {
				stored := s.failures.mirror.Get(key)
				if writes := buildWrites(stored); len(writes) > 0 {
					transaction.If, transaction.Then = append(transaction.If, s.failures.table.IfUnchanged(stored)), append(transaction.Then, writes...)
				}
			}
			if len(transaction.Then) == 0 {
				return 0, nil
			}
			revision, err := s.store.KV.Commit(ctx, transaction)
			if syncErr := s.failures.mirror.Sync(ctx); syncErr != nil {
				return 0, syncErr
			}
			return revision, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteEndedFailures is repeated, so it ignores errors.
func (s *Service) deleteEndedFailures(ctx context.Context) {
	for _, tag := range s.failures.listTags(s.failures.stored) {
		if err := s.deleteEndedTagFailures(ctx, tag); protocol.IsRetryable(err) {
			return
		}
	}
}

// deleteEndedTagFailures deletes the announced failures of the versions that tag no longer gives to any robot.
func (s *Service) deleteEndedTagFailures(ctx context.Context, tag protocol.Reference) error {
	_, stored := s.failures.copyFailures(tag)
	ended, err := s.selectEndedFailures(ctx, tag, stored)
	if len(ended) == 0 {
		return err
	}
	if ctx, err = s.store.Backups.ExcludeRestore(ctx); err != nil {
		return err
	}
	if err := s.store.Tags.SyncTags(ctx); err != nil {
		return err
	}
	if ended, err = s.selectEndedFailures(ctx, tag, stored); err != nil {
		return err
	}
	return s.updateFailures(ctx, ended, func(current kv.Record[failureRecord]) []kv.Operation {
		if current.Value != stored[current.Key] {
			return nil
		}
		return []kv.Operation{s.failures.table.Delete(current.Key)}
	})
}

func (s *Service) selectEndedFailures(ctx context.Context, tag protocol.Reference, stored failuresByKey) (keys []string, err error) {
	event, exists, err := s.store.Tags.GetCachedTag(ctx, tag)
	hasEvents, formatErr := s.store.Format.HasRelease4Format(ctx)
	if err := errors.Join(err, formatErr); err != nil {
		return nil, err
	}
	isInUse := map[object.Digest]bool{event.Version: true}
	for _, version := range event.Rollout.ListVersions() {
		isInUse[version] = true
	}
	for key, record := range stored {
		if !exists || (!isInUse[record.Version] && (record.IsAnnounced || !hasEvents)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys, nil
}
