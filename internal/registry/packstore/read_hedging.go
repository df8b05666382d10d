package packstore

import (
	"iter"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// localReadHedgeDelay is how long the local disk may take before other nodes are read. It counts as hung only much later.
const localReadHedgeDelay = 2 * time.Second

type readAttempt struct {
	listed catalog.Replica
	stored []byte
	err    error
}

// readReplicas yields the result of read for each of ranked, in order. Only a local replica comes last while its disk is overdue.
func (c *cluster) readReplicas(ranked []catalog.Replica, read func(catalog.Replica) ([]byte, error)) iter.Seq[readAttempt] {
	return func(yield func(readAttempt) bool) {
		var deferred []func() readAttempt
		for _, listed := range ranked {
			getResult := func() readAttempt {
				stored, err := read(listed)
				return readAttempt{listed: listed, stored: stored, err: err}
			}
			isOverdue := false
			if listed.Node == c.localName {
				getResult, isOverdue = c.startLocalRead(getResult)
			}
			if isOverdue {
				deferred = append(deferred, getResult)
			} else if !yield(getResult()) {
				return
			}
		}
		for _, getResult := range deferred {
			if !yield(getResult()) {
				return
			}
		}
	}
}

// startLocalRead waits up to localReadHedgeDelay for read. If another read is overdue, only getResult starts it.
func (c *cluster) startLocalRead(read func() readAttempt) (getResult func() readAttempt, isOverdue bool) {
	if c.overdueReadCount.Load() > 0 {
		return read, true
	}
	var result readAttempt
	finished := make(chan struct{})
	go func() { result = read(); close(finished) }()

	select {
	case <-finished:
	case <-time.After(localReadHedgeDelay):
		isOverdue = true
		c.overdueReadCount.Add(1)
		go func() { <-finished; c.overdueReadCount.Add(-1) }()
	}
	return func() readAttempt { <-finished; return result }, isOverdue
}
