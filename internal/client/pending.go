package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// unusedConnectionTimeout closes a connection that was dialed in advance and not needed. It also limits the rate
	// of PrepareFailover.
	unusedConnectionTimeout = 10 * time.Second
	failoverHandshakeCount  = 2
	// The first pings after a failover accompany the lease request, its reply and the first credits.
	startupPingCount    = 24
	startupPingInterval = 250 * time.Millisecond
)

// pendingDial yields a Client's next connection.
type pendingDial struct {
	// cancel ends the dial. It does not close a connection.
	cancel context.CancelFunc
	// isFailover means that the connection replaces a failed one. needsStripes means that it resumes a download.
	isFailover, needsStripes bool
	// interfaceName is that of the dial's options.
	interfaceName string
	// done is closed when connection or err is set.
	done       chan struct{}
	connection *connection
	err        error
}

func (p *pendingDial) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// PrepareFailover dials in the background, because a download's leader seems to have failed. The next call that
// needs a new connection uses the result. Repeating the call costs nothing.
func (c *Client) PrepareFailover() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil && time.Since(c.failoverTime) > unusedConnectionTimeout {
		c.failoverTime = time.Now()
		pending := c.startDialLocked(failoverHandshakeCount)
		pending.isFailover, pending.needsStripes = true, true
	}
}

// IsSilent reports whether the connection has stopped answering, and no replacement has been found yet.
func (c *Client) IsSilent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending != nil && c.pending.isFailover && !c.pending.isDone()
}

// GetRoundTrip returns the current round-trip time to the registry, or zero without a connection.
func (c *Client) GetRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		return 0
	}
	return c.current.getRoundTrip()
}

// dialReplacement returns the dial of a connection that can replace silent.
func (c *Client) dialReplacement(silent *connection) *pendingDial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		c.path.hasSmallSegments, c.path.roundTrip = silent.mayExceedPathMTU(), silent.getRoundTrip()
		pending := c.startDialLocked(1)
		pending.isFailover, pending.needsStripes = true, silent.getStripes() != nil && silent.getStriping() == protocol.StripingOn
	}
	return c.pending
}

// getConnection returns the open connection, or dials one. Concurrent callers share one dial.
func (c *Client) getConnection(ctx context.Context) (*connection, error) {
	c.mutex.Lock()
	if current := c.current; current != nil && current.isOpen() {
		c.mutex.Unlock()
		return current, nil
	}
	if c.pending == nil {
		c.startDialLocked(1)
	}
	pending := c.pending
	c.mutex.Unlock()

	select {
	case <-pending.done:
		return c.adoptConnection(pending)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *Client) startDialLocked(urgentCount int) *pendingDial {
	ctx, cancel := context.WithCancel(context.Background())
	pending := &pendingDial{cancel: cancel, interfaceName: c.path.interfaceName, done: make(chan struct{})}
	c.pending = pending

	dial, previous := hedgedDial{options: c.path, urgentCount: urgentCount}, c.current
	go func() {
		defer cancel()
		if dial.targets, pending.err = c.endpoints.listTargets(ctx); pending.err == nil {
			moveTargetLast(dial.targets, previous)
			pending.connection, pending.err = dial.runDial(ctx)
		}
		c.finishDial(pending)
	}()
	return pending
}

// moveTargetLast makes a dial avoid the node of the previous connection, if there is one.
func moveTargetLast(targets []target, previous *connection) {
	if previous == nil {
		return
	}
	if index := slices.Index(targets, previous.target); index >= 0 {
		copy(targets[index:], targets[index+1:])
		targets[len(targets)-1] = previous.target
	}
}

func (c *Client) finishDial(pending *pendingDial) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer close(pending.done)
	switch {
	case c.pending != pending:
		if pending.connection != nil {
			pending.connection.close(net.ErrClosed)
		}
		pending.connection, pending.err = nil, net.ErrClosed
	case pending.err == nil:
		time.AfterFunc(unusedConnectionTimeout, func() { c.cancelDial(pending) })
	default:
		c.pending = nil
		c.recordDialErrorLocked(pending.err)
		if pending.interfaceName == c.path.interfaceName {
			c.path.interfaceName = "" // SelectInterfaces tests it again.
		}
	}
}

func (c *Client) recordDialErrorLocked(err error) {
	c.failedDialCount++
	if errors.Is(err, errNoResponse) {
		// The node is overloaded or paused, or its certificates need a packet that exceeds the path's MTU.
		c.hasConnected, c.path.hasSmallSegments = true, true
	}
	if !c.hasConnected && c.failedDialCount > unreachableDialCount {
		c.path.roundTrip = time.Duration(c.failedDialCount%2) * dialTimeout // The round trip may exceed dialTimeout.
	}
}

// cancelDial ends pending and closes its connection, unless that has been adopted.
func (c *Client) cancelDial(pending *pendingDial) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == pending {
		c.cancelDialLocked()
	}
}

func (c *Client) cancelDialLocked() {
	if pending := c.pending; pending != nil {
		c.pending, c.path.hasSmallSegments = nil, false
		pending.cancel()
		if pending.isDone() {
			pending.connection.close(net.ErrClosed)
		}
	}
}

// adoptConnection makes the result of a finished dial the current connection, unless another caller has.
func (c *Client) adoptConnection(pending *pendingDial) (*connection, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	dialed := pending.connection
	if c.pending != pending {
		return dialed, pending.err
	}

	dialed.owner.Store(c)
	dialed.linkHint = protocol.LinkHint{ExpectedRate: c.getExpectedRate(dialed), GroupID: rand.Uint64()}
	if pending.isFailover && dialed.isUplink() {
		go dialed.sendStartupPings()
	}
	if pending.needsStripes && transport.IsUplink(dialed.socket) && !c.expectsChannel(dialed) {
		// The handshakes overlap with the registry's probe, and the initial windows replace slow start.
		dialed.stripes.Store(newStripeSet(dialed))
	}
	if pending.isFailover {
		c.prepareChannel(dialed) // The first credit then knows whether UDP works.
	}
	go c.avoidSlowNode(dialed)
	c.current, c.pending, c.hasConnected = dialed, nil, true
	c.path.roundTrip, c.path.hasSmallSegments = dialed.getMinRoundTrip(), false
	return dialed, nil
}

// sendStartupPings makes another packet follow each of the first messages, in both directions. TCP then detects
// a loss after one round trip, instead of by a timeout, which lasts three round trips on a new connection.
func (c *connection) sendStartupPings() {
	interval := max(startupPingInterval, c.getRoundTrip()/4)
	for count := 0; count < startupPingCount && c.getRoundTrip() < 2*time.Second && notify.Sleep(c.lifetime, interval) == nil; count++ {
		go c.sendPing()
	}
}
