package container

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/delta/xz"
	"github.com/wisp-registry/wisp/internal/wire"
)

// MaxTrailingBytes is the number of bytes that Rebuild may write beyond its result.
const MaxTrailingBytes = 1

// ScratchMargin is the capacity that Buffers.Scratch needs beyond the plain bytes of the base.
const ScratchMargin = 1 << 10

const (
	// maxSpilledHeapSize limits the plain bytes of a base that are on the heap outside of Buffers.Scratch.
	maxSpilledHeapSize = 3 * scratch.MaxHeapSize
	// minSpillFileSize keeps any further buffer out of the heap.
	minSpillFileSize = 2 * scratch.MaxHeapSize
)

// Buffers is memory that decoding overwrites instead of allocating. A buffer may be nil or too small. Plain bytes that Scratch cannot
// hold are in temporary files in Directory if they are large, so callers need scratch.Guard.
type Buffers struct {
	// Result holds the result of the latest call. Scratch holds the plain bytes of the base during ExpandBase, and those of
	// nested archives during Rebuild. It must not overlap the input of the call.
	Result, Scratch []byte

	// Rebuild reads a frame of Base, which expands to ExpandedBaseSize bytes, to restore one of an unknown compressor.
	Base             Input
	ExpandedBaseSize int
	Directory        string
}

// layoutReader decodes one side of a record. It reports errors through record.
type layoutReader struct {
	record *wire.Reader
	// growthBudget is what remains of the limit of the expanded size.
	growthBudget int
	streamBudget int
	// scratch is the unused part of Buffers.Scratch, or of the latest buffer of arena. heapSize is the total of those on the heap.
	scratch  []byte
	arena    scratch.Arena
	heapSize int
	buffers  Buffers
	// frameCoder is nil before the first frame. Allocating one takes several times as long as rebuilding a small frame.
	frameCoder *recompress.Coder
}

func splitRecord(record []byte, growthBudget int) (base, target layoutReader, isImage bool) {
	reader := wire.NewReader(record)
	if isImage = len(record) > 0 && record[0] != plainFormatVersion; isImage {
		reader.ReadFormatVersion(FormatVersion)
	} else {
		reader.ReadFormatVersion(plainFormatVersion)
	}
	baseReader := wire.NewReader(reader.ReadRaw(reader.ReadCount(reader.Len())))
	if reader.Err() != nil {
		baseReader = reader
	}
	base = layoutReader{record: baseReader, growthBudget: growthBudget, streamBudget: maxStreamCount}
	target = base
	target.record = reader
	return base, target, isImage
}

// readStreamCount reads the start of a layout at the given depth, where the outermost is 0.
func (r *layoutReader) readStreamCount(depth int) (count int, isMasked bool) {
	count, isMasked = readCountAndFlag(r.record, r.streamBudget)
	if r.streamBudget -= count; count > 0 && depth == maxDepth {
		r.record.SetError(fmt.Errorf("streams are nested more than %d deep", maxDepth))
		return 0, false
	}
	return count, isMasked
}

func (r *layoutReader) readFraming() (streamFraming framing, isNested bool) {
	value, isNested := readCountAndFlag(r.record, int(framingCount-1))
	return framing(value), isNested
}

// chargeStream reports whether a stream is compressed and its growth fits the budget.
func (r *layoutReader) chargeStream(size, plainSize int) bool {
	if r.growthBudget -= plainSize - size; plainSize < size || r.growthBudget < 0 {
		r.record.SetError(fmt.Errorf("stream of %d bytes with %d plain bytes is not compressed or exceeds the size limit", size, plainSize))
	}
	return r.record.Err() == nil
}

// ExpandBase returns Expansion.Base, in a buffer of maxSize bytes; its exact size suffices. Whatever record contains,
// ExpandBase otherwise holds only the plain bytes of the streams, in Scratch or temporary files: about maxSize for each level of nesting.
func (b Buffers) ExpandBase(base Input, record []byte, maxSize int) ([]byte, error) {
	var err error
	if isImageRangeRecord(record) {
		if base, record, err = stripBase(base, record); err != nil {
			return nil, fmt.Errorf("expand base: %w", err)
		}
	}
	data, err := base.readRange(b.Result, maxSize)
	if err != nil {
		return nil, fmt.Errorf("expand base: %w", err)
	}
	if documentFraming, isDocument := parseDocumentRecord(record); isDocument {
		return b.expandBaseDocument(documentFraming, data, maxSize)
	}
	reader, _, isImage := splitRecord(record, maxSize-len(data))
	if isImage {
		joinPNGChunks(data)
	}
	reader.scratch, reader.arena.Directory = b.Scratch[:0], b.Directory
	defer reader.arena.Close()
	var resumed deflate.Inflater
	if lookback := reader.record.ReadUnsigned(base.Offset); lookback > 0 {
		if resumed, err = resumeStream(base, lookback); err != nil {
			return nil, fmt.Errorf("expand base: resume stream at offset %d: %w", base.Offset, err)
		}
	}
	root := reader.readBaseLayout(data, resumed, 0)
	if err := reader.record.CheckEnd(); err != nil {
		return nil, fmt.Errorf("expand base: %w", err)
	}
	return root.expandInPlace(), nil
}

// readBaseLayout inflates the listed streams of data. inflater has the history and bit position of the first one.
func (r *layoutReader) readBaseLayout(data []byte, inflater deflate.Inflater, depth int) layout {
	count, isMasked := r.readStreamCount(depth)
	result, position := layout{data: data, isMasked: isMasked}, 0
	for ; count > 0 && r.record.Err() == nil; count-- {
		start := position + r.record.ReadCount(len(data)-position)
		streamFraming, isNested := r.readFraming()
		var found stream
		if inflater.BitOffset += 8 * start; !streamFraming.isDeflate() {
			found = r.readBaseFrame(data, start, streamFraming)
		} else {
			found = r.readBaseStream(data, inflater, streamFraming)
		}
		size := min(len(found.content.data), cap(r.scratch))
		r.scratch, found.content.data = r.scratch[size:size], slices.Clip(found.content.data)
		if r.record.Err() == nil && r.chargeStream(found.getSize(), len(found.content.data)) && isNested {
			found.content = r.readBaseLayout(found.content.data, deflate.Inflater{}, depth+1)
		}
		result.streams, position, inflater = append(result.streams, found), found.getEndOffset(), deflate.Inflater{}
	}
	return result
}

// readBaseStream inflates the deflate stream at the position of inflater.
func (r *layoutReader) readBaseStream(data []byte, inflater deflate.Inflater, streamFraming framing) stream {
	found := stream{framing: streamFraming, startBit: inflater.BitOffset, endBit: 8 * len(data)}
	if streamFraming == framingPartial {
		found.endBit = r.record.ReadCount(found.endBit)
	}
	inflater.UsesRuns, inflater.Plain = true, append(r.scratch, inflater.Plain...)
	maxSize := inflater.HistorySize + r.growthBudget + len(data)
	for isComplete := false; !isComplete; {
		err := inflater.ReadBlock(data, min(maxSize, cap(r.scratch)-ScratchMargin)-inflater.HistorySize)
		if errors.Is(err, deflate.ErrTooLarge) && cap(r.scratch) < maxSize+ScratchMargin && r.growScratch(cap(r.scratch)+1, maxSize) {
			inflater.Plain = append(r.scratch, inflater.Plain...)
			continue
		} else if err != nil {
			r.record.SetError(fmt.Errorf("stream at offset %d: %w", found.getStartOffset(), err))
			return found
		}
		isComplete = inflater.IsFinished || inflater.BitOffset >= found.endBit
	}
	found.endBit, found.content.data = inflater.BitOffset, inflater.Plain
	return found
}

// growScratch replaces r.scratch by a buffer of at least minSize bytes, and reports whether it has succeeded. maxSize bounds the plain
// bytes of the remaining streams of the current layout.
func (r *layoutReader) growScratch(minSize, maxSize int) bool {
	size := maxSize + ScratchMargin
	if heapSize := min(size, scratch.MaxHeapSize); minSize <= heapSize && r.heapSize+heapSize <= maxSpilledHeapSize {
		size, r.heapSize = heapSize, r.heapSize+heapSize
	} else {
		size = max(size, minSpillFileSize)
	}
	buffer, err := scratch.Make[byte](&r.arena, size)
	if err != nil {
		r.record.SetError(err)
		return false
	}
	r.scratch = buffer[:0]
	return true
}

// Rebuild returns the size bytes of the target from Expansion.Target, which it does not modify and which has at most
// maxSize bytes. Whatever record contains, Rebuild holds the result, at most len(expanded) bytes of Scratch or a temporary file for each
// level of nested archives, and the memory of deflate.Rebuild or xz.Rebuild. A record has no checksum: callers verify the result.
func (b Buffers) Rebuild(ctx context.Context, expanded, record []byte, size, maxSize int) ([]byte, error) {
	if size < 0 || size > len(expanded) || len(expanded) > maxSize {
		return nil, fmt.Errorf("rebuild target: size %d, expanded size %d and limit %d are not ascending", size, len(expanded), maxSize)
	}
	if isImageRangeRecord(record) {
		return b.rebuildImageRange(ctx, expanded, record, size, maxSize)
	} else if documentFraming, isDocument := parseDocumentRecord(record); isDocument {
		return b.rebuildDocument(documentFraming, expanded, size)
	}
	_, reader, isImage := splitRecord(record, len(expanded)-size)
	reader.buffers, reader.scratch = b, b.Scratch[:0]
	historySize, hasTrailingByte := readCountAndFlag(reader.record, len(expanded))
	fullSize := size + packFlag(0, hasTrailingByte)
	data := reader.rebuildLayout(ctx, ensureCapacity(b.Result, fullSize), expanded, historySize, fullSize, 0)
	if len(data) != fullSize {
		reader.record.SetError(fmt.Errorf("expected size %d, actual size %d", fullSize, len(data)))
	}
	if err := reader.record.CheckEnd(); err != nil {
		return nil, fmt.Errorf("rebuild target: %w", err)
	}
	if isImage {
		splitPNGChunks(data)
	}
	return data[:size], nil
}

func (b Buffers) rebuildImageRange(ctx context.Context, expanded, record []byte, size, maxSize int) ([]byte, error) {
	separators, record, err := parseImageRangeRecord(record)
	if err != nil {
		return nil, fmt.Errorf("rebuild target: %w", err)
	}
	b.Result = ensureCapacity(b.Result, size+MaxTrailingBytes)
	stripped, err := b.Rebuild(ctx, expanded, record, size-pngChunkFieldSize*len(separators), maxSize)
	if err != nil {
		return nil, err
	}
	return insertSeparators(stripped, separators)
}

// rebuildLayout appends the data of the next layout, whose streams must end within maxSize, to the empty output.
func (r *layoutReader) rebuildLayout(ctx context.Context, output, expanded []byte, historySize, maxSize, depth int) []byte {
	count, isMasked := r.readStreamCount(depth)
	var spans []span
	arena := scratch.Arena{Directory: r.buffers.Directory}
	defer arena.Close()
	for ; count > 0 && r.record.Err() == nil; count, historySize = count-1, 0 {
		gapSize := r.record.ReadCount(len(expanded))
		streamFraming, isNested := r.readFraming()
		content := expanded[gapSize:][:r.record.ReadCount(len(expanded)-gapSize)]
		output, expanded = append(output, expanded[:gapSize]...), expanded[gapSize+len(content):]
		streamRecord, plain := r.record.ReadRaw(r.record.ReadCount(r.record.Len())), content
		if arena.Close(); isNested {
			if plain = r.rebuildNestedLayout(ctx, &arena, content, depth+1); r.record.Err() != nil {
				return nil
			}
		}
		var extended []byte
		var err error
		switch {
		case streamFraming.isFrame():
			extended, err = r.rebuildFrame(ctx, output, plain, streamRecord, streamFraming, maxSize)
		case streamFraming == framingXZ:
			extended, err = xz.Rebuild(ctx, output, plain, streamRecord, maxSize, r.buffers.Directory)
		case streamFraming.isDocument():
			extended, err = streamFraming.getDocumentFormat().restore(output, plain, maxSize)
		default:
			extended, err = deflate.Rebuild(output, plain, historySize, streamRecord, maxSize)
		}
		if err != nil {
			r.record.SetError(fmt.Errorf("stream at offset %d: %w", len(output), err))
			return nil
		}
		r.chargeStream(len(extended)-len(output), len(plain))
		output, spans = extended, append(spans, newSpan(streamFraming, len(output), len(extended), plain, len(content)))
	}
	if output = append(output, expanded...); isMasked {
		removeMasks(output, spans)
	}
	return output
}

// rebuildNestedLayout returns the data of the next layout in r.scratch, until the next call, or else in a buffer of arena.
func (r *layoutReader) rebuildNestedLayout(ctx context.Context, arena *scratch.Arena, expanded []byte, depth int) []byte {
	buffer, size := r.scratch, len(expanded)
	if size <= cap(buffer) {
		r.scratch = buffer[size:size]
		defer func(unused []byte) { r.scratch = unused }(buffer)
	} else {
		var err error
		if buffer, err = scratch.Make[byte](arena, size); err != nil {
			r.record.SetError(err)
			return nil
		}
	}
	return r.rebuildLayout(ctx, buffer[:0:size], expanded, 0, size, depth)
}

// HasNestedStreams reports whether record expands a stream within another stream of the target. It is false for a PNG range.
func HasNestedStreams(record []byte) bool {
	_, reader, _ := splitRecord(record, 0)
	readCountAndFlag(reader.record, maxHistorySize)
	for count, _ := reader.readStreamCount(0); count > 0 && reader.record.Err() == nil; count-- {
		reader.record.ReadCount(maxSkippedSize) // The gap before the stream.
		if _, isNested := reader.readFraming(); isNested {
			return true
		}
		reader.record.ReadCount(maxSkippedSize) // The expanded size.
		reader.record.ReadRaw(reader.record.ReadCount(reader.record.Len()))
	}
	return false
}
