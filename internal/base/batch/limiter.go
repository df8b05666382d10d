package batch

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Limiter spreads a burst of operations, which it starts in order of arrival. An operation loses its slot after
// maxHoldDuration, so those that wait for something else cannot stop the others. It is safe for concurrent use.
type Limiter struct {
	slots           *semaphore.Weighted
	maxHoldDuration time.Duration
}

// NewLimiter returns a Limiter with slotsPerCore slots for each core.
func NewLimiter(slotsPerCore int, maxHoldDuration time.Duration) *Limiter {
	return &Limiter{slots: semaphore.NewWeighted(int64(slotsPerCore * runtime.GOMAXPROCS(0))), maxHoldDuration: maxHoldDuration}
}

// AcquireSlot fails only when ctx ends. release is idempotent.
func (l *Limiter) AcquireSlot(ctx context.Context) (release func(), err error) {
	if l.slots.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	releaseSlot := sync.OnceFunc(func() { l.slots.Release(1) })
	timer := time.AfterFunc(l.maxHoldDuration, releaseSlot)
	return func() { timer.Stop(); releaseSlot() }, nil
}
