package container

// A frame has no inner split points, so it lies within one interval between two points of an Index.

// hasFrames reports whether at least half of the interval after the point at index consists of frames.
func (i *Index) hasFrames(index int) bool {
	return 2*i.points[index].frameSize >= i.points[index+1].offset-i.points[index].offset
}

// ListFrameRuns returns an argument for Split for each run of the ranges of frames that isSelected accepts, in order. A run continues
// over gaps below maxGapSize.
func (i *Index) ListFrameRuns(maxGapSize int64, isSelected func(start, end int64) bool) (runs []*Index) {
	first, end := -1, 0
	for index := range len(i.points) {
		isLast := index == len(i.points)-1
		if !isLast && (!i.hasFrames(index) || !isSelected(i.points[index].offset, i.points[index+1].offset)) {
			continue
		}
		if first >= 0 && (isLast || i.points[index].offset-i.points[end].offset >= maxGapSize) {
			runs, first = append(runs, i.selectFrameRun(first, end)), -1
		}
		if end = index + 1; first < 0 {
			first = index
		}
	}
	return runs
}

func (i *Index) selectFrameRun(first, end int) *Index {
	run := i.newPartialIndex(i.points[first : end+1])
	run.isFrameRun = true
	return run
}

// IsFrameRun reports whether i is a result of ListFrameRuns.
func (i *Index) IsFrameRun() bool { return i.isFrameRun }

// SelectBaseRangeFrom is SelectBaseRange for a range that starts with the frame at offset.
func (i *Index) SelectBaseRangeFrom(offset, baseLimit int64) (start, length int64) {
	first := min(i.findOffset(offset), len(i.points)-2)
	end := max(i.findPoint(i.points[first].expandedOffset+baseLimit-maxHistorySize), first+1)
	return i.points[first].offset, i.points[end].offset - i.points[first].offset
}
