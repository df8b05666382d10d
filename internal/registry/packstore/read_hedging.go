package packstore

import (
	"context"
	"iter"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// readHedgeDelay is how long a disk may take before other nodes are read. It counts as hung only much later. Another node
// reads a whole range before it answers, so the delay ends with its first byte, and a slow link repeats no read.
const readHedgeDelay = 2 * time.Second

type readAttempt struct {
	listed catalog.Replica
	stored []byte
	err    error
}

type readReplicaFunc func(context.Context, catalog.Replica) ([]byte, error)

// readReplicas yields the result of read for each of ranked, in order. A replica comes last while its disk is overdue.
func (c *cluster) readReplicas(ctx context.Context, ranked []catalog.Replica, read readReplicaFunc) iter.Seq[readAttempt] {
	return func(yield func(readAttempt) bool) {
		var deferred []func() readAttempt
		for _, listed := range ranked {
			if getResult, isOverdue := c.startRead(ctx, listed, read); isOverdue {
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

// startRead waits up to readHedgeDelay for an answer. If another read from that node is overdue, only getResult calls read.
// getResult may be called once.
func (c *cluster) startRead(ctx context.Context, listed catalog.Replica, read readReplicaFunc) (getResult func() readAttempt, isOverdue bool) {
	answered := make(chan struct{})
	markAnswered := sync.OnceFunc(func() { close(answered) })
	runRead := func() readAttempt {
		defer markAnswered()
		stored, err := read(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: markAnswered}), listed)
		return readAttempt{listed: listed, stored: stored, err: err}
	}
	counter, _ := c.overdueReadCounts.LoadOrStore(listed.Node, new(atomic.Int32))
	overdueCount := counter.(*atomic.Int32)
	if overdueCount.Load() > 0 {
		return runRead, true
	}

	result := make(chan readAttempt, 1)
	getResult = func() readAttempt { return <-result }
	go func() { result <- runRead() }()
	select {
	case <-answered:
		return getResult, false
	case <-time.After(readHedgeDelay):
		overdueCount.Add(1)
		go func() { <-answered; overdueCount.Add(-1) }()
		return getResult, true
	}
}
