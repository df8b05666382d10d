package client

import (
	"cmp"
	"time"

	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// Two sessions that end after idle times within idleTimeTolerance of each other show an idle timeout.
	idleTimeTolerance = 3 * time.Second
	// estimateLifetime limits the cost of a wrong estimate.
	estimateLifetime = 24 * time.Hour
)

// idleTimeoutEstimate finds the heartbeat interval that keeps a session open behind a load balancer, proxy or NAT
// with a short idle timeout. A reconnection costs as much as twenty heartbeats.
type idleTimeoutEstimate struct {
	// heartbeatInterval is zero for the default.
	heartbeatInterval time.Duration
	changeTime        time.Time
	previousIdleTime  time.Duration
}

// recordFailure takes the idle time at which a session failed, and the longest one that it had survived.
func (e *idleTimeoutEstimate) recordFailure(idleTime, survivedTime time.Duration) {
	isRepeated := (idleTime - e.previousIdleTime).Abs() < idleTimeTolerance
	if e.previousIdleTime = idleTime; time.Since(e.changeTime) > estimateLifetime {
		e.heartbeatInterval = 0
	}
	if !isRepeated || idleTime < max(survivedTime, transport.MinHeartbeatInterval+idleTimeTolerance) {
		return
	}

	switch interval := cmp.Or(e.heartbeatInterval, transport.MaxHeartbeatInterval); {
	case idleTime < interval+idleTimeTolerance: // The connection was closed.
		e.heartbeatInterval = min(idleTime-max(idleTime/10, idleTimeTolerance), interval)
	case survivedTime < interval-idleTimeTolerance: // The connection was dropped before its first heartbeat.
		e.heartbeatInterval = max(interval*2/3, transport.MinHeartbeatInterval)
	default: // An HTTP load balancer hides the traffic that has replaced a heartbeat, or the failures are unrelated.
		e.heartbeatInterval = interval
	}
	e.changeTime, e.previousIdleTime = time.Now(), 0
}

// recordSessionFailure applies a new heartbeat interval to the next connection, and closes failed to get one.
func (c *Client) recordSessionFailure(failed *connection, idleTime, survivedTime time.Duration, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimeout.recordFailure(idleTime, survivedTime)
	if c.path.heartbeatInterval = c.idleTimeout.heartbeatInterval; c.path.heartbeatInterval != failed.options.heartbeatInterval {
		failed.close(cause)
	}
}
