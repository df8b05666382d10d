package kv

import (
	"sync"
	"time"
)

// revisionWaiters holds the callers that wait for a Mirror to reach a revision. Each wakes once, and all share one
// timer, so thousands of them do not delay the watch that they wait for. It is safe for concurrent use.
type revisionWaiters struct {
	// progressRequests asks the watch to report its revision even though the table did not change.
	progressRequests chan struct{}

	mutex            sync.Mutex
	groups           map[int64]*waiterGroup
	isRetryScheduled bool
}

// waiterGroup has the callers that wait for one revision.
type waiterGroup struct {
	reached     chan struct{}
	waiterCount int
}

func newRevisionWaiters() *revisionWaiters {
	return &revisionWaiters{progressRequests: make(chan struct{}, 1), groups: map[int64]*waiterGroup{}}
}

// addWaiter returns a channel that a later wakeWaiters of at least revision closes. The caller calls remove once.
func (w *revisionWaiters) addWaiter(revision int64) (reached <-chan struct{}, remove func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	group := w.groups[revision]
	if group == nil {
		group = &waiterGroup{reached: make(chan struct{})}
		w.groups[revision] = group
		w.requestProgressLocked()
	}
	group.waiterCount++

	return group.reached, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if group.waiterCount--; group.waiterCount == 0 && w.groups[revision] == group {
			delete(w.groups, revision)
		}
	}
}

func (w *revisionWaiters) wakeWaiters(reachedRevision int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for revision, group := range w.groups {
		if revision <= reachedRevision {
			close(group.reached)
			delete(w.groups, revision)
		}
	}
	w.requestProgressLocked()
}

// requestProgressLocked repeats its request while callers wait, because etcd ignores one while the watch is catching up.
func (w *revisionWaiters) requestProgressLocked() {
	if len(w.groups) == 0 {
		return
	}
	select {
	case w.progressRequests <- struct{}{}:
	default:
	}

	if !w.isRetryScheduled {
		w.isRetryScheduled = true
		time.AfterFunc(retryInterval, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.isRetryScheduled = false
			w.requestProgressLocked()
		})
	}
}
