package updater

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// suspensionError interrupts an attempt to install an image, so that another operation gets its disk space.
type suspensionError struct {
	// resumed is closed once the attempt may start again.
	resumed <-chan struct{}
}

func (suspensionError) Error() string { return "the installation is suspended" }

// runningAttempt is a call of attemptInstall. done is closed once that has released its disk space.
type runningAttempt struct {
	image  site.Image
	cancel context.CancelCauseFunc
	done   chan struct{}
}

// runAttempt calls attemptInstall, and does so again after each suspension.
func (i *installation) runAttempt(ctx context.Context, view site.View) error {
	for ; ; view = i.coordinator.Snapshot().View {
		attemptContext, cancel := context.WithCancelCause(ctx)
		attempt := &runningAttempt{image: i.target.Image, cancel: cancel, done: make(chan struct{})}
		i.runningAttempts.Store(attempt, nil)
		err := i.attemptInstall(attemptContext, view)
		i.runningAttempts.Delete(attempt)
		cancel(nil)
		close(attempt.done)

		suspension, isSuspended := errors.AsType[suspensionError](context.Cause(attemptContext))
		if err == nil || !isSuspended {
			return err
		}
		select {
		case <-suspension.resumed:
			i.appliedPlans = nil // Their files may have been collected.
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// suspendAttempts interrupts the attempts for the selected images until ctx ends, and returns their number.
func (u *Updater) suspendAttempts(ctx context.Context, isSelected func(site.Image) bool) (attemptCount int) {
	for key := range u.runningAttempts.Range {
		if attempt := key.(*runningAttempt); isSelected(attempt.image) {
			attempt.cancel(suspensionError{ctx.Done()})
			attemptCount++
			select {
			case <-attempt.done:
			case <-ctx.Done():
			}
		}
	}
	return attemptCount
}
