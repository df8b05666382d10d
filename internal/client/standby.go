package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// standbyDelay is the idle time after which a session opens its standby connection. Until then, the watchdog
	// detects a failure.
	standbyDelay = time.Second
	// The first lost standby connection is replaced after standbyDelay. Later delays double until a connection lasts for
	// maxStandbyRetryDelay, because a NAT may drop each of them. The failure of a node resets them.
	minStandbyRetryDelay, maxStandbyRetryDelay = 30 * time.Second, 4 * time.Hour
	// maxSameNodeCount connections to the session's node show that its address leads to no other.
	maxSameNodeCount = 5
)

var (
	errNodeFailed = errors.New("another node has reported the failure of this one")
	errOneAddress = errors.New("the registry has only one address")
	errSameNode   = errors.New("the standby connection has reached the node of the session")
)

// keepStandby holds a protocol.WatchNodes stream on another node than that of primary, until ctx ends. Only that
// node's pings keep it open, so a path with a short idle timeout gets none.
func (c *Client) keepStandby(ctx context.Context, primary *connection) {
	for delay := standbyDelay; primary.options.heartbeatInterval == 0 && primary.waitUntilIdle(ctx) == nil; delay = min(max(2*delay, minStandbyRetryDelay), maxStandbyRetryDelay) {
		startTime := time.Now()
		err := c.watchOtherNode(ctx, primary)
		if _, isRefusal := findRefusal(err); isRefusal { // A node that is joining refuses. It now comes last.
			err = c.watchOtherNode(ctx, primary)
		}
		if errors.Is(err, errNodeFailed) || time.Since(startTime) > maxStandbyRetryDelay {
			delay = standbyDelay
		}
		if errors.Is(err, errSameNode) || notify.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (c *connection) waitUntilIdle(ctx context.Context) error {
	for c.callCount.Load() > 0 || time.Since(*c.activeTime.Load()) < standbyDelay {
		if err := notify.Sleep(ctx, standbyDelay/2); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// dialOtherNode fails if no target but that of current is known.
func (c *Client) dialOtherNode(ctx context.Context, current *connection, options dialOptions) (*connection, error) {
	targets, err := c.endpoints.listTargets(ctx)
	if targets = slices.DeleteFunc(targets, func(other target) bool { return other == current.target }); len(targets) == 0 {
		return nil, cmp.Or(err, errOneAddress)
	}
	options.roundTrip = current.getMinRoundTrip()
	return (&hedgedDial{options: options, targets: targets}).runDial(ctx)
}

// watchOtherNode repeats watchNodes while a load balancer selects the node of primary.
func (c *Client) watchOtherNode(ctx context.Context, primary *connection) (err error) {
	for range maxSameNodeCount {
		if err = c.watchNodes(ctx, primary); !errors.Is(err, errSameNode) {
			break
		}
	}
	return err
}

// watchNodes lets primary and a standby connection each report the failure of the other's node, until the standby
// connection fails or ctx ends. It returns the reason.
func (c *Client) watchNodes(ctx context.Context, primary *connection) error {
	options := primary.options
	options.heartbeatInterval = transport.ServerPingInterval
	standby, err := c.dialOtherNode(ctx, primary, options)
	if errors.Is(err, errOneAddress) && primary.balancedNode.Load() != nil {
		standby, err = options.dialConnection(ctx, primary.target)
	}
	if err != nil {
		return err
	}
	defer standby.close(net.ErrClosed)

	testStandby := func(isNamed bool) {
		if isNamed {
			standby.target.recordFailure()
			standby.close(errNodeFailed)
		} else {
			standby.testConnection(false)
		}
	}
	go func() { _ = c.receiveAlerts(standby.lifetime, primary, standby, testStandby) }() // The session fails with primary.
	err = c.receiveAlerts(ctx, standby, primary, primary.testConnection)
	if _, isRefusal := findRefusal(err); isRefusal {
		standby.target.recordFailure()
	}
	return cmp.Or(context.Cause(standby.lifetime), err)
}

// receiveAlerts starts handleAlert for each alert from source that may concern subject: one that names its endpoint or,
// as behind a load balancer, none of the configured ones. It also does so once at the start, for the alerts that preceded
// the stream. It always returns an error.
func (c *Client) receiveAlerts(ctx context.Context, source, subject *connection, handleAlert func(isNamed bool)) error {
	body, err := protocol.WatchNodes.Open(ctx, source, source.baseURL, protocol.Empty{})
	if err != nil {
		return err
	}
	defer body.Close()
	if node, other := source.balancedNode.Load(), subject.balancedNode.Load(); node != nil && other != nil && *node == *other {
		return errSameNode
	}
	go handleAlert(false)
	for input := bufio.NewReader(body); ; {
		var alert protocol.NodeAlert
		if err := protocol.ReadFrame(input, &alert); err != nil {
			return err
		}
		isConfigured := slices.ContainsFunc(c.endpoints.endpoints, func(e *endpoint) bool { return "https://"+e.address == alert.Endpoint })
		if isNamed := alert.Endpoint == subject.baseURL; isNamed || !isConfigured {
			go handleAlert(isNamed)
		}
	}
}

// testConnection sends a ping under the watchdog. If isSuspect, the watchdog does not wait for it to be overdue.
func (c *connection) testConnection(isSuspect bool) {
	if isSuspect {
		c.suspicionCount.Add(1)
		defer c.suspicionCount.Add(-1)
	}
	defer c.beginCall()()
	c.sendPing()
}
