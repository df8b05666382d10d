package container

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/wire"
)

// layoutReader decodes one side of a record. It reports errors through record.
type layoutReader struct {
	record *wire.Reader
	// plainBudget is what remains of the limit of plain bytes, summed over all depths.
	plainBudget  int
	streamBudget int
}

func splitRecord(record []byte, maxSize int) (base, target layoutReader) {
	reader := wire.NewReader(record)
	reader.ReadFormatVersion(formatVersion)
	baseReader := wire.NewReader(reader.ReadRaw(reader.ReadCount(reader.Len())))
	if reader.Err() != nil {
		baseReader = reader
	}
	return layoutReader{baseReader, maxSize, maxStreamCount}, layoutReader{reader, maxSize, maxStreamCount}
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

// ExpandBase returns Expansion.Base for the base and the maxSize that Expand received. Whatever record contains,
// it holds the range, at most maxSize plain bytes and a result of at most maxSize bytes.
func ExpandBase(base Input, record []byte, maxSize int) ([]byte, error) {
	data, err := base.readRange(maxSize)
	if err != nil {
		return nil, fmt.Errorf("expand base: %w", err)
	}
	reader, _ := splitRecord(record, maxSize)
	var resumed deflate.Inflater
	if lookback := reader.record.ReadUnsigned(base.Offset); lookback > 0 {
		if resumed, err = resumeStream(base, lookback); err != nil {
			return nil, fmt.Errorf("expand base: resume stream at offset %d: %w", base.Offset, err)
		}
	}
	root := reader.readBaseLayout(data, resumed, 0)
	if size := root.measureExpandedSize(); size > maxSize {
		reader.record.SetError(fmt.Errorf("expanded size %d exceeds %d", size, maxSize))
	}
	if err := reader.record.CheckEnd(); err != nil {
		return nil, fmt.Errorf("expand base: %w", err)
	}
	return root.buildExpanded(), nil
}

// readBaseLayout inflates the listed streams of data. inflater has the history and bit position of the first one.
func (r *layoutReader) readBaseLayout(data []byte, inflater deflate.Inflater, depth int) layout {
	count, isMasked := r.readStreamCount(depth)
	result, position := layout{data: data, isMasked: isMasked}, 0
	for ; count > 0 && r.record.Err() == nil; count-- {
		inflater.BitOffset += 8 * (position + r.record.ReadCount(len(data)-position))
		streamFraming, isNested := r.readFraming()
		found := stream{framing: streamFraming, startBit: inflater.BitOffset, endBit: 8 * len(data)}
		if streamFraming == framingPartial {
			found.endBit = r.record.ReadCount(found.endBit)
		}
		for isComplete := false; !isComplete; isComplete = inflater.IsFinished || inflater.BitOffset >= found.endBit {
			if err := inflater.ReadBlock(data, r.plainBudget); err != nil {
				r.record.SetError(fmt.Errorf("stream at offset %d: %w", found.start(), err))
				return result
			}
		}
		r.plainBudget -= len(inflater.Plain)
		if found.endBit, found.content.data = inflater.BitOffset, inflater.Plain; isNested {
			found.content = r.readBaseLayout(inflater.Plain, deflate.Inflater{}, depth+1)
		}
		result.streams, position, inflater = append(result.streams, found), found.end(), deflate.Inflater{}
	}
	return result
}

// Rebuild returns the size bytes of the target from Expansion.Target, which it does not modify. maxSize is the
// value that Expand received. Whatever record contains, Rebuild holds the result, at most maxSize bytes of nested
// archives and the memory of deflate.Rebuild. A record has no checksum: callers verify the result.
func Rebuild(expanded, record []byte, size, maxSize int) ([]byte, error) {
	if size < 0 || size > maxSize {
		return nil, fmt.Errorf("rebuild target: size %d is not from 0 to %d", size, maxSize)
	}
	_, reader := splitRecord(record, maxSize)
	historySize, hasOverhang := readCountAndFlag(reader.record, len(expanded))
	fullSize := size + packFlag(0, hasOverhang)
	data := reader.rebuildLayout(make([]byte, 0, fullSize), expanded, historySize, fullSize, 0)
	if len(data) != fullSize {
		reader.record.SetError(fmt.Errorf("expected size %d, actual size %d", fullSize, len(data)))
	}
	if err := reader.record.CheckEnd(); err != nil {
		return nil, fmt.Errorf("rebuild target: %w", err)
	}
	return data[:size], nil
}

// rebuildLayout appends the data of the next layout, whose streams must end within maxSize, to the empty output.
func (r *layoutReader) rebuildLayout(output, expanded []byte, historySize, maxSize, depth int) []byte {
	count, isMasked := r.readStreamCount(depth)
	var spans []span
	for ; count > 0 && r.record.Err() == nil; count, historySize = count-1, 0 {
		gapSize := r.record.ReadCount(len(expanded))
		streamFraming, isNested := r.readFraming()
		content := expanded[gapSize:][:r.record.ReadCount(len(expanded)-gapSize)]
		output, expanded = append(output, expanded[:gapSize]...), expanded[gapSize+len(content):]
		streamRecord, plain := r.record.ReadRaw(r.record.ReadCount(r.record.Len())), content
		if isNested {
			plain = r.rebuildLayout(nil, content, 0, r.plainBudget, depth+1)
		}
		if r.plainBudget -= len(plain); r.plainBudget < 0 {
			r.record.SetError(fmt.Errorf("streams exceed the size limit by %d bytes", -r.plainBudget))
			return nil
		}
		extended, err := deflate.Rebuild(output, plain, historySize, streamRecord, maxSize)
		if err != nil {
			r.record.SetError(fmt.Errorf("stream at offset %d: %w", len(output), err))
			return nil
		}
		output, spans = extended, append(spans, newSpan(streamFraming, len(output), len(extended), plain, len(content)))
	}
	if output = append(output, expanded...); isMasked {
		removeMasks(output, spans)
	}
	return output
}
