package client

import (
	"cmp"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// Two sessions that end after idle times within idleTimeTolerance of each other show an idle timeout.
	idleTimeTolerance = 3 * time.Second
	// A first estimate expires after minEstimateLifetime, because two failures of the registry can resemble an idle
	// timeout. Each later one lasts estimateLifetimeFactor times as long, because learning it again costs two sessions.
	minEstimateLifetime, maxEstimateLifetime, estimateLifetimeFactor = time.Hour, 30 * 24 * time.Hour, 8
)

// idleTimeoutEstimate finds the heartbeat interval that keeps a session open behind a load balancer, proxy or NAT
// with a short idle timeout. A reconnection costs as much as twenty heartbeats.
type idleTimeoutEstimate struct {
	// heartbeatInterval is zero for the default.
	heartbeatInterval time.Duration
	changeTime        time.Time
	previousIdleTime  time.Duration
	// previousLifetime is that of the latest estimate that has expired, or zero.
	previousLifetime time.Duration
}

var errEstimateExpired = errors.New("the default heartbeat interval is tried again")

// expireEstimate restores the default interval if the estimate is old at now, and reports whether it has done so.
func (e *idleTimeoutEstimate) expireEstimate(now time.Time) bool {
	lifetime := min(max(minEstimateLifetime, estimateLifetimeFactor*e.previousLifetime), maxEstimateLifetime)
	if e.heartbeatInterval == 0 || now.Sub(e.changeTime) < lifetime {
		return false
	}
	*e = idleTimeoutEstimate{previousLifetime: lifetime}
	return true
}

// recordFailure takes the idle time at which a session failed, and the longest one that it had survived.
func (e *idleTimeoutEstimate) recordFailure(idleTime, survivedTime time.Duration) {
	isRepeated := (idleTime - e.previousIdleTime).Abs() < idleTimeTolerance
	e.previousIdleTime = idleTime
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

// closeIfEstimateExpired replaces an idle connection whose heartbeat interval has expired.
func (c *connection) closeIfEstimateExpired() {
	owner := c.owner.Load()
	if owner == nil || c.callCount.Load() > 0 {
		return
	}
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	if owner.idleTimeout.expireEstimate(time.Now()) {
		owner.path.heartbeatInterval = 0
		c.close(errEstimateExpired)
	}
}
