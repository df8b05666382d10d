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
	formatInt8
	// formatUint8 has its zero at 128.
	formatUint8
	formatCount
)

// format describes a little-endian type. A value is a sign followed by a magnitude, which is an exponent and a
// mantissa. Infinities and NaNs count as large finite numbers. An integer has no exponent, and its real number is
// half a unit further from zero than its magnitude, which spaces the two signs evenly.
type format struct {
	size                                    int
	exponentBits, mantissaBits, paddingBits uint8
	// unitExponent is the binary logarithm of magnitude 1.
	unitExponent int
	// invertedBits turns a byte into two's complement.
	invertedBits uint8
	offset       float64
}

var formats = [formatCount]format{
	formatFloat32:         {size: 4, exponentBits: 8, mantissaBits: 23, unitExponent: -149},
	formatFloat16:         {size: 2, exponentBits: 5, mantissaBits: 10, unitExponent: -24},
	formatBFloat16:        {size: 2, exponentBits: 8, mantissaBits: 7, unitExponent: -133},
	formatWidenedFloat16:  {size: 4, exponentBits: 8, mantissaBits: 10, unitExponent: -136, paddingBits: 13},
	formatWidenedBFloat16: {size: 4, exponentBits: 8, mantissaBits: 7, unitExponent: -133, paddingBits: 16},
	formatInt8:            {size: 1, mantissaBits: 7, offset: 0.5},
	formatUint8:           {size: 1, mantissaBits: 7, offset: 0.5, invertedBits: 0x80},
}

// invertNegative converts between two's complement and a value, in both directions.
func invertNegative(number uint8) uint8 { return number ^ number>>7*0x7f }

func (f *format) loadValue(data []byte) uint32 {
	switch f.size {
	case 1:
		return uint32(invertNegative(data[0] ^ f.invertedBits))
	case 2:
		return uint32(binary.LittleEndian.Uint16(data))
	}
	return binary.LittleEndian.Uint32(data) >> f.paddingBits
}

func (f *format) storeValue(data []byte, value uint32) {
	switch f.size {
	case 1:
		data[0] = invertNegative(uint8(value)) ^ f.invertedBits
	case 2:
		binary.LittleEndian.PutUint16(data, uint16(value))
	default:
		binary.LittleEndian.PutUint32(data, value<<f.paddingBits)
	}
}

func (f *format) signBit() uint32 { return 1 << (f.exponentBits + f.mantissaBits) }

const (
	float64MantissaBits = 52
	float64Bias         = 1023
)

func getPowerOfTwo(exponent int) float64 {
	return math.Float64frombits(uint64(exponent+float64Bias) << float64MantissaBits)
}

// getQuarterOctaves returns about 4 times the binary logarithm of a positive number.
func getQuarterOctaves(number float64) int {
	return int(math.Float64bits(number)>>(float64MantissaBits-2)) - 4*float64Bias
}

// fromQuarterOctaves returns the middle of the numbers for which getQuarterOctaves returns count.
func fromQuarterOctaves(count int) float64 {
	return math.Float64frombits(uint64(2*(count+4*float64Bias)+1) << (float64MantissaBits - 3))
}

// getSpacingExponent returns the binary logarithm of the distance from value to the next larger magnitude.
func (f *format) getSpacingExponent(value uint32) int {
	return f.unitExponent + max(int(value&^f.signBit()>>f.mantissaBits)-1, 0)
}

// convertMagnitude returns the real number of a magnitude, without the offset.
func (f *format) convertMagnitude(magnitude uint32) float64 {
	shift := max(magnitude>>f.mantissaBits, 1) - 1
	return float64(magnitude-shift<<f.mantissaBits) * getPowerOfTwo(f.unitExponent+int(shift))
}

// roundMagnitude is the inverse of convertMagnitude. It rounds to even, and saturates.
func (f *format) roundMagnitude(number float64) uint32 {
	const roundingAddend = 1 << float64MantissaBits
	shift := max(getQuarterOctaves(number)>>2-int(f.mantissaBits)-f.unitExponent, 0)
	// The product is exact, so a fused multiply-add gives the same result.
	mantissa := uint32(math.Float64bits(number*getPowerOfTwo(-f.unitExponent-shift) + roundingAddend))
	return uint32(min(uint64(shift)<<f.mantissaBits+uint64(mantissa), uint64(f.signBit()-1)))
}

func (f *format) convertValue(value uint32) float64 {
	number := f.convertMagnitude(value&^f.signBit()) + f.offset
	return math.Float64frombits(math.Float64bits(number) | uint64(value>>(f.exponentBits+f.mantissaBits))<<63)
}

// roundNumber returns the value that is nearest to a finite number.
func (f *format) roundNumber(number float64) uint32 {
	return uint32(math.Float64bits(number)>>63)*f.signBit() | f.roundMagnitude(max(math.Abs(number)-f.offset, 0))
}

// getOrdinal numbers all values in ascending order. The two zeros are -1 and 0.
func (f *format) getOrdinal(value uint32) int64 {
	return int64(value&^f.signBit()) ^ -int64(value>>(f.exponentBits+f.mantissaBits))
}

func (f *format) fromOrdinal(ordinal int64) uint32 {
	return uint32(ordinal^ordinal>>63)&(f.signBit()-1) | uint32(ordinal>>63)&f.signBit()
}

// convertArray fills numbers from the start of data.
func (f *format) convertArray(numbers []float64, data []byte) {
	for index := range numbers {
		numbers[index] = f.convertValue(f.loadValue(data[index*f.size:]))
	}
}
