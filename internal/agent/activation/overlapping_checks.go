package activation

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// Health checks run one at a time, because two may need one device. A gap between two checks restarts a soak, so a failing
// reference whose check hangs again and again would keep another from ever finishing its soak. That soak's check may therefore
// overlap it, if a collision can reject no image: the slow check's failure must have no such effect, and the other's is not counted.

// runOverlappableCheck calls check, whose failure must reject no image. Once that has outlasted twice usualDuration, it runs
// the checks of the other references' soaks that are due. duration omits the wait for the last of those.
func (s *Supervisor) runOverlappableCheck(ctx context.Context, check func() error, usualDuration time.Duration) (duration time.Duration, failure error) {
	done, startTime := make(chan struct{}), time.Now()
	go func() {
		defer close(done)
		failure = check()
		duration = time.Since(startTime)
	}()
	for delay := 2*usualDuration + pollInterval; ; delay = pollInterval {
		select {
		case <-done:
			return duration, failure
		case <-time.After(delay):
			s.repeatOverlappingCheck(ctx)
		}
	}
}

// runFirstCheck is one attempt of PhaseChecking. It is overlappable once the image has failed without another to return to.
func (s *Supervisor) runFirstCheck(ctx, checkContext context.Context, step store.Activation, output *lastLineWriter) error {
	check := func() error { return s.runCheck(checkContext, step.Active, output) }
	if step.Failure == "" {
		return check()
	}
	_, failure := s.runOverlappableCheck(ctx, check, 0)
	return failure
}

// repeatOverlappingCheck runs at most one check, and none that is failing or running.
func (s *Supervisor) repeatOverlappingCheck(ctx context.Context) {
	statuses, _ := s.Store.ListReferences() // advanceAll reports a failure.
	for name, current := range s.monitors {
		status := statuses[name]
		isPassing := current.hasPassed && !current.IsFailing && !current.isInterrupted && !current.isRunning
		if !isPassing || !isSoakMonitored(current, status) || time.Since(current.lastCheckTime) < current.Interval || !s.mayCheckImage(ctx, status.Active) {
			continue
		}

		startTime := time.Now()
		if s.runCheck(ctx, status.Active, &lastLineWriter{}) == nil {
			current.recordCheck(checkResult{startTime: startTime, duration: time.Since(startTime), isPassed: true}, s.getCheckRules(status))
			s.storeSoakedDuration(current, status)
		} else if ctx.Err() == nil {
			current.recordInterruption()
		}
		s.publishHealth()
		return
	}
}

func isSoakMonitored(current *monitor, status store.ReferenceStatus) bool {
	return status.IsSoaking && status.Number == current.activationNumber && status.Selected == status.Active && status.NeedsRepeatedCheck()
}
