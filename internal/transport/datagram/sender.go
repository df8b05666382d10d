package datagram

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/transport/ratecontrol"
)

const (
	never = time.Duration(math.MaxInt64)
	// A ping follows the last packet after pingDelay, and is repeated at doubling intervals up to maxPingInterval.
	pingDelay, maxPingInterval = 30 * time.Millisecond, 8 * time.Second
	// Further pings without a report would keep a client whose reports are dropped from moving to TCP. A waiting client asks for them.
	maxUnansweredPingCount = 2
	// The backlog holds minBacklogBytes, which suffice for a probe, or backlogDuration at the link's rate.
	minBacklogBytes, backlogDuration = 40 << 10, 0.1
	// The interval between bursts is a multiple of burstStep, and leaves that much for a late timer.
	// Channels are spread over burstPhaseCount steps.
	burstStep, burstPhaseCount = 5 * time.Millisecond, 4
	// A channel that waits for its turn pings every queuedPingInterval. A client of release 4 reports all the while, and
	// most often after replyDelay of silence, so it gets a ping every minQueuedPingInterval.
	queuedPingInterval, minQueuedPingInterval = 1500 * time.Millisecond, 400 * time.Millisecond
	// A channel is limited by its node once it has left its path unused for minUnusedTime more than a fraction
	// 1/unusedTimeDivisor of the time. That excess counts up to maxUnusedTime.
	minUnusedTime, maxUnusedTime, unusedTimeDivisor = 500 * time.Millisecond, 2 * time.Second, 4
	// maxInFlightCount exceeds the packets of messageWindow segments. It bounds the pings that a client can ask for and ignore.
	maxInFlightCount = 1 << 15
	// maxInputBacklog limits the bytes of the client's stream that are received and not read. The client then repeats them.
	maxInputBacklog = 16 << 10
)

var (
	errBlackHole    = errors.New("the path drops all large datagrams")
	errFutileWait   = errors.New("the client waits for a message that was not sent on this channel")
	errUnreported   = errors.New("the client reports none of its packets")
	errExhausted    = errors.New("the channel has used all its packet numbers")
	errClosedByPeer = errors.New("the other end has closed the datagram channel")
)

type sentPacket struct {
	kind    packetKind
	isLarge bool
	content messageRange
	// probeSize is the IP size of a probe of the MTU, or zero.
	probeSize int
	group     *repairGroup
}

// repairGroup is a range of packets and their repair packets.
type repairGroup struct {
	// spareCount is the number of further losses that the receiver can repair.
	spareCount int
}

// coveredLoss is a lost range that the receiver should recover from the repair packets of group.
type coveredLoss struct {
	content messageRange
	group   *repairGroup
}

type pendingRepair struct {
	firstPacket int
	repair      repair
	group       *repairGroup
}

// sender is the node's state of a channel. It does no I/O and reads no clock.
// Invariant: each byte of an incomplete message has arrived, or is in backlog, inFlight or coveredLosses.
type sender struct {
	controller   *ratecontrol.Controller
	mtu          mtuSearch
	ipHeaderSize int

	backlog backlog
	// followingBytes estimates what the caller will add to backlog in this transfer.
	followingBytes int64
	// All of the messageCount messages before completeCount have arrived.
	messageCount, completeCount int

	// inFlight holds the packets from resolvedCount on. Those before protectedCount need no further repair packets.
	inFlight                      []sentPacket
	resolvedCount, protectedCount int
	repairs                       []pendingRepair
	coveredLosses                 []coveredLoss
	// repairBudget is the number of repair packets that this transfer may still send.
	repairBudget float64

	pingTime, pingInterval time.Duration
	unansweredPingCount    int
	// isPingRequested means that the next packet is due by pingTime even if all messages have arrived.
	isPingRequested bool
	// padsPings is the flagPadding of the latest report.
	padsPings bool
	// pendingFlags go with the next packet.
	pendingFlags packetFlags

	// burstPhase delays the times at which bursts leave.
	burstPhase time.Duration
	// isQueued withholds content, since queueTime.
	isQueued  bool
	queueTime time.Duration
	// packetTime is that of the latest packet, and contentTime that of the latest with content, or zero after the last of a transfer.
	packetTime, contentTime time.Duration
	// windowTime is when a report last opened the controller's window, or a request ended a wait for the client.
	windowTime, unusedTime time.Duration

	// input holds the unread bytes of the client's stream, up to inputEnd.
	input    []byte
	inputEnd uint16
}

// Path describes the route to a client.
type Path struct {
	// MTU is an upper limit on the size of an IP packet.
	MTU       int
	RoundTrip time.Duration
	// ExpectedRate is the IP bytes per second of an earlier transfer, or zero.
	ExpectedRate float64
}

func newSender(path Path, ipHeaderSize int) *sender {
	return &sender{controller: ratecontrol.New(path.ExpectedRate, path.RoundTrip), mtu: newMTUSearch(path.MTU), ipHeaderSize: ipHeaderSize, pingTime: never}
}

func (s *sender) getSentCount() int { return s.resolvedCount + len(s.inFlight) }

// hasRoom reports whether the caller should add another message.
func (s *sender) hasRoom() bool {
	limit := max(minBacklogBytes, backlogDuration*s.controller.GetStatus().Capacity)
	return float64(s.backlog.byteCount) < limit && s.messageCount-s.completeCount < messageWindow/2
}

// addMessage queues a message of 1 to MaxMessageSize bytes.
func (s *sender) addMessage(header, body []byte, followingBytes int64) {
	s.backlog.addMessage(&outgoingMessage{id: s.messageCount, header: header, body: body})
	s.messageCount, s.followingBytes = s.messageCount+1, followingBytes
}

// canSendContent reports whether content would become due without another message or report.
func (s *sender) canSendContent() bool {
	return (s.backlog.byteCount > 0 || len(s.repairs) > 0) && s.controller.IsWindowOpen() && s.mtu.allowsContent()
}

func (s *sender) getContentTime() time.Duration {
	if s.isQueued || !s.canSendContent() {
		return never
	}
	return s.controller.GetSendTime()
}

// enterQueue withholds content until leaveQueue. Pings tell the client that the path works.
func (s *sender) enterQueue(now time.Duration) {
	s.isQueued, s.queueTime, s.pingTime = true, now, min(s.pingTime, now+reportInterval)
}

func (s *sender) leaveQueue(now time.Duration) {
	s.isQueued = false
	s.recordDelay(now - s.queueTime)
}

// recordDelay takes the time by which the node has delayed the next packet.
func (s *sender) recordDelay(delay time.Duration) {
	if delay > ratecontrol.MaxBurstDuration {
		s.controller.RecordPause()
	}
}

// recordRequest implements Channel.RecordRequest.
func (s *sender) recordRequest(now time.Duration) {
	if s.backlog.byteCount == 0 {
		s.windowTime = now
	}
}

// measureUnusedTime precedes each packet with content. It reports whether the node has limited the rate, through its
// queue, its CPU or late messages.
func (s *sender) measureUnusedTime(now time.Duration) (isNodeLimited bool) {
	gap := max(now-max(s.controller.GetSendTime(), s.windowTime)-ratecontrol.MaxBurstDuration, 0)
	if s.unusedTime = min(max(s.unusedTime+gap-(now-s.contentTime)/unusedTimeDivisor, 0), maxUnusedTime); s.contentTime == 0 {
		s.unusedTime = 0
	}
	s.contentTime = now
	return s.unusedTime > minUnusedTime
}

// getSendTime returns when buildPacket is due.
func (s *sender) getSendTime() time.Duration { return min(s.getContentTime(), s.pingTime) }

// requestPing makes some packet, with flags, leave by deadline.
func (s *sender) requestPing(flags packetFlags, deadline time.Duration) {
	s.pendingFlags, s.pingTime, s.isPingRequested = s.pendingFlags|flags, min(s.pingTime, deadline), true
}

// buildPacket appends the plaintext of the next packet to output.
func (s *sender) buildPacket(output []byte, now time.Duration) (number int, plaintext []byte) {
	s.isPingRequested, s.packetTime = false, now
	if s.getContentTime() > now {
		if s.pingTime = never; s.isQueued {
			s.pendingFlags, s.pingTime = s.pendingFlags|flagNodeLimited, now+queuedPingInterval
		} else if s.completeCount < s.messageCount && s.pingInterval < maxPingInterval {
			s.pendingFlags |= flagReportNow
			if s.unansweredPingCount++; s.unansweredPingCount < maxUnansweredPingCount {
				s.pingTime, s.pingInterval = now+s.pingInterval, 2*s.pingInterval
			}
		}
		return s.buildEmptyPacket(output, kindPing, now)
	}

	if s.controller.IsIdle(now) {
		s.repairBudget = 0
	}
	if s.measureUnusedTime(now) {
		s.pendingFlags |= flagNodeLimited
	}
	s.controller.StartTransfer(s.backlog.byteCount+s.followingBytes, now)
	number, status := s.getSentCount(), s.controller.GetStatus()
	sent, plaintext := s.appendContent(append(output, make([]byte, packetHeaderSize)...))
	size := s.computeIPSize(len(plaintext) - len(output))
	if sent.isLarge = s.mtu.isLarge(size); sent.isLarge {
		s.mtu.roundPacketCount++
	}
	s.inFlight = append(s.inFlight, sent)
	if s.controller.RecordPacket(size, s.backlog.byteCount, s.backlog.byteCount+s.followingBytes, now) {
		s.pendingFlags |= flagReportNow
	}
	if status.IsPoliced {
		s.pendingFlags |= flagPoliced
	}
	appendPacketHeader(plaintext[:len(output)], sent.kind, s.pendingFlags, s.inputEnd)
	s.pendingFlags, s.pingInterval, s.unansweredPingCount = 0, status.RoundTrip+2*reportInterval, 0

	s.repairBudget += maxUnusedRepairFraction + status.LeastLoss
	// Under a rate limit, the client's credits are so far apart that each one looks like the last.
	if sent.kind == kindFragment && s.backlog.byteCount+s.followingBytes == 0 && !status.IsLimited {
		s.protectTail(status.RandomLoss)
	}
	if s.backlog.byteCount+s.followingBytes == 0 {
		s.contentTime = 0
	}
	if s.pingTime = never; s.getContentTime() == never {
		s.pingTime = now + pingDelay
	}
	return number, plaintext
}

func (s *sender) computeIPSize(plaintextSize int) int {
	return s.ipHeaderSize + numberSize + plaintextSize + tagSize
}

func (s *sender) buildEmptyPacket(output []byte, kind packetKind, now time.Duration) (number int, plaintext []byte) {
	plaintext, s.pendingFlags = appendPacketHeader(output, kind, s.pendingFlags, s.inputEnd), 0
	if s.padsPings && kind != kindClose {
		plaintext = append(plaintext, make([]byte, s.mtu.confirmed-s.computeIPSize(packetHeaderSize))...)
	}
	s.inFlight = append(s.inFlight, sentPacket{kind: kind})
	s.controller.RecordPing(s.computeIPSize(len(plaintext)-len(output)), now)
	return s.getSentCount() - 1, plaintext
}

func (s *sender) appendContent(output []byte) (sentPacket, []byte) {
	if len(s.repairs) > 0 {
		next := s.repairs[0]
		s.repairs, next.repair.distance = slices.Delete(s.repairs, 0, 1), s.getSentCount()-next.firstPacket
		return sentPacket{kind: kindRepair, group: next.group}, appendRepair(output, next.repair)
	}

	sent, overhead := sentPacket{kind: kindFragment}, s.ipHeaderSize+fragmentOverhead
	// A probe has no repair packets, which would be larger. So it is sent only if the transfer is long enough to gain from it.
	if s.mtu.needsProbe() && s.backlog.getUnsentSize() >= s.mtu.candidate-overhead && s.followingBytes > 0 {
		sent.content, sent.probeSize, s.mtu.isProbeInFlight = s.backlog.takeRange(s.mtu.candidate-overhead, false), s.mtu.candidate, true
		s.protectedCount = s.getSentCount() + 1
	} else {
		sent.content = s.backlog.takeRange(s.mtu.confirmed-overhead-repairOverhead, !s.mtu.isSuspect())
	}
	return sent, sent.content.appendFragment(output)
}

// protectTail schedules repair packets for the packets in flight that have none.
func (s *sender) protectTail(loss float64) {
	end := s.getSentCount()
	start := max(s.resolvedCount, s.protectedCount, end-2*maxGroupSize)
	for groupCount := divideRoundingUp(end-start, maxGroupSize); groupCount > 0; groupCount-- {
		members := s.inFlight[start-s.resolvedCount:][:(end-start)/groupCount]
		repairCount := min(computeRepairCount(len(members), loss), int(s.repairBudget)/groupCount)
		s.repairBudget -= float64(repairCount)
		group := &repairGroup{spareCount: repairCount}
		for index := range members {
			members[index].group = group
		}
		for row, shard := range encodeGroup(members, repairCount) {
			s.repairs = append(s.repairs, pendingRepair{start, repair{count: len(members), row: row, shard: shard}, group})
		}
		start += len(members)
	}
	s.protectedCount = end + len(s.repairs)
}

// shardBuffer holds the shards of one group.
type shardBuffer struct {
	shards  [maxGroupSize][]byte
	content [maxGroupSize][maxMTU]byte
}

var shardBuffers = sync.Pool{New: func() any { return new(shardBuffer) }}

// encodeGroup returns the first rowCount rows of the erasure code over members.
func encodeGroup(members []sentPacket, rowCount int) (rows [][]byte) {
	if rowCount == 0 {
		return nil
	}
	buffer := shardBuffers.Get().(*shardBuffer)
	defer shardBuffers.Put(buffer)
	shards := buffer.shards[:len(members)]
	for index, member := range members {
		if shards[index] = nil; member.kind == kindFragment {
			shards[index] = member.content.appendFragment(buffer.content[index][:shardPrefixSize])
			binary.BigEndian.PutUint16(shards[index], uint16(len(shards[index])-shardPrefixSize))
		}
	}
	for row := range rowCount {
		rows = append(rows, encodeRepair(shards, row))
	}
	return rows
}

// checkReport refuses a report that names a packet or a message that was never sent.
func (s *sender) checkReport(r report) error {
	if r.endPacket > s.getSentCount() || int(r.completeCount-uint16(s.completeCount)) > s.messageCount-s.completeCount {
		return errMalformed
	}
	return nil
}

// handleReport takes a report that has passed checkReport, and is newer than all earlier ones. An error ends the channel.
func (s *sender) handleReport(r report, now time.Duration) error {
	s.completeCount += int(r.completeCount - uint16(s.completeCount))
	s.padsPings, s.unansweredPingCount = r.flags&flagPadding != 0, 0
	s.receiveInput(r, now)
	if s.isQueued && (r.endPacket <= s.resolvedCount || r.flags&flagReply != 0) {
		s.requestPing(0, s.packetTime+minQueuedPingInterval)
	} else if r.flags&flagReply != 0 {
		s.requestPing(0, now)
	}
	if !s.controller.IsWindowOpen() || !s.mtu.allowsContent() {
		s.windowTime = now
	}
	if r.endPacket > s.resolvedCount {
		s.resolvePackets(listOutcomes(r, s.resolvedCount), now)
	}
	s.backlog.discardComplete(s.completeCount)
	s.coveredLosses = slices.DeleteFunc(s.coveredLosses, func(loss coveredLoss) bool { return loss.content.message.id < s.completeCount })
	if len(s.inFlight) == 0 && len(s.repairs) == 0 { // The receiver has had every repair packet that it will get.
		s.repeatCoveredLosses(nil)
		s.inFlight = nil
	}
	if s.completeCount == s.messageCount && !s.isPingRequested {
		s.pingTime = never
	}
	if s.completeCount < s.messageCount && s.pingTime == never && s.getContentTime() == never {
		s.pingInterval = s.controller.GetStatus().RoundTrip + 2*reportInterval
		s.pingTime = now + s.pingInterval
	}

	switch {
	case r.flags&flagClose != 0:
		return errClosedByPeer
	case len(s.inFlight) > maxInFlightCount:
		return errUnreported
	case s.mtu.isBlackHole():
		return errBlackHole
	}
	return nil
}

// receiveInput accepts the client's stream only in order.
func (s *sender) receiveInput(r report, now time.Duration) {
	if len(r.input) == 0 {
		return
	}
	if knownCount := int(s.inputEnd - r.inputOffset); knownCount < len(r.input) && len(s.input) < maxInputBacklog {
		s.input, s.inputEnd = append(s.input, r.input[knownCount:]...), r.inputOffset+uint16(len(r.input))
	}
	s.requestPing(0, now+reportInterval)
}

// listOutcomes returns the outcomes of the packets from start to r.endPacket.
func listOutcomes(r report, start int) []ratecontrol.Outcome {
	outcomes, runs, ticks := make([]ratecontrol.Outcome, r.endPacket-start), r.missingRuns, r.ticks
	for number := r.endPacket - 1; number >= start; number-- {
		for len(runs) > 0 && runs[len(runs)-1].start > number {
			runs = runs[:len(runs)-1]
		}
		outcome := &outcomes[number-start]
		isListed := len(runs) > 0 && number < runs[len(runs)-1].end
		if outcome.IsLost = isListed || number < r.firstPacket; !outcome.IsLost && len(ticks) > 0 {
			tick := ticks[len(ticks)-1]
			outcome.ArrivalTime, outcome.IsTimed, ticks = time.Duration(tick)*tickDuration, tick != untimedTick, ticks[:len(ticks)-1]
		}
	}
	return outcomes
}

func (s *sender) resolvePackets(outcomes []ratecontrol.Outcome, now time.Duration) {
	for index := range outcomes {
		sent, outcome := s.inFlight[index], &outcomes[index]
		s.mtu.resolvePacket(s.resolvedCount+index, sent, outcome.IsLost, s.getSentCount())
		if outcome.IsLost {
			s.handleLoss(sent)
		}
		if sent.probeSize > 0 {
			s.mtu.resolveProbe(sent.probeSize, outcome.IsLost)
		}
		if sent.kind == kindHeartbeat { // Its report may be hours late.
			outcome.IsTimed = false
		}
	}
	s.inFlight, s.resolvedCount = slices.Delete(s.inFlight, 0, len(outcomes)), s.resolvedCount+len(outcomes)
	s.controller.ResolvePackets(outcomes, now)
}

func (s *sender) handleLoss(sent sentPacket) {
	switch {
	case sent.kind == kindFragment && sent.group == nil:
		s.backlog.addLost(sent.content)
	case sent.kind == kindFragment:
		s.coveredLosses = append(s.coveredLosses, coveredLoss{sent.content, sent.group})
	}
	if sent.group != nil {
		if sent.group.spareCount--; sent.group.spareCount < 0 {
			s.repeatCoveredLosses(sent.group)
		}
	}
}

// repeatCoveredLosses gives up on the repair packets of failed or, if that is nil, of all groups.
func (s *sender) repeatCoveredLosses(failed *repairGroup) {
	s.coveredLosses = slices.DeleteFunc(s.coveredLosses, func(loss coveredLoss) bool {
		if failed != nil && loss.group != failed {
			return false
		}
		s.backlog.addLost(loss.content)
		return true
	})
}

// getWakeTime returns when the caller should next send what is due. Content leaves in bursts that the link's queue accepts,
// because a node pays for each wakeup and system call, and hardly for each packet.
func (s *sender) getWakeTime(now time.Duration) time.Duration {
	contentTime := s.getContentTime()
	if contentTime != never && contentTime > now {
		// All channels with one interval and phase wake together.
		interval := max((s.controller.GetStatus().BurstDuration - burstStep).Truncate(burstStep), time.Millisecond)
		contentTime = (contentTime + s.burstPhase + interval - 1).Truncate(interval) - s.burstPhase
	}
	return min(contentTime, s.pingTime)
}
