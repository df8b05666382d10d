package container

import (
	"github.com/wisp-registry/wisp/internal/delta/member"
)

// A filesystem such as squashfs compresses a file as adjacent streams, all but the last with the same plain size.

const (
	minBlockSize = 4 << 10
	// maxSeparatorSize covers the index and the footer of an xz stream, and the header of the next.
	maxSeparatorSize = 48
)

// continuesFile reports whether the stream at index seems to be the next block after its predecessor.
func (l *layout) continuesFile(index int) bool {
	if index == 0 {
		return false
	}
	previous, current := &l.streams[index-1], &l.streams[index]
	blockSize := len(previous.content.data)
	return blockSize >= minBlockSize && blockSize&(blockSize-1) == 0 && current.getStartOffset()-previous.getEndOffset() <= maxSeparatorSize &&
		!hasSignature(current.content.data, 0, member.Signature)
}

// markExecutableBlocks sets isRequired in all blocks of each executable that has a block outside otherHashes. Package member
// needs the whole file.
func (l *layout) markExecutableBlocks(otherHashes map[uint64]bool) {
	for start, end := 0, 0; start < len(l.streams); start = end {
		isChanged := false
		for ; end < len(l.streams) && (end == start || l.continuesFile(end)); end++ {
			isChanged = isChanged || !otherHashes[l.streams[end].computeHash(l.data)]
		}
		for index := start; index < end; index++ {
			l.streams[index].isRequired = isChanged && hasSignature(l.streams[start].content.data, 0, member.Signature)
		}
	}
}

// listSeparators returns the bytes between the blocks of a file, as extents of the expanded form.
func (l *layout) listSeparators() (separators []member.Extent) {
	shift := 0
	for index := range l.streams {
		current := &l.streams[index]
		if l.continuesFile(index) && l.streams[index-1].getEndOffset() < current.getStartOffset() {
			separators = append(separators, member.Extent{Start: l.streams[index-1].getEndOffset() + shift, End: current.getStartOffset() + shift})
		}
		shift += current.content.measureExpandedSize() - current.getSize()
	}
	return separators
}
