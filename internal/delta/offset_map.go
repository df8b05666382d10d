package delta

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/match"
)

const offsetPageBits = 9

// offsetMap translates base offsets to target offsets. Where matches overlap in the base, the longer one applies.
type offsetMap struct {
	// intervals are in ascending order, and the first starts at 0.
	intervals []interval
	// pages has the index of the interval that applies at the start of each page.
	pages []int32
}

type interval struct {
	start, end, shift, matchLength uint32
}

func newOffsetMap(matches []match.Match, baseSize int) offsetMap {
	sorted := make([]interval, 1, 1+len(matches))
	for _, m := range matches {
		sorted = append(sorted, interval{uint32(m.BaseStart), uint32(m.BaseStart + m.Length), uint32(-m.Diagonal()), uint32(m.Length)})
	}
	slices.SortFunc(sorted[1:], func(left, right interval) int {
		return cmp.Or(cmp.Compare(left.start, right.start), cmp.Compare(left.shift, right.shift))
	})
	intervals := sorted[:1]
	for _, next := range sorted[1:] {
		last := &intervals[len(intervals)-1]
		for len(intervals) > 1 && next.matchLength > last.matchLength && next.start <= last.start {
			intervals = intervals[:len(intervals)-1]
			last = &intervals[len(intervals)-1]
		}
		if next.matchLength <= last.matchLength {
			next.start = max(next.start, last.end)
		}
		if next.start < next.end {
			intervals = append(intervals, next)
		}
	}
	pages, index := make([]int32, baseSize>>offsetPageBits+2), 0
	for page := range pages {
		for index+1 < len(intervals) && int(intervals[index+1].start) <= page<<offsetPageBits {
			index++
		}
		pages[page] = int32(index)
	}
	return offsetMap{intervals, pages}
}

// findShift returns how far the byte at offset moved, and a confidence from 0 to 3.
// An unmatched byte has confidence 0, and moves with the nearest match.
func (m *offsetMap) findShift(offset uint32) (shift, confidence uint32) {
	page := min(int(offset>>offsetPageBits), len(m.pages)-2)
	index := int(m.pages[page])
	for last := int(m.pages[page+1]); index < last; {
		if middle := (index + last + 1) / 2; m.intervals[middle].start <= offset {
			index = middle
		} else {
			last = middle - 1
		}
	}
	found := &m.intervals[index]
	if offset < found.end {
		return found.shift, 1 + min(getLengthContext(int(found.matchLength>>4))/3, 2)
	}
	if index+1 < len(m.intervals) && m.intervals[index+1].start-offset <= offset-found.end {
		found = &m.intervals[index+1]
	}
	return found.shift, 0
}

// translateAddress returns the target address of the byte at a base address, and a confidence as findShift does.
// An address that the file does not store moves with the end of the last segment, as .bss does.
func (f *fileCoder) translateAddress(address uint32) (result, confidence uint32) {
	if offset, found := f.baseLayout.FindOffset(address); found {
		shift, confidence := f.offsets.findShift(offset)
		return f.targetLayout.FindAddress(offset + shift), confidence
	}
	const maxUnstoredSize = 16 << 20
	if base, target := f.baseLayout.Segments, f.targetLayout.Segments; len(base) > 0 && len(target) > 0 {
		from, to := base[len(base)-1], target[len(target)-1]
		if distance := address - from.Address - from.Size; distance < maxUnstoredSize {
			return to.Address + to.Size + distance, 0
		}
	}
	return address, 0
}
