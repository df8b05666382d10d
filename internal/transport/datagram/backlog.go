package datagram

import "slices"

// maxOverlap is enough for the fragments of a segment.
const maxOverlap = 32

// outgoingMessage is header followed by body. Neither changes.
type outgoingMessage struct {
	id           int
	header, body []byte
	// fragmentSize is that of the latest even division.
	fragmentSize int
}

func (m *outgoingMessage) getSize() int { return len(m.header) + len(m.body) }

// messageRange is a part of a message. The zero value is no range.
type messageRange struct {
	message    *outgoingMessage
	start, end int
}

func (r messageRange) getSize() int { return r.end - r.start }

func (r messageRange) appendFragment(output []byte) []byte {
	message, headerSize := r.message, len(r.message.header)
	output = appendFragmentHeader(output, uint16(message.id), r.start, r.end == message.getSize())
	output = append(output, message.header[min(r.start, headerSize):min(r.end, headerSize)]...)
	return append(output, message.body[max(r.start-headerSize, 0):max(r.end-headerSize, 0)]...)
}

// backlog holds the ranges that wait to be sent: first the lost ones, then the new ones. Invariant: byteCount is their size.
type backlog struct {
	lost, unsent []messageRange
	byteCount    int64
}

func (b *backlog) addMessage(message *outgoingMessage) {
	b.unsent, b.byteCount = append(b.unsent, messageRange{message, 0, message.getSize()}), b.byteCount+int64(message.getSize())
}

func (b *backlog) addLost(ranges ...messageRange) {
	for _, lost := range ranges {
		b.lost, b.byteCount = append(b.lost, lost), b.byteCount+int64(lost.getSize())
	}
}

// getUnsentSize returns the size of the next range, unless that is a lost one.
func (b *backlog) getUnsentSize() int {
	if len(b.lost) > 0 || len(b.unsent) == 0 {
		return 0
	}
	return b.unsent[0].getSize()
}

// takeRange removes at most maxSize bytes. If isEven, it divides a range into fragments of one size, because the kernel
// sends those with one system call, and their delays are comparable. The last one then repeats a few bytes.
func (b *backlog) takeRange(maxSize int, isEven bool) messageRange {
	ranges := &b.unsent
	if len(b.lost) > 0 {
		ranges = &b.lost
	}
	next := &(*ranges)[0]
	message := next.message
	if count := divideRoundingUp(next.getSize(), maxSize); isEven {
		isSizeKept := message.fragmentSize > 0 && message.fragmentSize <= maxSize && divideRoundingUp(next.getSize(), message.fragmentSize) == count
		if !isSizeKept {
			message.fragmentSize = divideRoundingUp(next.getSize(), count)
		}
		maxSize = message.fragmentSize
	}
	taken := messageRange{message, next.start, min(next.start+maxSize, next.end)}
	b.byteCount -= int64(taken.getSize())
	if next.start = taken.end; next.start == next.end {
		*ranges = slices.Delete(*ranges, 0, 1)
	}
	if overlap := maxSize - taken.getSize(); isEven && overlap <= min(maxOverlap, taken.start) {
		taken.start -= overlap
	}
	return taken
}

// discardComplete removes the lost ranges of the messages before completeCount.
func (b *backlog) discardComplete(completeCount int) {
	b.lost = slices.DeleteFunc(b.lost, func(lost messageRange) bool {
		if lost.message.id < completeCount {
			b.byteCount -= int64(lost.getSize())
		}
		return lost.message.id < completeCount
	})
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
