package metadata

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	counterFloorKey = "floor"
	// counterFloorStep exceeds the number of moves of one tag, or grants of one lease, above one floor. It is only one
	// second of the clock's term, because a floor that is ahead of the clock is not covered by it.
	counterFloorStep = counterFloorPerSecond
	// counterFloorPerSecond keeps floors exact in JSON, below 2^53, until the year 2255.
	counterFloorPerSecond = 1_000_000
)

// ComputeCounterFloor returns a number above every tag sequence and lease epoch of a cluster whose highest floor
// was previous. The clock additionally covers floors of which no record survived.
func ComputeCounterFloor(previous uint64) uint64 {
	return max(previous+counterFloorStep, convertToCounterFloor(time.Now()))
}

func convertToCounterFloor(now time.Time) uint64 {
	return uint64(max(0, now.Unix())) * counterFloorPerSecond
}

// CounterStore keeps tag sequences and lease epochs above those that the cluster has lost.
type CounterStore struct {
	subject
	counters *kv.Table[uint64]
}

// GetCounterFloor returns the number that new tag sequences and lease epochs exceed. It is 0 unless the cluster
// has lost writes, through a restore or an override of the recovery rule.
func (s *CounterStore) GetCounterFloor(ctx context.Context) (uint64, error) {
	record, err := s.counters.Get(ctx, counterFloorKey)
	return record.Value, err
}

// RaiseCounterFloor makes new tag sequences and lease epochs exceed those that were lost along with lostSequence.
// It is idempotent.
func (s *CounterStore) RaiseCounterFloor(ctx context.Context, lostSequence uint64) error {
	_, err := s.counters.Update(ctx, counterFloorKey, func(previous uint64) uint64 {
		if previous >= lostSequence {
			return previous
		}
		return ComputeCounterFloor(lostSequence)
	})
	return err
}

// AdvanceCounters raises the counter floor and publishes every tag again above it, so that no client sees a
// sequence go back. It is idempotent.
func (s *CounterStore) AdvanceCounters(ctx context.Context, floor uint64) error {
	if _, err := s.counters.Update(ctx, counterFloorKey, func(previous uint64) uint64 { return max(previous, floor) }); err != nil {
		return err
	}
	tags, _, err := s.store.Tags.tags.List(ctx, "")
	for _, tag := range tags {
		if _, err := kv.RetryOnConflict(func() (int64, error) { return s.advanceTag(ctx, tag.Key, floor) }); err != nil {
			return err
		}
	}
	return err
}

func (s *CounterStore) advanceTag(ctx context.Context, key string, floor uint64) (int64, error) {
	var transaction kv.Transaction
	tag, err := kv.GetForUpdate(ctx, &transaction, s.store.Tags.tags, key)
	if err != nil || !tag.Value.isLive() || tag.Value.Event.Sequence > floor {
		return 0, err
	}
	tag.Value.Event.Sequence, tag.Value.Event.CounterFloor = floor+1, floor
	tag.Value.Resolution.Record = protocol.Sign(s.signer, tag.Value.Event.TagRecord)
	s.store.Tags.appendTagWrites(ctx, &transaction, tag.Value, "")
	return s.db.Commit(ctx, transaction)
}
