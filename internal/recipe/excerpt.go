package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// A codec reads and indexes an item's whole base, so many small files with one large base would cost the product of
// their count and its size. Such a file is an excerpt: it gets only the windows of its base that it matches.

const (
	// A base is oversized above maxBaseFactor times the size of its file, plus baseAllowance.
	maxBaseFactor = 4
	baseAllowance = 16 << 10
	// maxOversizedUseCount is the number of files that get all of one oversized base. The codecs of executables and
	// archives need it whole.
	maxOversizedUseCount = 2
	// minExcerptChunkSize gives a file of a few KiB several anchors.
	minExcerptChunkSize = 256
)

// findExcerpts returns the indexes of the excerpts among files, by base.
func findExcerpts(files []*file) map[object.Info][]int {
	excerpts := map[object.Info][]int{}
	for index, current := range files {
		if current.base.Size > maxBaseFactor*current.Size+baseAllowance {
			excerpts[current.base] = append(excerpts[current.base], index)
		}
	}

	for base, indexes := range excerpts {
		slices.SortStableFunc(indexes, func(left, right int) int { return compareBySize(files[right].Object(), files[left].Object()) })
		if excerpts[base] = indexes[min(maxOversizedUseCount, len(indexes)):]; len(excerpts[base]) == 0 {
			delete(excerpts, base)
		}
	}
	return excerpts
}

// splitExcerpts sets the pieces of the files at indexes, and reads their base once. It clears the base of a file
// that it cannot read.
func (s splitter) splitExcerpts(ctx context.Context, base object.Info, files []*file, indexes []int, pieces [][]piece) {
	meanSize := int(max(minExcerptChunkSize, base.Size/maxChunkCount))
	baseChunks, baseErr := readChunks(ctx, s.source, base.Digest, meanSize)
	for _, index := range indexes {
		current := files[index]
		if current.hasOtherBases() {
			pieces[index] = s.splitRegions(current)
			continue
		}
		target, err := readChunks(ctx, s.source, current.Digest, meanSize)
		if baseErr != nil || err != nil {
			current.base = object.Info{}
			continue
		}

		if pieces[index] = splitRegion(current, region{base, target.chunks}, baseChunks); len(pieces[index]) == 1 && pieces[index][0].workSize > 0 {
			pieces[index][0].workSize = current.estimateWorkSize()
		}
	}
}
