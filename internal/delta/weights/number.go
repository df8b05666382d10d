package weights

import (
	"math"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	// A number is coded by its distance from the prediction, in steps. Up to fineOctaveCount octaves above the spacing
	// of the format, a step is one value. Beyond that, it is a cell of values that is a half to a quarter of the scale.
	fineOctaveCount = 2
	// minScaleContext, in quarter octaves relative to the spacing, stands for all smaller scales.
	minScaleContext = -32
	// fractionCount divides half a spacing.
	fractionCount = 6
	// maxStepCount is the distance from which an escape follows. Cells within it are no narrower than their spacing.
	maxStepCount = 24
)

// prediction describes the distribution of one number.
type prediction struct {
	mean float64
	// nearest is the value nearest to mean. fraction is their distance in units of its spacing.
	nearest         uint32
	spacingExponent int
	fraction        float64
}

func (f *format) predictNumber(mean float64) prediction {
	nearest := f.roundNumber(mean)
	exponent := f.getSpacingExponent(nearest)
	return prediction{mean, nearest, exponent, min(max((mean-f.convertValue(nearest))*getPowerOfTwo(-exponent), -0.5), 0.5)}
}

// stepContext holds the counters of one distribution of steps.
type stepContext struct {
	isNonzero, isBackward counter
	// isLonger is indexed by isBackward and the distance.
	isLonger [2][maxStepCount]counter
}

// numberModel codes single numbers of one format, in both directions.
type numberModel struct {
	*format
	coder *arith.Coder
	// fine is indexed by scale and by the size of the fraction, and coarse by scale within its octave and by the half of the cell.
	fine   [4*fineOctaveCount - minScaleContext][fractionCount]stepContext
	coarse [4][2]stepContext
	// isUnchanged is indexed by whether the previous number was unchanged and by whether the old one is zero.
	isUnchanged  [2][2]counter
	wasUnchanged uint32
	// isInLowerHalf descends through the exponents of a cell that ends at zero.
	isInLowerHalf [32]counter
	escapes       integerModel
}

// codeNumber codes value, which differs from expected.mean by about scale. old is the base's number in this format.
func (m *numberModel) codeNumber(value, old uint32, expected prediction, scale float64) uint32 {
	scaleContext := getQuarterOctaves(scale) - 4*expected.spacingExponent
	if scaleContext < 4*fineOctaveCount {
		fractionIndex := min(int(math.Abs(expected.fraction)*(2*fractionCount)), fractionCount-1)
		context := &m.fine[max(scaleContext-minScaleContext, 0)][fractionIndex]
		origin := m.getOrdinal(expected.nearest)
		if stepCount, isValid := m.codeSteps(context, m.getOrdinal(value)-origin, expected.fraction < 0); isValid {
			return m.fromOrdinal(origin + stepCount)
		}
		return m.codeEscape(value, expected)
	}

	// Frozen and pruned weights are equal to their base, which no cell would make cheap.
	m.wasUnchanged = m.isUnchanged[m.wasUnchanged][arith.ToBit(old&^m.signBit() == 0)].codeBit(m.coder, arith.ToBit(value == old))
	if m.wasUnchanged == 1 {
		return old
	}
	return m.codeInCell(value, expected, expected.spacingExponent+scaleContext>>2-1, scaleContext&3)
}

// codeSteps reports false for a distance of more than maxStepCount. Most distances have the sign of the fraction.
func (m *numberModel) codeSteps(context *stepContext, stepCount int64, isFractionNegative bool) (_ int64, isValid bool) {
	if context.isNonzero.codeBit(m.coder, arith.ToBit(stepCount != 0)) == 0 {
		return 0, true
	}
	fractionSign := arith.ToBit(isFractionNegative)
	isBackward := context.isBackward.codeBit(m.coder, arith.ToBit(stepCount < 0)^fractionSign)

	counters, distance := &context.isLonger[isBackward], max(stepCount, -stepCount)
	for index := range int64(maxStepCount) {
		if counters[index].codeBit(m.coder, arith.ToBit(distance > index+1)) == 0 {
			return (index + 1) * (1 - 2*int64(isBackward^fractionSign)), true
		}
	}
	return 0, false
}

func (m *numberModel) codeEscape(value uint32, expected prediction) uint32 {
	origin := m.getOrdinal(expected.nearest)
	return m.fromOrdinal(origin + m.escapes.codeInteger(m.coder, m.getOrdinal(value)-origin))
}

// locateCell returns the position of value in cells of 2^exponent. Cells below zero mirror those above it.
func (m *numberModel) locateCell(value uint32, exponent int) (cell int64, isInLowerHalf bool) {
	const maxHalfCount = 1 << 40
	halfCount := int64(min(m.convertMagnitude(value&^m.signBit())*getPowerOfTwo(1-exponent), maxHalfCount))
	if value >= m.signBit() {
		halfCount = ^halfCount
	}
	return halfCount >> 1, halfCount&1 == 0
}

// codeInCell codes the cell of value and then its index there. All values of a cell have one spacing, except next to zero.
func (m *numberModel) codeInCell(value uint32, expected prediction, exponent, scaleContext int) uint32 {
	origin, isInLowerHalf := m.locateCell(expected.nearest, exponent)
	cell, _ := m.locateCell(value, exponent)
	stepCount, isValid := m.codeSteps(&m.coarse[scaleContext][arith.ToBit(origin == origin>>63)], cell-origin, isInLowerHalf)
	if !isValid {
		return m.codeEscape(value, expected)
	}

	cell = origin + stepCount
	sign, width := uint32(cell>>63)&m.signBit(), getPowerOfTwo(exponent)
	index, magnitude := float64(cell^cell>>63), value&^m.signBit()
	if index == 0 {
		return sign | m.codeBelow(magnitude, exponent)
	}
	first := m.roundMagnitude(index * width)
	return sign | m.codeAbove(magnitude, first, exponent-m.getSpacingExponent(first))
}

func (m *numberModel) codeAbove(magnitude, first uint32, bitCount int) uint32 {
	return (first + m.coder.CodeBits(magnitude-first, min(max(bitCount, 0), int(m.mantissaBits)))) & (m.signBit() - 1)
}

// codeBelow codes a magnitude whose number is less than 2^limitExponent.
func (m *numberModel) codeBelow(magnitude uint32, limitExponent int) uint32 {
	bitCount := limitExponent - m.unitExponent
	exponent := min(bitCount-int(m.mantissaBits), 1<<m.exponentBits-1)
	for depth := 0; exponent > 0; depth, exponent = depth+1, exponent-1 {
		first := uint32(exponent) << m.mantissaBits
		if m.isInLowerHalf[min(depth, len(m.isInLowerHalf)-1)].codeBit(m.coder, arith.ToBit(magnitude < first)) == 0 {
			return m.codeAbove(magnitude, first, int(m.mantissaBits))
		}
	}
	return m.codeAbove(magnitude, 0, bitCount)
}

// measureBitLength returns the bit length of a magnitude.
func measureBitLength(value int64) int { return bits.Len64(uint64(max(value, -value))) }
