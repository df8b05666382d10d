package recipe

import (
	"cmp"
	"context"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/object"
)

// A repeat is a copied item whose base is an earlier range of its own object. Bundles share no state, so
// without repeats such a range would be sent once in each bundle.

// outputDigest is the base digest of a decoded repeat, whose extent is then one of its group's output.
var outputDigest object.Digest

// markRepeats aligns the long runs of target that equal an earlier run, unless the base has them.
// It reports whether there are any. A run never overlaps its source.
func markRepeats(target []chunk, aligned []alignedChunk) (hasRepeats bool) {
	firstIndexes := make(map[object.Digest]int, len(target))
	for index, current := range slices.Backward(target) {
		firstIndexes[current.digest] = index
	}
	for start, count := 0, 0; start < len(target); start += max(count, 1) {
		if count = countCopiedChunks(aligned[start:]); count > 0 {
			continue
		}
		first := firstIndexes[target[start].digest]
		for first+count < start && start+count < len(target) && target[first+count].digest == target[start+count].digest {
			count++
		}
		if target[first+count].Offset-target[first].Offset < minCopySize {
			count = 0
		}
		shift := target[first].Offset - target[start].Offset
		for index := start; index < start+count; index++ {
			aligned[index], hasRepeats = alignedChunk{Extent: target[index].Extent, shifts: [2]int64{shift, shift}, isEqual: true, isRepeat: true}, true
		}
	}
	return hasRepeats
}

// splitNewFiles returns the pieces of files without a base. A file without repeats is one piece.
func splitNewFiles(ctx context.Context, source object.Source, files []*file, chunks map[object.Digest]*chunkList, canRepeat bool) []piece {
	pieces := make([][]piece, len(files))
	var totalSize int64
	for index, current := range files {
		pieces[index] = []piece{{Item: bundle.NewItem(current.Object(), object.Info{}), workSize: current.estimateWorkSize()}}
		totalSize += current.Size
	}
	var group errgroup.Group
	group.SetLimit(splitConcurrency)
	for index, current := range files {
		if !canRepeat || totalSize > maxRepeatSearchSize || current.Size < 2*minCopySize {
			continue
		}
		group.Go(func() (err error) {
			list := chunks[current.Digest]
			if list == nil {
				if list, err = readChunks(ctx, source, current.Digest, minMeanChunkSize); err != nil {
					return err
				}
			}
			if aligned := newChunkList(nil).alignChunks(list.chunks); markRepeats(list.chunks, aligned) {
				pieces[index] = listAlignedPieces(current.Object(), object.Info{}, aligned)
			}
			isIncompressible := hasIncompressibleSample(ctx, source, current)
			for pieceIndex := range pieces[index] {
				pieces[index][pieceIndex].isIncompressible = isIncompressible
			}
			return nil
		})
	}
	_ = group.Wait() // An unreadable file fails the encoding of its bundle.
	return slices.Concat(pieces...)
}

func hasIncompressibleSample(ctx context.Context, source object.Source, current *file) bool {
	const sampleSize = 16 << 10
	sample, err := bundle.ReadBase(ctx, source, bundle.Base{Digest: current.Digest, Extents: []bundle.Extent{{Offset: current.Size / 2, Length: sampleSize}}})
	return err == nil && match.IsIncompressible(sample)
}

// repeatSource adds the object outputDigest to a source. It receives all output of a group, and keeps the
// extents that repeats read in a sparse file.
type repeatSource struct {
	object.Source
	file *os.File
	// extents are sorted by offset.
	extents []bundle.Extent
	size    int64
}

func newRepeatSource(source object.Source, file *os.File, extents []bundle.Extent) *repeatSource {
	compareOffsets := func(left, right bundle.Extent) int { return cmp.Compare(left.Offset, right.Offset) }
	return &repeatSource{Source: source, file: file, extents: slices.SortedFunc(slices.Values(extents), compareOffsets)}
}

func (s *repeatSource) Write(data []byte) (int, error) {
	offset := s.size
	s.size += int64(len(data))
	for len(s.extents) > 0 && s.extents[0].End() <= offset {
		s.extents = s.extents[1:]
	}
	if len(s.extents) == 0 || s.extents[0].Offset >= s.size {
		return len(data), nil
	}
	return s.file.WriteAt(data, offset)
}

func (s *repeatSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if digest == outputDigest {
		return outputReader{io.NewSectionReader(s.file, 0, s.size)}, nil
	}
	return s.Source.OpenObject(ctx, digest)
}

type outputReader struct{ *io.SectionReader }

func (outputReader) Close() error { return nil }
