package recipe

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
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
		pieces[index] = []piece{{Item: bundle.NewItem(current.Object(), object.Info{}), workSize: current.estimateWorkSize(), path: current.Path}}
		totalSize += current.Size
	}
	var group parallel.Group
	group.SetLimit(splitConcurrency)
	for index, current := range files {
		if current.gpuUnits != nil {
			pieces[index] = splitNewGPUFile(current)
			continue
		} else if !canRepeat || current.Size < 2*minCopySize {
			continue
		}
		group.Go(func() error {
			isExecutable := current.Size > maxBundleCapacity && current.Size <= delta.MaxExecutableSize &&
				bytes.Equal(readSample(ctx, source, current, 0, int64(len(elfSignature))), elfSignature)
			if totalSize <= maxRepeatSearchSize {
				repeated := splitRepeats(ctx, source, current, chunks[current.Digest])
				// The windows of an executable know its layout, which gains more than a few repeats do.
				if repeated != nil && (!isExecutable || measureContent(repeated) < current.Size*7/8) {
					pieces[index] = repeated
				}
			}

			isIncompressible := !isExecutable && hasIncompressibleSample(ctx, source, current)
			for pieceIndex := range pieces[index] {
				part := &pieces[index][pieceIndex]
				part.path, part.isIncompressible, part.isExecutable = current.Path, isIncompressible, isExecutable
			}
			return nil
		})
	}
	_ = group.Wait() // An unreadable file fails the encoding of its bundle.
	return slices.Concat(pieces...)
}

// splitRepeats returns the pieces of current, or nil if it has no repeats. list is nil unless its chunks are known.
func splitRepeats(ctx context.Context, source object.Source, current *file, list *chunkList) (pieces []piece) {
	if list == nil {
		list, _ = readChunks(ctx, source, current.Digest, minMeanChunkSize) // An unreadable file has no repeats.
	}
	if list != nil {
		if aligned := newChunkList(nil).alignChunks(list.chunks); markRepeats(list.chunks, aligned) {
			return listAlignedPieces(current.Object(), object.Info{}, aligned)
		}
	}
	return nil
}

// readSample returns nil if the range is unreadable.
func readSample(ctx context.Context, source object.Source, current *file, offset, length int64) []byte {
	sample, _ := bundle.ReadBase(ctx, source, bundle.Base{Digest: current.Digest, Extents: []bundle.Extent{{Offset: offset, Length: length}}})
	return sample
}

func hasIncompressibleSample(ctx context.Context, source object.Source, current *file) bool {
	const sampleSize = 16 << 10
	sample := readSample(ctx, source, current, current.Size/2, sampleSize)
	return sample != nil && match.IsIncompressible(sample)
}

// repeatSource adds the object outputDigest to a source. It receives all output of a group, and keeps the
// extents that repeats read in a sparse file of the size of that output.
type repeatSource struct {
	object.Source
	file *os.File
	// extents are sorted by offset.
	extents []bundle.Extent
	size    int64
}

func newRepeatSource(source object.Source, file *os.File, extents []bundle.Extent) *repeatSource {
	return &repeatSource{Source: source, file: file, extents: sortByOffset(extents)}
}

func sortByOffset(extents []bundle.Extent) []bundle.Extent {
	return slices.SortedFunc(slices.Values(extents), func(left, right bundle.Extent) int { return cmp.Compare(left.Offset, right.Offset) })
}

// measureUnion returns the number of bytes that any of extents covers.
func measureUnion(extents []bundle.Extent) (byteCount int64) {
	var end int64
	for _, extent := range sortByOffset(extents) {
		byteCount, end = byteCount+max(0, extent.End()-max(end, extent.Offset)), max(end, extent.End())
	}
	return byteCount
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
	return sparse.NewWriter(s.file, offset).Write(data)
}

func (s *repeatSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	if digest == outputDigest {
		return outputReader{io.NewSectionReader(s.file, 0, s.size)}, nil
	}
	return s.Source.OpenObject(ctx, digest)
}

type outputReader struct{ *io.SectionReader }

func (outputReader) Close() error { return nil }
