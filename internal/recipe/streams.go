package recipe

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/delta/gpu"
	"github.com/wisp-registry/wisp/internal/object"
)

// This file selects the pieces of files with compressed streams.

const (
	// minCutSize is the number of changed bytes from which a stream that a window cannot expand gets its own pieces.
	minCutSize = 32 << 10
	// bundleExpansionFactor is the ratio at which a full bundle is still within bundle.MaxExpandedSize.
	bundleExpansionFactor = bundle.MaxExpandedSize/maxBundleCapacity - 1
)

// measuredTypes are compressed formats that, unlike archiveTypes, usually expand little.
var measuredTypes = []string{".png", ".npz"}

func (s splitter) loadIndexes(ctx context.Context, current *file) (base, target *container.Index, err error) {
	return readBothSides(current, func(digest object.Digest) (*container.Index, error) { return s.loadIndex(ctx, digest) })
}

// loadIndex also reports its error as a fallback.
func (s splitter) loadIndex(ctx context.Context, digest object.Digest) (*container.Index, error) {
	index, err := bundle.LoadContainerIndex(ctx, s.source, digest, s.SpoolDirectory)
	if err != nil {
		s.ReportFallback(fmt.Errorf("index the streams of object %s: %w", digest, err))
	}
	return index, err
}

// measureWholeExpansion returns the size of current with its streams expanded, or zero if its name and its samples suggest no changed stream.
func (s splitter) measureWholeExpansion(ctx context.Context, current *file, isExecutable bool) int64 {
	hasCompressedType := slices.Contains(archiveTypes, current.fileType) || slices.Contains(measuredTypes, current.fileType)
	if !s.canExpand || (!hasCompressedType && (isExecutable || current.isPredicted || current.Size < s.Limits.MinMeasuredSize)) {
		return 0
	}
	// An unreadable file fails the encoding of its bundle.
	content, _ := object.ReadAll(ctx, s.source, current.Digest, current.Size)
	expandedSize, _ := container.MeasureExpandedSize(ctx, content)
	return expandedSize
}

// estimateWholeWork returns the workSize of current as one item. The items of a bundle share one budget for expansion, and a large
// expansion fits a decoder only if its item is alone.
func (s splitter) estimateWholeWork(current *file, expandedSize int64) int64 {
	if expandedSize > s.Limits.MaxWholeSize {
		return expandedSize
	}
	return max(current.estimateWorkSize(), expandedSize/bundleExpansionFactor)
}

// splitContainer returns pieces whose expanded forms fit a decoder, or plain if current has no streams. With prefersWhole, it divides
// current only if it must.
func (s splitter) splitContainer(ctx context.Context, current *file, prefersWhole bool, plain []piece) (pieces []piece) {
	base, target, err := s.loadIndexes(ctx, current)
	if err != nil || !target.HasStreams() {
		return plain
	}
	// The small streams of an executable are probably unchanged if they expand by as much as before. Tiny ones
	// stay compressed in any case.
	growth := target.ExpandedSize() - current.Size
	isUnchanged := growth == base.ExpandedSize()-current.base.Size
	if plain[0].Kind == bundle.KindExecutable && growth < current.Size/16 && (isUnchanged || growth < minExpandedGrowth || len(plain[0].otherBases) > 0) {
		return plain
	}

	size, expandedSize := max(current.Size, current.base.Size), max(target.ExpandedSize(), base.ExpandedSize())
	isIndivisible := prefersWhole || target.MaxFrameSize() > s.Limits.MaxWholeSize
	mustStayWhole := isIndivisible && expandedSize <= s.Limits.GetMaxExpandedSize(size, false)
	if max(size, expandedSize) <= s.Limits.MaxWholeArchiveSize || mustStayWhole {
		return []piece{{Item: bundle.NewItem(current.Object(), current.base), workSize: target.ExpandedSize()}}
	}
	// A few small streams, such as embedded icons, do not justify the loss of whole-file prediction, and nor does a
	// frame that stays compressed.
	if growth < current.Size/16 || !s.canExpandPieces(current, base, target) {
		return plain
	}
	if pieces = newStreamMatcher(s.source, current, base, target).listContainerPieces(ctx, base, target); s.isReordered(ctx, current, pieces) {
		return plain
	}
	return s.copyEqualPrefix(ctx, current, pieces)
}

// copyEqualPrefix replaces the leading pieces that are equal in the base by one copy, so that nobody expands and recompresses them.
func (s splitter) copyEqualPrefix(ctx context.Context, current *file, pieces []piece) []piece {
	var prefixSize int64
	for _, part := range pieces {
		if !s.isEqualInBase(ctx, current, part.getExtent()) {
			break
		}
		prefixSize = part.getExtent().End()
	}
	if prefixSize == 0 {
		return pieces
	}

	item := bundle.NewItem(current.Object(), current.base)
	item.Kind, item.Target.Length, item.Base.Extents = bundle.KindCopied, prefixSize, []bundle.Extent{{Length: prefixSize}}
	return replacePieces(pieces, []piece{{Item: item}})
}

// isEqualInBase reports whether current and its base have the same bytes in extent. It is false if either is unreadable.
func (s splitter) isEqualInBase(ctx context.Context, current *file, extent bundle.Extent) bool {
	const blockSize = 1 << 20
	if extent.End() > current.base.Size {
		return false
	}
	for offset := extent.Offset; offset < extent.End(); offset += blockSize {
		base, target, err := readBothSides(current, func(digest object.Digest) ([]byte, error) {
			return bundle.ReadBase(ctx, s.source, bundle.Base{Digest: digest, Extents: []bundle.Extent{{Offset: offset, Length: min(blockSize, extent.End()-offset)}}})
		})
		if err != nil || !bytes.Equal(base, target) {
			return false
		}
	}
	return true
}

// canExpandPieces reports whether the site decodes expanded pieces of target, an Index of current or of a part of it.
func (s splitter) canExpandPieces(current *file, base, target *container.Index) bool {
	switch maxSize := s.Limits.GetMaxExpandedSize(0, false); {
	case target.MaxFrameSize() > maxSize:
		s.ReportFallback(fmt.Errorf("file %q has a frame of %d plain bytes, beyond the limit of %d bytes", current.Path, target.MaxFrameSize(), maxSize))
	case (base.HasSeparators() || target.HasSeparators()) && !s.hasLargeStreams:
		s.ReportFallback(fmt.Errorf("file %q needs the option %s, which an agent lacks", current.Path, bundle.OptionLargeStreams))
	default:
		return true
	}
	return false
}

func (m streamMatcher) listContainerPieces(ctx context.Context, base, target *container.Index) (pieces []piece) {
	// zlib's fastest levels cannot be reproduced from the middle of a stream, so a range that fits is not divided.
	targetLimit, baseLimit := m.Limits.MaxWholeSize, m.Limits.GetMaxPieceBaseSize(base.MaxFrameSize())
	if max(base.ExpandedSize(), target.ExpandedSize()) <= m.Limits.MaxWholeArchiveSize {
		targetLimit = m.Limits.MaxWholeArchiveSize
	}
	parts := m.moveBaseRanges(ctx, container.Split(base, target, targetLimit, baseLimit), base, target, baseLimit)
	for _, part := range parts {
		item := bundle.NewItem(m.Object(), object.Info{})
		item.Kind, item.Target.Offset, item.Target.Length = bundle.KindContainerPiece, part.TargetOffset, part.TargetLength
		if part.BaseLength > 0 {
			item.Base = bundle.Base{Digest: m.base.Digest, Extents: []bundle.Extent{{Offset: part.BaseOffset, Length: part.BaseLength}}}
		}
		pieces = append(pieces, piece{Item: item, workSize: part.ExpandedSize})
	}
	return pieces
}

// isReordered reports whether more of current has moved out of the base ranges of pieces than has changed.
func (s splitter) isReordered(ctx context.Context, current *file, pieces []piece) bool {
	meanSize := int(max(minExcerptChunkSize, max(current.Size, current.base.Size)/maxChunkCount))
	base, target, err := readBothSides(current, func(digest object.Digest) (*chunkList, error) { return readChunks(ctx, s.source, digest, meanSize) })
	if err != nil {
		return false
	}

	_, byAnchor := base.getIndexes()
	var movedCount, changedCount int
	for _, sample := range target.chunks {
		for sample.End() > pieces[0].getExtent().End() {
			pieces = pieces[1:]
		}
		if index, found := byAnchor[sample.anchor]; !found {
			changedCount++
		} else if index != ambiguousAnchor && !slices.ContainsFunc(pieces[0].Base.Extents, func(extent bundle.Extent) bool {
			return intersectExtents(extent, base.chunks[index].Extent).Length > 0
		}) {
			movedCount++
		}
	}
	return movedCount > changedCount
}

// expandCutStreams replaces the parts of plain, which are the pieces for alignment, that have only some of a changed stream.
func (s splitter) expandCutStreams(ctx context.Context, current *file, alignment chunkAlignment, plain []piece) []piece {
	// A stream is encoded from its start if at least this fraction of it has changed. See listContainerPieces.
	const wholeStreamDivisor = 8
	if measureWork(plain) < minCutSize {
		return plain
	}
	base, target, err := s.loadIndexes(ctx, current)
	if err != nil || ((base.HasSeparators() || target.HasSeparators()) && !s.canExpandPieces(current, base, target)) {
		return plain
	}

	pieces, baseStreams, matcher := plain, base.ListStreams(), newStreamMatcher(s.source, current, base, target)
	for streamIndex, stream := range target.ListStreams() {
		start, end := stream.GetRange()
		streamChunks := clipChunks(alignment.chunks, start, end)
		changeIndex, isChanged := findChangedSuffix(streamChunks)
		if !isChanged || s.fitsOneWindow(plain, stream) || len(baseStreams) == 0 {
			continue
		}

		change := streamChunks[changeIndex]
		baseOffset, hasEqualStart := change.Offset+change.shifts[0], change.Offset-start >= minCopySize
		var baseStream *container.Index
		if hasEqualStart { // The ranges of adjacent streams overlap, so the offset is taken from within the equal part.
			baseStream = findNearestStream(baseStreams, baseOffset-minCopySize/2)
		} else {
			baseStream = matcher.selectSimilarStream(ctx, stream, listStreamCandidates(baseStreams, stream, streamIndex, baseOffset))
		}
		if hasEqualStart && end-change.Offset < (end-start)/wholeStreamDivisor {
			stream, baseStream = stream.SkipPointsBefore(change.Offset), baseStream.SkipPointsBefore(baseOffset)
		}
		pieces = replacePieces(pieces, matcher.listContainerPieces(ctx, baseStream, stream))
	}
	return s.expandCutFrames(ctx, matcher, base, target, alignment, pieces)
}

// fitsOneWindow reports whether one of pieces has all of stream, and can expand it beside other streams.
func (s splitter) fitsOneWindow(pieces []piece, stream *container.Index) bool {
	start, end := stream.GetRange()
	return len(clipPieces(pieces, start, end)) < 2 && stream.ExpandedSize() <= s.Limits.MaxWholeSize
}

// findChunk returns the index of the chunk that contains offset.
func findChunk(chunks []alignedChunk, offset int64) int {
	return sort.Search(len(chunks), func(index int) bool { return chunks[index].End() > offset })
}

// clipChunks returns the chunks that overlap the range from start to end.
func clipChunks(chunks []alignedChunk, start, end int64) []alignedChunk {
	return chunks[findChunk(chunks, start) : findChunk(chunks, end-1)+1]
}

// findChangedSuffix returns the index from which the changed bytes exceed the equal ones by most, and whether that is by
// minCutSize. One edit usually changes all later bytes of a stream. Where it does not, chunks are the better alignment.
func findChangedSuffix(chunks []alignedChunk) (firstIndex int, found bool) {
	var excess, maxExcess int64
	for index, current := range slices.Backward(chunks) {
		if current.isEqual {
			excess -= current.Length
		} else if excess += current.Length; excess > maxExcess {
			firstIndex, maxExcess = index, excess
		}
	}
	return firstIndex, maxExcess >= minCutSize
}

// measureDistance returns how far offset is outside of stream.
func measureDistance(stream *container.Index, offset int64) int64 {
	start, end := stream.GetRange()
	return max(start-offset, offset-end, 0)
}

// compareSizes returns the difference of two expanded sizes, in units that exceed the imprecision of a stream's bounds.
func compareSizes(left, right *container.Index) int64 {
	const unitSize = 256 << 10
	return max(left.ExpandedSize()-right.ExpandedSize(), right.ExpandedSize()-left.ExpandedSize()) / unitSize
}

// expandFinalSections replaces the end of plain, a result of splitGPUUpdate, if it has compressed sections.
// Linkers put debug sections after all that is loaded.
func (s splitter) expandFinalSections(ctx context.Context, current *file, plain []piece) []piece {
	base, target, err := readBothSides(current, func(digest object.Digest) (*container.Index, error) {
		reader, err := s.source.OpenObject(ctx, digest)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		start, size := gpu.FindCompressedSections(reader, reader.Size())
		if size < minCutSize {
			return nil, nil
		}
		index, err := s.loadIndex(ctx, digest)
		if err != nil {
			return nil, err
		}
		return index.SelectSuffix(start), nil
	})
	if err != nil || base == nil || target == nil {
		return plain
	}

	lastUnit := current.gpuUnits[len(current.gpuUnits)-1]
	if start, _ := target.GetRange(); start < lastUnit.Offset+lastUnit.Length {
		return plain
	}
	return replacePieces(plain, newStreamMatcher(s.source, current, base, target).listContainerPieces(ctx, base, target))
}

func (p piece) getExtent() bundle.Extent {
	return bundle.Extent{Offset: p.Target.Offset, Length: p.Target.Length}
}

// intersectExtents returns an extent whose length is not positive if left and right are disjoint.
func intersectExtents(left, right bundle.Extent) bundle.Extent {
	start := max(left.Offset, right.Offset)
	return bundle.Extent{Offset: start, Length: min(left.End(), right.End()) - start}
}

// clipPieces returns the parts of the pieces of one file that are between the offsets start and end.
func clipPieces(pieces []piece, start, end int64) (clipped []piece) {
	for _, part := range pieces {
		extent := intersectExtents(part.getExtent(), bundle.Extent{Offset: start, Length: end - start})
		if extent.Length <= 0 {
			continue
		}
		if part.Kind == bundle.KindCopied {
			part.Base.Extents = []bundle.Extent{{Offset: part.Base.Extents[0].Offset + extent.Offset - part.Target.Offset, Length: extent.Length}}
		}
		part.Target.Offset, part.Target.Length, part.workSize = extent.Offset, extent.Length, part.workSize*extent.Length/part.Target.Length
		clipped = append(clipped, part)
	}
	return clipped
}

// replacePieces puts replacement, which is contiguous, in place of the same range of pieces.
func replacePieces(pieces, replacement []piece) []piece {
	start, end := replacement[0].Target.Offset, replacement[len(replacement)-1].getExtent().End()
	return slices.Concat(clipPieces(pieces, 0, start), replacement, clipPieces(pieces, end, pieces[len(pieces)-1].getExtent().End()))
}
