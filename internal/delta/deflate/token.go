package deflate

import (
	"encoding/binary"
	"math/bits"
)

// Constants of RFC 1951.
const (
	windowSize          = 32768
	minMatchLength      = 3
	maxMatchLength      = 258
	endOfBlockSymbol    = 256
	literalSymbolCount  = 288
	distanceSymbolCount = 32
	maxCodeLength       = 15
	maxStoredSize       = 65535

	blockStored  = 0
	blockFixed   = 1
	blockDynamic = 2
)

// token is a literal, whose value is in the plain bytes, or a match: distance<<16 | length.
type token uint32

const (
	literalToken token = 0
	// irregularFlag marks a match of length 258 that is coded as symbol 284 with extra bits 31, not as symbol 285.
	irregularFlag token = 1 << 9
)

func newMatch(length, distance int) token { return token(distance<<16 | length) }

// getLength is zero for a literal.
func (t token) getLength() int   { return int(t & (irregularFlag - 1)) }
func (t token) getDistance() int { return int(t >> 16) }

// getPlainSize is the number of plain bytes that t yields.
func (t token) getPlainSize() int { return max(t.getLength(), 1) }

// splitLength returns the length symbol of a match, and the value and count of its extra bits.
func (t token) splitLength() (symbol, extra, extraBitCount int) {
	value := t.getLength() - minMatchLength
	if uint16(t) == maxMatchLength {
		return 285, 0, 0
	}
	extraBitCount = max(bits.Len(uint(value))-3, 0) & 7
	return 257 + 4*extraBitCount + value>>extraBitCount, value & (1<<extraBitCount - 1), extraBitCount
}

// splitDistance is splitLength for the distance.
func (t token) splitDistance() (symbol, extra, extraBitCount int) {
	value := t.getDistance() - 1
	extraBitCount = max(bits.Len(uint(value))-2, 0) & 15
	return 2*extraBitCount + value>>extraBitCount, value & (1<<extraBitCount - 1), extraBitCount
}

// measureMatch returns the length of the common prefix of plain[source:] and plain[position:end]; source < position.
func measureMatch(plain []byte, source, position, end int) int {
	length := 0
	for ; position+length+8 <= end; length += 8 {
		if difference := loadUint64(plain, source+length) ^ loadUint64(plain, position+length); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for position+length < end && plain[source+length] == plain[position+length] {
		length++
	}
	return length
}

func loadUint16(data []byte, offset int) uint16 {
	return binary.LittleEndian.Uint16(data[offset : offset+2])
}
func loadUint32(data []byte, offset int) uint32 {
	return binary.LittleEndian.Uint32(data[offset : offset+4])
}
func loadUint64(data []byte, offset int) uint64 {
	return binary.LittleEndian.Uint64(data[offset : offset+8])
}

// loadPadded is loadUint64 with zeros in place of the bytes past len(data).
func loadPadded(data []byte, offset int) (value uint64) {
	if offset+8 <= len(data) {
		return loadUint64(data, offset)
	}
	for index := len(data) - 1; index >= offset; index-- {
		value = value<<8 | uint64(data[index])
	}
	return value
}
