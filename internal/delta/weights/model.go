package weights

import (
	"math"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// counter estimates the probability of a bit. It adapts quickly at first and then averages over 512 bits,
// because the statistics of weights are nearly stationary. The zero value is 1/2.
type counter struct {
	// bias is the probability of a 1, less 1/2, in units of 2^-30.
	bias  int32
	count uint32
}

func (c *counter) codeBit(coder *arith.Coder, bit uint32) uint32 {
	bit = coder.CodeBit(bit, uint32(c.bias>>14+1<<15)|1)
	c.count = min(c.count+1, 511)
	c.bias += (int32(bit)*(1<<30-1) - 1<<29 - c.bias) >> bits.Len32(c.count)
	return bit
}

// codeSymbol codes a symbol of depth bits with a binary tree of counters.
func codeSymbol(coder *arith.Coder, tree []counter, symbol uint32, depth int) uint32 {
	node := uint32(1)
	for index := depth - 1; index >= 0; index-- {
		node = node<<1 | tree[node].codeBit(coder, symbol>>index&1)
	}
	return node - 1<<depth
}

// scale is a running mean of results of widenMagnitude.
type scale struct {
	mean float64
	// smallCount is the number of consecutive nonzero samples that were far below the mean.
	smallCount int
}

// addSample divides only by powers of two, which is exact, so a fused multiply-add gives the same result.
func (s *scale) addSample(sample float64) {
	const minSample = 0x1p-540 // It keeps the mean out of the slow subnormal range.
	if sample >= s.mean/32 {
		s.smallCount = 0
	} else if sample > 0 {
		// The mean must recover quickly from an outlier, such as the metadata between two tensors.
		if s.smallCount++; s.smallCount > 3 {
			s.mean /= 4
		}
	}
	s.mean += (sample + minSample - s.mean) / 32
}

// getLogarithm returns the exponent field that a value equal to the mean has, followed by two mantissa bits.
func (s scale) getLogarithm() int {
	return int(math.Float64bits(s.mean)>>(float64MantissaBits-2)) - 4*exponentOffset
}

const (
	// differenceContextCount covers 32 bit lengths in half steps, and some below zero.
	differenceContextCount = 80
	// Symbols of an exponent. Lower ones count down from exponentHeadroom above the scale's exponent.
	exponentHeadroom = 3
	zeroSymbol       = 14
	rawExponent      = 15
)

// differenceContext holds the counters for one expected size of a difference.
type differenceContext struct {
	bitLength [32]counter
	// isNegative and secondBit are indexed by bit length.
	isNegative, secondBit [32]counter
}

// valueContext holds the counters for one fractional part of the scale.
type valueContext struct{ exponent, firstMantissaBit [16]counter }

// model codes the numbers of one format, in both directions. Everything that it computes is part of the payload format.
type model struct {
	format
	coder *arith.Coder
	// differenceScale and valueScale follow the absolute differences from the base and the values without a base.
	differenceScale, valueScale scale
	// differences is also indexed by whether the previous number was unchanged.
	differences [2][differenceContextCount]differenceContext
	// values and crossings are for numbers without a base, and for numbers whose sign differs from that of their base.
	values, crossings [4]valueContext
	// signs is indexed by the previous sign.
	signs     [2]counter
	isFlipped counter
}

// codeSegment encodes target, or decodes into it. base is nil or has the size of target.
func (m *model) codeSegment(target, base []byte) {
	var value, wasUnchanged uint32
	for offset := 0; offset < len(target); offset += m.size {
		if base == nil {
			value = m.codeValue(m.loadValue(target[offset:]), value)
		} else {
			old := m.loadValue(base[offset:])
			value = m.codeDifference(m.loadValue(target[offset:]), old, wasUnchanged)
			wasUnchanged = arith.ToBit(value == old)
		}
		if m.coder.Decoding() {
			m.storeValue(target[offset:], value)
		}
	}
}

func (m *model) codeValue(value, previous uint32) uint32 {
	signBit := m.signBit()
	sign := m.signs[arith.ToBit(previous >= signBit)].codeBit(m.coder, arith.ToBit(value >= signBit))
	magnitude := m.codeMagnitude(value&^signBit, m.valueScale, &m.values)
	if magnitude != 0 {
		m.valueScale.addSample(m.widenMagnitude(magnitude))
	}
	return sign*signBit | magnitude
}

// codeMagnitude codes the exponent relative to that of expected, and the mantissa nearly as it is.
func (m *model) codeMagnitude(magnitude uint32, expected scale, contexts *[4]valueContext) uint32 {
	logarithm := expected.getLogarithm()
	context, topExponent, exponent := &contexts[logarithm&3], uint32(logarithm>>2+exponentHeadroom), magnitude>>m.mantissaBits
	symbol := topExponent - exponent
	if magnitude == 0 {
		symbol = zeroSymbol
	} else if symbol >= zeroSymbol {
		symbol = rawExponent
	}
	switch symbol = codeSymbol(m.coder, context.exponent[:], symbol, 4); symbol {
	case zeroSymbol:
		return 0
	case rawExponent:
		exponent = m.coder.CodeBits(exponent, int(m.exponentBits))
	default:
		exponent = topExponent - symbol
	}
	return (exponent<<m.mantissaBits | m.codeLowBits(magnitude, int(m.mantissaBits), &context.firstMantissaBit[symbol])) & (m.signBit() - 1)
}

// codeLowBits codes the low bitCount bits of value, of which only the first is modelled.
func (m *model) codeLowBits(value uint32, bitCount int, first *counter) uint32 {
	if bitCount--; bitCount < 0 {
		return 0
	}
	return first.codeBit(m.coder, value>>bitCount&1)<<bitCount | m.coder.CodeBits(value, bitCount)
}

// codeDifference codes the distance from old to value in representable numbers. Its expected bit length is the
// recent size of the real differences divided by the spacing of the numbers at old.
func (m *model) codeDifference(value, old, wasUnchanged uint32) uint32 {
	signBit := m.signBit()
	magnitude, oldMagnitude := value&^signBit, old&^signBit
	expectedHalfBits := m.differenceScale.getLogarithm()>>1 + 2*(int(m.mantissaBits)-int(oldMagnitude>>m.mantissaBits))
	context := &m.differences[wasUnchanged][min(max(expectedHalfBits+20, 0), differenceContextCount-1)]

	depth := bits.Len8(m.mantissaBits + 3)
	distance, escape := max(value, old)-min(value, old), uint32(1)<<depth-1
	bitLength := uint32(bits.Len32(distance))
	if value^old >= signBit || bitLength > uint32(m.mantissaBits)+2 {
		bitLength = escape
	}
	switch bitLength = codeSymbol(m.coder, context.bitLength[:], bitLength, depth); bitLength {
	case 0:
		magnitude = oldMagnitude
	case escape:
		magnitude = m.codeMagnitude(magnitude, m.differenceScale, &m.crossings)
		if m.isFlipped.codeBit(m.coder, arith.ToBit(value^old >= signBit)) == 1 {
			m.differenceScale.addSample(m.widenMagnitude(magnitude) + m.widenMagnitude(oldMagnitude))
			return ^old&signBit | magnitude
		}
	default:
		isNegative := context.isNegative[bitLength].codeBit(m.coder, arith.ToBit(magnitude < oldMagnitude))
		distance = 1<<(bitLength-1) | m.codeLowBits(distance, int(bitLength)-1, &context.secondBit[bitLength])
		magnitude = (oldMagnitude + (distance ^ -isNegative) + isNegative) & (signBit - 1)
	}
	m.differenceScale.addSample(math.Abs(m.widenMagnitude(magnitude) - m.widenMagnitude(oldMagnitude)))
	return old&signBit | magnitude
}
