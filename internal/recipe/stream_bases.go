package recipe

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// Streams are compared by their first minStreamPrefixSize plain bytes, and if that is inconclusive, by up to
	// maxStreamPrefixSize. That is the largest shift which the base ranges of listContainerPieces always cover.
	minStreamPrefixSize = 1 << 20
	maxStreamPrefixSize = (maxWholeArchiveSize - maxWholeSize) / 2
	// streamPrefixFactor limits a prefix relative to the target stream, so that the work is linear in the file's size.
	streamPrefixFactor = 8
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

// selectSimilarStream returns the first of candidates whose prefix has the most anchors of the prefix of stream.
func (s splitter) selectSimilarStream(ctx context.Context, current *file, stream *container.Index, candidates []*container.Index) *container.Index {
	best, bestCount := candidates[0], 0
	if len(candidates) == 1 {
		return best
	}
	longPrefixSize := int(min(max(streamPrefixFactor*stream.ExpandedSize(), minStreamPrefixSize), maxStreamPrefixSize))
	for _, prefixSize := range slices.Compact([]int{minStreamPrefixSize, longPrefixSize}) {
		targetAnchors := s.readStreamAnchors(ctx, current.Digest, stream, prefixSize)
		for _, candidate := range candidates {
			matchCount := 0
			for anchor := range s.readStreamAnchors(ctx, current.base.Digest, candidate, prefixSize) {
				if targetAnchors[anchor] {
					matchCount++
				}
			}
			if matchCount > bestCount {
				best, bestCount = candidate, matchCount
			}
		}
		if bestCount*minMeanChunkSize > prefixSize/2 {
			break
		}
	}
	return best
}

// readStreamAnchors returns the chunk anchors of the first prefixSize plain bytes of stream. It returns nil for an
// unreadable object, which fails the encoding of its bundle.
func (s splitter) readStreamAnchors(ctx context.Context, digest object.Digest, stream *container.Index, prefixSize int) map[uint64]bool {
	reader, err := s.source.OpenObject(ctx, digest)
	if err != nil {
		return nil
	}
	defer reader.Close()

	plain, anchors := stream.InflatePrefix(reader, prefixSize), map[uint64]bool{}
	for plain = plain[:min(len(plain), prefixSize)]; len(plain) > 0; {
		length, anchor := findChunkEnd(plain, minMeanChunkSize/2)
		plain, anchors[anchor] = plain[length:], true
	}
	return anchors
}
