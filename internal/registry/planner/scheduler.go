package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	maxQueueLength     = 256
	overloadRetryDelay = 2 * time.Second
	// partOrderStep orders the parts of a plan, whose jobs arrive concurrently.
	partOrderStep = 20 * time.Millisecond
	// planOrderStep delays the rank of a job for each MiB of its plan. Small updates go first, and none starves.
	planOrderStep = 100 * time.Millisecond
	// rareOrderDelay puts a job with IsRare after the common plans of later builds.
	rareOrderDelay = time.Hour
	// A job may exceed the workers by maxExtraWorkerCount, and the memory by a third, if the plans of all running jobs
	// are minPlanSizeRatio times as large as its own. One of those can take a minute.
	maxExtraWorkerCount, minPlanSizeRatio = 2, 4
	maxDeferredCount                      = 4
)

var (
	errOfferRefused = protocol.Errorf(protocol.CodeOverloaded, "no worker is free, or the load is not below that of the offering node")
	errNoFreeWorker = errors.New("no worker has become free for the next job")
)

// scheduler admits jobs within a number of workers and a memory budget. A job that a client waits for
// precedes every other, and a precomputed job gains that priority when a client asks for it. A deferred job starts only
// when no other waits. It takes no worker from them, and at most half of the memory.
type scheduler struct {
	workerCount  int
	memoryBudget int64
	changed      notify.Signal

	mutex       sync.Mutex
	freeWorkers int
	freeMemory  int64
	// freeDeferredCount is the number of further deferred jobs that may run.
	freeDeferredCount int
	running           []*worker
	// queue is sorted by rank.
	queue []*worker
	// demandCounts has the number of on-demand calls that wait for each job.
	demandCounts map[object.Digest]int
}

// worker is the share of a scheduler that one job waits for or holds.
type worker struct {
	scheduler *scheduler
	key       object.Digest
	memory    int64
	planSize  int64
	rank      time.Time
	// isDeferred is cleared if the job starts on demand.
	isDeferred bool
}

func newScheduler(workerCount int, memoryBudget int64) *scheduler {
	return &scheduler{workerCount: workerCount, memoryBudget: memoryBudget, freeWorkers: workerCount, freeDeferredCount: min((workerCount+1)/2, maxDeferredCount), freeMemory: memoryBudget, demandCounts: map[object.Digest]int{}}
}

func (s *scheduler) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.changed.Broadcast()
}

// addDemand gives the job with key priority until removeDemand is called.
func (s *scheduler) addDemand(key object.Digest) (removeDemand func()) {
	s.updateState(func() { s.demandCounts[key]++ })
	return func() {
		s.updateState(func() {
			if s.demandCounts[key]--; s.demandCounts[key] == 0 {
				delete(s.demandCounts, key)
			}
		})
	}
}

func (s *scheduler) hasDemand(key object.Digest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.demandCounts[key] > 0
}

// acquireWorker waits until job may run, or fails with protocol.CodeOverloaded if the queue is full. A job
// whose memory exceeds the budget runs alone.
func (s *scheduler) acquireWorker(ctx context.Context, job job, memory int64) (*worker, error) {
	delay := planOrderStep * time.Duration(job.planSize>>20)
	if !job.isEarly {
		delay += partOrderStep * time.Duration(min(job.Index, encodeAheadCount))
	}
	if job.IsRare {
		delay += rareOrderDelay
	}
	queued := &worker{s, job.Key, min(memory, s.memoryBudget), job.planSize, cmp.Or(job.queueTime, time.Now()).Add(delay), job.IsDeferred}
	if !s.enqueueJob(queued) {
		return nil, &protocol.Error{Code: protocol.CodeOverloaded, Message: fmt.Sprintf("%d jobs are queued", maxQueueLength), RetryAfter: overloadRetryDelay}
	}
	defer s.updateState(func() { s.queue = slices.DeleteFunc(s.queue, func(other *worker) bool { return other == queued }) })
	if job.LoadLimit > 0 {
		if !s.tryStart(queued, job.LoadLimit) {
			return nil, errOfferRefused
		}
	} else if err := s.waitForStart(ctx, queued, job.isMovable); err != nil {
		return nil, err
	}
	return queued, nil
}

func (s *scheduler) waitForStart(ctx context.Context, queued *worker, isMovable bool) error {
	var moveTimer <-chan time.Time
	for {
		changed := s.changed.Wait()
		if s.tryStart(queued, math.MaxInt64) {
			return nil
		}
		if !isMovable || !s.isNextWithoutWorker(queued) {
			moveTimer = nil
		} else if moveTimer == nil {
			moveTimer = time.After(offerInterval)
		}
		select {
		case <-changed:
		case <-moveTimer:
			return errNoFreeWorker
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// mayAcceptOffer reports whether a worker is free, and the load below loadLimit.
func (s *scheduler) mayAcceptOffer(loadLimit int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.memoryBudget-s.freeMemory < loadLimit && s.freeWorkers > 0
}

// isNextWithoutWorker reports whether queued is the next job, and no worker is free. One that waits for memory must stay in the queue,
// or smaller jobs would take that memory.
func (s *scheduler) isNextWithoutWorker(queued *worker) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, _ := s.selectNextLocked()
	return next == queued && s.freeWorkers <= 0
}

// selectNextLocked returns the job with the highest priority, and whether it would start as a deferred one.
func (s *scheduler) selectNextLocked() (_ *worker, isDeferred bool) {
	index := slices.IndexFunc(s.queue, func(other *worker) bool { return s.demandCounts[other.key] > 0 })
	if index < 0 {
		index = slices.IndexFunc(s.queue, func(other *worker) bool { return !other.isDeferred })
	}
	return s.queue[max(index, 0)], index < 0
}

// tryGrow raises the memory of w to size if that much is free. Waiting for it could deadlock two jobs.
// As in acquireWorker, a size above the budget takes all of it.
func (w *worker) tryGrow(size int64) (isReserved bool) {
	s := w.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	growth := max(min(size, s.memoryBudget)-w.memory, 0)
	if growth > max(s.freeMemory, 0) {
		return false
	}
	s.freeMemory, w.memory = s.freeMemory-growth, w.memory+growth
	return true
}

func (w *worker) releaseResources() {
	s := w.scheduler
	s.updateState(func() {
		*s.selectFreeCount(w.isDeferred)++
		s.freeMemory += w.memory
		s.running = slices.DeleteFunc(s.running, func(other *worker) bool { return other == w })
	})
}

func (s *scheduler) selectFreeCount(isDeferred bool) *int {
	if isDeferred {
		return &s.freeDeferredCount
	}
	return &s.freeWorkers
}

func (s *scheduler) enqueueJob(queued *worker) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == maxQueueLength {
		return false
	}
	s.queue = append(s.queue, queued)
	slices.SortStableFunc(s.queue, func(left, right *worker) int { return left.rank.Compare(right.rank) })
	return true
}

// measureLoad returns the memory of the running jobs, which grows with their CPU time.
func (s *scheduler) measureLoad() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.memoryBudget - s.freeMemory
}

// tryStart takes the resources of queued if it has the highest priority and they are free.
func (s *scheduler) tryStart(queued *worker, loadLimit int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, isDeferred := s.selectNextLocked()
	usedMemory := s.memoryBudget - s.freeMemory
	isWithinBudget := *s.selectFreeCount(isDeferred) > 0 && s.freeMemory >= queued.memory
	if next != queued || usedMemory >= loadLimit || (!isWithinBudget && (isDeferred || !s.mayExceedBudget(queued))) {
		return false
	}
	if isDeferred && usedMemory > 0 && usedMemory+queued.memory > s.memoryBudget/2 {
		return false
	}

	*s.selectFreeCount(isDeferred)--
	s.freeMemory, queued.isDeferred = s.freeMemory-queued.memory, isDeferred
	s.running = append(s.running, queued)
	return true
}

func (s *scheduler) mayExceedBudget(queued *worker) bool {
	isComparable := func(other *worker) bool { return other.planSize <= minPlanSizeRatio*queued.planSize }
	hasMemory := s.freeMemory+s.memoryBudget/3 >= queued.memory && (queued.memory <= s.memoryBudget/2 || s.freeMemory >= queued.memory)
	return s.freeWorkers > -maxExtraWorkerCount && hasMemory && !slices.ContainsFunc(s.running, isComparable)
}
