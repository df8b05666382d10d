package planner

import (
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// updateDuration is how long an upload, a tag move or the end of a job of an update suspends deferred jobs. It covers a small update.
const updateDuration = 3 * time.Second

var errPreempted = &protocol.Error{Code: protocol.CodeOverloaded, Message: "an update preempted the background job", RetryAfter: overloadRetryDelay}

// updateActivity tracks when this node last worked on an update. See journal/deferred-bundles.md.
type updateActivity struct {
	changed  notify.Signal
	mutex    sync.Mutex
	lastTime time.Time
	// jobCount is the number of running jobs of updates.
	jobCount int
}

func (a *updateActivity) recordUpdate() { a.addJobs(0) }

// startUpdateJob suspends deferred jobs until finish is called, and as recordUpdate does after that.
func (a *updateActivity) startUpdateJob() (finish func()) {
	a.addJobs(1)
	return func() { a.addJobs(-1) }
}

func (a *updateActivity) addJobs(count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lastTime, a.jobCount = time.Now(), a.jobCount+count
	a.changed.Broadcast()
}

func (a *updateActivity) measureIdleTime() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.jobCount > 0 {
		return 0
	}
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
