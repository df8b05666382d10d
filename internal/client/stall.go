package client

// The watchdogs find a node that is silent. One that answers pings, but sends no content, is found here.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// A download stalls after stallTimeout without progress. That doubles after each stall, at most maxStallExponent times, until a
	// segment arrives, because the node may be computing the part.
	stallTimeout, maxStallExponent = time.Minute, 4
	// The timeout is counted in stallPollCount polls, so that a pause of this process is no stall.
	stallPollCount = 6
	// minProgressBytes over TCP exceed the replies to the pings of stallTimeout.
	minProgressBytes = 16 << 10
)

// stallDetector is the state of a Client's downloads. It is safe for concurrent use.
type stallDetector struct {
	// initialTimeout is stallTimeout, except in tests.
	initialTimeout time.Duration
	// answerCount counts the processed segments, and the answers that ask the client to wait. receivingCount segments are being processed.
	answerCount, receivingCount atomic.Int64
	// stallCount is the number of stalls since the latest segment.
	stallCount atomic.Int64
}

// beginSegment reports the arrival of a segment. No stall is the node's until endSegment is called.
func (d *stallDetector) beginSegment() (endSegment func()) {
	d.stallCount.Store(0)
	d.receivingCount.Add(1)
	return func() {
		d.answerCount.Add(1)
		d.receivingCount.Add(-1)
	}
}

// downloadProgress has the counters of a Client at one time.
type downloadProgress struct {
	connection                              *connection
	answerCount, streamBytes, datagramBytes int64
	// isExcused means that the download waits for its caller, or for its turn at an overloaded node.
	isExcused bool
}

func (p downloadProgress) isAheadOf(previous downloadProgress) bool {
	return p.isExcused || p.connection != previous.connection || p.answerCount != previous.answerCount ||
		p.datagramBytes != previous.datagramBytes || p.streamBytes >= previous.streamBytes+minProgressBytes
}

func (c *Client) measureProgress() downloadProgress {
	progress := downloadProgress{connection: c.getCurrentConnection(), answerCount: c.stalls.answerCount.Load(), isExcused: c.stalls.receivingCount.Load() > 0}
	if progress.connection == nil || !progress.connection.isOpen() {
		progress.isExcused = true // The call's own retries have a timeout.
	} else if info, err := transport.ReadTCPInfo(progress.connection.socket); err == nil {
		progress.streamBytes = int64(info.Bytes_received)
	}

	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	if current := c.channels.current; current != nil {
		status := current.datagrams.GetStatus()
		progress.datagramBytes, progress.isExcused = status.ContentBytes, progress.isExcused || status.IsQueued
	}
	return progress
}

// watchProgress returns a context for one credit, which ends once no credit of c has made progress for the current timeout. Its cause
// is then a *protocol.Error, and the next call dials another node.
func (c *Client) watchProgress(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stallCount := c.stalls.stallCount.Load()
	timeout := c.stalls.initialTimeout << min(stallCount, maxStallExponent)
	var previous downloadProgress
	var pollCount int
	var pollProgress func()
	pollProgress = func() {
		if ctx.Err() != nil {
			return
		}
		if latest := c.measureProgress(); latest.isAheadOf(previous) {
			previous, pollCount = latest, 0
		}
		if pollCount++; pollCount < stallPollCount {
			time.AfterFunc(timeout/stallPollCount, pollProgress)
			return
		}

		stalled := previous.connection
		err := protocol.Errorf(protocol.CodeUnavailable, "node %s has sent no content for %s", stalled.target, timeout)
		c.stalls.stallCount.CompareAndSwap(stallCount, stallCount+1)
		cancel(err)
		stalled.target.recordRefusal(time.Now().Add(-timeout))
		stalled.close(err)
		c.channels.closeChannel()
	}
	timer := time.AfterFunc(timeout/stallPollCount, pollProgress)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
