package notify

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Check is one evaluation of a Watcher's subject. To miss no change, it subscribes to a Signal before it reads the state
// that the Signal reports. It may block until ctx ends, and may be called although nothing has changed.
type Check func(ctx context.Context, watcher *Watcher) error

type watcherState uint8

const (
	watcherIdle watcherState = iota
	watcherRunning
	// watcherDue is running, and was woken since that run began.
	watcherDue
)

// Watcher replaces a goroutine that waits for changes in a loop: it has no goroutine, and so no stack, between two
// calls of its Check. The calls never overlap, and each wakeup is followed by a call that begins after it.
type Watcher struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	check  Check

	mutex   sync.Mutex
	state   watcherState
	signals []*Signal
	timer   *time.Timer
}

// StartWatcher calls check now and after each wakeup, on another goroutine, until ctx ends. It passes an error of check
// to cancel, which must end ctx.
func StartWatcher(ctx context.Context, cancel context.CancelCauseFunc, check Check) {
	watcher := &Watcher{ctx: ctx, cancel: cancel, check: check}
	context.AfterFunc(ctx, watcher.wake)
	watcher.wake()
}

// RunWatcher is StartWatcher for a caller that waits. It returns the error of check, or the cause of ctx, once check no longer runs.
func RunWatcher(ctx context.Context, check Check) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var running sync.Mutex
	StartWatcher(ctx, cancel, func(ctx context.Context, watcher *Watcher) error {
		running.Lock()
		defer running.Unlock()
		if ctx.Err() != nil {
			return nil
		}
		return check(ctx, watcher)
	})
	<-ctx.Done()
	running.Lock()
	defer running.Unlock()
	return context.Cause(ctx)
}

// Subscribe makes each later Broadcast of signal wake w. Repeating it has no effect. Only the Check of w may call it.
func (w *Watcher) Subscribe(signal *Signal) {
	if !slices.Contains(w.signals, signal) {
		w.signals = append(w.signals, signal)
		signal.addWatcher(w)
	}
}

// WakeAfter wakes w once after delay, instead of at the time of an earlier call. Only the Check of w may call it.
func (w *Watcher) WakeAfter(delay time.Duration) {
	if w.timer == nil {
		w.timer = time.AfterFunc(delay, w.wake)
	} else {
		w.timer.Reset(delay)
	}
}

func (w *Watcher) wake() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.state == watcherIdle {
		w.state = watcherRunning
		go w.runChecks()
	} else {
		w.state = watcherDue
	}
}

// runChecks leaves a watcher whose context has ended in the running state, so that it never runs again.
func (w *Watcher) runChecks() {
	for w.ctx.Err() == nil {
		if err := w.check(w.ctx, w); err != nil {
			w.cancel(err)
			break
		}
		if !w.takeWakeup() {
			return
		}
	}

	for _, signal := range w.signals {
		signal.removeWatcher(w)
	}
	if w.timer != nil {
		w.timer.Stop()
	}
}

// takeWakeup reports whether w was woken during the run that has just ended.
func (w *Watcher) takeWakeup() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.state == watcherDue {
		w.state = watcherRunning
		return true
	}
	w.state = watcherIdle
	return false
}

func (s *Signal) addWatcher(watcher *Watcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.watchers == nil {
		s.watchers = map[*Watcher]struct{}{}
	}
	s.watchers[watcher] = struct{}{}
}

func (s *Signal) removeWatcher(watcher *Watcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.watchers, watcher); len(s.watchers) == 0 {
		s.watchers = nil
	}
}

// WakeWatchers wakes at most maxCount arbitrary subscribers of s, and no caller of Wait.
func (s *Signal) WakeWatchers(maxCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakeWatchersLocked(maxCount)
}

func (s *Signal) wakeWatchersLocked(maxCount int) {
	for watcher := range s.watchers {
		if maxCount--; maxCount < 0 {
			return
		}
		watcher.wake()
	}
}
