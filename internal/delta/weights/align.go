package weights

import "math"

// Results of estimateCost: the mean binary logarithm of a difference relative to its number.
const (
	// acceptableCost ends the search for a better alignment.
	acceptableCost = -1.5
	// maxUsefulCost is below that of unrelated numbers.
	maxUsefulCost = -0.3
	minCost       = -16
)

// aligner finds, for an array of the target, the similar numbers of the base.
type aligner struct {
	base, target []byte
	// arraysBySigns maps the signs of 32 consecutive numbers of the base to the array that follows them. Fine-tuning
	// changes every number, so bytes never match, but it changes few signs. The map is built on first use.
	arraysBySigns map[uint32]indexedArray
}

type indexedArray struct {
	start    int32
	formatID formatID
}

// alignArray tries the continuation of previous, the starts and the ends of the files, and then equal signs.
func (a *aligner) alignArray(array, previous segment) (best alignment) {
	bestCost := maxUsefulCost
	tryAlignment := func(id formatID, start int) {
		if id == formatFloat32 && formats[array.formatID].size == 4 {
			id = array.formatID // The base of widened numbers is usually widened too.
		}
		array.alignment = alignment{true, id, start}
		if cost := a.estimateCost(array); cost < bestCost {
			best, bestCost = array.alignment, cost
		}
	}

	if previous.hasBase {
		if formats[previous.baseFormatID].size == formats[previous.formatID].size {
			tryAlignment(array.formatID, predictBaseStart(previous, array.start))
		} else {
			tryAlignment(previous.baseFormatID, predictBaseStart(previous, array.start))
		}
	}
	tryAlignment(array.formatID, array.start)
	tryAlignment(array.formatID, array.start+len(a.base)-len(a.target))
	if bestCost <= acceptableCost {
		return best
	}

	const maxCandidateCount, maxSearchSize = 8, 8 * blockSize
	a.indexBase()
	size, candidateCount := formats[array.formatID].size, 0
	visitSigns(a.target[:min(array.end, array.start+maxSearchSize)], array.start, array.formatID, 1, func(signs uint32, end int) {
		if found, exists := a.arraysBySigns[signs]; exists && candidateCount < maxCandidateCount {
			candidateCount++
			tryAlignment(found.formatID, int(found.start)-(end-array.start)/size*formats[found.formatID].size)
		}
	})
	return best
}

// estimateCost samples the differences between array and its base. Quantization and folded normalization multiply
// a row by a factor, so short runs of numbers are also compared after scaling.
func (a *aligner) estimateCost(array segment) float64 {
	const runCount, runLength = 8, 8
	count := array.countNumbers()
	if array.baseStart < 0 || array.getBaseEnd() > len(a.base) || count == 0 {
		return math.MaxFloat64
	}

	var numberBuffer, oldBuffer [runLength]float64
	numbers, old := numberBuffer[:min(runLength, count)], oldBuffer[:min(runLength, count)]
	var cost, scaledCost, sampleCount int
	for runIndex := range runCount {
		first := (count - len(numbers)) * runIndex / (runCount - 1)
		formats[array.formatID].convertArray(numbers, a.target[array.start+first*formats[array.formatID].size:])
		formats[array.baseFormatID].convertArray(old, a.base[array.baseStart+first*formats[array.baseFormatID].size:])
		factor := math.Sqrt(computeProduct(numbers, numbers) / max(computeProduct(old, old), minScale*minScale))
		for index, number := range numbers {
			if number != 0 || old[index] != 0 {
				rounded := formats[array.formatID].convertValue(formats[array.formatID].roundNumber(old[index]))
				cost += compareNumbers(number, rounded)
				scaledCost += compareNumbers(number, factor*old[index]) + 1 // The factor fits unrelated numbers too.
				sampleCount++
			}
		}
	}
	if sampleCount == 0 {
		return minCost
	}
	return float64(min(cost, scaledCost)) / float64(sampleCount)
}

func compareNumbers(number, old float64) int {
	return min(max(getQuarterOctaves(math.Abs(number-old))>>2-getQuarterOctaves(math.Abs(number))>>2, minCost), 3)
}

func (a *aligner) indexBase() {
	const indexInterval = 64
	if a.arraysBySigns != nil {
		return
	}
	a.arraysBySigns = map[uint32]indexedArray{}
	for position := 0; position < len(a.base); position += blockSize {
		if id, offset, isNumeric := classifyBlock(a.base[position:]); isNumeric {
			visitSigns(a.base[:position+blockSize], position+offset, id, indexInterval, func(signs uint32, end int) {
				a.arraysBySigns[signs] = indexedArray{int32(end), id}
			})
		}
	}
}

// visitSigns calls visit with the signs of the last 32 numbers and their end, after every interval numbers of data[start:].
func visitSigns(data []byte, start int, id formatID, interval int, visit func(signs uint32, end int)) {
	size, invertedBits := formats[id].size, formats[id].invertedBits
	signs, nextEnd := uint32(0), start+32*size
	for end := start + size; end <= len(data); end += size {
		if signs = signs<<1 | uint32((data[end-1]^invertedBits)>>7); end == nextEnd {
			visit(signs, end)
			nextEnd += interval * size
		}
	}
}
