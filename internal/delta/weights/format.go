package weights

import (
	"encoding/binary"
	"math"
)

// formatID is an index of formats. Its values are part of the payload format.
type formatID uint8

const (
	formatFloat32 formatID = iota
	formatFloat16
	formatBFloat16
	// formatWidenedFloat16 and formatWidenedBFloat16 are float32 values whose low 13 or 16 bits are zero.
	formatWidenedFloat16
	formatWidenedBFloat16
	formatCount
)

// format describes a little-endian floating-point type. A value is its sign, exponent and mantissa, without the padding.
type format struct {
	size                                    int
	exponentBits, mantissaBits, paddingBits uint8
}

var formats = [formatCount]format{
	formatFloat32:         {4, 8, 23, 0},
	formatFloat16:         {2, 5, 10, 0},
	formatBFloat16:        {2, 8, 7, 0},
	formatWidenedFloat16:  {4, 8, 10, 13},
	formatWidenedBFloat16: {4, 8, 7, 16},
}

func (f format) loadValue(data []byte) uint32 {
	if f.size == 2 {
		return uint32(binary.LittleEndian.Uint16(data))
	}
	return binary.LittleEndian.Uint32(data) >> f.paddingBits
}

func (f format) storeValue(data []byte, value uint32) {
	if f.size == 2 {
		binary.LittleEndian.PutUint16(data, uint16(value))
	} else {
		binary.LittleEndian.PutUint32(data, value<<f.paddingBits)
	}
}

func (f format) signBit() uint32 { return 1 << (f.exponentBits + f.mantissaBits) }

const (
	float64MantissaBits = 52
	// exponentOffset is added to an exponent field by widenMagnitude.
	exponentOffset = 512
)

// widenMagnitude returns a number proportional to a value without its sign. It treats every exponent as normal,
// so the result is never subnormal, infinite or NaN, and arithmetic on it is the same on every processor.
func (f format) widenMagnitude(magnitude uint32) float64 {
	return math.Float64frombits(uint64(magnitude)<<(float64MantissaBits-f.mantissaBits) + exponentOffset<<float64MantissaBits)
}

// blockSize is the unit of detection.
const blockSize = 2048

// Probabilities that two nonzero bytes are equal, times 1,000. That of random bytes is 4, or 8 without their top bit.
const (
	maxMantissaCollisions = 12
	minExponentCollisions = 25
	// The top byte of a float16 includes two mantissa bits, so it varies more than that of a bfloat16.
	minBFloat16Collisions = 170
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

// classifyBlock reports whether data starts with a block of floating-point numbers: a byte with few distinct values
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
	case exponentCollisions[top^2] == 0:
		return formatFloat32, (top + 1) % 4, exponentCollisions[top] > 0
	case exponentCollisions[top] >= minBFloat16Collisions:
		return formatBFloat16, (top + 1) % 2, true
	}
	return formatFloat16, (top + 1) % 2, true
}

// narrowFormat returns the format of the same size as id that has the fewest bits and represents all of data.
func narrowFormat(id formatID, data []byte) formatID {
	if formats[id].size == 2 {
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
