package transport

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/notify"
)

const (
	// restartInterval is shorter than the 10 s after which BBR stops sending for two round trips to measure the
	// path's delay.
	restartInterval = 8 * time.Second
	// probeWindowPackets is the congestion window during that measurement. A restart would discard the window that
	// BBR restores afterward.
	probeWindowPackets = 4
	// writeAheadTime is how early a write may follow one to the same socket, which the kernel sends first.
	writeAheadTime = 200 * time.Millisecond
	// pacedWriteSize is the most that one socket sends in its turn.
	pacedWriteSize = 64 << 10
	// maxUnsentGain limits the bytes that wait in sockets, relative to the target in flight. Sockets in slow start
	// would otherwise all take a turn, and then overfill the link together.
	maxUnsentGain = 2.5
	// maxBurstGain limits the rate of one socket, relative to the link's rate.
	maxBurstGain = 2
	// pacerIdleTimeout stops the sampling of a client that has nothing in flight.
	pacerIdleTimeout = time.Second
)

// pacerSet holds the pacer of each LinkHint.GroupID that has an open download connection. The zero value is ready.
type pacerSet struct {
	mutex    sync.Mutex
	byGroup  map[string]*pacer
	bySocket map[*net.TCPConn]*pacer
}

// getPacer returns the pacer of connection, which carries the request of ctx. The first request of a connection
// assigns it to a group.
func (s *pacerSet) getPacer(ctx context.Context, connection *net.TCPConn, hint LinkHint) *pacer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.bySocket[connection]; existing != nil {
		return existing
	}
	if s.byGroup == nil {
		s.byGroup, s.bySocket = map[string]*pacer{}, map[*net.TCPConn]*pacer{}
	}
	groupID := cmp.Or(hint.GroupID, connection.RemoteAddr().String())
	p := s.byGroup[groupID]
	if p == nil {
		p = &pacer{turn: semaphore.NewWeighted(1), sockets: map[*net.TCPConn]*pacedSocket{}, rate: minLinkRate}
		p.controller = pacingController{expectedRate: float64(hint.ExpectedRate), linkRate: minLinkRate}
	}
	s.byGroup[groupID], s.bySocket[connection] = p, p
	p.addSocket(connection)
	lifetime, _ := GetConnectionLifetime(ctx) // A request that has a Socket has a lifetime.
	context.AfterFunc(lifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.bySocket, connection)
		if p.removeSocket(connection) == 0 {
			delete(s.byGroup, groupID)
		}
	})
	return p
}

// pacer sends the responses on all connections of one client in sequence, at the rate of that client's uplink.
// It is safe for concurrent use.
type pacer struct {
	// turn orders the waiting writes by arrival.
	turn *semaphore.Weighted

	mutex       sync.Mutex
	sockets     map[*net.TCPConn]*pacedSocket
	controller  pacingController
	latest      linkSample
	rate        float64
	socketRate  float64
	isSampling  bool
	unsentBytes float64
	// activeTime is when data was last admitted or in flight.
	activeTime time.Time
	// busyUntil is when the admitted bytes will have been sent. The last of them went to lastSocket.
	busyUntil  time.Time
	lastSocket *net.TCPConn
}

// needsSample is always true for a single socket, on which responses that are not paced matter most.
func (p *pacer) needsSample(socket *pacedSocket, now time.Time) bool {
	return len(p.sockets) == 1 || !socket.isInfoCurrent(now)
}

func (p *pacer) addSocket(connection *net.TCPConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[connection] = &pacedSocket{}
	if info, err := ReadTCPInfo(connection); err == nil {
		p.sockets[connection].deliveredBytes = info.Bytes_acked
		p.latest.roundTripTime = cmp.Or(p.latest.roundTripTime, convertMicroseconds(info.Rtt))
	}
}

func (p *pacer) removeSocket(connection *net.TCPConn) (remainingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sockets, connection)
	return len(p.sockets)
}

// waitForTurn returns when byteCount bytes may be written to connection.
func (p *pacer) waitForTurn(ctx context.Context, connection *net.TCPConn, byteCount int) error {
	if err := p.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.turn.Release(1)
	for {
		delay := p.admitWrite(connection, byteCount)
		if delay <= 0 {
			return nil
		}
		if err := notify.Sleep(ctx, min(delay, pacingInterval)); err != nil {
			return err
		}
	}
}

// admitWrite accounts for a write, unless it returns a positive delay.
func (p *pacer) admitWrite(connection *net.TCPConn, byteCount int) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.activeTime = now; !p.isSampling {
		p.isSampling = true
		go p.sampleUntilIdle()
	}
	backlog := max(p.busyUntil.Sub(now), 0)
	if delay = backlog; connection == p.lastSocket {
		delay -= writeAheadTime
	}
	if p.unsentBytes > maxUnsentGain*p.controller.targetBytes || p.controller.isAboveTarget {
		delay = pacingInterval
	}
	if delay > 0 {
		return delay
	}
	p.busyUntil, p.lastSocket = now.Add(backlog+p.computeSendTime(float64(byteCount))), connection
	socket := p.sockets[connection]
	info, err := ReadTCPInfo(connection)
	if err != nil || socket == nil {
		return 0
	}
	// BBR paces a socket at its share of the link. After a restart it can send a segment at the whole link's rate.
	if info.Unacked == 0 && len(p.sockets) > 1 {
		limitSocketRate(connection, p.computeSocketRate(1))
		socket.restartBBR(connection, p.controller.baseRoundTrip)
	} else if socket.info != nil {
		limitSocketRate(connection, p.socketRate) // updateRate may have skipped the socket.
	}
	socket.recordWrite(info, byteCount, now)
	return 0
}

func (p *pacer) computeSendTime(byteCount float64) time.Duration {
	return time.Duration(byteCount / p.rate * float64(time.Second))
}

func (p *pacer) sampleUntilIdle() {
	for p.updateRate() {
		time.Sleep(pacingInterval)
	}
}

// updateRate takes one sample and applies the resulting rate. It reports whether sampling must continue.
func (p *pacer) updateRate() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	unsentBytes, senderCount := p.readSample(now)
	if p.unsentBytes = unsentBytes; unsentBytes > 0 || p.latest.inFlightBytes > 0 {
		p.activeTime = now
	}
	if len(p.sockets) > 1 {
		// A socket that waits for a retransmission must not hold back the others.
		unsentBytes = p.busyUntil.Sub(now).Seconds() * p.rate
	}
	p.rate = p.controller.computeRate(p.latest)
	p.busyUntil = now.Add(p.computeSendTime(max(unsentBytes, 0)))
	p.socketRate = p.computeSocketRate(senderCount)
	for connection, socket := range p.sockets {
		if !p.needsSample(socket, now) {
			continue
		}
		limitSocketRate(connection, p.socketRate)
		if socket.restartTime.IsZero() || now.Sub(socket.restartTime) > restartInterval && p.controller.isLinkRateMeasured {
			socket.restartBBR(connection, p.controller.baseRoundTrip)
		}
	}
	p.isSampling = now.Sub(p.activeTime) < pacerIdleTimeout
	return p.isSampling
}

// readSample updates p.latest, and returns the bytes that the kernel has yet to send and the number of sockets
// that hold them.
func (p *pacer) readSample(now time.Time) (unsentBytes float64, senderCount int) {
	var deliveredBytes, weightedRoundTrip float64
	p.latest.time, p.latest.inFlightBytes = now, 0
	for connection, socket := range p.sockets {
		if p.needsSample(socket, now) {
			socket.info, _ = ReadTCPInfo(connection) // It fails only if the socket is closed.
		}
		info := socket.info
		if info == nil || info.Backoff > 0 {
			continue // A closed or unresponsive socket must not hold back the others.
		}
		socket.followRoundTrip(connection, convertMicroseconds(info.Rtt))
		totalBytes := max(info.Bytes_acked+uint64(info.Sacked)*uint64(info.Snd_mss), socket.deliveredBytes)
		newBytes := float64(totalBytes - socket.deliveredBytes)
		socket.deliveredBytes = totalBytes
		deliveredBytes += newBytes
		weightedRoundTrip += newBytes * float64(convertMicroseconds(info.Rtt))
		packetCount := float64(info.Unacked+info.Retrans) - float64(info.Sacked+info.Lost)
		p.latest.inFlightBytes += min(packetCount*float64(info.Snd_mss), float64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked))
		p.latest.minRoundTripTime = min(cmp.Or(p.latest.minRoundTripTime, time.Hour), convertMicroseconds(info.Min_rtt))
		unsentBytes += float64(info.Notsent_bytes)
		senderCount += int(min(info.Notsent_bytes, 1))
	}
	if deliveredBytes > 0 {
		p.latest.deliveredBytes += deliveredBytes
		p.latest.roundTripTime = time.Duration(weightedRoundTrip / deliveredBytes)
	}
	return unsentBytes, senderCount
}

// computeSocketRate returns the limit for each of senderCount sockets. Turns normally keep their sum at the pacing
// rate, so they share it only while too much is in flight.
func (p *pacer) computeSocketRate(senderCount int) float64 {
	if p.controller.isAboveTarget {
		return p.rate / float64(max(senderCount, 1))
	}
	if len(p.sockets) > 1 && p.rate < drainGain*p.controller.linkRate {
		return drainGain * p.controller.linkRate // A lower limit would last until the socket's next acknowledgment.
	}
	return min(p.rate, maxBurstGain*p.controller.linkRate)
}
