package weights

import (
	"encoding/binary"
	"slices"
)

// blockSize is the unit of detection.
const blockSize = 2048

// Probabilities that two nonzero bytes are equal, times 1,000. That of random bytes is 4, or 8 without their top bit.
const (
	maxMantissaCollisions = 12
	minExponentCollisions = 25
	// The top byte of a float16 includes two mantissa bits, so it varies more than that of a bfloat16.
	minBFloat16Collisions = 170
	// Tables of small signed offsets consist mostly of the bytes 0 and 255.
	maxIntegerCollisions = 150
)

// measureCollisions returns the collision probability of the nonzero bytes in a histogram, times 1,000.
// If there are too few, it returns 1,000.
func measureCollisions(histogram []uint16) int {
	count, pairCount := 0, 0
	for _, frequency := range histogram[1:] {
		count += int(frequency)
		pairCount += int(frequency) * (int(frequency) - 1)
	}
	if count < blockSize/32 {
		return 1000
	}
	return 1000 * pairCount / (count * (count - 1))
}

// classifyBlock reports whether data starts with a block of numbers. In floating-point ones, a byte with few distinct values
// follows, at a fixed stride, a byte that is nearly random. offset is that of the first whole number.
func classifyBlock(data []byte) (id formatID, offset int, isNumeric bool) {
	if len(data) < blockSize {
		return 0, 0, false
	}
	var histograms [4][256]uint16
	for index, value := range data[:blockSize] {
		histograms[index%4][value]++
	}
	var exponentCollisions [4]int
	top := 0
	for phase := range histograms {
		if measureCollisions(histograms[(phase+3)%4][:]) > maxMantissaCollisions {
			continue
		}
		var unsigned [128]uint16
		for value, frequency := range &histograms[phase] {
			unsigned[value%128] += frequency
		}
		if collisions := measureCollisions(unsigned[:]); collisions >= minExponentCollisions && unsigned[0] < blockSize/4-blockSize/32 {
			exponentCollisions[phase], top = collisions, phase
		}
	}
	switch {
	case exponentCollisions[top] == 0:
		id, isNumeric = classifyIntegers(&histograms)
		return id, 0, isNumeric
	case exponentCollisions[top^2] == 0:
		return formatFloat32, (top + 1) % 4, true
	case exponentCollisions[top] >= minBFloat16Collisions:
		return formatBFloat16, (top + 1) % 2, true
	}
	return formatFloat16, (top + 1) % 2, true
}

// classifyIntegers recognizes quantized weights: at each stride, bytes of both signs that are mostly small.
func classifyIntegers(histograms *[4][256]uint16) (formatID, bool) {
	for _, id := range []formatID{formatInt8, formatUint8} {
		if !slices.ContainsFunc(histograms[:], func(histogram [256]uint16) bool { return !isBellShaped(&histogram, formats[id]) }) {
			return id, true
		}
	}
	return 0, false
}

func isBellShaped(histogram *[256]uint16, numberFormat format) bool {
	const count = blockSize / 4
	var negativeCount, smallCount, largeCount int
	for stored, frequency := range histogram {
		value := numberFormat.loadValue([]byte{byte(stored)})
		negativeCount += int(frequency) * int(value>>7)
		if magnitude := value & 127; magnitude < 32 {
			smallCount += int(frequency)
		} else if magnitude >= 96 {
			largeCount += int(frequency)
		}
	}
	return negativeCount > count/4 && negativeCount < count*3/4 && smallCount > count*3/8 && largeCount < count/12 &&
		measureCollisions(histogram[:]) < maxIntegerCollisions
}

// narrowFormat returns the format of the same size as id that has the fewest bits and represents all of data.
func narrowFormat(id formatID, data []byte) formatID {
	if formats[id].size < 4 {
		return id
	}
	var usedBits uint32
	for ; len(data) >= 4; data = data[4:] {
		usedBits |= binary.LittleEndian.Uint32(data)
	}
	for _, candidate := range []formatID{formatWidenedBFloat16, formatWidenedFloat16} {
		if usedBits&(1<<formats[candidate].paddingBits-1) == 0 {
			return candidate
		}
	}
	return formatFloat32
}
