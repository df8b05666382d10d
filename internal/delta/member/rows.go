package member

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

// When the rows of an image, a matrix or a table of records gain or lose columns, each row needs its own match, and among equal bytes
// the matcher does not find the regular ones. This file infers the row lengths from the irregular matches. The columns that both sides
// have then become one member, which has no shifts.

const (
	minRowCount  = 64
	maxRowLength = 1 << 18
	// maxShiftCount limits the distinct shifts within one row.
	maxShiftCount = 4
	// maxColumnRangeCount limits the parts of one row.
	maxColumnRangeCount  = 64
	maxSampledMatchCount = 4096
	sampledRowCount      = 64
)

// listMostFrequent returns up to limit keys of counts, the highest count first.
func listMostFrequent(counts map[int]int, limit int) []int {
	keys := slices.SortedFunc(maps.Keys(counts), func(left, right int) int { return cmp.Or(counts[right]-counts[left], left-right) })
	return keys[:min(len(keys), limit)]
}

// getSampleStep returns an odd distance between sampled matches.
func getSampleStep(matches []match.Match) int { return len(matches)/maxSampledMatchCount | 1 }

// findRowStep returns the base's row length less the target's, and the number of matches in a row. step is 0 if the diagonals do not
// change regularly.
func findRowStep(matches []match.Match) (step, lag int) {
	const minShareDivisor = 8
	stride := getSampleStep(matches)
	bestCount := max(len(matches)/stride/minShareDivisor, minRowCount/2)
	for candidateLag := 1; candidateLag <= maxShiftCount; candidateLag++ {
		counts := map[int]int{}
		for index := candidateLag; index < len(matches); index += stride {
			counts[matches[index].Diagonal()-matches[index-candidateLag].Diagonal()]++
		}
		delete(counts, 0)
		for _, candidate := range listMostFrequent(counts, 1) {
			if counts[candidate] > bestCount { // A multiple of the lag is about as frequent, and must not win.
				step, lag, bestCount = candidate, candidateLag, counts[candidate]*5/4
			}
		}
	}
	return step, lag
}

// selectLongMatches returns the longest matches that cover most of the matched bytes. Among equal bytes, short ones are accidental.
func selectLongMatches(matches []match.Match) []match.Match {
	var sizes [32]int
	remaining := 0
	for _, current := range matches {
		sizes[arith.GetBitLength(int(current.Length))] += int(current.Length)
		remaining += int(current.Length)
	}
	minBitLength := len(sizes)
	for remaining = remaining * 3 / 4; remaining > 0; remaining -= sizes[minBitLength] {
		minBitLength--
	}
	return slices.DeleteFunc(slices.Clone(matches), func(current match.Match) bool { return arith.GetBitLength(int(current.Length)) < minBitLength })
}

// listRowLengths returns candidates for the target's row length: the usual distance of matches in adjacent rows, and those near the
// median for distant rows.
func listRowLengths(matches []match.Match, step, lag int) []int {
	counts, estimates := map[int]int{}, []int{}
	for index := 0; index+lag < len(matches); index += getSampleStep(matches) {
		first, adjacent, distant := matches[index], matches[index+lag], matches[(index+len(matches)/2/lag*lag)%len(matches)]
		if adjacent.Diagonal()-first.Diagonal() == step {
			counts[int(adjacent.TargetStart-first.TargetStart)]++
		}
		if shift := distant.Diagonal() - first.Diagonal(); shift != 0 && shift%step == 0 {
			estimates = append(estimates, int(math.Round(float64(distant.TargetStart-first.TargetStart)/float64(shift/step))))
		}
	}
	lengths := listMostFrequent(counts, 1)
	if slices.Sort(estimates); len(estimates) > 0 {
		for _, difference := range [...]int{0, -1, 1, -2, 2} {
			lengths = append(lengths, estimates[len(estimates)/2]+difference)
		}
	}
	return slices.DeleteFunc(lengths, func(length int) bool { return min(length, length+step) <= 0 || max(length, length+step) > maxRowLength })
}

// grid relates a target to a base. The byte at column of row is at the base offset row*(rowLength+step)+column plus one of shifts.
type grid struct {
	base, target    []byte
	rowLength, step int
	shifts          []int
	// The rows from firstRow to endRow are within both files for all shifts.
	firstRow, endRow int
}

func (g *grid) getBaseOffset(row, shift int) int { return row*(g.rowLength+g.step) + shift }

// selectShifts sets the shifts that cover the most bytes of matches, and the rows in which they occur.
func (g *grid) selectShifts(matches []match.Match) {
	weights := map[int]int{}
	for index := 0; index < len(matches); index += getSampleStep(matches) {
		current := matches[index]
		row := int(current.TargetStart) / g.rowLength
		length := min(int(current.Length), (row+1)*g.rowLength-int(current.TargetStart))
		weights[current.Diagonal()-row*g.step] += length
		weights[current.Diagonal()-(row+1)*g.step] += min(int(current.Length)-length, g.rowLength)
	}
	// A match that crosses the end of a row has two shifts.
	g.shifts = listMostFrequent(weights, maxShiftCount+1)
	minWeight := weights[g.shifts[0]] / 64
	g.shifts = slices.DeleteFunc(g.shifts, func(shift int) bool { return weights[shift] <= minWeight })
	for _, shift := range [...]int{g.shifts[0] - g.step, g.shifts[0] + g.step} {
		if !slices.Contains(g.shifts, shift) {
			g.shifts = append(g.shifts, shift)
		}
	}

	g.firstRow, g.endRow = len(g.target), 0
	for _, current := range matches {
		if row := int(current.TargetStart) / g.rowLength; slices.Contains(g.shifts, current.Diagonal()-row*g.step) {
			g.firstRow, g.endRow = min(g.firstRow, row), row+1
		}
	}
	baseRowLength := g.rowLength + g.step
	g.firstRow = max(g.firstRow, (baseRowLength-1-slices.Min(g.shifts))/baseRowLength)
	g.endRow = min(g.endRow, len(g.target)/g.rowLength, (len(g.base)+g.step-slices.Max(g.shifts))/baseRowLength)
}

// countMismatches returns, for each column, in how many sampled rows the target differs from the base at shift.
func (g *grid) countMismatches(shift int) []uint8 {
	counts := make([]uint8, g.rowLength)
	for sample := range sampledRowCount {
		row := g.firstRow + sample*(g.endRow-g.firstRow)/sampledRowCount
		base := g.base[g.getBaseOffset(row, shift):][:g.rowLength]
		for column, value := range g.target[row*g.rowLength:][:g.rowLength] {
			counts[column] += uint8(arith.ToBit(value != base[column]))
		}
	}
	return counts
}

// assignColumns returns the cheapest index in g.shifts for each column, or len(g.shifts) for a new column, and the mean cost of one.
func (g *grid) assignColumns() (choices []uint8, meanCost float64) {
	const newColumnCost, switchCost = sampledRowCount * 3 / 4, sampledRowCount / 2
	mismatches := make([][]uint8, 0, len(g.shifts)+1)
	for _, shift := range g.shifts {
		mismatches = append(mismatches, g.countMismatches(shift))
	}
	mismatches = append(mismatches, slices.Repeat([]uint8{newColumnCost}, g.rowLength))

	// A Viterbi search. mismatches then holds the choice for the previous column.
	costs := make([]int, len(mismatches))
	for column := range g.rowLength {
		bestCost := slices.Min(costs)
		best := slices.Index(costs, bestCost)
		for choice, counts := range mismatches {
			previous := choice
			if bestCost+switchCost < costs[choice] {
				previous, costs[choice] = best, bestCost+switchCost
			}
			costs[choice], counts[column] = costs[choice]+int(counts[column]), uint8(previous)
		}
	}
	choices = make([]uint8, g.rowLength)
	for column, choice := g.rowLength-1, uint8(slices.Index(costs, slices.Min(costs))); column >= 0; column-- {
		choices[column], choice = choice, mismatches[choice][column]
	}
	return choices, float64(slices.Min(costs)) / float64(g.rowLength)
}

// describeColumns returns the members of the columns that choices does not mark as new.
func (g *grid) describeColumns(choices []uint8) (result pair) {
	result.base.repeatCount, result.base.stride = g.endRow-g.firstRow-1, g.rowLength+g.step
	result.target.repeatCount, result.target.stride = g.endRow-g.firstRow-1, g.rowLength
	for start, end := 0, 0; start < len(choices); start = end {
		for end < len(choices) && choices[end] == choices[start] {
			end++
		}
		if int(choices[start]) < len(g.shifts) {
			baseOffset, offset := g.getBaseOffset(g.firstRow, g.shifts[choices[start]]), g.firstRow*g.rowLength
			result.base.parts = append(result.base.parts, part{Extent: Extent{baseOffset + start, baseOffset + end}})
			result.target.parts = append(result.target.parts, part{Extent: Extent{offset + start, offset + end}})
		}
	}
	return result
}

// pairColumns returns the columns that base and target share, if their matches show that rows have changed their length.
func pairColumns(base, target []byte, matches []match.Match) (best pair, isFound bool) {
	if len(matches) < minRowCount {
		return best, false
	}
	step, lag := findRowStep(matches)
	if step == 0 {
		matches = selectLongMatches(matches)
		step, lag = findRowStep(matches)
	}
	if step == 0 {
		return best, false
	}

	bestCost := math.Inf(1)
	for _, rowLength := range listRowLengths(matches, step, lag) {
		candidate := grid{base: base, target: target, rowLength: rowLength, step: step}
		if candidate.selectShifts(matches); candidate.endRow-candidate.firstRow < minRowCount {
			continue
		}
		if choices, cost := candidate.assignColumns(); cost < bestCost {
			best, bestCost = candidate.describeColumns(choices), cost
		}
	}
	partCount := len(best.target.parts)
	return best, partCount > 0 && partCount <= maxColumnRangeCount && best.base.measureSize() <= getSizeBudget(len(base))
}
