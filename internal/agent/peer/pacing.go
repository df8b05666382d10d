package peer

import (
	"cmp"
	"context"
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// Once the queueing delay exceeds idleRoundTrip, each response adds queuedBytes to the LAN's queue. TCP alone fills the
	// queue of a shared medium, which then also drops heartbeats and the uplink's packets. See journal/site-network.md.
	queuedBytes = 2500
	// minPacingGain, times the delivery rate, is the least rate. A single fast flow would otherwise empty the queue.
	minPacingGain  = 0.7
	pacingInterval = 100 * time.Millisecond
)

// paceResponse limits the rate of a socket by its round trip, until ctx has ended and the kernel has sent everything.
func (m *Mesh) paceResponse(ctx context.Context, name string, socket *net.TCPConn) {
	for {
		info, err := transport.ReadTCPInfo(socket)
		if err != nil || (ctx.Err() != nil && info.Notsent_bytes == 0) {
			return
		}

		delay := time.Duration(info.Rtt)*time.Microsecond - m.recordMinRoundTrip(name, time.Duration(info.Min_rtt)*time.Microsecond)
		rate := computePacingRate(delay, info.Delivery_rate)
		_ = transport.SetSocketOption(socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate) // It fails only if the socket is closed.
		time.Sleep(pacingInterval)
	}
}

// isFastAndIdle reports whether the socket of a request has sent all that was written to it, on a LAN without a queue that
// is faster than an encoder of a slow robot.
func isFastAndIdle(ctx context.Context) bool {
	const minDeliveryRate, maxQueueDelay = 20e6, time.Millisecond
	info, err := transport.ReadTCPInfo(ctx.Value(socketKey{}).(*net.TCPConn))
	if err != nil || info.Notsent_bytes > 0 {
		return false
	}
	queueDelay := time.Duration(int64(info.Rtt)-int64(info.Min_rtt)) * time.Microsecond
	return info.Delivery_rate >= minDeliveryRate && queueDelay < maxQueueDelay
}

// computePacingRate returns bytes per second.
func computePacingRate(queueDelay time.Duration, deliveryRate uint64) int {
	excess := max(queueDelay-idleRoundTrip, time.Nanosecond)
	return int(min(max(queuedBytes/excess.Seconds(), minPacingGain*float64(deliveryRate)), math.MaxInt32))
}

// recordMinRoundTrip returns the least round trip of any connection to a member. One that was opened during congestion
// has never seen an empty queue.
func (m *Mesh) recordMinRoundTrip(name string, roundTrip time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.minRoundTrips[name] = min(cmp.Or(m.minRoundTrips[name], roundTrip), roundTrip)
	return m.minRoundTrips[name]
}

// GetBaseRoundTrip returns the longest round trip to a member, without queueing delay.
func (m *Mesh) GetBaseRoundTrip() (roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name := range m.members {
		roundTrip = max(roundTrip, m.minRoundTrips[name])
	}
	return roundTrip
}
