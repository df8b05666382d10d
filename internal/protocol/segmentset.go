package protocol

import (
	"iter"
	"math"
)

// partStride is the number of positions that a SegmentSet reserves for each part. It allows parts of 32 GiB.
const partStride = 1 << 20

// SegmentSet is an immutable set of the segments of one plan. Segment s of part p has the position
// p*partStride+s, and the set lists, in increasing order, the positions at which membership changes. The unused
// positions of a part follow its last segment, so a run of complete parts needs only two numbers.
type SegmentSet []uint64

// SegmentRange is a run of consecutive segments of a part.
type SegmentRange struct{ Part, FirstSegment, SegmentCount int }

// NewSegmentSet returns the set of segments, whose part has partSize bytes.
func NewSegmentSet(segments SegmentRange, partSize int64) SegmentSet {
	start, end := int64(segments.FirstSegment), int64(segments.FirstSegment+segments.SegmentCount)
	if end*SegmentSize >= partSize {
		end = partStride
	}
	if start >= end {
		return nil
	}

	offset := int64(segments.Part) * partStride
	return SegmentSet{uint64(offset + start), uint64(offset + end)}
}

// NewPartSet returns all segments of the parts from firstPart up to, but excluding, endPart.
func NewPartSet(firstPart, endPart int) SegmentSet {
	if firstPart >= endPart {
		return nil
	}
	return SegmentSet{uint64(firstPart) * partStride, uint64(endPart) * partStride}
}

// NewFullSegmentSet returns the set of all segments of any plan.
func NewFullSegmentSet() SegmentSet { return SegmentSet{0} }

// CountSegments returns the number of segments of a part of partSize bytes.
func CountSegments(partSize int64) int { return int((partSize + SegmentSize - 1) / SegmentSize) }

// IsEmpty reports whether s has no segment.
func (s SegmentSet) IsEmpty() bool { return len(s) == 0 }

// Union returns the segments that are in s or other.
func (s SegmentSet) Union(other SegmentSet) SegmentSet {
	if other.IsEmpty() {
		return s
	}
	return s.combineSets(other, func(isInLeft, isInRight bool) bool { return isInLeft || isInRight })
}

// Intersection returns the segments that are in both s and other.
func (s SegmentSet) Intersection(other SegmentSet) SegmentSet {
	return s.combineSets(other, func(isInLeft, isInRight bool) bool { return isInLeft && isInRight })
}

// Difference returns the segments of s that are not in other.
func (s SegmentSet) Difference(other SegmentSet) SegmentSet {
	if s.IsEmpty() || other.IsEmpty() {
		return s
	}
	return s.combineSets(other, func(isInLeft, isInRight bool) bool { return isInLeft && !isInRight })
}

func (s SegmentSet) combineSets(other SegmentSet, isInResult func(isInLeft, isInRight bool) bool) (result SegmentSet) {
	for left, right := 0, 0; left < len(s) || right < len(other); {
		position := min(s.getBoundary(left), other.getBoundary(right))
		if left < len(s) && s[left] == position {
			left++
		}
		if right < len(other) && other[right] == position {
			right++
		}
		if isInResult(left%2 == 1, right%2 == 1) != (len(result)%2 == 1) {
			result = append(result, position)
		}
	}
	return result
}

func (s SegmentSet) getBoundary(index int) uint64 {
	if index < len(s) {
		return s[index]
	}
	return math.MaxUint64
}

// HasSegment reports whether s has a segment of a part.
func (s SegmentSet) HasSegment(part, segment int) bool {
	position, boundaryCount := uint64(part)*partStride+uint64(segment), 0
	for boundaryCount < len(s) && s[boundaryCount] <= position {
		boundaryCount++
	}
	return boundaryCount%2 == 1
}

// Ranges yields, in order, the runs of s in a plan with the given part sizes. A negative size is unknown: the runs
// of such a part may extend beyond its end.
func (s SegmentSet) Ranges(partSizes []int64) iter.Seq[SegmentRange] {
	return func(yield func(SegmentRange) bool) {
		var position uint64 // It never decreases, which bounds the work for a set that is not sorted.
		for index := 0; index < len(s); index += 2 {
			end := min(s.getBoundary(index+1), uint64(len(partSizes))*partStride)
			for position = max(position, s[index]); position < end; {
				part, first := int(position/partStride), int(position%partStride)
				count := int(min(end-position, uint64(partStride-first)))
				position += uint64(count)

				if partSizes[part] >= 0 {
					count = min(count, CountSegments(partSizes[part])-first)
				}
				if count > 0 && !yield(SegmentRange{part, first, count}) {
					return
				}
			}
		}
	}
}

// CountBytes returns the size of the segments of s. It is an upper bound if some of partSizes are unknown.
func (s SegmentSet) CountBytes(partSizes []int64) (byteCount int64) {
	for segments := range s.Ranges(partSizes) {
		byteCount += segments.CountBytes(partSizes[segments.Part])
	}
	return byteCount
}

// CountBytes returns the size of r in a part of partSize bytes, or an upper bound if that is negative.
func (r SegmentRange) CountBytes(partSize int64) int64 {
	byteCount := int64(r.SegmentCount) * SegmentSize
	if partSize < 0 {
		return byteCount
	}
	return min(byteCount, partSize-int64(r.FirstSegment)*SegmentSize)
}
