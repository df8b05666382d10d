package weights

import (
	"io"
	"slices"
	"sort"
)

// Model is a file of weights. A read error only makes the results for it worse.
type Model struct {
	file    io.ReaderAt
	size    int64
	tensors []Tensor
	// heads holds the first bytes of each tensor, and arrays describes them.
	heads  [][]byte
	arrays []segment
}

// ReadModel reads the headers of a file and the start of each tensor.
func ReadModel(file io.ReaderAt, size int64) *Model {
	m := &Model{file: file, size: size}
	var previous segment
	for _, tensor := range ListTensors(file, size) {
		head := readRange(file, tensor.Start, min(tensor.End-tensor.Start, blockSize))
		s := segmenter{aligner: aligner{target: head}, previous: previous}
		if array, isNumeric := s.describeTensor(Tensor{End: int64(len(head)), typeName: tensor.typeName}); isNumeric {
			m.tensors, m.heads, m.arrays, previous = append(m.tensors, tensor), append(m.heads, head), append(m.arrays, array), array
		}
	}
	return m
}

func (m *Model) countNumbers(index int) int64 {
	return (m.tensors[index].End - m.tensors[index].Start) / int64(formats[m.arrays[index].formatID].size)
}

// Range is a byte range of a file.
type Range struct{ Start, End int64 }

// link relates a range of the target to the range of the base that has the same numbers or headers.
type link struct{ target, base Range }

// Pair relates the ranges of two models, whose tensors may differ in name, order, type and file format.
type Pair struct {
	base, target *Model
	// links covers the target in order. It is empty if no tensor has a counterpart.
	links []link
	// matched has the tensors of the target that have a counterpart, in order.
	matched []Range
}

// MatchModels finds the counterpart of each tensor.
func MatchModels(base, target *Model) Pair {
	indexesByCount := map[int64][]int{}
	for index := range base.tensors {
		indexesByCount[base.countNumbers(index)] = append(indexesByCount[base.countNumbers(index)], index)
	}

	pair := Pair{base: base, target: target}
	var position int64
	for index, tensor := range target.tensors {
		baseIndex := pair.findCounterpart(index, indexesByCount[target.countNumbers(index)])
		if baseIndex < 0 {
			continue
		}
		// The bytes before a tensor are as many on both sides, so the codec finds each array after the previous one.
		counterpart := base.tensors[baseIndex]
		header := Range{max(counterpart.Start-(tensor.Start-position), 0), counterpart.Start}
		pair.links = append(pair.links, link{Range{position, tensor.Start}, header}, link{Range{tensor.Start, tensor.End}, Range{counterpart.Start, counterpart.End}})
		position, pair.matched = tensor.End, append(pair.matched, Range{tensor.Start, tensor.End})
	}

	if len(pair.links) > 0 {
		pair.links = append(pair.links, link{Range{position, target.size}, Range{base.tensors[len(base.tensors)-1].End, base.size}})
	}
	return pair
}

// IsComplete reports whether the target has tensors, and each has a counterpart.
func (p Pair) IsComplete() bool { return len(p.matched) > 0 && len(p.matched) == len(p.target.tensors) }

// HasCounterpart reports whether the target has a tensor with a counterpart at offset.
func (p Pair) HasCounterpart(offset int64) bool {
	index := sort.Search(len(p.matched), func(index int) bool { return p.matched[index].End > offset })
	return index < len(p.matched) && p.matched[index].Start <= offset
}

// findCounterpart returns one of the indexes of base tensors, or -1. An equal name is enough unless the numbers are unrelated.
func (p Pair) findCounterpart(index int, baseIndexes []int) (best int) {
	const maxCandidateCount = 256
	estimateCost := func(baseIndex int) float64 {
		array, old := p.target.arrays[index], p.base.arrays[baseIndex]
		array = array.selectRange(0, min(array.countNumbers(), old.countNumbers())*formats[array.formatID].size)
		array.alignment = alignment{true, old.formatID, 0}
		return (&aligner{base: p.base.heads[baseIndex], target: p.target.heads[index]}).estimateCost(array)
	}

	named := slices.IndexFunc(baseIndexes, func(baseIndex int) bool { return p.base.tensors[baseIndex].Name == p.target.tensors[index].Name })
	if named >= 0 && estimateCost(baseIndexes[named]) <= acceptableCost {
		return baseIndexes[named]
	}
	best, bestCost := -1, acceptableCost
	if named >= 0 {
		best = baseIndexes[named]
	}
	for _, baseIndex := range baseIndexes[:min(len(baseIndexes), maxCandidateCount)] {
		if cost := estimateCost(baseIndex); cost < bestCost {
			best, bestCost = baseIndex, cost
		}
	}
	return best
}

// mapRange returns the proportional part of l.base.
func (l link) mapRange(part Range) Range {
	mapOffset := func(offset int64) int64 {
		if offset >= l.target.End {
			return l.base.End
		}
		ratio := float64(l.base.End-l.base.Start) / float64(l.target.End-l.target.Start)
		return l.base.Start + int64(float64(max(offset-l.target.Start, 0))*ratio)
	}
	return Range{mapOffset(part.Start), mapOffset(part.End)}
}

// ListBaseRanges returns the ranges of the base whose concatenation predicts part of the target.
func (p Pair) ListBaseRanges(part Range) (ranges []Range) {
	const margin = 256 << 10
	if len(p.links) == 0 {
		window := link{Range{0, p.target.size}, Range{0, p.base.size}}.mapRange(part)
		return []Range{{max(window.Start-margin, 0), min(window.End+margin, p.base.size)}}
	}

	for _, current := range p.links {
		if min(current.target.End, part.End) <= max(current.target.Start, part.Start) {
			continue
		}
		next := current.mapRange(part)
		if last := len(ranges) - 1; last >= 0 && ranges[last].End == next.Start {
			ranges[last].End = next.End
		} else if next.End > next.Start {
			ranges = append(ranges, next)
		}
	}
	return ranges
}

// Split divides the target into parts of at least minSize bytes, except the last. It cuts only after a tensor, or
// after maxSize bytes, because a part learns each matrix anew. A part has at most maxTensorCount tensors.
func (p Pair) Split(minSize, maxSize int64, maxTensorCount int) (parts []Range) {
	var start int64
	cutAt := func(end int64) {
		for ; start < end; start = parts[len(parts)-1].End {
			parts = append(parts, Range{start, min(end, start+maxSize)})
		}
	}

	tensorCount := 0
	for _, tensor := range p.target.tensors {
		if tensor.End-start > maxSize {
			cutAt(tensor.Start)
		}
		if tensorCount++; tensorCount == maxTensorCount || (tensor.End-start >= minSize && p.target.size-tensor.End >= minSize/4) {
			cutAt(tensor.End)
			tensorCount = 0
		}
	}
	cutAt(p.target.size)
	return parts
}

// EstimateGain returns, from samples, about how many bits of each number the base saves.
func (p Pair) EstimateGain() (gain float64) {
	const sampleCount, sampleSize = 8, 8 * blockSize
	for index := range int64(sampleCount) {
		start := max(p.target.size-sampleSize, 0) * (2*index + 1) / (2 * sampleCount) &^ 3
		part := Range{start, min(start+sampleSize, p.target.size)}
		s := segmenter{aligner: aligner{target: readRange(p.target.file, start, part.End-start)}}
		for _, next := range p.ListBaseRanges(part) {
			s.base = append(s.base, readRange(p.base.file, next.Start, next.End-next.Start)...)
		}

		if block, isNumeric := s.describeBlock(0, len(s.target)); isNumeric {
			block = block.selectRange(block.start, block.start+(len(s.target)-block.start)&^3)
			if block.alignment = s.alignArray(block, segment{}); block.hasBase {
				gain -= min(s.estimateCost(block), 0) / sampleCount
			}
		}
	}
	return gain
}
