package weights

import (
	"math"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// Everything in this file is part of the payload format, and must give the same bits on every processor. Go fuses a
// product into a following sum on arm64 unless the product is converted explicitly, so each one is.

const (
	// maxBasisCount and maxBasisSize, in numbers, bound the time and the memory of a matrix.
	maxBasisCount = 512
	maxBasisSize  = 4 << 20
	maxRowLength  = 1 << 17
	// vectorRowLength divides an array that is not a matrix. Its rows have no basis and no column scales.
	vectorRowLength = 256
	maxKernelSize   = 9

	// maxNumber exceeds every number of every format. minScale is below every spacing.
	maxNumber = 0x1p130
	minScale  = 0x1p-170
	// A scale is a row's scale times factors between 1/maxFactor and maxFactor.
	maxFactor = 1 << 12
)

// rowParameters is the side information of one row. Its prediction is (1 + factor) times the old row, plus a linear
// combination of the basis. The basis consists of the prediction errors of earlier rows.
type rowParameters struct {
	isUnchanged, extendsBasis bool
	// hasRoundingNoise means that errors grow with the spacing, as after another order of operations.
	hasRoundingNoise bool
	// scale, of the errors, and precision, of the terms, are in quarter octaves.
	scale, precision int
	// factor and coefficients are in units of precision, for vectors of norm 1. coefficients is empty or covers the basis.
	factor       int64
	coefficients []int64
}

// parameterModel codes rowParameters.
type parameterModel struct {
	// The flags are indexed by their previous value.
	isUnchanged, extendsBasis, usesBasis, hasRoundingNoise [2]counter
	scale, precision                                       integerModel
	// factors and coefficients are indexed by the bit length of preceding ones.
	factors, coefficients [48]integerModel
	previous              rowParameters
}

// matrixCoder codes the rows of segments, in both directions.
type matrixCoder struct {
	coder      *arith.Coder
	models     [formatCount]*numberModel
	parameters parameterModel
	// kernelWeights predicts an error from the earlier ones of its convolution kernel.
	kernelWeights [maxKernelSize][maxKernelSize - 1]float64

	// The remaining fields describe the current segment.
	segment
	model *numberModel
	// old, means and errors describe the current row.
	old, means, errors []float64
	// basis holds vectors of norm 1, one after another.
	basis []float64
	// errorNorm is that of the errors that became the last basis vector.
	errorNorm    float64
	columnScales []float64
	// coefficientSizes is a running mean of 16 times the bit length of each coefficient.
	coefficientSizes [maxBasisCount]int
	changedRowCount  int
	// kernelGain is the recent ratio of the errors with and without kernelWeights.
	kernelGain float64
}

func (c *matrixCoder) getRowLength() int {
	if c.rowLength == 0 {
		return vectorRowLength
	}
	return c.rowLength
}

func (c *matrixCoder) countBasis() int { return len(c.basis) / c.getRowLength() }

func (c *matrixCoder) isBasisFull() bool {
	return c.countBasis() >= min(maxBasisCount, c.rowLength/2) || len(c.basis)+c.rowLength > maxBasisSize
}

func (c *matrixCoder) startSegment(current segment) {
	if c.models[current.formatID] == nil {
		c.models[current.formatID] = &numberModel{format: &formats[current.formatID], coder: c.coder}
	}
	c.segment, c.model, c.basis = current, c.models[current.formatID], c.basis[:0]
	c.coefficientSizes, c.changedRowCount, c.kernelGain = [maxBasisCount]int{}, 0, 1

	length := c.getRowLength()
	buffer := make([]float64, 4*length)
	c.old, c.means, c.errors, c.columnScales = buffer[:length], buffer[length:2*length], buffer[2*length:3*length], buffer[3*length:]
	for index := range c.columnScales {
		c.columnScales[index] = 1
	}
}

// codeSegment encodes the rows of current from target, or decodes them into it.
func (c *matrixCoder) codeSegment(current segment, base, target []byte) {
	c.startSegment(current)
	var fitter *rowFitter
	if !c.coder.Decoding() {
		fitter = newRowFitter(c)
	}

	baseFormat, size := &formats[c.baseFormatID], c.model.size
	for first := 0; first < c.countNumbers(); first += c.getRowLength() {
		count := min(c.getRowLength(), c.countNumbers()-first)
		c.old, c.means, c.errors = c.old[:count], c.means[:count], c.errors[:count]
		var oldRow []byte
		if c.hasBase {
			oldRow = base[c.baseStart+first*baseFormat.size:]
			baseFormat.convertArray(c.old, oldRow)
		}

		row := target[c.start+first*size:][:count*size]
		var parameters rowParameters
		if fitter != nil {
			parameters = fitter.fitRow(row)
		}
		c.codeRow(row, oldRow, c.codeParameters(parameters))
	}
}

func (c *matrixCoder) codeFlag(counters *[2]counter, flag, previous bool) bool {
	return counters[arith.ToBit(previous)].codeBit(c.coder, arith.ToBit(flag)) == 1
}

func (c *matrixCoder) codeOctaves(model *integerModel, count, previous int) int {
	difference := model.codeInteger(c.coder, int64(count-previous))
	return int(min(max(int64(previous)+difference, int64(getQuarterOctaves(minScale))), int64(getQuarterOctaves(maxNumber))))
}

func (c *matrixCoder) codeParameters(row rowParameters) rowParameters {
	m := &c.parameters
	previous := m.previous
	if m.previous.isUnchanged = c.codeFlag(&m.isUnchanged, row.isUnchanged, previous.isUnchanged); m.previous.isUnchanged {
		return m.previous
	}

	row.scale = c.codeOctaves(&m.scale, row.scale, previous.scale)
	row.precision = c.codeOctaves(&m.precision, row.precision, previous.precision+row.scale-previous.scale)
	if c.hasBase {
		row.factor = m.factors[min(measureBitLength(previous.factor), len(m.factors)-1)].codeInteger(c.coder, row.factor)
	}
	row.hasRoundingNoise = c.codeFlag(&m.hasRoundingNoise, row.hasRoundingNoise, previous.hasRoundingNoise)
	row.extendsBasis = !c.isBasisFull() && c.codeFlag(&m.extendsBasis, row.extendsBasis, previous.extendsBasis)
	if len(c.basis) > 0 && c.codeFlag(&m.usesBasis, len(row.coefficients) > 0, len(previous.coefficients) > 0) {
		if c.coder.Decoding() {
			row.coefficients = make([]int64, c.countBasis())
		}
		c.codeCoefficients(row.coefficients)
	}
	m.previous = row
	return row
}

func (c *matrixCoder) codeCoefficients(coefficients []int64) {
	recentSize := c.coefficientSizes[0]
	for index := range coefficients {
		expectedSize := (c.coefficientSizes[index] + recentSize) / 2
		if c.coefficientSizes[index] > 64 {
			expectedSize = c.coefficientSizes[index]
		}
		// Sizes below 2 bits get finer contexts, because most coefficients are 0.
		context := min(expectedSize/2, 16+(expectedSize-32)/16, len(c.parameters.coefficients)-1)
		coefficients[index] = c.parameters.coefficients[context].codeInteger(c.coder, coefficients[index])

		size := 16 * measureBitLength(coefficients[index])
		recentSize += (size - recentSize) >> 3
		c.coefficientSizes[index] += (size - c.coefficientSizes[index] + 2) >> 2
	}
}

// measureNorm returns the Euclidean norm.
func measureNorm(vector []float64) float64 {
	var sum float64
	for _, element := range vector {
		sum += float64(element * element)
	}
	return max(math.Sqrt(sum), minScale)
}

// predictRow sets c.means.
func (c *matrixCoder) predictRow(row rowParameters) {
	precision := fromQuarterOctaves(row.precision)
	factor := float64(row.factor) * precision / measureNorm(c.old)
	for index, old := range c.old {
		c.means[index] = float64(factor * old)
	}

	// Four vectors at a time save loads and stores of the sum.
	var vectors [4][]float64
	var weights [4]float64
	count := 0
	for index, coefficient := range row.coefficients {
		if coefficient != 0 {
			vectors[count], weights[count] = c.basis[index*c.rowLength:], float64(coefficient)*precision
			count++
		}
		if count == len(vectors) || (count > 0 && index == len(row.coefficients)-1) {
			for ; count < len(vectors); count++ {
				vectors[count], weights[count] = vectors[0], 0
			}
			addVectors(c.means, &vectors, &weights)
			count = 0
		}
	}

	for index, old := range c.old {
		c.means[index] = min(max(c.means[index]+old, -maxNumber), maxNumber)
	}
}

func addVectors(sum []float64, vectors *[4][]float64, weights *[4]float64) {
	first, second, third, fourth := vectors[0][:len(sum)], vectors[1][:len(sum)], vectors[2][:len(sum)], vectors[3][:len(sum)]
	firstWeight, secondWeight, thirdWeight, fourthWeight := weights[0], weights[1], weights[2], weights[3]
	for index := range sum {
		sum[index] += (float64(firstWeight*first[index]) + float64(secondWeight*second[index])) +
			(float64(thirdWeight*third[index]) + float64(fourthWeight*fourth[index]))
	}
}

// getOldValue returns the base's number in the segment's format.
func (c *matrixCoder) getOldValue(index int) uint32 { return c.model.roundNumber(c.old[index]) }

func (c *matrixCoder) codeRow(row, oldRow []byte, parameters rowParameters) {
	if parameters.isUnchanged {
		for index := 0; c.coder.Decoding() && index < len(c.old); index++ {
			c.model.storeValue(row[index*c.model.size:], c.getOldValue(index))
		}
		return
	}

	c.predictRow(parameters)
	c.codeNumbers(row, oldRow, parameters)
	c.changedRowCount++
	if parameters.extendsBasis && len(c.errors) == c.rowLength {
		c.errorNorm = measureNorm(c.errors)
		inverseNorm := 1 / c.errorNorm
		for _, element := range c.errors {
			c.basis = append(c.basis, element*inverseNorm)
		}
	}
}

// getMinRounding returns the least mean error from rounding, in units of the spacing.
func (p rowParameters) getMinRounding() float64 { return float64(arith.ToBit(p.hasRoundingNoise)) / 3 }

// getRounding returns the mean error, in units of the spacing, if only the rounding of the base is unknown.
func (p prediction) getRounding(minRounding float64) float64 {
	fraction := math.Abs(p.fraction)
	return max(2*fraction*(1-fraction), minRounding)
}

// scoreScale returns how much larger than scale an error suggests that it should be, from -1 to a few. Rounding to
// the format explains a part of the error, and a number whose spacing exceeds the scale says little about it.
func scoreScale(scale, absoluteError float64, expected prediction, minRounding float64) float64 {
	spacing := getPowerOfTwo(expected.spacingExponent)
	roundingError := expected.getRounding(minRounding) * spacing
	variance := float64(scale*scale) + float64(roundingError*roundingError)
	total := math.Sqrt(variance)
	return min((absoluteError-total)*scale*scale/(variance*(total+spacing/2)), 6)
}

// Rates at which the model adapts.
const (
	minColumnRate = 1.0 / 128
	localRate     = 1.0 / 32
	localDecay    = 1.0 / 16
	kernelRate    = 1.0 / 1024
)

// codeNumbers sets c.errors, which do not include the prediction from the kernel.
func (c *matrixCoder) codeNumbers(row, oldRow []byte, parameters rowParameters) {
	rowScale, minRounding := fromQuarterOctaves(parameters.scale), parameters.getMinRounding()
	model, baseFormat := c.model, &formats[c.baseFormatID]
	columnRate, localScale := max(1/float64(c.changedRowCount+3), minColumnRate), 1.0
	if c.rowLength == 0 {
		columnRate = 0
	}
	var errorSum, remainingErrorSum float64

	position := 0
	for index, rowMean := range c.means {
		mean, kernelErrors, weights := rowMean, c.errors[index-position:index], &c.kernelWeights[position]
		for lag, earlier := range kernelErrors {
			mean += float64(weights[lag] * earlier)
		}
		expected := model.predictNumber(mean)
		scale := float64(rowScale * c.columnScales[index] * localScale)
		codingScale, old := scale, uint32(0)
		if c.hasBase {
			old = baseFormat.loadValue(oldRow[index*baseFormat.size:])
			isConverted := c.baseFormatID != c.formatID
			if exponent := baseFormat.getSpacingExponent(old); exponent > expected.spacingExponent && (isConverted || rowMean != c.old[index]) {
				codingScale = max(scale, getPowerOfTwo(exponent-2)) // The base's own rounding error.
			}
			if isConverted {
				old = c.getOldValue(index)
			}
		}

		value := model.codeNumber(model.loadValue(row[index*model.size:]), old, expected, codingScale)
		if c.coder.Decoding() {
			model.storeValue(row[index*model.size:], value)
		}

		number := model.convertValue(value)
		c.errors[index] = number - rowMean
		errorSum, remainingErrorSum = errorSum+math.Abs(number-rowMean), remainingErrorSum+math.Abs(number-mean)
		if position > 0 {
			adaptWeights(weights[:position], kernelErrors, number-mean, max(scale, getPowerOfTwo(expected.spacingExponent-1)))
		}
		if position++; position >= c.kernelSize {
			position = 0
		}

		score := scoreScale(scale, math.Abs(number-mean), expected, minRounding)
		c.columnScales[index] = min(max(c.columnScales[index]*(1+float64(columnRate*score)), 1.0/maxFactor), maxFactor)
		localScale = min(float64(localScale*(1+float64(localRate*score)-localDecay))+localDecay, maxFactor)
	}
	c.kernelGain += float64(((remainingErrorSum+minScale)/(errorSum+minScale) - c.kernelGain) / 4)
}

// adaptWeights is a step of normalized least mean squares. Its size and the weights are bounded for any input.
func adaptWeights(weights, inputs []float64, predictionError, scale float64) {
	energy := float64(scale*scale) + float64(predictionError*predictionError)
	for _, input := range inputs {
		energy += float64(input * input)
	}
	step := kernelRate * float64(len(inputs)+2) * predictionError / energy
	for lag, input := range inputs {
		weights[lag] = min(max(weights[lag]+float64(step*input), -2), 2)
	}
}

// measureMatrixMemory bounds the memory of a matrixCoder, whose basis is copied while it grows.
func measureMatrixMemory(segments []segment) (size int) {
	const modelSize, float64Size = 2 << 20, 8
	for _, current := range segments {
		rowLength, copySize := current.getCodedRowLength(), 0
		if current.isTransposed {
			copySize = current.countNumbers() * (formats[current.formatID].size + formats[current.baseFormatID].size)
		}
		basisSize := min(current.countNumbers(), maxBasisCount*rowLength, maxBasisSize)
		size = max(size, copySize+float64Size*(2*basisSize+4*rowLength))
	}
	return modelSize + size
}
