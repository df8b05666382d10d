package edge

// A slow core node loses its sessions gradually, and only to nodes that have stayed healthy: each moved session costs
// more than it would have cost where it was. See journal/overload.md.

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

const (
	// drainDelay is how long a node must have been slow. The other nodes must have been healthy throughout.
	drainDelay = 4 * time.Second
	// drainRate is the number of sessions that all edges together move off one node in a second.
	drainRate = 500
)

// canDrain reports whether a majority of the other nodes that have not failed is better than the slow node.
func canDrain(slow upstreamHealth, others []upstreamHealth, now time.Time) bool {
	var workingCount, betterCount int
	for _, other := range others {
		if other.state != upstreamFailed {
			workingCount++
		}
		if other.state == upstreamHealthy && now.Sub(other.healthyTime) >= drainDelay && other.answerTime.After(slow.refusalTime) {
			betterCount++
		}
	}
	return slow.state == upstreamSlow && now.Sub(slow.refusalTime) >= drainDelay && 2*betterCount > workingCount
}

// drainIfSlow follows each failed poll of core. elapsed is the time since the previous one.
func (s *coreSet) drainIfSlow(core *upstream, elapsed time.Duration) {
	var others []upstreamHealth
	for _, other := range s.listUpstreams() {
		if other != core {
			others = append(others, other.getHealth())
		}
	}
	if canDrain(core.getHealth(), others, time.Now()) {
		edgeCount := max(len(s.listNodes().ListEdgeNodes()), 1)
		core.cancelRequests(classSessions, max(int(drainRate*elapsed.Seconds())/edgeCount, 1))
		core.cancelRequests(classControl, maxStreamCount) // Their callers repeat them on another node.
	}
}

// cancelRequests ends at most maxCount arbitrary requests of class.
func (u *upstream) cancelRequests(class trafficClass, maxCount int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for cancel := range u.requests[class] {
		if maxCount--; maxCount < 0 {
			return
		}
		(*cancel)()
		delete(u.requests[class], cancel)
	}
}

// withLifetime returns a context that also ends when the node fails, or cancelRequests selects it.
func (u *upstream) withLifetime(ctx context.Context, class trafficClass) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.requests[class][&cancel] = struct{}{}
	stop := context.AfterFunc(u.health.lifetime, cancel)
	return ctx, func() {
		stop()
		cancel()
		u.mutex.Lock()
		defer u.mutex.Unlock()
		delete(u.requests[class], &cancel)
	}
}

// observedConnection records, also in its upstream, when data has last arrived.
type observedConnection struct {
	net.Conn
	core *upstream
	// readTime is as upstream.readTime.
	readTime      atomic.Int64
	isEstablished atomic.Bool
}

func (c *observedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		readTime := int64(time.Since(c.core.creationTime))
		c.readTime.Store(readTime)
		c.core.readTime.Store(readTime)
	}
	return byteCount, err
}

func (c *observedConnection) Close() error {
	c.core.connections.Delete(c)
	err := c.Conn.Close()
	if err == nil && time.Since(c.core.creationTime)-time.Duration(c.readTime.Load()) >= silenceTimeout {
		c.core.recordStall(!c.isEstablished.Load())
	}
	return err
}

// isSilent reports whether no connection has received anything, not even the answer to a ping, for silenceTimeout.
func (u *upstream) isSilent() bool {
	return time.Since(u.creationTime)-time.Duration(u.readTime.Load()) >= silenceTimeout
}
