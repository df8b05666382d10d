// Package notify lets goroutines wait, cancellably, for a state change or a delay.
package notify

import (
	"context"
	"sync"
	"time"
)

// Signal broadcasts state changes. To miss none, call Wait before reading the state. The zero value is ready.
type Signal struct {
	mutex    sync.Mutex
	changed  chan struct{}
	watchers map[*Watcher]struct{}
}

// Wait returns a channel that the next Broadcast closes.
func (s *Signal) Wait() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// Broadcast wakes every current waiter, and every Watcher that has subscribed.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
	s.wakeWatchersLocked(len(s.watchers))
}

// WaitUntil evaluates condition now and after each Broadcast, until it holds or ctx ends.
func (s *Signal) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := s.Wait()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Sleep waits for delay, or returns the cause of ctx if that ends first.
func Sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
