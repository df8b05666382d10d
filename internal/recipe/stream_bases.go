package recipe

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/object"
)

func findNearestStream(streams []*container.Index, offset int64) *container.Index {
	return slices.MinFunc(streams, func(left, right *container.Index) int {
		return cmp.Compare(measureDistance(left, offset), measureDistance(right, offset))
	})
}

// listStreamCandidates returns the elements of baseStreams that are nearest to stream in size, in position and in index.
// baseOffset is where stream is expected to start in the base.
func listStreamCandidates(baseStreams []*container.Index, stream *container.Index, streamIndex int, baseOffset int64) []*container.Index {
	start, end := stream.GetRange()
	center := baseOffset + (end-start)/2
	bySize := slices.MinFunc(baseStreams, func(left, right *container.Index) int {
		return cmp.Or(cmp.Compare(compareSizes(left, stream), compareSizes(right, stream)), cmp.Compare(measureDistance(left, center), measureDistance(right, center)))
	})
	return slices.Compact([]*container.Index{bySize, findNearestStream(baseStreams, center), baseStreams[min(streamIndex, len(baseStreams)-1)]})
}

// streamAnchors maps content-defined hashes of plain bytes to the file offset of their block, or to ambiguousAnchor.
type streamAnchors map[uint64]int64

func (a streamAnchors) addAnchor(anchor uint64, offset int64) {
	if previous, found := a[anchor]; found && previous != offset {
		offset = ambiguousAnchor
	}
	a[anchor] = offset
}

// streamMatcher compares the plain bytes of the streams of a file and its base. It inflates each stream at most once.
type streamMatcher struct {
	*file
	source object.Source
	// anchorInterval is the mean number of plain bytes between anchors.
	anchorInterval int
	// anchors is keyed by the digest of a file and the end of a stream's range.
	anchors map[bundle.Range]streamAnchors
}

func newStreamMatcher(source object.Source, current *file, base, target *container.Index) streamMatcher {
	return streamMatcher{current, source, selectMeanChunkSize(max(base.ExpandedSize(), target.ExpandedSize())), map[bundle.Range]streamAnchors{}}
}

// readAnchors returns nil for an unreadable object, which fails the encoding of its bundle.
func (m streamMatcher) readAnchors(ctx context.Context, digest object.Digest, stream *container.Index) streamAnchors {
	_, end := stream.GetRange()
	key := bundle.Range{Digest: digest, Offset: end}
	if anchors, found := m.anchors[key]; found {
		return anchors
	}
	reader, err := m.source.OpenObject(ctx, digest)
	if err != nil {
		return nil
	}
	defer reader.Close()

	anchors, threshold, hash := streamAnchors{}, ^uint64(0)/uint64(m.anchorInterval), uint64(0)
	stream.InflateBlocks(ctx, reader, func(offset int64, plain []byte) {
		remainingCount := 4*len(plain)/m.anchorInterval + 1 // This bounds the memory for any content.
		for _, value := range plain {
			if hash = hash<<1 + gearTable[value]; hash < threshold && remainingCount > 0 {
				anchors.addAnchor(hash, offset)
				remainingCount--
			}
		}
	})
	m.anchors[key] = anchors
	return anchors
}

// selectSimilarStream returns the first of candidates that has the most anchors of stream.
func (m streamMatcher) selectSimilarStream(ctx context.Context, stream *container.Index, candidates []*container.Index) *container.Index {
	best, bestCount := candidates[0], 0
	if len(candidates) == 1 {
		return best
	}
	for _, candidate := range candidates {
		matchCount, baseAnchors := 0, m.readAnchors(ctx, m.base.Digest, candidate)
		for anchor := range m.readAnchors(ctx, m.Digest, stream) {
			if _, found := baseAnchors[anchor]; found {
				matchCount++
			}
		}
		if matchCount > bestCount {
			best, bestCount = candidate, matchCount
		}
	}
	return best
}

// moveBaseRanges corrects parts, the result of container.Split for base and target, where content has left its relative position.
func (m streamMatcher) moveBaseRanges(ctx context.Context, parts []container.Piece, base, target *container.Index) {
	if base.ExpandedSize() <= maxWholeArchiveSize {
		return
	}
	baseAnchors, targetStreams := streamAnchors{}, target.ListStreams()
	for _, stream := range base.ListStreams() {
		for anchor, offset := range m.readAnchors(ctx, m.base.Digest, stream) {
			baseAnchors.addAnchor(anchor, offset)
		}
	}

	for index := range parts {
		part := &parts[index]
		offsets, anchorCount, streamSize := m.findBaseOffsets(ctx, bundle.Extent{Offset: part.TargetOffset, Length: part.TargetLength}, targetStreams, baseAnchors)
		if len(offsets) == 0 {
			continue
		}
		countMatches := func(start, length int64) int64 {
			first, _ := slices.BinarySearch(offsets, start)
			end, _ := slices.BinarySearch(offsets, start+length)
			return int64(end - first)
		}

		// The bytes outside of streams have no anchors, and may need the present range.
		start, length := base.SelectBaseRange(offsets[len(offsets)/2], maxWholeArchiveSize)
		gain := (countMatches(start, length) - countMatches(part.BaseOffset, part.BaseLength)) * streamSize / anchorCount
		if gain >= part.TargetLength-streamSize+minCutSize {
			part.BaseOffset, part.BaseLength = start, length
		}
	}
}

// findBaseOffsets returns, in order, where the base has the anchors of an extent of the file. It also returns the number of
// anchors in extent, and how many of its bytes belong to streams.
func (m streamMatcher) findBaseOffsets(ctx context.Context, extent bundle.Extent, streams []*container.Index, baseAnchors streamAnchors,
) (offsets []int64, anchorCount, streamSize int64) {
	for _, stream := range streams {
		start, end := stream.GetRange()
		overlap := intersectExtents(extent, bundle.Extent{Offset: start, Length: end - start})
		if overlap.Length <= 0 {
			continue
		}
		streamSize = min(streamSize+overlap.Length, extent.Length)
		for anchor, offset := range m.readAnchors(ctx, m.Digest, stream) {
			if offset < extent.Offset || offset >= extent.End() {
				continue
			}
			anchorCount++
			if baseOffset, found := baseAnchors[anchor]; found && baseOffset != ambiguousAnchor {
				offsets = append(offsets, baseOffset)
			}
		}
	}
	slices.Sort(offsets)
	return offsets, anchorCount, streamSize
}
