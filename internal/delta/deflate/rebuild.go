package deflate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/wire"
)

// rebuilder is the state of Rebuild.
type rebuilder struct {
	output      bitWriter
	record      *wire.Reader
	corrections correctionReader
	predictor   predictor
	plain       []byte
	position    int
	previous    blockSize
	tokens      []token
}

// Rebuild appends to output the compressed bytes that record describes. plain starts with the historySize bytes
// of history that Analyze received. Rebuild fails if output would exceed maxSize bytes; whatever record
// contains, it needs at most 48 MiB more than that. A record has no checksum: callers verify the output.
func Rebuild(output, plain []byte, historySize int, record []byte, maxSize int) ([]byte, error) {
	if historySize < 0 || historySize > len(plain) || len(plain) > MaxPlainSize {
		return nil, fmt.Errorf("rebuild deflate stream: invalid plain size %d or history size %d", len(plain), historySize)
	}
	r := rebuilder{output: bitWriter{data: output}, record: wire.NewReader(record), plain: plain, position: historySize, previous: initialBlockSize}
	modelID, trailingBits := r.readPreamble()
	defer r.corrections.ranker.releaseTables()
	tables := hashTablesPool.Get().(*hashTables)
	defer hashTablesPool.Put(tables)
	r.predictor = startPredictor(modelID, plain, historySize, tables)
	for r.record.Len() > 0 && len(r.output.data) <= maxSize {
		if err := r.writeBlock(decodeBlockDescriptor(r.record.ReadRaw(1)[0])); err != nil {
			r.record.SetError(err)
		}
	}
	if r.output.alignToByte(trailingBits); len(r.output.data) > maxSize {
		r.record.SetError(fmt.Errorf("output exceeds %d bytes", maxSize))
	} else if r.position != len(plain) {
		r.record.SetError(fmt.Errorf("record covers %d of %d plain bytes", r.position, len(plain)))
	}
	if err := errors.Join(r.record.CheckEnd(), r.corrections.runs.Err()); err != nil {
		return nil, fmt.Errorf("rebuild deflate stream: %w", err)
	}
	return r.output.data, nil
}

// EstimateRebuildTime returns the typical CPU time of Rebuild on one server core.
func EstimateRebuildTime(record []byte, plainSize int) time.Duration {
	const timePerRecordByte = 100 * time.Nanosecond
	modelID := wire.NewReader(record).ReadCount(len(models)<<recordFlagCount-1) >> recordFlagCount
	return time.Duration(plainSize)*models[modelID].estimateTimePerByte() + time.Duration(len(record))*timePerRecordByte
}

// readPreamble reads the fields that precede the blocks.
func (r *rebuilder) readPreamble() (modelID, trailingBits int) {
	flags := r.record.ReadCount(len(models)<<recordFlagCount - 1)
	var edges [3]byte
	if flags&recordHasEdgeBits != 0 {
		copy(edges[:], r.record.ReadRaw(len(edges)))
		r.output.copyBits(bitReader{data: edges[1:]}, int(edges[0]&7))
	}
	var columns [3]*wire.Reader
	for index := range columns {
		size := 0
		if flags&recordHasCorrections != 0 {
			size = r.record.ReadCount(r.record.Len())
		}
		columns[index] = wire.NewReader(r.record.ReadRaw(size))
	}
	r.corrections = correctionReader{runs: columns[0], lengths: columns[1], sources: columns[2], ranker: newSourceRanker(r.plain)}
	r.corrections.readRunLength()
	return flags >> recordFlagCount, int(edges[2])
}

// writeBlock appends the block at r.position to r.output. It reads the fields that describeBlocks wrote to r.record.
func (r *rebuilder) writeBlock(descriptor blockDescriptor) error {
	start := r.position
	if err := r.predictTokens(descriptor); err != nil {
		return err
	}
	plain, typeBits := r.plain[start:r.position], descriptor.blockType<<1
	if len(plain) > 0 {
		r.previous = blockSize{len(r.tokens), len(plain)}
	}
	if descriptor.isFinal {
		typeBits |= 1
	}
	r.output.writeBits(typeBits, 3)
	switch {
	case descriptor.blockType == blockStored && len(plain) <= maxStoredSize:
		padding := 0
		if descriptor.style == headerExplicit {
			padding = r.record.ReadCount(0x7f)
		}
		r.output.alignToByte(padding)
		r.output.writeBits(len(plain)|(len(plain)^0xffff)<<16, 32)
		r.output.data = append(r.output.data, plain...)
	case descriptor.blockType == blockFixed:
		r.writeTokens(fixedCodeLengths, plain)
	case descriptor.blockType == blockStored, descriptor.style >= predictedStyleCount && descriptor.style != headerExplicit:
		return fmt.Errorf("invalid block of type %d, header style %d and plain size %d", descriptor.blockType, descriptor.style, len(plain))
	case descriptor.style == headerExplicit:
		header := bitReader{data: r.record.ReadRaw(r.record.ReadCount(r.record.Len()))}
		lengths, isValid := readHeader(&header)
		if !isValid || header.isPastEnd() {
			return fmt.Errorf("invalid header of the block at position %d", start)
		}
		r.output.copyBits(bitReader{data: header.data}, header.offset)
		r.writeTokens(lengths, plain)
	default:
		r.writeTokens(writeHeader(&r.output, descriptor.style, r.tokens, plain), plain)
	}
	return nil
}

// predictTokens sets r.tokens to the tokens of the next block and advances r.position past them.
func (r *rebuilder) predictTokens(descriptor blockDescriptor) (err error) {
	position, end, tokenCount := r.position, len(r.plain), MaxBlockTokenCount
	switch descriptor.sizeRule {
	case sizeSameTokenCount:
		tokenCount = r.previous.tokenCount
	case sizeSamePlainSize:
		end = min(position+r.previous.plainSize, end)
	case sizeExplicitTokenCount:
		tokenCount = r.record.ReadCount(MaxBlockTokenCount)
	}
	if r.predictor.startBlock(position); !descriptor.hasMatches {
		r.position = min(position+tokenCount, end)
		r.tokens = append(r.tokens[:0], make([]token, r.position-position)...)
		skipBytes(r.predictor, position, r.position)
		return nil
	}
	tokens := r.tokens[:0]
	if fast, isFast := r.predictor.(*goFastPredictor); isFast && r.corrections.runLength < 0 && end >= fast.chunkEnd && tokenCount >= maxStoredSize {
		tokens, position = fast.appendChunk(tokens, position), fast.chunkEnd
	}
	for position < end && len(tokens) < tokenCount {
		current := r.predictor.predictToken(position)
		if r.corrections.runLength != 0 {
			r.corrections.runLength--
		} else if current, err = r.corrections.readCorrection(position, current); err != nil {
			return err
		}
		r.predictor.acceptToken(position, current)
		tokens = append(tokens, current)
		position += current.getPlainSize()
	}
	r.tokens, r.position = tokens, position
	return nil
}

// writeTokens writes r.tokens, which yield plain, and the end of the block.
func (r *rebuilder) writeTokens(lengths codeLengths, plain []byte) {
	var literals [literalSymbolCount]code
	var distances [distanceSymbolCount]code
	assignCodes(literals[:], lengths.literals[:])
	assignCodes(distances[:], lengths.distances[:])
	// A token has at most 48 bits. Each iteration stores a whole word, and keeps fewer than 8 bits pending.
	const batchSize, maxTokenSize = 512, 6
	var buffer [batchSize*maxTokenSize + 8]byte
	output, position := &r.output, 0
	output.flushBytes()
	pending, pendingCount := output.pending, output.pendingCount
	for batch := range slices.Chunk(r.tokens, batchSize) {
		size := 0
		for _, current := range batch {
			if current == literalToken {
				literal := literals[plain[position]]
				pending, pendingCount = pending|uint64(literal.value)<<(pendingCount&63), pendingCount+int(literal.length)
				position++
			} else {
				symbol, extra, extraBitCount := current.splitLength()
				pending |= uint64(int(literals[symbol].value)|extra<<(literals[symbol].length&15)) << (pendingCount & 63)
				pendingCount += int(literals[symbol].length) + extraBitCount
				symbol, extra, extraBitCount = current.splitDistance()
				pending |= uint64(int(distances[symbol].value)|extra<<(distances[symbol].length&15)) << (pendingCount & 63)
				pendingCount += int(distances[symbol].length) + extraBitCount
				position += current.getLength()
			}
			binary.LittleEndian.PutUint64(buffer[size:], pending)
			size, pending, pendingCount = size+pendingCount>>3, pending>>(pendingCount&56), pendingCount&7
		}
		output.data = append(output.data, buffer[:size]...)
	}
	output.pending, output.pendingCount = pending, pendingCount
	output.writeBits(int(literals[endOfBlockSymbol].value), int(literals[endOfBlockSymbol].length))
}
