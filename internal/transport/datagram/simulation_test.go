package datagram

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	segmentSize, minWindowSize, windowSize = 32 << 10, 448 << 10, 960 << 10
	// syncDelay stands for replication and the holders' syncs, before a segment leaves the window.
	syncDelay = 100 * time.Millisecond
	// creditSize is about that of a credit for one segment.
	creditSize = 24
	// pushLimit is how much of an update needs no credit.
	pushLimit = 64 << 10
	// The receiver's clock is clockOffset ahead.
	clockOffset = 1234 * time.Second
)

var segmentContent = func() []byte {
	content := make([]byte, 2*segmentSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}()

type simulatedPacket struct {
	deliveryTime time.Duration
	number       int
	plaintext    []byte
}

type simulatedLink struct {
	model *link.Model
	// pending ascends by deliveryTime.
	pending   []simulatedPacket
	overhead  int
	mtu       int
	byteCount int
	// byteCountByKind and nodeLimitedBytes are valid for the node's packets.
	byteCountByKind  [kindMask + 1]int
	nodeLimitedBytes int
}

func (l *simulatedLink) sendPacket(number int, plaintext []byte, now time.Duration) {
	size := l.overhead + len(plaintext)
	l.byteCountByKind[plaintext[0]&kindMask] += size
	if packetFlags(plaintext[0])&flagNodeLimited != 0 {
		l.nodeLimitedBytes += size
	}
	if l.byteCount += size; size > l.mtu {
		return
	}
	if deliveryTime, isDelivered := l.model.SchedulePacket(size, now); isDelivered {
		index := len(l.pending)
		for index > 0 && l.pending[index-1].deliveryTime > deliveryTime {
			index--
		}
		l.pending = slices.Insert(l.pending, index, simulatedPacket{deliveryTime, number, plaintext})
	}
}

func (l *simulatedLink) getDeliveryTime() time.Duration {
	if len(l.pending) == 0 {
		return never
	}
	return l.pending[0].deliveryTime
}

func (l *simulatedLink) takePacket() (taken simulatedPacket) {
	taken, l.pending = l.pending[0], l.pending[1:]
	return taken
}

// simulation runs both ends of a channel over the emulator's links, with a site's window, on a simulated clock.
type simulation struct {
	sender     *sender
	receiver   *receiver
	down, up   simulatedLink
	competitor *cubicFlow
	// clockDrift is how much faster the receiver's clock runs.
	clockDrift              float64
	now, wakeTime           time.Duration
	reportCount, nextReport int
	err                     error
}

func newSimulation(conditions link.Conditions, seed uint64) *simulation {
	roundTrip := 2 * conditions.Delay
	return &simulation{
		sender: newSender(Path{MTU: maxMTU, RoundTrip: roundTrip}, ipv4HeaderSize), receiver: newReceiver(roundTrip), wakeTime: never,
		down: simulatedLink{model: link.NewModel(conditions, seed, 1), mtu: maxMTU, overhead: ipv4HeaderSize + numberSize + tagSize},
		up:   simulatedLink{model: link.NewModel(conditions, seed, 2), mtu: maxMTU, overhead: ipv4HeaderSize + channelIDSize + numberSize + tagSize},
	}
}

func (s *simulation) readReceiverClock() time.Duration {
	return clockOffset + s.now + time.Duration(s.clockDrift*float64(s.now))
}

func (s *simulation) getReportTime() time.Duration {
	if dueTime := s.receiver.getReportTime(); dueTime != never {
		return s.now + dueTime - s.readReceiverClock()
	}
	return never
}

// runEvent advances to the next event of the channel, or to limit.
func (s *simulation) runEvent(limit time.Duration) {
	s.now = max(s.now, min(limit, s.wakeTime, s.getReportTime(), s.down.getDeliveryTime(), s.up.getDeliveryTime(), s.competitor.getEventTime()))
	switch {
	case s.competitor.getEventTime() <= s.now:
		s.competitor.runEvent(s.down.model, s.now)
	case s.down.getDeliveryTime() <= s.now:
		delivered := s.down.takePacket()
		parsed, err := parsePacket(delivered.plaintext)
		s.receiver.handlePacket(delivered.number, parsed, s.readReceiverClock())
		s.err = cmp.Or(s.err, err)
	case s.up.getDeliveryTime() <= s.now:
		if delivered := s.up.takePacket(); delivered.number >= s.nextReport {
			parsed, err := parseReport(delivered.plaintext)
			s.nextReport, s.err = delivered.number+1, cmp.Or(s.err, err, s.sender.checkReport(parsed), s.sender.handleReport(parsed, s.now))
			s.wakeTime = s.sender.getWakeTime(s.now)
		}
	case s.getReportTime() <= s.now:
		s.up.sendPacket(s.reportCount, s.receiver.buildReport(nil, s.readReceiverClock()), s.now)
		s.reportCount++
	case s.wakeTime <= s.now:
		for s.sender.getSendTime() <= s.now {
			number, plaintext := s.sender.buildPacket(nil, s.now)
			s.down.sendPacket(number, plaintext, s.now)
		}
		s.wakeTime = s.sender.getWakeTime(s.now)
	}
}

func (s *simulation) runIdle(duration time.Duration) {
	for endTime := s.now + duration; s.now < endTime; {
		s.runEvent(endTime)
	}
}

type transferResult struct {
	// byteRatio is the IP bytes of both directions for each byte, and addedDelay the 95th percentile of the queueing delay.
	byteRatio            float64
	duration, addedDelay time.Duration
	isComplete           bool
	// maxWindowBytes is the most that the path has needed.
	maxWindowBytes int
}

// simulatedTransfer counts the segments of one update. Each message is the index of its segment, and content that depends on it.
type simulatedTransfer struct {
	size, segmentCount          int
	creditedCount, allowedCount int
	sentCount, receivedCount    int
	isReceived                  []bool
	syncTimes                   []time.Duration
	// pathCounts has the path in segments when each segment was queued. windowCount follows the latest that has arrived.
	pathCounts                   []int
	windowCount, maxWindowCount  int
	notificationTime, sampleTime time.Duration
}

func (t *simulatedTransfer) getSegment(index int) []byte {
	return segmentContent[index%segmentSize:][:min(segmentSize, t.size-index*segmentSize)]
}

// runTransfer returns when size bytes have arrived. It starts at the node, whose notification takes half a round trip.
func (s *simulation) runTransfer(size int, oneWayDelay time.Duration) (result transferResult) {
	startTime, initialBytes := s.now, s.down.byteCount+s.up.byteCount
	transfer := &simulatedTransfer{size: size, segmentCount: divideRoundingUp(size, segmentSize), notificationTime: s.now + oneWayDelay, sampleTime: s.now}
	transfer.isReceived = make([]bool, transfer.segmentCount)
	if !s.sender.controller.GetStatus().IsLimited { // A site with a rate limit gives no standing credit.
		transfer.creditedCount = min(transfer.segmentCount, pushLimit/segmentSize)
		transfer.allowedCount = transfer.creditedCount
	}

	var delays []time.Duration
	for transfer.receivedCount < transfer.segmentCount && s.err == nil && s.now < startTime+3*time.Hour {
		s.issueCredits(transfer)
		s.queueSegments(transfer)
		if s.runEvent(transfer.sampleTime); s.now >= transfer.sampleTime {
			transfer.sampleTime += 10 * time.Millisecond
			delays = append(delays, s.down.model.GetQueueDelay(s.now)+s.up.model.GetQueueDelay(s.now))
		}
		s.takeSegments(transfer)
	}
	slices.Sort(delays)
	result.duration, result.addedDelay, result.isComplete = s.now-startTime, delays[len(delays)*95/100], transfer.receivedCount == transfer.segmentCount
	result.maxWindowBytes = transfer.maxWindowCount * segmentSize
	s.receiver.setWaiting(false, s.readReceiverClock())
	s.runIdle(12 * time.Second)
	result.byteRatio = float64(s.down.byteCount+s.up.byteCount-initialBytes) / float64(size)
	return result
}

func (s *simulation) issueCredits(t *simulatedTransfer) {
	if s.now < t.notificationTime {
		return
	}
	s.receiver.setWaiting(true, s.readReceiverClock())
	syncedCount, _ := slices.BinarySearch(t.syncTimes, s.now)
	allowedCount := min(syncedCount+min(max(t.windowCount, minWindowSize/segmentSize), windowSize/segmentSize), t.segmentCount)
	if allowedCount >= min(t.creditedCount+2, t.segmentCount) && allowedCount > t.creditedCount {
		s.receiver.output.addBytes(make([]byte, creditSize*(allowedCount-t.creditedCount)), s.readReceiverClock())
		t.creditedCount = allowedCount
	}
}

func (s *simulation) queueSegments(t *simulatedTransfer) {
	t.allowedCount, s.sender.input = t.allowedCount+len(s.sender.input)/creditSize, s.sender.input[len(s.sender.input)/creditSize*creditSize:]
	for ; t.sentCount < t.allowedCount && s.sender.hasRoom(); t.sentCount++ {
		wasEmpty := s.sender.backlog.byteCount == 0
		t.pathCounts = append(t.pathCounts, int(s.sender.controller.GetPathBytes()/segmentSize)+1)
		s.sender.addMessage(binary.BigEndian.AppendUint64(nil, uint64(t.sentCount)), t.getSegment(t.sentCount), int64(max(t.size-(t.sentCount+1)*segmentSize, 0)))
		if wasEmpty {
			s.wakeTime = s.sender.getWakeTime(s.now)
		}
	}
}

func (s *simulation) takeSegments(t *simulatedTransfer) {
	for _, message := range s.receiver.assembler.messages {
		index := int(binary.BigEndian.Uint64(message))
		if index >= t.sentCount || t.isReceived[index] || !bytes.Equal(message[8:], t.getSegment(index)) {
			s.err = errMalformed
			break
		}
		syncedCount, _ := slices.BinarySearch(t.syncTimes, s.now)
		t.windowCount = t.pathCounts[index] + t.receivedCount - syncedCount
		t.maxWindowCount = max(t.maxWindowCount, t.windowCount)
		t.isReceived[index], t.receivedCount, t.syncTimes = true, t.receivedCount+1, append(t.syncTimes, s.now+syncDelay)
	}
	s.receiver.assembler.messages = nil
}
