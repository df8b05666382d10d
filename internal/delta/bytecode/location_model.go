package bytecode

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/wire"
)

// Instructions are in postfix order. An operand starts shortly after the previous range, and is about as wide as its name. An operator
// starts where one of its operands does, and ends shortly after the last. The first byte of a location is one of these, or a width.
const (
	markerOtherWidth = 127
	// markerSameStart is added to the rank of the start among recent ones, and markerOtherEndLine to both.
	markerSameStart    = 128
	markerOtherEndLine = maxStartCount
	// markerRecent is followed by the rank of the location.
	markerRecent   = 253
	markerPrevious = 254
	markerNone     = 255

	maxStartCount  = 32
	maxRecentCount = 64
)

// The start of an operand is a distance times originCount, plus its origin.
const (
	originPreviousEnd = iota
	originLineStart
	originOtherLine
	originCount
)

// locationModel has the state that both directions share within one code object.
type locationModel struct {
	previous location
	// recent and starts have the latest first. An operator removes the starts of its operands.
	recent []location
	starts []position
}

func pushFront[Element any](list []Element, first Element, limit int) []Element {
	return slices.Insert(list[:min(len(list), limit-1)], 0, first)
}

func (m *locationModel) addLocation(l location) {
	if rank := slices.Index(m.starts, l.start); rank >= 0 {
		m.starts = slices.Delete(m.starts, 0, rank)
	} else {
		m.starts = pushFront(m.starts, l.start, maxStartCount)
	}
	m.previous, m.recent = l, pushFront(m.recent, l, maxRecentCount)
}

// writeLocation takes the expected width of the instruction's operand.
func (m *locationModel) writeLocation(output *wire.Writer, l location, operandWidth int32) {
	writeNumbers := func(marker int, numbers ...int32) {
		*output = append(*output, byte(marker))
		for _, number := range numbers {
			output.WriteSigned(int64(number))
		}
	}
	if l == noLocation {
		writeNumbers(markerNone)
		return
	} else if l == m.previous {
		writeNumbers(markerPrevious)
		return
	} else if rank := slices.Index(m.recent, l); rank >= 0 {
		writeNumbers(markerRecent, int32(rank))
		m.previous = l
		return
	}

	last, width, rank := m.previous.end, l.end.column-l.start.column, slices.Index(m.starts, l.start)
	m.addLocation(l)
	switch {
	case rank >= 0 && l.end.line == last.line:
		writeNumbers(markerSameStart+rank, l.end.column-last.column-operandWidth)
		return
	case rank >= 0:
		writeNumbers(markerSameStart+markerOtherEndLine+rank, l.end.line-last.line, width)
		return
	case l.end.line == l.start.line && width >= operandWidth && width-operandWidth < markerOtherWidth:
		writeNumbers(int(width - operandWidth))
	default:
		writeNumbers(markerOtherWidth, l.end.line-l.start.line, width)
	}

	switch {
	case l.start.line != last.line:
		output.WriteSigned(int64(l.start.line-last.line)*originCount + originOtherLine)
		output.WriteSigned(int64(l.start.column))
	case l.start.column >= last.column:
		output.WriteSigned(int64(l.start.column-last.column)*originCount + originPreviousEnd)
	default:
		output.WriteSigned(int64(l.start.column)*originCount + originLineStart)
	}
}

// encodedLocation has the fields that writeLocation writes. They can be read before the width of the operand is known.
type encodedLocation struct {
	marker  uint8
	origin  uint8
	numbers [4]int32
}

func readLocation(input *wire.Reader) (result encodedLocation) {
	count := 0
	switch result.marker = uint8(readInteger(input, 1)); {
	case result.marker >= markerPrevious, result.marker < markerOtherWidth:
	case result.marker == markerOtherWidth, result.marker >= markerSameStart+markerOtherEndLine && result.marker < markerRecent:
		count = 2
	default:
		count = 1
	}
	for index := range count {
		result.numbers[index] = int32(input.ReadSigned())
	}
	if result.marker <= markerOtherWidth {
		start := input.ReadSigned()
		origin := (start%originCount + originCount) % originCount
		if result.origin, result.numbers[2] = uint8(origin), int32((start-origin)/originCount); origin == originOtherLine {
			result.numbers[3] = int32(input.ReadSigned())
		}
	}
	return result
}

// getElement returns the zero value for an index out of range.
func getElement[Element any](list []Element, index int) (result Element) {
	if index >= 0 && index < len(list) {
		result = list[index]
	}
	return result
}

// decodeLocation is the inverse of writeLocation. It accepts any fields.
func (m *locationModel) decodeLocation(encoded encodedLocation, operandWidth int32) (l location) {
	last, numbers, marker := m.previous.end, encoded.numbers, int(encoded.marker)
	switch {
	case marker == markerNone:
		return noLocation
	case marker == markerPrevious:
		return m.previous
	case marker == markerRecent:
		m.previous = getElement(m.recent, int(numbers[0]))
		return m.previous
	case marker >= markerSameStart+markerOtherEndLine:
		l.start = getElement(m.starts, marker-markerSameStart-markerOtherEndLine)
		l.end = position{last.line + numbers[0], l.start.column + numbers[1]}
	case marker >= markerSameStart:
		l = location{getElement(m.starts, marker-markerSameStart), position{last.line, last.column + operandWidth + numbers[0]}}
	default:
		l.start = [originCount]position{{last.line, last.column + numbers[2]}, {last.line, numbers[2]}, {last.line + numbers[2], numbers[3]}}[encoded.origin]
		if marker < markerOtherWidth {
			numbers[1] = int32(marker) + operandWidth
		}
		l.end = position{l.start.line + numbers[0], l.start.column + numbers[1]}
	}
	m.addLocation(l)
	return l
}
