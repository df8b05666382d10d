package recipe

import (
	"context"
	"maps"
	"sync"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/container"
)

// This file selects the pieces for the zstd and LZ4 frames and the xz blocks of a file that has windows. A codec expands a frame only if
// one item has all of it, and all of its counterpart in the base.

// expandCutFrames replaces the parts of pieces that have changed frames which a window may not expand.
func (s splitter) expandCutFrames(ctx context.Context, matcher streamMatcher, base, target *container.Index, alignment chunkAlignment, pieces []piece) []piece {
	runs := listChangedFrames(target, alignment.chunks)
	if len(runs) == 0 {
		return pieces
	}
	baseRuns := listChangedFrames(base, alignment.target.alignChunks(alignment.base.chunks))
	readBaseAnchors := sync.OnceValue(func() streamAnchors {
		anchors := streamAnchors{}
		for _, baseRun := range baseRuns {
			maps.Copy(anchors, matcher.readAnchors(ctx, matcher.base.Digest, baseRun))
		}
		return anchors
	})
	for runIndex, run := range runs {
		start, end := run.GetRange()
		changedSize := measureChangedBytes(alignment.chunks, start, end)
		// The base of a window follows equal chunks, so it may lack the end of a large frame.
		isExpanded := s.fitsOneWindow(pieces, run) && run.MaxFrameSize() <= s.Limits.MinIndexedSize
		if isExpanded || changedSize < minCutSize || len(baseRuns) == 0 || !s.canExpandPieces(matcher.file, base, run) {
			continue
		}

		baseOffset := start + alignment.chunks[findChunk(alignment.chunks, start)].shifts[0]
		baseRun := matcher.selectSimilarStream(ctx, run, listStreamCandidates(baseRuns, run, runIndex, baseOffset))
		anchors := matcher.readAnchors(ctx, matcher.Digest, run)
		sharedCount := anchors.countShared(matcher.readAnchors(ctx, matcher.base.Digest, baseRun))
		estimateSize := func(anchorCount int) int64 { return int64(anchorCount) * (end - start) / int64(max(len(anchors), 1)) }
		lackedSize, cutSize := estimateSize(len(anchors)-sharedCount), s.estimateCutSize(pieces, run)
		// The base of a window may have several runs, whose content would be lost with baseRun alone.
		if lackedSize > changedSize*7/8 || (lackedSize > cutSize && estimateSize(anchors.countShared(readBaseAnchors())-sharedCount) > cutSize) {
			continue
		}
		pieces = replacePieces(pieces, matcher.listContainerPieces(ctx, baseRun, run))
	}
	return pieces
}

// estimateCutSize returns about how many compressed bytes of run are in frames that the windows in pieces cannot expand.
func (s splitter) estimateCutSize(pieces []piece, run *container.Index) int64 {
	start, end := run.GetRange()
	cutCount := len(clipPieces(pieces, start, end))
	if run.MaxFrameSize() <= s.Limits.MinIndexedSize {
		cutCount--
	}
	return int64(cutCount) * (run.MaxFrameSize() * (end - start) / run.ExpandedSize())
}

// listChangedFrames returns the runs of frames in index that the other side lacks. chunks are those of the file of index.
func listChangedFrames(index *container.Index, chunks []alignedChunk) []*container.Index {
	return index.ListFrameRuns(minCopySize, func(start, end int64) bool {
		return measureChangedBytes(chunks, start, end) >= min(minCutSize, (end-start)/2)
	})
}

// measureChangedBytes returns how many bytes from start to end are in chunks that the base lacks.
func measureChangedBytes(chunks []alignedChunk, start, end int64) (size int64) {
	for _, current := range clipChunks(chunks, start, end) {
		if !current.isEqual {
			size += intersectExtents(current.Extent, bundle.Extent{Offset: start, Length: end - start}).Length
		}
	}
	return size
}
