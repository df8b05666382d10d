package recipe

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// Chunks have about minMeanChunkSize bytes, or more if a file would have more than maxChunkCount.
	minMeanChunkSize = 4 << 10
	maxChunkCount    = 1 << 19
	// minCopySize is the length from which an unchanged range becomes a copied item.
	minCopySize = 256 << 10
	// A base window includes gaps of up to maxExtentGap between its extents. They hold moved ranges
	// that are too short to have an anchor.
	maxExtentGap = 256 << 10
)

// gearTable holds the terms of a rolling hash that shifts once for each byte.
var gearTable = func() (table [256]uint64) {
	random := rand.NewPCG(1, 1)
	for index := range table {
		table[index] = random.Uint64()
	}
	return table
}()

// chunk is a content-defined range of a file.
type chunk struct {
	bundle.Extent
	digest object.Digest
	// anchor is the hash of the last 64 bytes, which survives changes elsewhere in the chunk.
	anchor uint64
}

// ambiguousAnchor is the index of an anchor that several chunks have.
const ambiguousAnchor = -1

// chunkList holds the chunks of an object, in order. It is safe for concurrent use.
type chunkList struct {
	chunks       []chunk
	isExecutable bool
	// memberOffsets has the first member.Signature in each chunk that has one.
	memberOffsets []int64
	// getIndexes maps digests to their first chunk, and anchors to their only chunk or to ambiguousAnchor.
	getIndexes func() (map[object.Digest]int, map[uint64]int)
}

func newChunkList(chunks []chunk) *chunkList {
	return &chunkList{chunks: chunks, getIndexes: sync.OnceValues(func() (map[object.Digest]int, map[uint64]int) {
		byDigest, byAnchor := make(map[object.Digest]int, len(chunks)), make(map[uint64]int, len(chunks))
		for index, current := range slices.Backward(chunks) {
			byDigest[current.digest] = index
			if _, found := byAnchor[current.anchor]; found {
				index = ambiguousAnchor
			}
			byAnchor[current.anchor] = index
		}
		return byDigest, byAnchor
	})}
}

// hasAnchor returns false if l is nil.
func (l *chunkList) hasAnchor(anchor uint64) (found bool) {
	if l != nil {
		_, byAnchor := l.getIndexes()
		_, found = byAnchor[anchor]
	}
	return found
}

func selectMeanChunkSize(size int64) int { return int(max(minMeanChunkSize, size/maxChunkCount)) }

// readChunks splits an object into chunks of about meanSize bytes.
func readChunks(ctx context.Context, source object.Source, digest object.Digest, meanSize int) (*chunkList, error) {
	result, err := loadSummary(ctx, source, summaryKey{digest, meanSize}, func() (summary, error) {
		list, err := splitObject(ctx, source, digest, meanSize)
		return summary{chunks: list}, err
	})
	return result.chunks, err
}

func splitObject(ctx context.Context, source object.Source, digest object.Digest, meanSize int) (*chunkList, error) {
	reader, err := source.OpenObject(ctx, digest)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	maxSize := 4 * meanSize
	input := bufio.NewReaderSize(reader, int(min(int64(2*maxSize+4<<20), reader.Size())))
	signature, _ := input.Peek(len(elfSignature)) // The loop reports a read error.
	isExecutable := bytes.Equal(signature, elfSignature)

	var chunks []chunk
	var memberOffsets []int64
	for offset := int64(0); offset < reader.Size(); {
		data, err := input.Peek(int(min(int64(maxSize), reader.Size()-offset)))
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		length, anchor := findChunkEnd(data, meanSize/2)
		chunks = append(chunks, chunk{bundle.Extent{Offset: offset, Length: int64(length)}, object.ComputeDigest(data[:length]), anchor})
		if index := bytes.Index(data[:min(length+len(member.Signature)-1, len(data))], []byte(member.Signature)); index >= 0 {
			memberOffsets = append(memberOffsets, offset+int64(index))
		}
		offset += int64(length)
		_, _ = input.Discard(length) // These bytes are buffered.
	}

	list := newChunkList(chunks)
	list.isExecutable, list.memberOffsets = isExecutable, memberOffsets
	return list, nil
}

// readChunkLists calls readChunks for each of objects, the largest first. The list of an unreadable object is nil, which matches nothing.
func readChunkLists(ctx context.Context, source object.Source, objects []object.Info, meanSize, concurrency int) []*chunkList {
	lists, indexes := make([]*chunkList, len(objects)), make([]int, len(objects))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(left, right int) int { return compareBySize(objects[right], objects[left]) })

	var reads parallel.Group
	reads.SetLimit(concurrency)
	for _, index := range indexes {
		reads.Go(func() (err error) {
			lists[index], err = readChunks(ctx, source, objects[index].Digest, meanSize)
			return err
		})
	}
	_ = reads.Wait() // The caller sees which lists are nil.
	return lists
}

// findChunkEnd skips minSize bytes, and then ends the chunk with a probability of 1/minSize at each byte.
func findChunkEnd(data []byte, minSize int) (length int, anchor uint64) {
	threshold := ^uint64(0) / uint64(minSize)
	for index := max(min(minSize, len(data))-64, 0); index < len(data); index++ {
		if anchor = anchor<<1 + gearTable[data[index]]; anchor < threshold && index >= minSize {
			return index + 1, anchor
		}
	}
	return len(data), anchor
}

// alignedChunk is a chunk of a target with its position in the base.
type alignedChunk struct {
	bundle.Extent
	// shifts holds the base offset minus the target offset at the nearest match before and after the chunk's end.
	shifts [2]int64
	// isEqual means that the base, or with isRepeat the target itself, has the same bytes at shifts[1].
	isEqual, isRepeat bool
	// isJoined means that a window should not end before the chunk.
	isJoined bool
}

// getWindowLimit returns the size that a window may reach by including c.
func (c alignedChunk) getWindowLimit(windowSize int64) int64 {
	if c.isJoined {
		return maxMemberSize
	}
	return windowSize
}

// alignChunks finds each chunk of target in l: at the current shift, by its digest, or by a unique anchor.
func (l *chunkList) alignChunks(target []chunk) []alignedChunk {
	base := l.chunks
	byDigest, byAnchor := l.getIndexes()
	aligned := make([]alignedChunk, len(target))
	var shift int64
	firstUnmatched := 0
	for index, current := range target {
		match, isEqual := slices.BinarySearchFunc(base, current.Offset+shift, func(c chunk, offset int64) int { return cmp.Compare(c.Offset, offset) })
		if !isEqual || base[match].digest != current.digest {
			match, isEqual = byDigest[current.digest]
		}
		isMatched := isEqual
		if !isMatched {
			match, isMatched = byAnchor[current.anchor]
		}
		aligned[index] = alignedChunk{Extent: current.Extent, shifts: [2]int64{shift, shift}, isEqual: isEqual}
		if isMatched && match != ambiguousAnchor {
			for shift = base[match].End() - current.End(); firstUnmatched <= index; firstUnmatched++ {
				aligned[firstUnmatched].shifts[1] = shift
			}
		}
	}
	return aligned
}

// countCopiedChunks returns the length of the prefix of chunks that becomes one copied item, or zero.
func countCopiedChunks(chunks []alignedChunk) (count int) {
	for count < len(chunks) && chunks[count].isEqual && chunks[count].shifts[1] == chunks[0].shifts[1] && chunks[count].isRepeat == chunks[0].isRepeat {
		count++
	}
	if count == 0 || chunks[count-1].End()-chunks[0].Offset < minCopySize {
		return 0
	}
	return count
}

// listAlignedPieces returns copied items for the long unchanged ranges of target, and windows for the rest.
func listAlignedPieces(target, base object.Info, chunks []alignedChunk) []piece {
	return listAlignedWindows(target, base, chunks, bundle.WindowSize)
}

// listAlignedWindows is listAlignedPieces with windows of windowSize bytes.
func listAlignedWindows(target, base object.Info, chunks []alignedChunk, windowSize int64) (pieces []piece) {
	for len(chunks) > 0 {
		item, start, count := bundle.NewItem(target, base), chunks[0].Offset, countCopiedChunks(chunks)
		if count > 0 {
			if item.Kind = bundle.KindCopied; chunks[0].isRepeat {
				item.Base.Digest = target.Digest
			}
			item.Base.Extents = []bundle.Extent{{Offset: start + chunks[0].shifts[1], Length: chunks[count-1].End() - start}}
		} else {
			for count = 1; count < len(chunks) && chunks[count].End()-start <= chunks[count].getWindowLimit(windowSize) && countCopiedChunks(chunks[count:]) == 0; {
				count++
			}
			item.Base.Extents = selectWindow(chunks[:count], base.Size, target.Size)
		}
		item.Target.Offset, item.Target.Length = start, chunks[count-1].End()-start
		pieces, chunks = append(pieces, piece{Item: item, workSize: item.ContentSize()}), chunks[count:]
	}
	return pieces
}

// selectWindow returns the extents of the base that correspond to chunks.
func selectWindow(chunks []alignedChunk, baseSize, targetSize int64) (window []bundle.Extent) {
	var extents []bundle.Extent
	for _, current := range chunks {
		for _, shift := range current.shifts {
			if start, end := max(current.Offset+shift, 0), min(current.End()+shift, baseSize); start < end {
				extents = append(extents, bundle.Extent{Offset: start, Length: end - start})
			}
		}
	}
	slices.SortFunc(extents, func(left, right bundle.Extent) int { return cmp.Compare(left.Offset, right.Offset) })
	gapBudget := maxBaseFactor*min(chunks[len(chunks)-1].End()-chunks[0].Offset, maxBundleCapacity) + min(maxExtentGap, targetSize)
	for _, extent := range extents {
		// The extents themselves have at most twice the size of chunks.
		if last := len(window) - 1; last >= 0 && extent.Offset <= window[last].End()+min(maxExtentGap, gapBudget) {
			gapBudget -= max(extent.Offset-window[last].End(), 0)
			window[last].Length = max(window[last].End(), extent.End()) - window[last].Offset
		} else if len(window) < bundle.MaxExtentCount {
			window = append(window, extent)
		}
	}
	// No later match shows that the file has shrunk, and a stream needs all of its counterpart.
	if last := len(window) - 1; last >= 0 && chunks[len(chunks)-1].End() == targetSize && baseSize-window[last].End() <= min(maxExtentGap, gapBudget) {
		window[last].Length = baseSize - window[last].Offset
	}
	return window
}
