package recipe

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"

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

// newVisitor returns a function that adds an anchor for about every interval plain bytes.
func (a streamAnchors) newVisitor(interval int) container.VisitPlainFunc {
	threshold, previousHash := ^uint64(0)/uint64(interval), uint64(0)
	return func(offset int64, plain []byte) {
		hash, remainingCount := previousHash, 4*len(plain)/interval+1 // This bounds the memory for any content.
		for _, value := range plain {
			if hash = hash<<1 + gearTable[value]; hash < threshold && remainingCount > 0 {
				a.addAnchor(hash, offset)
				remainingCount--
			}
		}
		previousHash = hash
	}
}

// countShared returns how many anchors of a other has too.
func (a streamAnchors) countShared(other streamAnchors) (count int) {
	for anchor := range a {
		if _, found := other[anchor]; found {
			count++
		}
	}
	return count
}

// streamMatcher compares the plain bytes of the streams of a file and its base. It inflates each stream at most once.
type streamMatcher struct {
	*file
	Resources
	source object.Source
	// anchorInterval is the mean number of plain bytes between anchors.
	anchorInterval int
	// anchors is keyed by the digest of a file and the end of a stream's range, and by the length of a run of frames.
	anchors map[bundle.Range]streamAnchors
}

func newStreamMatcher(source object.Source, current *file, base, target *container.Index) streamMatcher {
	return streamMatcher{current, getResources(source), source, selectMeanChunkSize(max(base.ExpandedSize(), target.ExpandedSize())), map[bundle.Range]streamAnchors{}}
}

// readAnchors returns nil for an unreadable object, which fails the encoding of its bundle.
func (m streamMatcher) readAnchors(ctx context.Context, digest object.Digest, stream *container.Index) streamAnchors {
	start, end := stream.GetRange()
	key := bundle.Range{Digest: digest, Offset: end}
	if stream.IsFrameRun() {
		key.Length = end - start
	}
	if anchors, found := m.anchors[key]; found {
		return anchors
	}
	reader, err := m.source.OpenObject(ctx, digest)
	if err != nil {
		return nil
	}
	defer reader.Close()

	anchors := streamAnchors{}
	if err := stream.VisitPlain(ctx, reader, m.SpoolDirectory, anchors.newVisitor(m.anchorInterval)); err != nil {
		m.ReportFallback(fmt.Errorf("read the streams of object %s: %w", digest, err))
	}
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
		if matchCount := m.readAnchors(ctx, m.Digest, stream).countShared(m.readAnchors(ctx, m.base.Digest, candidate)); matchCount > bestCount {
			best, bestCount = candidate, matchCount
		}
	}
	return best
}

// moveBaseRanges corrects parts, the result of container.Split for base and target, where content has left its relative position.
func (m streamMatcher) moveBaseRanges(ctx context.Context, parts []container.Piece, base, target *container.Index, baseLimit int64) (moved []container.Piece) {
	if base.ExpandedSize() <= baseLimit {
		return parts
	}
	search := baseRangeSearch{streamMatcher: m, base: base, target: target, baseLimit: baseLimit, streams: listStreamsAndFrames(target), baseAnchors: streamAnchors{}}
	for _, stream := range listStreamsAndFrames(base) {
		for anchor, offset := range m.readAnchors(ctx, m.base.Digest, stream) {
			search.baseAnchors.addAnchor(anchor, offset)
		}
	}

	for _, part := range parts {
		moved = append(moved, search.dividePart(ctx, part, maxJumpDepth)...)
	}
	return moved
}

func listStreamsAndFrames(index *container.Index) []*container.Index {
	if index.IsFrameRun() {
		return []*container.Index{index}
	}
	return append(index.ListStreams(), index.ListFrameRuns(1, func(_, _ int64) bool { return true })...)
}

// maxJumpDepth limits how often a piece is divided where its content jumps in the base.
const maxJumpDepth = 3

// baseRangeSearch finds the base ranges of the pieces of one file.
type baseRangeSearch struct {
	streamMatcher
	base, target *container.Index
	baseLimit    int64
	streams      []*container.Index
	baseAnchors  streamAnchors
}

// anchorMatch is the offsets of the blocks in which a file and its base have one anchor.
type anchorMatch struct{ targetOffset, baseOffset int64 }

func (a anchorMatch) isWithin(part container.Piece) bool {
	return a.baseOffset >= part.BaseOffset && a.baseOffset < part.BaseOffset+part.BaseLength
}

func countMatchesWithin(matches []anchorMatch, part container.Piece) (count int64) {
	for _, match := range matches {
		if match.isWithin(part) {
			count++
		}
	}
	return count
}

// dividePart returns part with its best base range, or several pieces if one range lacks much that the base has.
func (s baseRangeSearch) dividePart(ctx context.Context, part container.Piece, depth int) []container.Piece {
	matches, anchorCount, streamSize := s.findMatches(ctx, bundle.Extent{Offset: part.TargetOffset, Length: part.TargetLength})
	if len(matches) == 0 {
		return []container.Piece{part}
	}

	// The bytes outside of streams have no anchors, and may need the present range.
	byBase := slices.SortedFunc(slices.Values(matches), func(left, right anchorMatch) int { return cmp.Compare(left.baseOffset, right.baseOffset) })
	moved, minGain := part, int64(minCutSize)
	moved.BaseOffset, moved.BaseLength = s.base.SelectBaseRange(byBase[len(byBase)/2].baseOffset, s.baseLimit)
	if s.base.MaxFrameSize() > minCopySize {
		moved, minGain = s.selectBestFrames(moved, byBase), 1
	}
	gain := (countMatchesWithin(matches, moved) - countMatchesWithin(matches, part)) * streamSize / anchorCount
	if gain >= part.TargetLength-streamSize+minGain {
		part = moved
	}

	offset, regainedCount := findJump(matches, part)
	cutOffset, _ := s.target.SkipPointsBefore(offset).GetRange()
	if depth == 0 || regainedCount*streamSize/anchorCount < 2*minCutSize || !s.canCut(part, cutOffset) {
		return []container.Piece{part}
	}

	first, second := part, part
	first.TargetLength = cutOffset - part.TargetOffset
	first.ExpandedSize = s.target.SkipPointsBefore(part.TargetOffset).ExpandedSize() - s.target.SkipPointsBefore(cutOffset).ExpandedSize()
	second.TargetOffset, second.TargetLength, second.ExpandedSize = cutOffset, part.TargetLength-first.TargetLength, part.ExpandedSize-first.ExpandedSize
	return append(s.dividePart(ctx, first, depth-1), s.dividePart(ctx, second, depth-1)...)
}

// selectBestFrames returns part with the base range that has the most of matches, which are in the order of the base. A range has few
// large frames, so centering it may omit one.
func (s baseRangeSearch) selectBestFrames(part container.Piece, matches []anchorMatch) container.Piece {
	bestCount := countMatchesWithin(matches, part)
	for index, match := range matches {
		if index > 0 && match.baseOffset == matches[index-1].baseOffset {
			continue
		}
		start, length := s.base.SelectBaseRangeFrom(match.baseOffset, s.baseLimit)
		if count := int64(sort.Search(len(matches), func(other int) bool { return matches[other].baseOffset >= start+length }) - index); count > bestCount {
			part.BaseOffset, part.BaseLength, bestCount = start, length, count
		}
	}
	return part
}

// canCut reports whether offset divides part. zlib's fastest levels cannot be reproduced from the middle of a stream, so a
// piece that starts a stream does not risk most of its content for a short start.
func (s baseRangeSearch) canCut(part container.Piece, offset int64) bool {
	const minStartDivisor = 8
	startLength := offset - part.TargetOffset
	isStreamStart := slices.ContainsFunc(s.streams, func(stream *container.Index) bool {
		start, end := stream.GetRange()
		return start >= part.TargetOffset && start < offset && end > offset
	})
	return startLength > 0 && startLength < part.TargetLength && (!isStreamStart || startLength >= part.TargetLength/minStartDivisor)
}

// findJump returns the target offset that best separates the matches within the base range of part from the others, and
// by how many the others outnumber those on their side of it.
func findJump(matches []anchorMatch, part container.Piece) (offset, excessCount int64) {
	totalExcess := int64(len(matches)) - 2*countMatchesWithin(matches, part)
	var startExcess int64
	for _, match := range matches {
		if excess := max(startExcess, totalExcess-startExcess); excess > excessCount {
			offset, excessCount = match.targetOffset, excess
		}
		if match.isWithin(part) {
			startExcess--
		} else {
			startExcess++
		}
	}
	return offset, excessCount
}

// findMatches returns the anchors of an extent of the file that the base has, in the order of the file. It also returns the
// number of anchors in extent, and how many of its bytes belong to streams.
func (s baseRangeSearch) findMatches(ctx context.Context, extent bundle.Extent) (matches []anchorMatch, anchorCount, streamSize int64) {
	for _, stream := range s.streams {
		start, end := stream.GetRange()
		overlap := intersectExtents(extent, bundle.Extent{Offset: start, Length: end - start})
		if overlap.Length <= 0 {
			continue
		}
		streamSize = min(streamSize+overlap.Length, extent.Length)
		for anchor, offset := range s.readAnchors(ctx, s.Digest, stream) {
			if offset < extent.Offset || offset >= extent.End() {
				continue
			}
			anchorCount++
			if baseOffset, found := s.baseAnchors[anchor]; found && baseOffset != ambiguousAnchor {
				matches = append(matches, anchorMatch{offset, baseOffset})
			}
		}
	}
	slices.SortFunc(matches, func(left, right anchorMatch) int {
		return cmp.Or(cmp.Compare(left.targetOffset, right.targetOffset), cmp.Compare(left.baseOffset, right.baseOffset))
	})
	return matches, anchorCount, streamSize
}
