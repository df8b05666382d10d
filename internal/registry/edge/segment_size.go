package edge

// A route between an edge and its core nodes may drop large packets without an ICMP error. Polls and heartbeats are small, and
// do not show that. The edge therefore limits the TCP segments of its next connections once one has stalled.

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/transport"
)

// segmentLimitPeriod is how long after a stall the new connections have small segments.
const segmentLimitPeriod = 10 * time.Minute

// segmentLimit is shared by all upstreams, because they usually share the route. It is safe for concurrent use.
type segmentLimit struct {
	logger *slog.Logger
	// closeIdleConnections closes the connections of all upstreams that would stall at their next large response.
	closeIdleConnections func()
	stallTime            atomic.Pointer[time.Time]
}

func (l *segmentLimit) isActive() bool {
	stallTime := l.stallTime.Load()
	return stallTime != nil && time.Since(*stallTime) < segmentLimitPeriod
}

func (l *segmentLimit) recordStall(nodeName string) {
	wasActive := l.isActive()
	if l.stallTime.Store(new(time.Now())); !wasActive {
		l.logger.Warn("one connection to a core node has stalled, as if the route dropped large packets: limiting the TCP segment size",
			"core_node", nodeName, "segment_size", transport.SafeSegmentSize)
		go l.closeIdleConnections() // The caller may hold a lock of its transport.
	}
}

// configureSocket implements net.Dialer.Control. A stalled handshake affects only the next dial, because a paused node causes one too.
func (u *upstream) configureSocket(_, _ string, socket syscall.RawConn) error {
	if u.hasHandshakeStalled.Swap(false) || u.segmentLimit.isActive() {
		return transport.LimitSegmentSize(socket)
	}
	return nil
}

// recordStall follows the close of a connection that has received nothing for silenceTimeout, although it was pinged or in its handshake.
func (u *upstream) recordStall(isHandshake bool) {
	if u.getHealth().state != upstreamFailed && !u.isSilent() {
		u.segmentLimit.recordStall(u.node.Name)
	} else if isHandshake {
		u.hasHandshakeStalled.Store(true)
	}
}
