package weights

import (
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// This file selects rowParameters. Only encoders use it, so it may change without a new format version.

const (
	// stepSize, relative to the error of one number, minimizes the bits of a coefficient plus those of its rounding error.
	stepSize = 3.5
	// deadZone, in steps, is the size below which a coefficient saves less than it costs.
	deadZone = 0.75
	// maxCoefficient bounds the precision of a term, for rows that the terms predict exactly.
	maxCoefficient = 1 << 40
	// The basis is abandoned when it has saved less than minBasisGain bits for each number in trialRowCount rows.
	trialRowCount = 32
	minBasisGain  = 0.01
)

// rowFitter solves the least-squares problem of each row of one segment.
type rowFitter struct {
	*matrixCoder
	numbers, changes []float64
	// cholesky holds the rows of the lower triangular factor of the basis's Gram matrix.
	cholesky [][]float64
	// errorCoordinates are those of the previous row's errors.
	errorCoordinates []float64
	isBasisUseful    bool
	trialRows        int
	trialGain        float64
}

func newRowFitter(coder *matrixCoder) *rowFitter {
	length := coder.getRowLength()
	return &rowFitter{matrixCoder: coder, numbers: make([]float64, length), changes: make([]float64, length), isBasisUseful: coder.rowLength > 0}
}

func computeProduct(left, right []float64) float64 {
	var even, odd float64
	right = right[:len(left)]
	for index := 1; index < len(left); index += 2 {
		even += left[index-1] * right[index-1]
		odd += left[index] * right[index]
	}
	if len(left)%2 == 1 {
		even += left[len(left)-1] * right[len(left)-1]
	}
	return even + odd
}

// computeProducts returns the inner products of the changes and of the old row with the first count basis vectors.
// Four vectors at a time give the processor enough independent sums.
func (f *rowFitter) computeProducts(count int) (withChanges, withOld []float64) {
	changes := f.changes
	old := f.old[:len(changes)]
	getVector := func(index int) []float64 { return f.basis[min(index, count-1)*f.rowLength:][:len(changes)] }
	for index := 0; index < count; index += 4 {
		first, second, third, fourth := getVector(index), getVector(index+1), getVector(index+2), getVector(index+3)
		first, second, third, fourth = first[:len(changes)], second[:len(changes)], third[:len(changes)], fourth[:len(changes)]
		var change0, change1, change2, change3, old0, old1, old2, old3 float64
		for column, change := range changes {
			change0 += first[column] * change
			old0 += first[column] * old[column]
			change1 += second[column] * change
			old1 += second[column] * old[column]
			change2 += third[column] * change
			old2 += third[column] * old[column]
			change3 += fourth[column] * change
			old3 += fourth[column] * old[column]
		}
		withChanges, withOld = append(withChanges, change0, change1, change2, change3), append(withOld, old0, old1, old2, old3)
	}
	return withChanges[:count], withOld[:count]
}

// solveForward replaces products by coordinates in the orthonormal basis that rows defines.
func solveForward(rows [][]float64, products []float64) []float64 {
	for index, row := range rows {
		products[index] = (products[index] - computeProduct(row[:index], products)) / row[index]
	}
	return products
}

// completeCholeskyRow returns the row of a vector with the given norm and coordinates, after its normalization.
func completeCholeskyRow(coordinates []float64, norm float64) []float64 {
	const minPivot = 1e-12
	for index := range coordinates {
		coordinates[index] /= norm
	}
	return append(coordinates, math.Sqrt(max(1-computeProduct(coordinates, coordinates), minPivot)))
}

func (f *rowFitter) isUnchanged(row []byte) bool {
	for index := range f.old {
		if f.model.loadValue(row[index*f.model.size:]) != f.getOldValue(index) {
			return false
		}
	}
	return true
}

// fitRow returns the parameters for the numbers in row.
func (f *rowFitter) fitRow(row []byte) rowParameters {
	if f.isUnchanged(row) {
		return rowParameters{isUnchanged: true}
	}
	f.numbers, f.changes = f.numbers[:len(f.old)], f.changes[:len(f.old)]
	f.model.convertArray(f.numbers, row)
	for index, number := range f.numbers {
		f.changes[index] = number - f.old[index]
	}

	usesBasis := f.isBasisUseful && len(f.old) == f.rowLength
	rows, coordinates := f.projectChanges(usesBasis)
	parameters := f.quantizeTerms(rows, coordinates)
	parameters.extendsBasis, f.errorCoordinates = usesBasis, coordinates[:len(rows)-1]
	f.predictRow(parameters)
	parameters.hasRoundingNoise = f.hasRoundingNoise()
	parameters.scale = f.estimateScale(parameters.getMinRounding())
	return parameters
}

// projectChanges returns the Cholesky rows of the basis and of the old row, and the coordinates of the changes.
func (f *rowFitter) projectChanges(usesBasis bool) (rows [][]float64, coordinates []float64) {
	if f.countBasis() > len(f.cholesky) {
		f.cholesky = append(f.cholesky, completeCholeskyRow(f.errorCoordinates, f.errorNorm))
	}
	if usesBasis {
		rows = slices.Clip(f.cholesky)
	}

	withChanges, withOld := f.computeProducts(len(rows))
	norm := measureNorm(f.old)
	rows = append(rows, completeCholeskyRow(solveForward(rows, withOld), norm))
	return rows, solveForward(rows, append(withChanges, computeProduct(f.changes, f.old)/norm))
}

// quantizeTerms rounds from the last term to the first, so that each compensates for the rounding of the later ones.
// It subtracts the terms from coordinates.
func (f *rowFitter) quantizeTerms(rows [][]float64, coordinates []float64) (parameters rowParameters) {
	energy, last := computeProduct(f.changes, f.changes), len(rows)-1
	residual := max(energy-computeProduct(coordinates, coordinates), energy*0x1p-50, minScale*minScale)
	deviation := math.Sqrt(residual / float64(max(len(f.old)-len(rows), 1)))
	parameters.precision = getQuarterOctaves(max(stepSize*deviation*f.kernelGain, minScale))
	precision := fromQuarterOctaves(parameters.precision)

	terms, basisGain := make([]int64, len(rows)), 0.0
	for index, row := range slices.Backward(rows) {
		steps := coordinates[index] / row[index] / precision
		if math.Abs(steps)*row[index] < deadZone || math.Abs(steps) > maxCoefficient {
			continue
		}
		terms[index] = int64(math.Round(steps))
		if index < last {
			basisGain += coordinates[index] * coordinates[index]
		}
		for earlier, element := range row {
			coordinates[earlier] -= element * float64(terms[index]) * precision
		}
	}

	parameters.factor = terms[last]
	if slices.ContainsFunc(terms[:last], func(term int64) bool { return term != 0 }) {
		parameters.coefficients = terms[:last]
	}
	f.recordBasisGain(math.Log2(1+basisGain/residual)/2, parameters.coefficients)
	return parameters
}

// recordBasisGain takes the bits that coefficients save for each number.
func (f *rowFitter) recordBasisGain(gain float64, coefficients []int64) {
	const bitsPerCoefficient = 5
	for _, coefficient := range coefficients {
		if coefficient != 0 {
			gain -= bitsPerCoefficient / float64(len(f.old))
		}
	}
	f.trialGain += gain
	if f.trialRows++; f.trialRows == trialRowCount {
		f.isBasisUseful = f.isBasisUseful && f.trialGain > minBasisGain*trialRowCount
		f.trialRows, f.trialGain = 0, 0
	}
}

// hasRoundingNoise reports whether large numbers have much larger errors than small ones.
func (f *rowFitter) hasRoundingNoise() bool {
	threshold := measureNorm(f.numbers) / math.Sqrt(2*float64(len(f.numbers)))
	var errorSums, counts [2]float64
	for index, number := range f.numbers {
		isLarge := arith.ToBit(math.Abs(number) > threshold)
		errorSums[isLarge] += math.Abs(number - f.means[index])
		counts[isLarge]++
	}
	return f.hasBase && errorSums[1]*counts[0] > 2*errorSums[0]*counts[1]
}

// estimateScale searches for the scale at which a sample of the errors has a scoreScale of 0.
func (f *rowFitter) estimateScale(minRounding float64) int {
	const sampleCount, searchOctaves = 128, 8
	var errorSum, spacingSum float64
	for index, number := range f.numbers {
		errorSum += math.Abs(number-f.means[index]) / f.columnScales[index]
	}
	upper := getQuarterOctaves(max(errorSum/float64(len(f.numbers))*f.kernelGain, minScale))

	var expected []prediction
	stride := len(f.numbers)/sampleCount + 1
	for index := 0; index < len(f.numbers); index += stride {
		expected = append(expected, f.model.predictNumber(f.means[index]))
		last := expected[len(expected)-1]
		spacingSum += last.getRounding(minRounding) / 2 * getPowerOfTwo(last.spacingExponent) / f.columnScales[index]
	}
	if spacingSum/float64(len(expected)) < fromQuarterOctaves(upper)/4 {
		return upper // Rounding explains little of the errors.
	}

	lower := upper - 4*searchOctaves
	for lower < upper {
		middle, score := (lower+upper)>>1, 0.0
		for sampleIndex, current := range expected {
			index := sampleIndex * stride
			score += scoreScale(fromQuarterOctaves(middle)*f.columnScales[index], math.Abs(f.numbers[index]-current.mean)*f.kernelGain, current, minRounding)
		}
		if score > 0 {
			lower = middle + 1
		} else {
			upper = middle
		}
	}
	return max(lower, getQuarterOctaves(minScale))
}
