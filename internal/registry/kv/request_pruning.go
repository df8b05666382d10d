package kv

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// prunedRequestTimeKey holds the latest time in a pruned request ID.
	prunedRequestTimeKey   = "pruned-request-time"
	requestRetention       = 30 * 24 * time.Hour
	retainedRequestCount   = 10_000
	requestPruningInterval = time.Hour
)

// StartRequestPruning periodically prunes the records of old requests, until the store closes.
func (s *Store) StartRequestPruning() {
	s.background.Go(func() {
		for notify.Sleep(s.lifetime, requestPruningInterval) == nil {
			if err := s.PruneRequests(s.lifetime, time.Now(), retainedRequestCount); err != nil {
				s.logger.Warn("prune request records", "error", err)
			}
		}
	})
}

// PruneRequests deletes the records of requests from requestRetention before now, except the newest retainedCount of each kind of ID.
func (s *Store) PruneRequests(ctx context.Context, now time.Time, retainedCount int) error {
	return errors.Join(s.pruneTimedRequests(ctx, now, retainedCount), s.pruneKeyedRequests(ctx, now, retainedCount))
}

// pruneKeyedRequests cannot make the IDs invalid, because they state no time. A client that repeats one later gets a new write.
func (s *Store) pruneKeyedRequests(ctx context.Context, now time.Time, retainedCount int) error {
	records, _, err := s.requests.List(ctx, protocol.KeyedRequestIDPrefix)
	if err != nil || len(records) <= retainedCount {
		return err
	}
	slices.SortFunc(records, func(a, b Record[requestOutcome]) int { return cmp.Compare(a.Revision, b.Revision) })

	// As for timed IDs, the clock of the last write must confirm this node's.
	cutoff := min(now.Unix(), records[len(records)-1].Value.UnixTime) - int64(requestRetention/time.Second)
	return s.deleteRequests(ctx, slices.DeleteFunc(records[:len(records)-retainedCount], func(record Record[requestOutcome]) bool { return record.Value.UnixTime >= cutoff }))
}

// pruneTimedRequests makes the IDs invalid, so no delay and no wrong clock lets a request apply twice.
func (s *Store) pruneTimedRequests(ctx context.Context, now time.Time, retainedCount int) error {
	// Key order is time order.
	records, _, err := s.requests.List(ctx, protocol.TimedRequestIDPrefix)
	if len(records) == 0 {
		return err
	}

	// The last client's clock must confirm this node's. Otherwise one clock that is ahead could get current requests refused.
	last := slices.MaxFunc(records, func(a, b Record[requestOutcome]) int { return cmp.Compare(a.Revision, b.Revision) })
	cutoff := min(now.Unix(), int64(protocol.GetRequestTime(last.Key))) - int64(requestRetention/time.Second)
	records = slices.DeleteFunc(records[:max(0, len(records)-retainedCount)], func(record Record[requestOutcome]) bool {
		unixTime := protocol.GetRequestTime(record.Key)
		return unixTime == 0 || int64(unixTime) >= cutoff
	})
	if len(records) == 0 {
		return nil
	}

	latestTime := protocol.GetRequestTime(records[len(records)-1].Key)
	if _, err := s.counters.Update(ctx, prunedRequestTimeKey, func(previous uint64) uint64 { return max(previous, latestTime) }); err != nil {
		return err
	}
	return s.deleteRequests(ctx, records)
}

func (s *Store) deleteRequests(ctx context.Context, records []Record[requestOutcome]) error {
	for chunk := range slices.Chunk(records, MaxTransactionSize) {
		var transaction Transaction
		for _, record := range chunk {
			transaction.Then = append(transaction.Then, s.requests.Delete(record.Key))
		}
		if _, err := s.Commit(ctx, transaction); err != nil {
			return err
		}
	}
	return nil
}

// requireUnprunedRequest makes transaction conditional on requestID being newer than every pruned ID.
func (s *Store) requireUnprunedRequest(ctx context.Context, transaction *Transaction, requestID string) error {
	unixTime := protocol.GetRequestTime(requestID)
	if unixTime == 0 {
		return nil
	}
	pruned, err := GetForUpdate(ctx, transaction, s.counters, prunedRequestTimeKey)
	if err == nil && unixTime <= pruned.Value {
		return protocol.Errorf(protocol.CodeInvalid, "the request was created at %s, too long ago to tell whether it has been applied: check the client's clock",
			time.Unix(int64(unixTime), 0).UTC().Format(time.RFC3339))
	}
	return err
}
