package datagram

import "time"

const (
	// A report follows the previous one after reportInterval, or after minReportInterval if it is urgent.
	reportInterval, minReportInterval = 150 * time.Millisecond, 20 * time.Millisecond
	// coalescingDelay lets concurrent writes share a report.
	coalescingDelay = 2 * time.Millisecond
	// A client that waits in silence renews its NAT mapping, and outlasts a burst of losses. Its reports are apart by the
	// silence divided by silentBackoffFactor, within these limits. They ask for a reply after replyDelay.
	minSilentInterval, maxSilentInterval, silentBackoffFactor = 50 * time.Millisecond, time.Second, 25
	replyDelay                                                = 500 * time.Millisecond
	// A ping from a channel that waits for its turn excuses the silence until the next one.
	queuedSilence = queuedPingInterval + 500*time.Millisecond
	// maxUnreportedHeartbeats bounds what an idle sender has in flight.
	maxUnreportedHeartbeats = 32
	// maxUnacknowledgedInput keeps the positions in the client's stream within their 16 bits.
	maxUnacknowledgedInput = 16 << 10
)

// outputStream is the client's stream. Each byte goes into two consecutive reports, and all that is unacknowledged is sent
// again after a timeout. Invariant: repeatStart <= sentEnd <= len(data).
type outputStream struct {
	// data holds the bytes from the low bits acknowledgedEnd on. The other positions are relative to it.
	data                 []byte
	acknowledgedEnd      uint16
	repeatStart, sentEnd int
	// writeTime is that of the oldest unsent byte, and progressTime that of the latest acknowledgment or repetition.
	writeTime, progressTime time.Duration
}

func (o *outputStream) addBytes(data []byte, now time.Duration) {
	if len(o.data) == 0 {
		o.progressTime = now
	}
	if o.sentEnd == len(o.data) {
		o.writeTime = now
	}
	o.data = append(o.data, data...)
}

func (o *outputStream) acknowledge(end uint16, now time.Duration) {
	if count := int(end - o.acknowledgedEnd); count > 0 && count <= min(len(o.data), maxUnacknowledgedInput) {
		o.data, o.acknowledgedEnd, o.progressTime = o.data[count:], end, now
		o.repeatStart, o.sentEnd = max(o.repeatStart-count, 0), max(o.sentEnd-count, 0)
	}
}

func (o *outputStream) getSendTime(timeout time.Duration) time.Duration {
	switch {
	case o.sentEnd < min(len(o.data), maxUnacknowledgedInput):
		return o.writeTime + coalescingDelay
	case o.repeatStart < o.sentEnd:
		return o.writeTime + reportInterval
	case len(o.data) > 0:
		return max(o.progressTime, o.writeTime) + timeout
	}
	return never
}

func (o *outputStream) takeBytes(maxSize int, timeout, now time.Duration) (offset uint16, data []byte) {
	if now >= o.progressTime+timeout && o.sentEnd > 0 {
		o.repeatStart, o.sentEnd, o.progressTime = 0, 0, now
	}
	start := max(o.repeatStart, o.sentEnd-maxSize/2)
	o.repeatStart, o.sentEnd = o.sentEnd, min(len(o.data), start+maxSize, maxUnacknowledgedInput)
	return o.acknowledgedEnd + uint16(start), o.data[start:o.sentEnd]
}

// receiver is the client's state of a channel. It does no I/O and reads no clock.
type receiver struct {
	recent    recentPackets
	arrivals  arrivalLog
	assembler assembler
	output    outputStream
	// outputTimeout is when unacknowledged bytes are repeated.
	outputTimeout time.Duration
	// flags go with every report.
	flags reportFlags

	// silenceTime is the later of the last arrival and the start of the wait.
	reportTime, arrivalTime, silenceTime time.Duration
	isWaiting, hasNews, isReportUrgent   bool
	// excusedTime, unless zero, is when the node's next packet is due.
	excusedTime time.Duration
}

func newReceiver(roundTrip time.Duration) *receiver {
	return &receiver{outputTimeout: roundTrip*5/4 + 3*reportInterval, reportTime: -time.Hour}
}

// setWaiting states whether the caller expects a packet. A wait begins with a report, because the NAT mapping may have expired.
func (r *receiver) setWaiting(isWaiting bool, now time.Duration) {
	if isWaiting && !r.isWaiting {
		r.silenceTime = now
	}
	r.isWaiting = isWaiting
}

// getSilenceStart returns the time from which a packet is missing. It may be in the future.
func (r *receiver) getSilenceStart() time.Duration { return max(r.silenceTime, r.excusedTime) }

// handlePacket reports whether the packet is fresh. Otherwise it changes nothing.
func (r *receiver) handlePacket(number int, received packet, now time.Duration) bool {
	if !r.recent.isFresh(number) {
		return false
	}
	r.arrivalTime = max(r.arrivalTime, now)
	r.silenceTime, r.flags = max(r.silenceTime, now), r.flags&^flagPadding
	if r.excusedTime = 0; received.kind == kindPing && received.flags&flagNodeLimited != 0 {
		r.excusedTime = now + queuedSilence
	}
	r.arrivals.addArrival(number, r.arrivalTime)
	r.output.acknowledge(received.inputEnd, now)
	r.hasNews = r.hasNews || received.kind != kindHeartbeat || len(r.arrivals.pending) >= maxUnreportedHeartbeats
	r.isReportUrgent = r.isReportUrgent || received.flags&flagReportNow != 0 || (r.hasNews && len(r.arrivals.pending) > maxReportedTicks/2)

	if received.kind == kindFragment {
		r.assembler.addFragment(received.fragment)
	}
	for _, recovered := range r.recent.addPacket(number, received) {
		r.assembler.addFragment(recovered)
	}
	return true
}

// getReportTime returns when buildReport is due.
func (r *receiver) getReportTime() time.Duration {
	dueTime := r.output.getSendTime(r.outputTimeout)
	if r.hasNews && r.isReportUrgent {
		dueTime = min(dueTime, r.arrivals.getReportableTime())
	} else if r.hasNews {
		dueTime = min(dueTime, max(r.reportTime+reportInterval, r.arrivals.getReportableTime()))
	}
	if r.isWaiting {
		interval := reportInterval
		if silence := r.reportTime - r.getSilenceStart(); silence > r.outputTimeout/2 && r.recent.endPacket > 0 {
			interval = min(max(silence/silentBackoffFactor, minSilentInterval), maxSilentInterval)
		}
		dueTime = min(dueTime, max(r.reportTime+interval, r.getSilenceStart()+coalescingDelay))
	}
	return max(dueTime, r.reportTime+minReportInterval)
}

// buildReport appends the plaintext of the next report to output.
func (r *receiver) buildReport(output []byte, now time.Duration) []byte {
	built := r.arrivals.buildReport(now)
	built.flags, built.completeCount = r.flags, uint16(r.assembler.completeCount)
	if r.isWaiting && (r.recent.endPacket == 0 || now-r.getSilenceStart() > replyDelay) {
		built.flags |= flagReply
	}
	usedSize := len(appendReport(output, built)) - len(output)
	built.inputOffset, built.input = r.output.takeBytes(max(maxReportSize-usedSize-2, 0), r.outputTimeout, now)

	if r.reportTime = now; len(r.arrivals.pending) == 0 {
		r.hasNews, r.isReportUrgent = false, false
	}
	return appendReport(output, built)
}
