package recompress

import (
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	keyCount   = 2 // The keys are the next 6 and 14 bytes.
	maxKeySize = 16
	maxRowBits = 15
	rowSize    = 8
	// An element of a row is a position modulo maxDistance, below further bits of its hash.
	distanceBits = 23
	maxDistance  = 1 << distanceBits
	// codeStride is the distance between the indexed positions of a code range.
	codeStride = 4
)

// matchIndex holds the latest positions of each key, in one cache line for each hash.
type matchIndex struct {
	plain []byte
	// codeRanges holds the code ranges that end after indexedEnd.
	codeRanges []Range
	indexedEnd int
	rowBits    int
	rows       [][rowSize]uint32
	// cursors holds the index of the latest element of each row.
	cursors []uint8
}

// reset empties x. A short stream uses fewer rows, which stay in a CPU cache.
func (x *matchIndex) reset(plain []byte, codeRanges []Range) {
	x.plain, x.codeRanges, x.indexedEnd = plain, codeRanges, 0
	x.rowBits = min(max(arith.GetBitLength(len(plain))-5, 4), maxRowBits)
	if rowCount := keyCount << x.rowBits; rowCount > len(x.rows) {
		x.rows, x.cursors = arith.MakeTable[[rowSize]uint32](rowCount), make([]uint8, rowCount)
	} else {
		clear(x.rows[:rowCount])
		clear(x.cursors[:rowCount])
	}
}

func (x *matchIndex) hashKeys(position int) (short, long uint32) {
	const multiplier = 0x9E3779B97F4A7C15
	key := x.plain[position : position+maxKeySize]
	first, second := binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:])
	hash := first * multiplier
	return uint32(first << 16 * multiplier >> 32), uint32((hash ^ hash>>32 + second<<16) * multiplier >> 32)
}

func (x *matchIndex) findRow(key int, hash uint32) int {
	return key<<(x.rowBits&31) | int(hash>>((32-x.rowBits)&31))
}

func getTag(hash uint32) uint32 { return hash >> 8 << distanceBits }

func (x *matchIndex) insertPosition(key int, hash uint32, position int) {
	row := x.findRow(key, hash)
	cursor := x.cursors[row] + 1
	x.cursors[row], x.rows[row][cursor%rowSize] = cursor, getTag(hash)|uint32(position)%maxDistance
}

// indexUpTo indexes the positions below end, and returns the stride at end.
func (x *matchIndex) indexUpTo(end int) (stride int) {
	for {
		stride, rangeEnd := 1, len(x.plain)
		if len(x.codeRanges) > 0 {
			if rangeEnd = x.codeRanges[0].Start; x.indexedEnd >= rangeEnd {
				stride, rangeEnd = codeStride, x.codeRanges[0].End
			}
		}

		limit := min(end, rangeEnd)
		for position := (x.indexedEnd + stride - 1) & -stride; position < limit; position += stride {
			short, long := x.hashKeys(position)
			x.insertPosition(0, short, position)
			x.insertPosition(1, long, position)
		}
		if x.indexedEnd = max(x.indexedEnd, limit); end < rangeEnd {
			return stride
		} else if stride == codeStride {
			x.codeRanges = x.codeRanges[1:]
		}
	}
}

// findDistances returns the distances up to window at which the keys at position may have occurred. Those of each
// key are in ascending order.
func (x *matchIndex) findDistances(position int, window int32, buffer *[keyCount * rowSize]int32) []int32 {
	if position+maxKeySize+codeStride > len(x.plain) {
		return nil
	}
	stride := x.indexUpTo(position)
	position = (position + stride - 1) & -stride

	count := 0
	short, long := x.hashKeys(position)
	for key, hash := range [...]uint32{short, long} {
		rowIndex := x.findRow(key, hash)
		row, cursor, origin := &x.rows[rowIndex], x.cursors[rowIndex], getTag(hash)|uint32(position)%maxDistance
		for age := range uint8(rowSize) {
			element := row[(cursor-age)%rowSize]
			distance := (origin - element) % maxDistance
			buffer[count] = int32(distance)
			count += arith.ToInt((origin^element) < maxDistance) & arith.ToInt(distance-1 < uint32(window))
		}
	}
	return buffer[:count]
}
