package weights

import (
	"math"
	"slices"
)

const (
	minRowLength = 8
	// shapeSampleSize is the number of leading numbers from which a shape is inferred.
	shapeSampleSize = 1 << 18
	// windowSize and windowCount limit the pairs of windows that measureLag compares.
	windowSize, windowCount = 512, 48
	// minSignificance is in standard errors.
	minSignificance = 4
)

// shapeSample holds the leading numbers of an array.
type shapeSample struct {
	old, changes []float64
	// roundingVariance is that of a number of typical size. No row is predicted better.
	roundingVariance float64
}

func readShapeSample(current segment, base, target []byte, maxCount int) shapeSample {
	count := min(current.countNumbers(), maxCount)
	sample := shapeSample{old: make([]float64, count), changes: make([]float64, count)}
	formats[current.formatID].convertArray(sample.changes, target[current.start:])
	typical := formats[current.formatID].roundNumber(measureNorm(sample.changes) / math.Sqrt(float64(max(count, 1))))
	sample.roundingVariance = getPowerOfTwo(2*formats[current.formatID].getSpacingExponent(typical)) / 12
	if current.hasBase {
		formats[current.baseFormatID].convertArray(sample.old, base[current.baseStart:])
	}
	for index, old := range sample.old {
		sample.changes[index] -= old
	}
	return sample
}

// removeFactor returns the changes of a range without their multiple of the old numbers.
func (s shapeSample) removeFactor(start, count int, output []float64) []float64 {
	old, changes := s.old[start:][:count], s.changes[start:][:count]
	factor := computeProduct(old, changes) / max(computeProduct(old, old), minScale*minScale)
	for index, change := range changes {
		output = append(output, change-factor*old[index])
	}
	return output
}

// measureCorrelation returns the squared cosine of two vectors.
func measureCorrelation(left, right []float64) float64 {
	product := computeProduct(left, right)
	return product * product / max(computeProduct(left, left)*computeProduct(right, right), math.SmallestNonzeroFloat64)
}

// measureLag returns how much more the starts of adjacent rows correlate than windows that are a kernel further apart.
func (s shapeSample) measureLag(rowLength int) (excess, significance float64) {
	width, rowCount := min(rowLength-maxKernelSize, windowSize), len(s.old)/rowLength
	pairCount := min(rowCount-1, windowCount*windowSize/max(width, 1))
	if width < minRowLength || pairCount < 2 {
		return 0, 0
	}

	var squareSum float64
	var row, next []float64
	for index := range pairCount {
		row = s.removeFactor(index*rowLength, width, row[:0])
		next = s.removeFactor((index+1)*rowLength, width+maxKernelSize, next[:0])
		control := measureCorrelation(row, next[maxKernelSize:])
		excess += measureCorrelation(row, next[:width]) - control
		squareSum += control * control
	}
	return excess / float64(pairCount), excess / math.Sqrt(2*squareSum+float64(pairCount)/float64(width*width))
}

// estimateBits returns the bits for each number, up to a constant, if each row has its own factor and scale.
func (s shapeSample) estimateBits(sums [][3]float64, firstIndex, rowLength int) float64 {
	const parameterBits, precisionLimit = 12, 1e-10
	var bitCount float64
	for start, end := 0, 0; start < len(s.old); start = end {
		end = min(start+rowLength-(firstIndex+start)%rowLength, len(s.old))
		oldEnergy, product, energy := sums[end][0]-sums[start][0], sums[end][1]-sums[start][1], sums[end][2]-sums[start][2]
		residual := max(energy-product*product/max(oldEnergy, minScale*minScale), energy*precisionLimit)
		bitCount += float64(end-start)*math.Log2(residual/float64(end-start)+s.roundingVariance)/2 + parameterBits
	}
	return bitCount / float64(len(s.old))
}

// inferRowLength returns the divisor of numberCount that the sample suggests, or 0. Rows of a matrix correlate with
// each other, or else each has its own factor. The sample starts at firstIndex of the array.
func (s shapeSample) inferRowLength(firstIndex, numberCount int) (rowLength int) {
	var candidates []int
	for divisor := 2; divisor*divisor <= numberCount; divisor++ {
		if numberCount%divisor == 0 {
			candidates = append(candidates, divisor, numberCount/divisor)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(length int) bool { return length < minRowLength || length > len(s.old)/4 })
	slices.Sort(candidates)

	// Multiples of the row length correlate as well as it does.
	var bestExcess float64
	for _, length := range candidates {
		if excess, significance := s.measureLag(length); significance > minSignificance && excess > 3*bestExcess {
			rowLength, bestExcess = length, excess
		}
	}
	if rowLength > 0 {
		return rowLength
	}

	sums := make([][3]float64, len(s.old)+1)
	for index, old := range s.old {
		change, sum := s.changes[index], sums[index]
		sums[index+1] = [3]float64{sum[0] + old*old, sum[1] + old*change, sum[2] + change*change}
	}
	bestBits := s.estimateBits(sums, 0, vectorRowLength)
	for _, length := range candidates {
		if bitCount := s.estimateBits(sums, firstIndex, length); bitCount < bestBits {
			rowLength, bestBits = length, bitCount
		}
	}
	return rowLength
}

// selectKernelSize recognizes 3 by 3 convolutions, in which neighboring weights change alike.
func selectKernelSize(current segment, base, target []byte) int {
	const minCorrelation, sampleSize = 0.002, 1 << 14
	if current.rowLength == 0 || current.rowLength%maxKernelSize != 0 {
		return 1
	}
	sample := readShapeSample(current, base, target, max(sampleSize, current.rowLength))
	var sum float64
	rowCount := len(sample.old) / current.rowLength
	for index := range rowCount {
		row := sample.removeFactor(index*current.rowLength, current.rowLength, nil)
		sum += measureCorrelation(row[:len(row)-1], row[1:]) - 1/float64(len(row))
	}
	if sum <= minCorrelation*float64(rowCount) {
		return 1
	}
	return maxKernelSize
}
