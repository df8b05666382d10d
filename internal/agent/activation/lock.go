package activation

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// acquireLock returns store.ErrUpdatesLocked, or sets s.lock.
func (s *Supervisor) acquireLock() (err error) {
	if s.lock == nil {
		s.lock, err = s.Store.TryLockExclusive()
	}
	return err
}

func (s *Supervisor) releaseLock() {
	if s.lock != nil {
		s.lock.Release()
		s.lock = nil
	}
}

// waitForLockOrPoll returns after pollInterval, or once it has set s.lock. A poll would miss the gap between two tasks of
// an application.
func (s *Supervisor) waitForLockOrPoll(ctx context.Context, needsLock bool) {
	if needsLock && s.lockRequest == nil {
		s.lockRequest = s.requestLock(ctx)
	}
	select {
	case s.lock = <-s.lockRequest:
		s.lockRequest = nil
	case <-time.After(pollInterval):
	case <-ctx.Done():
	}
}

// requestLock sends the update lock as soon as it is free. It closes the result instead if locking fails, or if the
// receiver is busy for pollInterval.
func (s *Supervisor) requestLock(ctx context.Context) <-chan *store.ExclusiveLock {
	result := make(chan *store.ExclusiveLock)
	go func() {
		defer close(result)
		lock, err := s.Store.LockExclusive()
		if err != nil {
			return // acquireLock reports it.
		}
		select {
		case result <- lock:
			return
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
		lock.Release()
	}()
	return result
}
