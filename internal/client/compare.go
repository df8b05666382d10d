package client

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// A connection that carries more than minComparedRate for measurementTime is compared with one to another
	// node. The uplink of a site is slower than that, and is its own bottleneck.
	minComparedRate, measurementTime = 4e6, 3 * time.Second
	// warmupTime at that rate precedes the measurement. With the wait for the first bytes, a fast node would look slow.
	warmupTime = 500 * time.Millisecond
	// drainTimeout limits the wait for the calls that started before a change of node.
	drainTimeout = 4 * time.Second
	// slowFactor separates a slow node from the variation of a transfer's rate.
	slowFactor = 2
)

// measureRate returns the bytes per second that c carries in both directions during duration.
func (c *connection) measureRate(duration time.Duration) float64 {
	countBytes := func() float64 {
		info, err := transport.ReadTCPInfo(c.socket)
		if err != nil {
			return 0
		}
		return float64(info.Bytes_acked + info.Bytes_received)
	}
	initialBytes := countBytes()
	_ = notify.Sleep(c.lifetime, duration) // A closed connection has a negative rate.
	return (countBytes() - initialBytes) / duration.Seconds()
}

// avoidSlowNode moves a large transfer to another node once, and back if that is slower. Running calls stay on
// their connection, so a cluster without a slow node repeats nothing. It returns when first is closed or compared.
func (c *Client) avoidSlowNode(first *connection) {
	var firstRate float64
	for firstRate < minComparedRate || first.callCount.Load() == 0 {
		if first.callStarted.WaitUntil(first.lifetime, func() bool { return first.callCount.Load() > 0 }) != nil || !first.isOpen() {
			return
		}
		if firstRate = first.measureRate(warmupTime); firstRate >= minComparedRate {
			firstRate = first.measureRate(measurementTime)
		}
	}

	second, err := c.dialOtherNode(first.lifetime, first, first.options)
	if err != nil {
		return
	}
	second.owner.Store(c)
	second.linkHint = first.linkHint
	if !c.switchConnection(first, second) {
		second.close(net.ErrClosed)
		return
	}

	first.waitUntilDrained()
	switch secondRate := second.measureRate(measurementTime); {
	case secondRate > slowFactor*firstRate:
		first.abandonCalls()
	case secondRate < firstRate && second.callCount.Load() > 0 && c.switchConnection(second, first):
		// A pull accelerates while its bundles are encoded, so even a slightly lower rate may be that of a slow node.
		if secondRate < firstRate/slowFactor {
			second.waitUntilDrained()
			second.abandonCalls()
		}
	}
}

// switchConnection makes next the current connection if previous is. previous stays open for as long as next does,
// because it may carry a session, and its node protects its uploads from garbage collection.
func (c *Client) switchConnection(previous, next *connection) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != previous || !previous.isOpen() || !next.isOpen() {
		return false
	}
	c.current = next
	context.AfterFunc(next.lifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.current != previous {
			previous.close(net.ErrClosed)
		}
	})
	return true
}

func (c *connection) waitUntilDrained() {
	for deadline := time.Now().Add(drainTimeout); c.callCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(progressPollInterval)
	}
}

// abandonCalls makes the calls that remain on a slow node continue on the current connection.
func (c *connection) abandonCalls() {
	if c.target.recordFailure(); c.callCount.Load() > 0 {
		c.close(errors.New("another node is faster"))
	}
}
