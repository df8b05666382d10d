package weights

import (
	"bytes"
	"math"
	"math/bits"
)

// segment is an array of numbers in the target.
type segment struct {
	formatID   formatID
	start, end int
	// hasBase means that similar numbers start at start+shift in the base.
	hasBase bool
	shift   int
}

// Results of estimateCost: the bits of a difference beyond those of a mantissa, times costSampleCount.
const (
	costSampleCount = 64
	// acceptableCost ends the search for a better shift.
	acceptableCost = -costSampleCount / 2
	// maxUsefulCost is about the cost of a number without a base.
	maxUsefulCost = costSampleCount * 3 / 4
)

// segmenter divides a target into segments.
type segmenter struct {
	base, target []byte
	// offsetsBySigns maps the signs of 32 consecutive numbers of the base to their end. Fine-tuning changes
	// every number, so bytes never match, but it changes few signs. The map is built on first use.
	offsetsBySigns map[uint32]int32
}

// findSegments returns the arrays of target in order, except those that base has unchanged.
func findSegments(base, target []byte) (segments []segment) {
	s := segmenter{base: base, target: target}
	var previous segment
	for position := 0; position < len(target); {
		block, isNumeric := s.describeBlock(position, previous)
		if !isNumeric {
			position += blockSize / 4
			continue
		}
		position, previous = block.end, block
		if block.hasBase && bytes.Equal(target[block.start:block.end], base[block.start+block.shift:block.end+block.shift]) {
			continue
		}
		if last := len(segments) - 1; last >= 0 && segments[last] == (segment{block.formatID, segments[last].start, block.start, block.hasBase, block.shift}) {
			segments[last].end = block.end
		} else {
			segments = append(segments, block)
		}
	}
	return segments
}

// describeBlock returns the segment for the block at position. A block that cannot be classified continues the
// previous segment if it is the short last one, or if it resembles its base, as nearly constant numbers do.
func (s *segmenter) describeBlock(position int, previous segment) (block segment, isNumeric bool) {
	id, offset, isClassified := classifyBlock(s.target[position:])
	if !isClassified {
		id, offset = previous.formatID, 0
		isClassified = position > 0 && previous.end == position && len(s.target)-position < blockSize
	}
	size := min(blockSize, len(s.target)-position-offset) &^ (formats[id].size - 1)
	if size == 0 || !isClassified && (!previous.hasBase || previous.end != position) {
		return segment{}, false
	}
	block = segment{start: position + offset, end: position + offset + size}
	block.formatID = narrowFormat(id, s.target[block.start:block.end])
	cost := s.estimateCost(block, previous.shift)
	if block.shift = previous.shift; cost > acceptableCost {
		if !isClassified {
			return segment{}, false
		}
		for _, shift := range s.listShifts(block) {
			if candidateCost := s.estimateCost(block, shift); candidateCost < min(cost, maxUsefulCost) {
				block.shift, cost = shift, candidateCost
			}
		}
	}
	block.hasBase = cost < maxUsefulCost
	return block, true
}

// estimateCost samples the differences between block and the base at shift.
func (s *segmenter) estimateCost(block segment, shift int) int {
	if block.start+shift < 0 || block.end+shift > len(s.base) {
		return math.MaxInt
	}
	numberFormat, cost, sampleCount := formats[block.formatID], 0, 0
	for offset := block.start; offset < block.end; offset += blockSize / costSampleCount {
		value, old := numberFormat.loadValue(s.target[offset:]), numberFormat.loadValue(s.base[offset+shift:])
		if value|old != 0 {
			cost += min(bits.Len32(max(value, old)-min(value, old))-int(numberFormat.mantissaBits), 3)
			sampleCount++
		}
	}
	return cost * costSampleCount / max(sampleCount, 1)
}

// listShifts proposes shifts for block: those that align the starts and the ends of the files, and those of equal signs.
func (s *segmenter) listShifts(block segment) []int {
	const maxShiftCount = 8
	if s.offsetsBySigns == nil {
		s.indexBase()
	}
	shifts := []int{0, len(s.base) - len(s.target)}
	if len(s.offsetsBySigns) > 0 {
		visitSigns(s.target[:block.end], block.start, formats[block.formatID].size, 1, func(signs uint32, end int) {
			if baseEnd, exists := s.offsetsBySigns[signs]; exists && len(shifts) < maxShiftCount {
				shifts = append(shifts, int(baseEnd)-end)
			}
		})
	}
	return shifts
}

func (s *segmenter) indexBase() {
	const indexInterval = 64
	s.offsetsBySigns = map[uint32]int32{}
	for position := 0; position < len(s.base); position += blockSize {
		if id, offset, isNumeric := classifyBlock(s.base[position:]); isNumeric {
			visitSigns(s.base[:position+blockSize], position+offset, formats[id].size, indexInterval, func(signs uint32, end int) {
				s.offsetsBySigns[signs] = int32(end)
			})
		}
	}
}

// visitSigns calls visit with the signs of the last 32 numbers and their end, after every interval numbers of data[start:].
func visitSigns(data []byte, start, numberSize, interval int, visit func(signs uint32, end int)) {
	signs, nextEnd := uint32(0), start+32*numberSize
	for end := start + numberSize; end <= len(data); end += numberSize {
		if signs = signs<<1 | uint32(data[end-1]>>7); end == nextEnd {
			visit(signs, end)
			nextEnd += interval * numberSize
		}
	}
}
