package ratecontrol

import "slices"

const (
	// The resolved packets of the last recentDuration are kept, and those of running measurements, within these counts.
	minHistoryCount, maxHistoryCount = 64, 4096
	recentDuration                   = 1.0
)

type packetRecord struct {
	sendTime float64
	// delay is the one-way delay, including the offset between the two clocks. It is valid if isTimed.
	delay float64
	// endOffset is the number of IP bytes sent up to and including this packet.
	endOffset       float64
	size            float64
	isLost, isTimed bool
	// isLast means that the sender had nothing further to send.
	isLast bool
}

func (p packetRecord) getArrivalTime() float64 { return p.sendTime + p.delay }

// history holds the latest packets by number. Invariant: firstNumber <= resolvedCount <= getSentCount().
type history struct {
	records     []packetRecord
	firstNumber int
	// The packets below resolvedCount are known to be received or lost.
	resolvedCount            int
	sentBytes, resolvedBytes float64
}

func (h *history) getSentCount() int { return h.firstNumber + len(h.records) }

func (h *history) getPacket(number int) *packetRecord { return &h.records[number-h.firstNumber] }

// getRange returns those of the packets from start to end that are still held.
func (h *history) getRange(start, end int) []packetRecord {
	end = max(end-h.firstNumber, 0)
	return h.records[min(max(start-h.firstNumber, 0), end):end]
}

func (h *history) addPacket(size, now float64) {
	h.sentBytes += size
	h.records = append(h.records, packetRecord{sendTime: now, endOffset: h.sentBytes, size: size})
}

// makeRoom precedes addPacket. If the array is full, it drops the packets before neededStart that are not recent, and
// enlarges the array only if that frees less than a quarter.
func (h *history) makeRoom(neededStart int) {
	if len(h.records) < cap(h.records) {
		return
	}
	start := h.firstNumber
	for end := min(neededStart, h.resolvedCount-minHistoryCount); start < end; start++ {
		if h.getPacket(start).sendTime > h.getPacket(h.resolvedCount-minHistoryCount).sendTime-recentDuration {
			break
		}
	}
	start = max(start, h.resolvedCount-maxHistoryCount)
	h.records, h.firstNumber = slices.Delete(h.records, 0, start-h.firstNumber), start
	h.records = slices.Grow(h.records, len(h.records)/3)
}

// discardBefore also frees the memory.
func (h *history) discardBefore(number int) {
	h.records, h.firstNumber = slices.Clone(h.records[number-h.firstNumber:]), number
}

func (h *history) measureLoss(start, end int) float64 {
	packets, lostCount := h.getRange(start, end), 0
	for _, packet := range packets {
		if packet.isLost {
			lostCount++
		}
	}
	return float64(lostCount) / float64(max(len(packets), 1))
}

// findSaturatedRange returns the longest part of the packets from start to end without a gap above maxGap, and within one transfer.
// A part that follows a pause begins at its first loss, because a token bucket passes more than its rate until then.
func (h *history) findSaturatedRange(start, end int, maxGap float64) (longestStart, longestEnd int) {
	longestStart, longestEnd = start, start
	for number, isSaturated := start, true; number < end; number++ {
		packet := h.getPacket(number)
		if !isSaturated && packet.isLost {
			start, isSaturated = number, true
		}
		if isSaturated && number+1-start > longestEnd-longestStart {
			longestStart, longestEnd = start, number+1
		}
		if packet.isLast || (number+1 < end && h.getPacket(number+1).sendTime-packet.sendTime > maxGap) {
			isSaturated = false
		}
	}
	return longestStart, longestEnd
}

// rateSample describes the packets between the first and the last timed packet of a range.
type rateSample struct {
	// linkRate counts lost packets, and deliveryRate does not.
	linkRate, deliveryRate, duration float64
	// upperDelay is the 75th percentile of the queueing delay.
	upperDelay float64
}

// measureRate takes emptyDelay for the one-way delay of an empty queue.
func (h *history) measureRate(start, end int, emptyDelay float64) (sample rateSample, isValid bool) {
	packets := h.getRange(start, end)
	for len(packets) > 0 && !packets[0].isTimed {
		packets = packets[1:]
	}
	for len(packets) > 0 && !packets[len(packets)-1].isTimed {
		packets = packets[:len(packets)-1]
	}
	if len(packets) < 5 {
		return sample, false
	}

	first, last, deliveredBytes, delays := packets[0], packets[len(packets)-1], 0.0, make([]float64, 0, 32)
	for index, packet := range slices.Backward(packets[1:]) {
		if !packet.isLost {
			deliveredBytes += packet.size
		}
		if packet.isTimed && (len(delays) == 0 || index%(1+len(packets)/16) == 0) {
			delays = append(delays, packet.delay-emptyDelay)
		}
	}
	slices.Sort(delays)
	duration := max(last.getArrivalTime()-first.getArrivalTime(), 1e-3)
	return rateSample{(last.endOffset - first.endOffset) / duration, deliveredBytes / duration, duration, delays[len(delays)*3/4]}, true
}
