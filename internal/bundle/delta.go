package bundle

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/bytecode"
	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/delta/xz"
	"github.com/wisp-registry/wisp/internal/wire"
)

// The flags of an item in a delta or weights section.
const (
	flagBase     = 1 << 0 // the codec references the item's base
	flagExpanded = 1 << 1 // CodecContainer and CodecArchive only: two sizes and a record follow
	flagMembers  = 1 << 2 // CodecArchive only: a table of package member follows
)

// maxHeaderTableSize limits the item headers of one section.
const maxHeaderTableSize = 8 << 20

// itemHeader states how to decode one item of a delta section.
type itemHeader struct {
	flags int
	// expandedBaseSize, expandedSize and record describe a container.Expansion.
	expandedBaseSize, expandedSize int
	record                         []byte
	memberTable                    []byte
	// extraMemory is what the codec needs beyond CodecContainer.
	extraMemory int64
	// hasLargeBuffers means that the buffers also hold a nested archive and all plain bytes of the base. See selectBuffers.
	hasLargeBuffers bool
}

// archiveMemory is the extraMemory of CodecArchive, whose decoder runs these packages one after the other.
const archiveMemory = max(xz.HeapMemory, member.HeapMemory)

func (i *input) getFlags() (flags int) {
	if i.base != nil {
		flags |= flagBase
	}
	if i.expansion != nil {
		flags |= flagExpanded
	}
	if len(i.memberTable) > 0 {
		flags |= flagMembers
	}
	return flags
}

// getDeltaCodec returns the first of CodecDelta, CodecContainer and CodecArchive that can describe i.
func (i *input) getDeltaCodec() Codec {
	switch {
	case len(i.memberTable) > 0, i.expansion != nil && i.expansion.IsExtended:
		return CodecArchive
	case i.expansion != nil:
		return CodecContainer
	}
	return CodecDelta
}

// alignInput sets the alignments of current, for its expansion if it has one.
func (e *encoder) alignInput(ctx context.Context, current *input) (err error) {
	base, target := member.Archive{Content: current.base}, member.Archive{Content: current.target}
	if expansion := current.expansion; expansion != nil {
		base, target = member.Archive{Content: expansion.Base, Separators: expansion.BaseSeparators}, member.Archive{Content: expansion.Target, Separators: expansion.Separators}
	}
	alignContents := delta.Align
	if e.hasBytecode && (bytecode.IsWorthExpanding(current.target) || utf8.Valid(current.target)) {
		alignContents = delta.AlignRepetitive
	} else if e.isOffered(CodecArchive) && int64(len(base.Content)) <= e.limits.maxExpandedSize-e.limits.archiveMemory && e.fitsArchiveDecoder(current, current.expansion) {
		current.alignments, current.memberTable, err = member.Align(ctx, base, target)
		return err
	}
	alignment, err := alignContents(ctx, base.Content, target.Content)
	current.alignments, current.memberTable = []*delta.Alignment{alignment}, nil
	return err
}

// selectBase returns the base of item if flags has flagBase.
func selectBase(item Item, flags int) Base {
	if flags&flagBase == 0 {
		return Base{}
	}
	return item.Base
}

// getSizeOrigins returns what the expanded sizes in a header omit. Many documents expand to their own size.
func getSizeOrigins(codec Codec, item Item, flags int) (baseOrigin, origin int) {
	if codec != CodecArchive {
		return 0, 0
	}
	return int(min(selectBase(item, flags).Size(), MaxExpandedSize)), int(min(item.Target.Length, MaxExpandedSize))
}

// encodeItemHeaders returns the start of the section's payload, and the first codec that can describe all inputs.
func encodeItemHeaders(inputs []*input) ([]byte, Codec) {
	codec := CodecDelta
	for _, current := range inputs {
		if own := current.getDeltaCodec(); own != CodecDelta && codec != CodecArchive {
			codec = own
		}
	}

	var table, block, payload wire.Writer
	for _, current := range inputs {
		table.WriteCount(current.getFlags())
		if expansion := current.expansion; expansion != nil {
			baseOrigin, origin := getSizeOrigins(codec, current.Item, current.getFlags())
			table.WriteCount(len(expansion.Base) - baseOrigin)
			table.WriteCount(len(expansion.Target) - origin)
			table.WriteString(string(expansion.Record))
		}
		if len(current.memberTable) > 0 {
			table.WriteString(string(current.memberTable))
		}
	}
	block.WriteBlock(table, nil)
	payload.WriteString(string(block))
	return payload, codec
}

// encodeDelta returns the verified section of the aligned inputs. Decoding takes as long as encoding, and sites
// may be waiting for both, so the verifying decoder follows the encoder concurrently.
func (e *encoder) encodeDelta(ctx context.Context, items run, level delta.Level) (result section, err error) {
	headers, codec := encodeItemHeaders(items.inputs)
	payload, verification := &growingPayload{content: headers}, make(chan error)
	go func() { verification <- e.verifyPayload(ctx, codec, payload, items) }()
	defer func() {
		result.codec, result.payload, result.isVerified = codec, payload.closePayload(), true
		err = cmp.Or(err, <-verification)
	}()
	stream := delta.NewEncoder(level)
	stream.StreamOutput(payload.appendBytes)
	for _, current := range items.inputs {
		start := stream.Len()
		for _, alignment := range current.alignments {
			if err := stream.Encode(ctx, alignment); err != nil {
				return section{}, err
			}
		}
		result.costs = append(result.costs, ItemCost{Codec: current.getDeltaCodec(), Size: int64(stream.Len() - start), UsesBase: current.base != nil})
		e.report.TemporarySize = max(e.report.TemporarySize, current.estimateTemporarySize(stream, codec))
		current.base, current.expansion, current.alignments = nil, nil, nil // No later codec needs their memory.
	}
	payload.appendBytes(stream.Finish())
	return result, nil
}

func readItemHeaders(input *bufio.Reader, codec Codec, items []Item) ([]itemHeader, error) {
	blockSize, err := readField(input, "header table size", 1, maxHeaderTableSize)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	if err := wire.CopyExactly(&encoded, io.LimitReader(input, int64(blockSize)), int64(blockSize)); err != nil {
		return nil, err
	}
	block := wire.NewReader(encoded.Bytes())
	table := wire.NewReader(block.ReadBlock(maxHeaderTableSize, nil))
	if err := block.CheckEnd(); err != nil {
		return nil, err
	}
	headers, maxFlags, extraMemory := make([]itemHeader, len(items)), flagBase, int64(0)
	switch codec {
	case CodecContainer:
		maxFlags |= flagExpanded
	case CodecArchive:
		maxFlags, extraMemory = maxFlags|flagExpanded|flagMembers, archiveMemory
	}
	for index := range headers {
		header := &headers[index]
		if header.flags = table.ReadCount(maxFlags); header.flags&flagExpanded != 0 {
			baseOrigin, origin := getSizeOrigins(codec, items[index], header.flags)
			header.expandedBaseSize, header.expandedSize = baseOrigin+table.ReadCount(MaxExpandedSize-baseOrigin), origin+table.ReadCount(MaxExpandedSize-origin)
			header.record = table.ReadRaw(table.ReadCount(maxHeaderTableSize))
		}
		if header.flags&flagMembers != 0 {
			header.memberTable = table.ReadRaw(table.ReadCount(maxHeaderTableSize))
		}
		if header.flags > flagBase {
			header.extraMemory = extraMemory
		}
	}
	return headers, table.CheckEnd()
}

func (d *decoder) decodeDelta(ctx context.Context, codec Codec, items []Item, output io.Writer, payload io.Reader) error {
	input := bufio.NewReader(payload)
	headers, err := readItemHeaders(input, codec, items)
	if err != nil {
		return fmt.Errorf("read item headers: %w", err)
	}
	stream, err := delta.NewDecoder(input)
	if err != nil {
		return err
	}
	var memory int64
	for index := range headers {
		memory = max(memory, headers[index].selectBuffers(stream.MeasureMemory, items[index]))
	}
	if memory > DecoderMemory && len(items) == 1 && headers[0].flags&flagExpanded != 0 {
		return d.decodeLargeContainer(ctx, stream, items[0], headers[0], output, input)
	}
	if err := d.reserveMemory(ctx, memory); err != nil {
		return err
	}
	for index, item := range items {
		if err := d.decodeDeltaItem(ctx, stream, item, headers[index], output); err != nil {
			return fmt.Errorf("item %d: %w", index, err)
		}
	}
	return wire.ExpectEOF(input)
}

// selectBuffers sets h.hasLargeBuffers if that avoids a temporary file within DecoderMemory, and returns the memory for decoding item.
func (h *itemHeader) selectBuffers(measureStream func(baseSize, size int) int, item Item) int64 {
	if h.flags&flagExpanded == 0 {
		baseSize := selectBase(item, h.flags).Size()
		return int64(measureStream(int(baseSize), int(item.Target.Length))) + baseSize + h.extraMemory
	}

	fixedMemory := int64(measureStream(h.expandedBaseSize, h.expandedSize)) + measureJoinedBase(item.Base) + h.extraMemory
	h.hasLargeBuffers = h.expandedBaseSize > h.expandedSize+scratch.MaxHeapSize || (h.expandedSize > scratch.MaxHeapSize && container.HasNestedStreams(h.record))
	if memory := fixedMemory + h.measureBaseBuffer(item) + int64(h.measureScratchBuffer(item)); h.hasLargeBuffers && memory <= DecoderMemory {
		return memory
	}
	h.hasLargeBuffers = false
	return fixedMemory + h.measureBaseBuffer(item) + int64(h.expandedSize)
}

// measureBaseBuffer returns the size of the buffer that holds the expanded base and then the rebuilt target. With hasLargeBuffers, a
// nested archive follows that.
func (h itemHeader) measureBaseBuffer(item Item) int64 {
	rebuildSize := item.Target.Length + container.MaxTrailingBytes
	if h.hasLargeBuffers {
		rebuildSize += int64(h.expandedSize)
	}
	return max(int64(h.expandedBaseSize), rebuildSize)
}

// measureScratchBuffer returns the size of the buffer that holds the plain bytes of the base and then the expanded target. A base that
// is slightly larger than its target needs no temporary file.
func (h itemHeader) measureScratchBuffer(item Item) int {
	if h.hasLargeBuffers { // A nested stream is held both compressed and expanded.
		return max(h.expandedBaseSize+int(selectBase(item, h.flags).Size()), h.expandedSize) + container.ScratchMargin
	}
	return min(max(h.expandedBaseSize, h.expandedSize), h.expandedSize+scratch.MaxHeapSize) + container.ScratchMargin
}

// estimateTemporarySize returns about the most that the temporary files for decoding i occupy at one time. stream and codec are those
// of its section.
func (i *input) estimateTemporarySize(stream *delta.Encoder, codec Codec) int64 {
	header := itemHeader{flags: i.getFlags(), expandedBaseSize: len(i.base), expandedSize: len(i.target)}
	if i.expansion != nil {
		header.expandedBaseSize, header.expandedSize, header.record = len(i.expansion.Base), len(i.expansion.Target), i.expansion.Record
	}
	var streamSize int
	if len(i.memberTable) > 0 { // The bytes outside members, and one member's base.
		streamSize = scratch.MeasureFileSize(max(header.expandedSize, header.expandedBaseSize))
	}
	if i.expansion == nil {
		return int64(streamSize)
	} else if codec == CodecArchive {
		header.extraMemory = archiveMemory
	}

	memory := header.selectBuffers(stream.MeasureDecoderMemory, i.Item)
	scratchSize, rebuildSize := header.measureScratchBuffer(i.Item), i.expansion.RebuildSize
	if memory > DecoderMemory { // See decodeLargeContainer.
		scratchSize, streamSize = 0, streamSize+header.expandedSize
	} else if header.hasLargeBuffers {
		rebuildSize = i.expansion.RebuildSizeWithScratch
	}
	return int64(max(i.expansion.MeasureBaseFiles(scratchSize), streamSize, rebuildSize))
}

func (d *decoder) decodeDeltaItem(ctx context.Context, stream *delta.Decoder, item Item, header itemHeader, output io.Writer) error {
	if header.flags&flagExpanded != 0 {
		return d.decodeContainer(ctx, stream, item, header, output)
	}
	base, err := ReadBase(ctx, d.source, selectBase(item, header.flags))
	if err != nil {
		return err
	}
	return member.Decode(ctx, stream, output, base, int(item.Target.Length), header.memberTable, d.spoolDirectory)
}
