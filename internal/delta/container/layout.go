// Package container exposes the content of the deflate, zstd, LZ4 and xz streams in a file (gzip, zip, jar, wheel, PNG,
// deb, squashfs, compressed ELF sections, and archives within those) to a delta codec, and rebuilds the file bit for bit.
//
// Only the encoder searches for streams. Its record lists those of the base and of the target, so decoding
// depends on no heuristic. See docs/internals/archives-and-weights.md.
package container

import (
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// FormatVersion covers the record and every compressor model that Rebuild uses.
	FormatVersion = 2
	// plainFormatVersion is that of a record whose sides are not joined PNG files. Release 1 has only this one.
	plainFormatVersion = 1
	// documentFormatVersion is that of a record whose target is a document. It needs Options.IsExtended.
	documentFormatVersion = 3
	// imageRangeFormatVersion is that of a record for ranges of PNG files. It needs Options.HasImageRanges.
	imageRangeFormatVersion = 4
	// maxDepth is the number of nested streams that are expanded, such as a class in a jar in a .tar.gz.
	maxDepth = 3
	// maxStreamCount is the limit of expanded streams on one side of a record.
	maxStreamCount = 1 << 17
)

// Input is a range of a file. The zero value is an empty one.
type Input struct {
	File           io.ReaderAt
	Offset, Length int64
	// Index lets Expand handle a range from Split that starts or ends within a stream. Nothing else needs it.
	Index *Index
}

// readRange returns the range in buffer, or in a new one if buffer lacks the given capacity.
func (i Input) readRange(buffer []byte, capacity int) ([]byte, error) {
	if i.Offset < 0 || i.Length < 0 || i.Length > int64(capacity) {
		return nil, fmt.Errorf("range of %d bytes at offset %d is invalid or exceeds %d bytes", i.Length, i.Offset, capacity)
	}
	data := ensureCapacity(buffer, capacity)[:i.Length]
	if _, err := io.ReadFull(io.NewSectionReader(i.File, i.Offset, i.Length), data); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", i.Length, i.Offset, err)
	}
	return data, nil
}

// ensureCapacity returns an empty slice with at least the given capacity.
func ensureCapacity(buffer []byte, capacity int) []byte {
	if cap(buffer) < capacity {
		return make([]byte, 0, capacity)
	}
	return buffer[:0]
}

// framing identifies the format around a stream. Its values are part of the record format.
type framing uint8

const (
	// framingPartial is a run of blocks that lacks the start or the end of its stream.
	framingPartial framing = iota
	framingGzip
	framingZlib
	// framingZip has the checksum and the sizes in the local header, and framingZipDescriptor after the stream.
	framingZip
	framingZipDescriptor
	framingZstd
	framingLZ4
	// The framings from here on need Options.IsExtended.
	framingXZ
	framingSourceMap
	framingBytecode
	framingCount
)

func (f framing) isDeflate() bool { return f < framingZstd }

// stream is a deflate stream or a frame within the data of a layout. It is never larger than its plain bytes.
type stream struct {
	framing          framing
	startBit, endBit int
	// historySize is the number of bytes at the start of content.data that precede a resumed stream.
	historySize int
	// content holds the plain bytes.
	content layout
	// record is set in a target.
	record []byte
	// temporarySize is the disk space for rebuilding the stream from its plain bytes.
	temporarySize int
	// isRequired means that the encoder expands the stream even if the other side has it too.
	isRequired bool
	// hasExtendedRecord means that record needs Options.IsExtended, although framing does not.
	hasExtendedRecord bool
}

func (s *stream) isExtended() bool    { return s.framing >= framingXZ || s.hasExtendedRecord }
func (s *stream) getStartOffset() int { return s.startBit / 8 }
func (s *stream) getEndOffset() int   { return (s.endBit + 7) / 8 }
func (s *stream) getSize() int        { return s.getEndOffset() - s.getStartOffset() }

// layout is a file range, or the plain bytes of a stream, with the streams in it that are expanded.
type layout struct {
	data    []byte
	streams []stream
	// isMasked means that the expanded form has passed through applyMasks.
	isMasked bool
}

// isNested reports whether l, the content of a stream, has a layout in the record.
func (l *layout) isNested() bool { return l.isMasked || len(l.streams) > 0 }

func (l *layout) measureExpandedSize() int {
	size := len(l.data)
	for index := range l.streams {
		size += l.streams[index].content.measureExpandedSize() - l.streams[index].getSize()
	}
	return size
}

// expandInPlace returns l.data with each stream replaced by the expanded form of its content.
// It reuses the memory of l.data if its capacity suffices, and leaves l invalid.
func (l *layout) expandInPlace() []byte {
	size := l.measureExpandedSize()
	output := ensureCapacity(l.data, size)[:size]
	l.writeExpanded(output)
	return output
}

// writeExpanded fills output from its end, so that output may start with l.data. It leaves l invalid.
func (l *layout) writeExpanded(output []byte) {
	if l.isMasked {
		applyMasks(l.data, l.listSpans())
	}
	remaining := l.data
	for index := len(l.streams) - 1; index >= 0; index-- {
		current := &l.streams[index]
		gap := remaining[current.getEndOffset():]
		end := len(output) - copy(output[len(output)-len(gap):], gap)
		start := end - current.content.measureExpandedSize()
		current.content.writeExpanded(output[start:end])
		output, remaining = output[:start], remaining[:current.getStartOffset()]
	}
	copy(output, remaining)
}

func (l *layout) listSpans() []span {
	spans := make([]span, len(l.streams))
	for index := range l.streams {
		current := &l.streams[index]
		spans[index] = newSpan(current.framing, current.getStartOffset(), current.getEndOffset(), current.content.data, current.content.measureExpandedSize())
	}
	return spans
}

// writeLayout appends the description of l to a record.
func (l *layout) writeLayout(record *wire.Writer, isTarget bool) {
	record.WriteCount(packFlag(len(l.streams), l.isMasked))
	position := 0
	for index := range l.streams {
		current := &l.streams[index]
		isNested := current.content.isNested()
		record.WriteCount(current.getStartOffset() - position)
		record.WriteCount(packFlag(int(current.framing), isNested))
		switch {
		case isTarget:
			record.WriteCount(current.content.measureExpandedSize())
			record.WriteString(string(current.record))
		case current.framing == framingPartial:
			record.WriteCount(current.endBit)
		case !current.framing.isDeflate():
			record.WriteCount(current.getSize())
			record.WriteCount(len(current.content.data))
		}
		if isNested {
			current.content.writeLayout(record, isTarget)
		}
		position = current.getEndOffset()
	}
}

func packFlag(count int, flag bool) int {
	if flag {
		return count<<1 | 1
	}
	return count << 1
}

func readCountAndFlag(record *wire.Reader, limit int) (count int, flag bool) {
	value := record.ReadCount(packFlag(limit, true))
	return value >> 1, value&1 != 0
}
