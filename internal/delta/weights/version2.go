package weights

import (
	"math"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// This file decodes the numbers of format version 2, which seed archives of release 1 contain.

// exponentOffset is added to an exponent field by widenMagnitude.
const exponentOffset = 512

// widenMagnitude returns a number proportional to a value without its sign. It treats every exponent as normal.
func (f *format) widenMagnitude(magnitude uint32) float64 {
	return math.Float64frombits(uint64(magnitude)<<(float64MantissaBits-f.mantissaBits) + exponentOffset<<float64MantissaBits)
}

// runningMean averages results of widenMagnitude.
type runningMean struct {
	mean float64
	// smallCount is the number of consecutive nonzero samples that were far below the mean.
	smallCount int
}

// addSample divides only by powers of two, which is exact, so a fused multiply-add gives the same result.
func (s *runningMean) addSample(sample float64) {
	const minSample = 0x1p-540
	if sample >= s.mean/32 {
		s.smallCount = 0
	} else if sample > 0 {
		if s.smallCount++; s.smallCount > 3 {
			s.mean /= 4
		}
	}
	s.mean += (sample + minSample - s.mean) / 32
}

// getLogarithm returns the exponent field that a value equal to the mean has, followed by two mantissa bits.
func (s runningMean) getLogarithm() int {
	return int(math.Float64bits(s.mean)>>(float64MantissaBits-2)) - 4*exponentOffset
}

// differenceContext holds the counters for one expected size of a difference. Each array is indexed by bit length.
type differenceContext struct{ bitLength, isNegative, secondBit [32]counter }

// valueContext holds the counters for one fractional part of a logarithm.
type valueContext struct{ exponent, firstMantissaBit [16]counter }

// version2Model decodes the numbers of one format.
type version2Model struct {
	format
	coder                     *arith.Coder
	differenceMean, valueMean runningMean
	// differences is indexed by whether the previous number was unchanged, and by half bits of the expected distance.
	differences [2][80]differenceContext
	// values and crossings are for numbers without a base, and for numbers whose sign differs from that of their base.
	values, crossings [4]valueContext
	// signs is indexed by the previous sign.
	signs     [2]counter
	isFlipped counter
}

func newVersion2Decoder(coder *arith.Coder) (decodeSegment func(current segment, base, target []byte)) {
	var models [formatCount]*version2Model
	return func(current segment, base, target []byte) {
		if models[current.formatID] == nil {
			models[current.formatID] = &version2Model{format: formats[current.formatID], coder: coder}
		}
		m := models[current.formatID]

		var value, wasUnchanged uint32
		for offset := 0; offset < current.end-current.start; offset += m.size {
			if current.hasBase {
				old := m.loadValue(base[current.baseStart+offset:])
				value = m.decodeDifference(old, wasUnchanged)
				wasUnchanged = arith.ToBit(value == old)
			} else {
				value = m.decodeValue(value)
			}
			m.storeValue(target[current.start+offset:], value)
		}
	}
}

func (m *version2Model) decodeValue(previous uint32) uint32 {
	sign := m.signs[arith.ToBit(previous >= m.signBit())].codeBit(m.coder, 0)
	magnitude := m.decodeMagnitude(m.valueMean, &m.values)
	if magnitude != 0 {
		m.valueMean.addSample(m.widenMagnitude(magnitude))
	}
	return sign*m.signBit() | magnitude
}

// decodeMagnitude reads an exponent that counts down from exponentHeadroom above that of expected.
func (m *version2Model) decodeMagnitude(expected runningMean, contexts *[4]valueContext) uint32 {
	const exponentHeadroom, zeroSymbol, rawExponentSymbol = 3, 14, 15
	logarithm := expected.getLogarithm()
	context := &contexts[logarithm&3]
	symbol := codeSymbol(m.coder, context.exponent[:], 0, 4)
	exponent := uint32(logarithm>>2+exponentHeadroom) - symbol
	switch symbol {
	case zeroSymbol:
		return 0
	case rawExponentSymbol:
		exponent = m.coder.CodeBits(0, int(m.exponentBits))
	}
	return (exponent<<m.mantissaBits | m.decodeLowBits(int(m.mantissaBits), &context.firstMantissaBit[symbol])) & (m.signBit() - 1)
}

func (m *version2Model) decodeLowBits(bitCount int, first *counter) uint32 {
	if bitCount--; bitCount < 0 {
		return 0
	}
	return first.codeBit(m.coder, 0)<<bitCount | m.coder.CodeBits(0, bitCount)
}

// decodeDifference reads the distance from old in representable numbers.
func (m *version2Model) decodeDifference(old, wasUnchanged uint32) uint32 {
	signBit := m.signBit()
	magnitude, oldMagnitude := old&^signBit, old&^signBit
	expectedHalfBits := m.differenceMean.getLogarithm()>>1 + 2*(int(m.mantissaBits)-int(oldMagnitude>>m.mantissaBits))
	context := &m.differences[wasUnchanged][min(max(expectedHalfBits+20, 0), len(m.differences[0])-1)]

	depth := bits.Len8(m.mantissaBits + 3)
	switch bitLength, escape := codeSymbol(m.coder, context.bitLength[:], 0, depth), uint32(1)<<depth-1; bitLength {
	case 0:
	case escape:
		magnitude = m.decodeMagnitude(m.differenceMean, &m.crossings)
		if m.isFlipped.codeBit(m.coder, 0) == 1 {
			m.differenceMean.addSample(m.widenMagnitude(magnitude) + m.widenMagnitude(oldMagnitude))
			return ^old&signBit | magnitude
		}
	default:
		isNegative := context.isNegative[bitLength].codeBit(m.coder, 0)
		distance := 1<<(bitLength-1) | m.decodeLowBits(int(bitLength)-1, &context.secondBit[bitLength])
		magnitude = (oldMagnitude + (distance ^ -isNegative) + isNegative) & (signBit - 1)
	}
	m.differenceMean.addSample(math.Abs(m.widenMagnitude(magnitude) - m.widenMagnitude(oldMagnitude)))
	return old&signBit | magnitude
}
