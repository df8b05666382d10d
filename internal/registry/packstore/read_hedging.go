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

const (
	// readHedgeDelay is how long a disk may take before other nodes are read. It counts as hung only much later. Another node
	// reads a whole range before it answers, so the delay ends with its first byte.
	readHedgeDelay = 2 * time.Second
	// slowReadDelay is how long a transfer may take before other nodes are read beside it. It is also the timeout of each of those
	// reads, which bounds the repeated bytes if this node's own link is the slow one.
	slowReadDelay = 15 * time.Second
)

type readAttempt struct {
	listed catalog.Replica
	stored []byte
	err    error
}

type readReplicaFunc func(context.Context, catalog.Replica) ([]byte, error)

// pendingRead is a running call of a readReplicaFunc.
type pendingRead struct {
	node string
	// answered is closed at the first byte of the response, or at the end of the call.
	answered <-chan struct{}
	result   <-chan readAttempt
	cancel   context.CancelFunc
}

func launchRead(ctx context.Context, listed catalog.Replica, read readReplicaFunc) pendingRead {
	ctx, cancel := context.WithCancel(ctx)
	answered, result := make(chan struct{}), make(chan readAttempt, 1)
	markAnswered := sync.OnceFunc(func() { close(answered) })
	go func() {
		defer cancel()
		stored, err := read(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: markAnswered}), listed)
		markAnswered()
		result <- readAttempt{listed: listed, stored: stored, err: err}
	}()
	return pendingRead{node: listed.Node, answered: answered, result: result, cancel: cancel}
}

// readReplicas yields the result of read for each of ranked, in order. A replica comes last while its disk is overdue. During a slow
// transfer it also yields the successful reads of the others, so a replica can occur more than once.
func (c *cluster) readReplicas(ctx context.Context, ranked []catalog.Replica, read readReplicaFunc) iter.Seq[readAttempt] {
	return func(yield func(readAttempt) bool) {
		var deferred []func() pendingRead
		for _, listed := range ranked {
			if getRead, isOverdue := c.startRead(ctx, listed, read); isOverdue {
				deferred = append(deferred, getRead)
			} else if !c.finishRead(ctx, getRead(), ranked, read, yield) {
				return
			}
		}
		for _, getRead := range deferred {
			if !c.finishRead(ctx, getRead(), ranked, read, yield) {
				return
			}
		}
	}
}

// startRead waits up to readHedgeDelay for an answer. If another read from that node is overdue, only getRead calls read.
// getRead may be called once.
func (c *cluster) startRead(ctx context.Context, listed catalog.Replica, read readReplicaFunc) (getRead func() pendingRead, isOverdue bool) {
	counter, _ := c.overdueReadCounts.LoadOrStore(listed.Node, new(atomic.Int32))
	overdueCount := counter.(*atomic.Int32)
	if overdueCount.Load() > 0 {
		return func() pendingRead { return launchRead(ctx, listed, read) }, true
	}

	pending := launchRead(ctx, listed, read)
	getRead = func() pendingRead { return pending }
	select {
	case <-pending.answered:
		return getRead, false
	case <-time.After(readHedgeDelay):
		overdueCount.Add(1)
		go func() { <-pending.answered; overdueCount.Add(-1) }()
		return getRead, true
	}
}

// finishRead yields the result of pending, and returns false once yield has. After slowReadDelay it reads the other nodes of ranked
// beside pending, one at a time. If yield accepts one of those, it cancels pending, and applies readTimeoutPenalty to its node.
func (c *cluster) finishRead(ctx context.Context, pending pendingRead, ranked []catalog.Replica, read readReplicaFunc, yield func(readAttempt) bool) bool {
	select {
	case attempt := <-pending.result:
		return yield(attempt)
	case <-time.After(slowReadDelay):
	}

	for _, listed := range ranked {
		if listed.Node == pending.node {
			continue
		}
		hedge := launchRead(ctx, listed, read)
		select {
		case attempt := <-pending.result:
			hedge.cancel()
			return yield(attempt)
		case attempt := <-hedge.result:
			if attempt.err == nil && !yield(attempt) {
				pending.cancel()
				c.readTimeouts.Store(pending.node, time.Now())
				return false
			}
		case <-time.After(slowReadDelay):
			hedge.cancel()
		}
	}
	return yield(<-pending.result)
}
