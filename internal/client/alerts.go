package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// minSwitchInterval limits, for each switchReason, how often a session leaves a connection that may still work.
// That costs about 10 KB, and a link between two nodes may fail every few seconds.
const minSwitchInterval = 10 * time.Minute

// alertBufferSize holds a typical alert. A larger one bypasses the buffer.
const alertBufferSize = 128

// switchReason is why a session leaves its node.
type switchReason uint8

const (
	switchAfterFailure switchReason = iota
	switchForBalance
	switchReasonCount
)

var errSessionMoved = errors.New("the session moves to a node that has returned")

// placement is what a node has stated in protocol.ZoneHeader and protocol.StandbyCountHeader.
type placement struct {
	zone         string
	standbyCount int
}

func (c *connection) getPlacement() placement {
	return *cmp.Or(c.placement.Load(), &placement{standbyCount: 1})
}

func (c *connection) recordPlacement(header http.Header) {
	standbyCount, _ := strconv.Atoi(header.Get(protocol.StandbyCountHeader)) // It is usually absent.
	c.placement.Store(&placement{zone: header.Get(protocol.ZoneHeader), standbyCount: max(standbyCount, 1)})
	c.placementChanged.Broadcast()
}

// hasSameNode reports whether c and other lead to one node, through a load balancer or through two addresses of its name.
func (c *connection) hasSameNode(other *connection) bool {
	node, otherNode := c.balancedNode.Load(), other.balancedNode.Load()
	if node == nil || otherNode == nil {
		return c.baseURL == other.baseURL
	}
	return *node == *otherNode
}

func (c *connection) hasSameZone(other *connection) bool {
	zone := c.getPlacement().zone
	return zone != "" && zone == other.getPlacement().zone
}

// readAlerts calls handleAlert for each alert of body. It always returns an error.
func readAlerts(body io.Reader, handleAlert func(protocol.NodeAlert)) error {
	for input := bufio.NewReaderSize(body, alertBufferSize); ; {
		var alert protocol.NodeAlert
		if err := protocol.ReadFrame(input, &alert); err != nil {
			return err
		}
		handleAlert(alert)
	}
}

// isConfigured reports whether nodeEndpoint is one of the client's. Behind a load balancer none is, so each alert may
// concern any connection.
func (c *Client) isConfigured(nodeEndpoint string) bool {
	return slices.ContainsFunc(c.endpoints.endpoints, func(e *endpoint) bool { return "https://"+e.address == nodeEndpoint })
}

// receivePrimaryAlerts ignores the end of the stream: the session fails with its connection.
func (s *standbySet) receivePrimaryAlerts(ctx context.Context, link *standbyLink) {
	if link.primaryAlerts == nil {
		return
	}
	_ = readAlerts(link.primaryAlerts, func(alert protocol.NodeAlert) {
		switch {
		case alert.MoveEndpoint != "":
			go s.moveSession(ctx, link, alert.MoveEndpoint)
		case alert.Endpoint == link.standby.baseURL:
			link.standby.target.recordFailure()
			link.standby.close(errNodeFailed)
		case !s.client.isConfigured(alert.Endpoint):
			go link.standby.testConnection(false)
		}
	})
}

// receiveStandbyAlerts returns the reason for the end of the stream.
func (s *standbySet) receiveStandbyAlerts(link *standbyLink) error {
	err := readAlerts(link.standbyAlerts, func(alert protocol.NodeAlert) {
		isNamed := alert.Endpoint == s.primary.baseURL
		if isNamed && alert.IsConfirmed && s.client.replaceIdleConnection(s.primary, link.standby, switchAfterFailure) {
			return
		}
		if isNamed || !s.client.isConfigured(alert.Endpoint) {
			go s.primary.testConnection(isNamed)
		}
	})
	return cmp.Or(context.Cause(link.standby.lifetime), err)
}

// moveSession ends the session on s.primary once a connection to the node at endpoint works. If that is not configured,
// it takes any other node, so the returned one gets a share of the sessions that move.
func (s *standbySet) moveSession(ctx context.Context, link *standbyLink, endpoint string) {
	if !s.client.canSwitch(switchForBalance) {
		return
	}
	if link.standby.baseURL == endpoint {
		s.client.replaceIdleConnection(s.primary, link.standby, switchForBalance)
		return
	}

	isBalanced := s.primary.balancedNode.Load() != nil
	if !isBalanced && !s.client.isConfigured(endpoint) {
		return
	}
	otherTargets, _ := s.client.endpoints.listTargets(ctx) // dialOtherNode reports the failure.
	otherTargets = slices.DeleteFunc(otherTargets, func(other target) bool { return isBalanced || "https://"+other.address == endpoint })
	dialed, err := s.client.dialOtherNode(ctx, s.primary, s.primary.options, otherTargets...)
	if errors.Is(err, errOneAddress) && isBalanced {
		dialed, err = s.primary.options.dialConnection(ctx, s.primary.target)
	}
	if err == nil && !s.client.replaceIdleConnection(s.primary, dialed, switchForBalance) {
		dialed.close(net.ErrClosed)
	}
}

func (c *Client) canSwitch(reason switchReason) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.switchTimes[reason]) > minSwitchInterval
}

// replaceIdleConnection closes previous and makes the next call use next. It does nothing, and reports false, while a
// call runs on previous: the bytes in flight would cross the uplink twice.
func (c *Client) replaceIdleConnection(previous, next *connection, reason switchReason) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isIdle := c.current == previous && previous.isOpen() && previous.callCount.Load() == 0
	if !isIdle || !next.isOpen() || time.Since(c.switchTimes[reason]) <= minSwitchInterval {
		return false
	}

	c.cancelDialLocked()
	pending := &pendingDial{cancel: func() {}, isFailover: reason == switchAfterFailure, done: make(chan struct{}), connection: next}
	close(pending.done)
	c.pending, c.switchTimes[reason] = pending, time.Now()
	time.AfterFunc(unusedConnectionTimeout, func() { c.cancelDial(pending) })
	next.isPromoted.Store(true)

	if reason == switchAfterFailure {
		previous.target.recordFailure()
		previous.close(errNodeFailed)
	} else {
		previous.close(errSessionMoved)
	}
	return true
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
