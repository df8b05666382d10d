package transport

import (
	"cmp"
	"net"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// restartInterval is shorter than the 10 s after which BBR stops sending for two round trips to measure the
	// path's delay.
	restartInterval = 8 * time.Second
	// BBR paces at over minStartupGain times the delivery rate only in its startup phase.
	minStartupGain = 1.6
	// probeWindowPackets is the congestion window during that measurement. A restart would discard the window that
	// BBR restores afterward.
	probeWindowPackets = 4
	// writeAheadTime is how early a write may follow one to the same socket, which the kernel sends first.
	writeAheadTime = 120 * time.Millisecond
	// maxUnsentGain limits the bytes that wait in sockets, relative to the target in flight. Sockets in slow start
	// would otherwise all take a turn, and then overfill the link together.
	maxUnsentGain = 2.5
	// minTurnGain is the lowest rate of a socket's turn, relative to the link's rate.
	minTurnGain = 0.7
	// pacerIdleTimeout stops the sampling of a client that has nothing in flight.
	pacerIdleTimeout = time.Second
	// sharingPeriod is how long after a request of another socket the uplink counts as shared.
	sharingPeriod = 3 * time.Second
	// unresponsiveDelay is how often a socket that waits for a retransmission timeout asks for a turn.
	unresponsiveDelay = 2 * pacingInterval
	// payloadFraction converts a rate of IP bytes.
	payloadFraction = 0.95
	// Retransmissions are lost too, so each percent of loss beyond baseLoss needs lossWindowGain percent more window.
	baseLoss, lossWindowGain = 0.015, 40
	// A round trip beyond maxPathRoundTrip is a queue of other traffic, in which stripes lose their handshakes.
	maxPathRoundTrip = time.Second
	// minFastTime at MaxSingleConnectionBytes would have revealed a short queue, which stripes overflow.
	minFastTime = 3 * time.Second
)

// MaxSingleConnectionBytes is what one lossy connection delivers in a round trip. A byte behind a lost packet stays
// in the site's window for more than two.
const MaxSingleConnectionBytes = 380e3

// pacer sends on all connections of one uplink in sequence, at the rate of that uplink. It is safe for concurrent use.
type pacer struct {
	mutex      sync.Mutex
	queue      turnQueue
	permit     Permit
	sockets    map[*net.TCPConn]*pacedSocket
	controller pacingController
	ceiling    rateCeiling
	verifier   rateVerifier
	latest     linkSample
	// rateLimit is the operator's, or zero.
	rateLimit, rate, socketRate float64
	isSampling                  bool
	unsentBytes                 float64
	// fastTime is how long the link has been at the limit of one connection.
	fastTime time.Duration
	// activeTime is when data was last admitted or in flight.
	activeTime time.Time
	// busyUntil is when the admitted bytes will have been sent. The last of them went to lastSocket. switchTime is
	// the latest request of a socket other than lastSocket.
	busyUntil, switchTime time.Time
	lastSocket            *net.TCPConn
}

func newPacer(expectedRate float64) *pacer {
	return &pacer{sockets: map[*net.TCPConn]*pacedSocket{}, rate: minLinkRate, controller: newPacingController(expectedRate)}
}

// isShared reports whether several sockets take turns.
func (p *pacer) isShared(now time.Time) bool { return now.Sub(p.switchTime) < sharingPeriod }

// needsSample is always true for a single socket, on which responses that are not paced matter most.
func (p *pacer) needsSample(connection *net.TCPConn, now time.Time) bool {
	isOnlySocket := connection == p.lastSocket && !p.isShared(now)
	return isOnlySocket || !p.sockets[connection].isInfoCurrent(now)
}

func (p *pacer) addSocket(connection *net.TCPConn, bursts *burstPacer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	socket := &pacedSocket{bursts: bursts, rate: maxSocketRate}
	p.sockets[connection] = socket
	if info, err := ReadTCPInfo(connection); err == nil {
		socket.deliveredBytes, socket.lostBytes = info.Bytes_acked, info.Bytes_retrans
		p.latest.roundTripTime = cmp.Or(p.latest.roundTripTime, convertMicroseconds(info.Rtt))
	}
}

func (p *pacer) removeSocket(connection *net.TCPConn) (remainingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sockets, connection)
	return len(p.sockets)
}

func (p *pacer) selectStriping() protocol.Striping {
	switch {
	case p.ceiling.limit > 0:
		return protocol.StripingOff
	case p.fastTime >= minFastTime || (p.fastTime > 0 && p.ceiling.hasDeepQueue()):
		return protocol.StripingOn
	default:
		return 0
	}
}

func (p *pacer) getMaxRate() float64 {
	return min(cmp.Or(p.ceiling.limit, maxSocketRate), cmp.Or(p.rateLimit, maxSocketRate))
}

// requestTurn implements Sender.RequestTurn.
func (p *pacer) requestTurn(sender *Sender, rank Rank, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, connection := time.Now(), sender.socket.TCPConn
	p.verifyRateAfterIdle(float64(rank.Priority), now)
	if p.activeTime = now; !p.isSampling {
		p.isSampling = true
		go p.sampleUntilIdle()
	}
	if socket := p.sockets[connection]; socket != nil && socket.isUnresponsive() {
		p.queue.removeSender(sender) // The connection may be dead, and must not take turns from its replacement.
		return unresponsiveDelay
	}

	if p.lastSocket != nil && connection != p.lastSocket {
		p.switchTime = now // Otherwise its turn would wait until the congestion window of lastSocket has admitted every byte.
	}
	sender.rank = rank
	if p.queue.addSender(sender); p.queue.selectNext() != sender {
		p.queue.wakeNext()
		return time.Hour
	}
	if delay := p.computeDelay(connection, now); delay > 0 {
		return min(delay, 2*pacingInterval)
	}

	p.admitWrite(connection, byteCount, now)
	p.latest.remainingBytes = float64(rank.Priority)
	p.queue.latestGroupID = sender.groupID
	p.queue.removeSender(sender)
	return 0
}

// verifyRateAfterIdle must precede each write. A first download needs no limit, because the kernel starts slowly.
func (p *pacer) verifyRateAfterIdle(remainingBytes float64, now time.Time) {
	if !p.activeTime.IsZero() && now.Sub(p.activeTime) > maxIdleTime+p.controller.baseRoundTrip {
		p.verifier = newRateVerifier(remainingBytes, min(p.controller.linkRate, p.getMaxRate()), p.controller.baseRoundTrip, now)
		p.rate = min(p.rate, p.verifier.limit)
		p.ceiling.settleTime = p.verifier.resultTime.Add(p.controller.baseRoundTrip / 2) // The probe's losses are no measure of the capacity.
	}
}

func (p *pacer) computeDelay(connection *net.TCPConn, now time.Time) time.Duration {
	if p.unsentBytes > maxUnsentGain*p.controller.targetBytes || p.controller.isAboveTarget {
		return pacingInterval
	}
	if connection == p.lastSocket {
		return p.busyUntil.Sub(now) - writeAheadTime
	}
	return p.busyUntil.Sub(now)
}

func (p *pacer) admitWrite(connection *net.TCPConn, byteCount int, now time.Time) {
	p.busyUntil, p.lastSocket = now.Add(max(p.busyUntil.Sub(now), 0)+p.computeSendTime(float64(byteCount))), connection
	socket := p.sockets[connection]
	info, err := ReadTCPInfo(connection)
	if err != nil || socket == nil {
		return
	}

	socket.limitRate(connection, p.computeSocketRate(1, now), p.allowsBursts())
	// BBR paces a socket at its share of the link, or not at all after bursts. A restart sets the whole link's rate.
	if info.Unacked == 0 && (p.isShared(now) || info.Pacing_rate == 0) {
		socket.restartBBR(connection, p.controller.baseRoundTrip)
	}
	socket.recordWrite(info, byteCount, now)
}

func (p *pacer) computeSendTime(byteCount float64) time.Duration {
	return convertSeconds(byteCount / p.rate)
}

func (p *pacer) sampleUntilIdle() {
	activePacerCount.Add(1)
	defer activePacerCount.Add(-1)
	for p.updateRate() {
		time.Sleep(alignDelay(time.Now(), pacingInterval))
	}
}

// updateRate takes one sample and applies the resulting rate. It reports whether sampling must continue.
func (p *pacer) updateRate() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, previousLostBytes := time.Now(), p.latest.lostBytes
	unsentBytes, senderCount := p.readSample(now)
	if p.unsentBytes = unsentBytes; unsentBytes > 0 || p.latest.inFlightBytes > 0 {
		p.activeTime = now
	}
	if p.isShared(now) {
		// A socket that waits for a retransmission must not hold back the others.
		if unsentBytes = p.busyUntil.Sub(now).Seconds() * p.rate; p.getMaxRate() < maxSocketRate {
			unsentBytes += p.latest.lostBytes - previousLostBytes // Retransmissions take no turn.
		}
	}

	if p.latest.inFlightBytes > 0 && p.allowsBursts() {
		p.latest.inFlightBytes += p.rate * (maxBurstTime + maxBurstLateness).Seconds() // A shorter queue makes room for them.
	}

	p.applySample()
	p.busyUntil = now.Add(p.computeSendTime(max(unsentBytes, 0)))
	p.socketRate = p.computeSocketRate(senderCount, now)
	p.applySocketRate(now)

	if p.isSampling = now.Sub(p.activeTime) < pacerIdleTimeout; !p.isSampling {
		for connection, socket := range p.sockets { // A small update is pushed without a turn.
			socket.limitRate(connection, min(minLinkRate, p.getMaxRate()), false)
		}
	}
	return p.isSampling
}

// applySample derives p.rate from p.latest.
func (p *pacer) applySample() {
	p.latest.pacingRate, p.latest.verifierLimit = p.rate, p.verifier.limit
	rate := p.controller.computeRate(p.latest)
	p.verifier.addSample(p.latest, p.controller.history.getEarlierSample(verificationTime))
	p.ceiling.addSample(p.latest, &p.controller)
	p.rate = min(rate, p.getMaxRate(), cmp.Or(p.verifier.limit, maxSocketRate))

	windowGain := 1 + lossWindowGain*max(p.ceiling.randomLoss*(1-p.ceiling.computeUncertainty())-baseLoss, 0)
	if p.controller.linkRate*min(p.controller.baseRoundTrip, maxPathRoundTrip).Seconds()*windowGain >= MaxSingleConnectionBytes {
		p.fastTime += pacingInterval
	}
}

func (p *pacer) applySocketRate(now time.Time) {
	for connection, socket := range p.sockets {
		if !p.needsSample(connection, now) {
			continue
		}
		socket.limitRate(connection, p.socketRate, p.allowsBursts())
		if p.needsRestart(socket, now) {
			socket.restartBBR(connection, p.controller.baseRoundTrip)
		}
		if p.controller.isUnpaced() {
			socket.resumeStartup(connection)
		} else {
			socket.startupExitRate = 0
		}
	}
}

// needsRestart keeps BBR in its startup phase, in which the pacer alone sets the rate. During loss recovery, a
// restart limits the socket to its bytes in flight for a round trip, so it waits until those are enough.
func (p *pacer) needsRestart(socket *pacedSocket, now time.Time) bool {
	age, link := now.Sub(socket.restartTime), &p.controller
	switch {
	case socket.restartTime.IsZero():
		return true
	case socket.info == nil || link.isUnpaced():
		return false // Only BBR limits the queue.
	case link.linkRate == minLinkRate && p.ceiling.limit == 0:
		if p.ceiling.hasSeenCongestion() { // Otherwise random loss has ended the startup, and the link is faster.
			return false
		}
	case p.latest.inFlightBytes < 0.9*min(link.linkRate, p.rate)*link.baseRoundTrip.Seconds():
		return age > restartInterval+time.Second
	}

	isSlow := float64(socket.info.Pacing_rate) < min(0.98*float64(socket.info.Max_pacing_rate), minStartupGain*link.deliveryRate)
	return age > restartInterval || (age > 2*link.baseRoundTrip && isSlow && !p.isShared(now))
}

// readSample updates p.latest, and returns the bytes that the kernel has yet to send and the number of sockets
// that hold them.
func (p *pacer) readSample(now time.Time) (unsentBytes float64, senderCount int) {
	var deliveredBytes, weightedRoundTrip float64
	p.latest.time, p.latest.inFlightBytes, p.latest.isShared = now, 0, p.isShared(now)
	for connection, socket := range p.sockets {
		if p.needsSample(connection, now) {
			socket.info, _ = ReadTCPInfo(connection) // It fails only if the socket is closed.
		}
		info := socket.info
		if info == nil || socket.isUnresponsive() {
			continue // A closed or unresponsive socket must not hold back the others.
		}

		socket.followRoundTrip(connection, convertMicroseconds(info.Rtt))
		newBytes, lostBytes := socket.countNewBytes()
		deliveredBytes, p.latest.lostBytes = deliveredBytes+newBytes, p.latest.lostBytes+lostBytes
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
func (p *pacer) computeSocketRate(senderCount int, now time.Time) float64 {
	rate := p.rate
	if p.controller.isAboveTarget {
		rate = p.rate / float64(max(senderCount, 1))
	} else if p.isShared(now) {
		rate = max(rate, minTurnGain*p.controller.linkRate) // A lower limit would last until the socket's next acknowledgment.
	}
	return min(rate, p.getMaxRate(), cmp.Or(p.verifier.limit, maxSocketRate))
}
