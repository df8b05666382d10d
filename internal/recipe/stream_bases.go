package recipe

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/object"
)

// streamPrefixSize is the number of plain bytes by which streams are compared.
const streamPrefixSize = 1 << 20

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

// selectSimilarStream returns the first of candidates whose prefix has the most samples of the prefix of stream.
func (s splitter) selectSimilarStream(ctx context.Context, current *file, stream *container.Index, candidates []*container.Index) *container.Index {
	const sampleSize, sampleInterval = 128, 16 << 10
	best, bestCount := candidates[0], 0
	if len(candidates) == 1 {
		return best
	}
	target := s.readStreamPrefix(ctx, current.Digest, stream)
	for _, candidate := range candidates {
		base, matchCount := s.readStreamPrefix(ctx, current.base.Digest, candidate), 0
		for offset := 0; offset+sampleSize <= len(target); offset += sampleInterval {
			if bytes.Contains(base, target[offset:offset+sampleSize]) {
				matchCount++
			}
		}
		if matchCount > bestCount {
			best, bestCount = candidate, matchCount
		}
	}
	return best
}

// readStreamPrefix returns nil for an unreadable object, which fails the encoding of its bundle.
func (s splitter) readStreamPrefix(ctx context.Context, digest object.Digest, stream *container.Index) []byte {
	reader, err := s.source.OpenObject(ctx, digest)
	if err != nil {
		return nil
	}
	defer reader.Close()
	plain := stream.InflatePrefix(reader, streamPrefixSize)
	return plain[:min(len(plain), streamPrefixSize)]
}
