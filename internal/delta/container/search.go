package container

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/xz"
)

const (
	// minStreamSize is the compressed size below which a stream costs less than its description.
	minStreamSize = 24
	// minEmbeddedStreamSize applies to a stream in an executable's data. Expanding one moves the bytes
	// after it away from their addresses, which impairs the delta of the code.
	minEmbeddedStreamSize = 32 << 10
	// maxGzipTextSize is the limit of the name and of the comment in a gzip header.
	maxGzipTextSize = 1024
)

// isHeaderStart is indexed by two bytes in little-endian order. It has numbers, which combine without branches.
var isHeaderStart = [1 << 16]uint8{0xb528: 1, 0x2204: 1, 0x37fd: 1, 0x8b1f: 1, 'K'<<8 | 'P': 1, 0x0178: 1, 0x5e78: 1, 0x9c78: 1, 0xda78: 1}

// findHeader returns the first gzip, zlib or zip member header or frame that starts in data[position:limit], and the
// start of its stream. If there is none, headerStart is limit. Searching for signatures, rather than following a file's
// directory, works on any range of a file and within any uncompressed archive.
func findHeader(data []byte, position, limit int) (headerStart, streamStart int, streamFraming framing) {
	for last := min(limit, len(data)-zipLocalSize); position < last; position++ {
		if position = findHeaderStart(data, position, last); position == last {
			break
		}
		switch {
		case hasSignature(data, position, lz.ZstdSignature):
			return position, position, framingZstd
		case hasSignature(data, position, lz.LZ4Signature):
			return position, position, framingLZ4
		case hasSignature(data, position, xz.Signature):
			return position, position + xz.StreamHeaderSize, framingXZ
		}
		if size, streamFraming := measureHeader(data[position:]); size > 0 && position+size < len(data) {
			return position, position + size, streamFraming
		}
	}
	return limit, limit, framingPartial
}

// findHeaderStart returns the first position before last that isHeaderStart accepts, or last. data has 8 bytes after last.
func findHeaderStart(data []byte, position, last int) int {
	for ; position < last; position += 7 {
		word := binary.LittleEndian.Uint64(data[position:])
		if isHeaderStart[uint16(word)]|isHeaderStart[uint16(word>>8)]|isHeaderStart[uint16(word>>16)]|isHeaderStart[uint16(word>>24)]|
			isHeaderStart[uint16(word>>32)]|isHeaderStart[uint16(word>>40)]|isHeaderStart[word>>48] != 0 {
			for ; isHeaderStart[uint16(word)] == 0; word >>= 8 {
				position++
			}
			break
		}
	}
	return min(position, last)
}

// measureHeader returns the size of the header of a deflate stream, or zero. data has at least zipLocalSize bytes.
func measureHeader(data []byte) (int, framing) {
	const deflateMethod = 8
	switch {
	case data[0] == 0x78:
		return 2, framingZlib
	case data[0] == 0x1f && data[2] == deflateMethod:
		return measureGzipHeader(data), framingGzip
	case !hasSignature(data, 0, zipLocalSignature) || loadUint16(data, 8) != deflateMethod:
		return 0, framingPartial
	}
	size := zipLocalSize + loadUint16(data, 26) + loadUint16(data, 28)
	if hasZipDescriptor(data) {
		return size, framingZipDescriptor
	}
	return size, framingZip
}

func measureGzipHeader(data []byte) int {
	const hasChecksum, hasExtra, hasName, hasComment = 2, 4, 8, 16
	flags, size := data[3], 10
	if flags&hasExtra != 0 {
		size += 2 + loadUint16(data, size)
	}
	for _, flag := range []byte{hasName, hasComment} {
		if flags&flag != 0 && size < len(data) {
			size += 1 + bytes.IndexByte(data[size:min(size+maxGzipTextSize, len(data))], 0)
		}
	}
	if flags&hasChecksum != 0 {
		size += 2
	}
	return size
}

// searcher finds the streams of one side within the limits of a record.
type searcher struct {
	// growthBudget is what remains of the limit of the expanded size.
	growthBudget int
	streamCount  int
	// discardBudget is the number of plain bytes that rejected candidates may still yield before the search ends.
	discardBudget int
	// statedSize is the total of allocatePlain.
	statedSize int
	isExtended bool
	// exceedsMaxSize means that growthBudget has excluded a stream.
	exceedsMaxSize bool
}

func newSearcher(dataSize int, options Options) searcher {
	return searcher{growthBudget: options.MaxSize - dataSize, discardBudget: 3 * options.MaxSize, isExtended: options.IsExtended}
}

// chargeStream deducts found from the budgets if sign is 1, and adds it back if sign is -1.
func (s *searcher) chargeStream(found *stream, sign int) {
	s.growthBudget -= sign * (len(found.content.data) - found.getSize())
	s.streamCount += sign
}

// findStreams appends the streams in the rest of parent.data to parent.streams.
func (s *searcher) findStreams(parent *layout) {
	if s.isExtended && len(parent.streams) == 0 && s.streamCount < maxStreamCount && s.addDocument(parent) {
		return
	}
	position, isELF := 0, hasSignature(parent.data, 0, elfSignature)
	for s.discardBudget > 0 && s.streamCount < maxStreamCount {
		if count := len(parent.streams); count > 0 {
			position = max(position, parent.streams[count-1].getEndOffset())
		}
		headerStart, streamStart, streamFraming := findHeader(parent.data, position, len(parent.data))
		if headerStart == len(parent.data) {
			return
		}
		minSize := minStreamSize
		if isELF && !parent.isInCompressedSection(streamStart, streamFraming) {
			minSize = minEmbeddedStreamSize
		}
		switch {
		case streamFraming.isFrame():
			s.addFrame(parent, streamStart, streamFraming, minSize)
		case streamFraming.isDeflate():
			s.addStream(parent, deflate.Inflater{Plain: s.allocatePlain(parent, streamStart, isELF), BitOffset: 8 * streamStart, UsesRuns: true}, streamFraming, minSize)
		case s.isExtended:
			s.addXZBlocks(parent, streamStart, minSize)
		}
		position = headerStart + 1
	}
}

// allocatePlain returns a buffer of the size that the Elf64_Chdr of the deflate stream at start states, or nil. Growing one would
// allocate three times that. All such buffers together stay within growthBudget, because the sizes may be false.
func (s *searcher) allocatePlain(parent *layout, start int, isELF bool) []byte {
	const sizeOffset, margin = 8, 512
	if !isELF || s.statedSize > s.growthBudget || !parent.isInCompressedSection(start, framingZlib) {
		return nil
	}
	size := binary.LittleEndian.Uint64(parent.data[start-elfStreamPrefixSize+sizeOffset:])
	if size > uint64(s.growthBudget-s.statedSize) {
		return nil
	}
	s.statedSize += int(size)
	return make([]byte, 0, size+margin)
}

// isInCompressedSection reports whether the stream at start follows an Elf64_Chdr, or a frame of the same section.
func (l *layout) isInCompressedSection(start int, streamFraming framing) bool {
	if streamFraming != framingZstd {
		return hasSignature(l.data, start-elfStreamPrefixSize, "\x01\x00\x00\x00")
	}
	followsStream := len(l.streams) > 0 && l.streams[len(l.streams)-1].getEndOffset() == start
	return hasSignature(l.data, start-elfCompressionHeaderSize, "\x02\x00\x00\x00") || followsStream
}

// addStream adds the valid blocks at the position of inflater to parent.streams, unless they are
// smaller than minSize, are not compressed, or exceed a budget.
func (s *searcher) addStream(parent *layout, inflater deflate.Inflater, streamFraming framing, minSize int) {
	found := stream{framing: streamFraming, startBit: inflater.BitOffset, historySize: inflater.HistorySize}
	var err error
	for err == nil && !inflater.IsFinished {
		err = inflater.ReadBlock(parent.data, s.growthBudget+len(parent.data))
	}
	if found.endBit, found.content.data = inflater.BitOffset, inflater.Plain; err != nil {
		found.framing = framingPartial
	}
	s.discardBudget -= inflater.DiscardedSize
	s.chargeStream(&found, 1)
	isTooLarge := errors.Is(err, deflate.ErrTooLarge) || s.growthBudget < 0
	if size := found.getSize(); size < minSize || size > len(inflater.Plain) || isTooLarge {
		s.exceedsMaxSize = s.exceedsMaxSize || isTooLarge
		s.chargeStream(&found, -1)
		s.discardBudget -= size + len(inflater.Plain)
		return
	}
	parent.streams = append(parent.streams, found)
}
