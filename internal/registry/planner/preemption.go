package planner

import (
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// updateDuration is how long a tag move or a job of an update suspends deferred jobs. It covers a small update.
const updateDuration = 3 * time.Second

var errPreempted = &protocol.Error{Code: protocol.CodeOverloaded, Message: "an update preempted the background job", RetryAfter: overloadRetryDelay}

// updateActivity tracks when this node last worked on an update. See journal/deferred-bundles.md.
type updateActivity struct {
	changed  notify.Signal
	mutex    sync.Mutex
	lastTime time.Time
}

func (a *updateActivity) recordUpdate() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lastTime = time.Now()
	a.changed.Broadcast()
}

func (a *updateActivity) measureIdleTime() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.lastTime)
}

// waitUntilIdle returns once the last update is duration ago.
func (a *updateActivity) waitUntilIdle(ctx context.Context, duration time.Duration) (err error) {
	for err == nil && a.measureIdleTime() < duration {
		err = notify.Sleep(ctx, duration-a.measureIdleTime())
	}
	return err
}

// isUpdateJob reports whether job suspends deferred jobs. The plan of a first pull does not, because its own bundles are deferred.
func (s *Service) isUpdateJob(job job) bool {
	if job.Request == nil {
		return !job.IsDeferred && !job.IsQuick && !job.IsRare
	}
	return len(job.Request.Bases) > 0 && s.planners.hasDemand(job.Key)
}

// shouldPreempt reports whether an update needs the core and the memory of job.
func (s *Service) shouldPreempt(job job) bool {
	return job.IsDeferred && s.updates.measureIdleTime() < updateDuration && !s.workers.hasDemand(job.Key)
}

// cancelOnPreemption returns when ctx ends.
func (s *Service) cancelOnPreemption(ctx context.Context, job job, cancel context.CancelCauseFunc) {
	if s.updates.changed.WaitUntil(ctx, func() bool { return s.shouldPreempt(job) }) == nil {
		cancel(errPreempted)
	}
}
