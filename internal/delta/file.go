package delta

import (
	"context"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

const (
	// blockSize is the number of bytes between checks for errors, and the unit of stored data.
	blockSize     = 16 << 10
	minStoredSize = 512
	flushSize     = 256 << 10
)

// fileCoder codes one target. When decoding, target is nil and the rest of Alignment is read from the stream.
type fileCoder struct {
	*stream
	Alignment
	ctx    context.Context
	output io.Writer
	// err is the first error. Loops check it at least once per block.
	err error
	// 0 <= flushed <= offset <= size are target offsets. offset is that of the next byte to code.
	flushed, offset, size int

	baseLayout executable.Layout
	structure  executable.Structure
	// baseIndex is the index of the file that baseLayout and structure describe, if the base has several.
	baseIndex uint32
	offsets   offsetMap
	// current is the match being coded, or the one before the unmatched bytes being coded.
	current match.Match
	// literalEnd is the target offset up to which predictors last followed literal bytes.
	literalEnd int

	instructionState
	dataState
	primingState
	runState
}

func (f *fileCoder) codeFile() error {
	f.fileNumber++
	f.reserveTables(f.size, f.size>>10, 0)
	f.baseLayout, f.structure = executable.ParseLayout(f.base), executable.ParseStructure(f.base, f.getLabelBudget())
	f.codeLayout()
	if f.codeMatchList(); f.err != nil {
		return f.err
	}
	for kind, table := range f.targetLayout.Derivations {
		if table.Size != 0 && f.coder.Decoding() {
			f.output = newTableWriter(f.output, kind, table)
		}
	}
	f.offsets = newOffsetMap(f.matches, len(f.base))
	f.indexBase(0, len(f.base))
	for _, next := range f.matches {
		f.codeUnmatched(int(next.TargetStart))
		f.current = next
		f.recordMiss()
		f.codeMatched()
	}
	f.codeUnmatched(f.size)
	f.flushOutput(1)
	return f.err
}

// getBaseNumber keeps the hash keys of the addresses of different base files apart.
func (f *fileCoder) getBaseNumber() uint32 { return f.fileNumber + f.baseIndex }

func (f *fileCoder) setErrorf(format string, arguments ...any) {
	if f.flushOutput(flushSize) {
		f.err = fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
	}
}

// flushOutput writes the pending bytes if there are at least minSize, and reports whether coding can continue.
func (f *fileCoder) flushOutput(minSize int) bool {
	if err := f.coder.Err(); f.err == nil && err != nil {
		f.err = fmt.Errorf("read delta stream: %w", err)
	}
	for f.err == nil && f.offset-f.flushed >= minSize {
		pending := f.history[(f.outputSize-f.offset+f.flushed)&(len(f.history)-1):]
		pending = pending[:min(len(pending), f.offset-f.flushed)]
		if f.err = f.ctx.Err(); f.err == nil {
			_, f.err = f.output.Write(pending)
		}
		f.flushed += len(pending)
	}
	return f.err == nil
}

func (f *fileCoder) emitBytes(data []byte) {
	if count := copy(f.history[f.outputSize&(len(f.history)-1):], data); count < len(data) {
		copy(f.history, data[count:])
	}
	f.offset, f.outputSize = f.offset+len(data), f.outputSize+len(data)
}

func (f *fileCoder) emitByte(value byte) {
	f.history[f.outputSize&(len(f.history)-1)] = value
	f.offset, f.outputSize = f.offset+1, f.outputSize+1
}

// peekByte returns the next target byte when encoding, and 0 when decoding.
func (f *fileCoder) peekByte() byte {
	if f.offset < len(f.target) {
		return f.target[f.offset]
	}
	return 0
}

type spanKind int

const (
	spanData spanKind = iota
	spanCode
	spanDerived
)

// findSpan returns the end, at most limit, of the next bytes that are all of one kind.
func (f *fileCoder) findSpan(limit int) (end int, kind spanKind) {
	end = min(limit, f.offset+blockSize)
	applyRange := func(rangeStart, rangeEnd int, rangeKind spanKind) {
		if f.offset < rangeStart {
			end = min(end, rangeStart)
		} else if f.offset < rangeEnd {
			end, kind = min(end, rangeEnd), rangeKind
		}
	}
	layout := &f.targetLayout
	applyRange(int(layout.CodeStart), min(int(layout.CodeEnd), f.size-executable.MaxInstructionLength), spanCode)
	if kind == spanCode && f.isARM64() && f.offset%4 != 0 {
		applyRange(0, f.offset|3+1, spanData)
	}
	for _, table := range layout.Derivations {
		applyRange(int(table.Start), int(table.Start+table.Size), spanDerived)
	}
	return end, kind
}

// codeUnmatched codes the bytes up to limit. The last instruction may extend beyond it.
func (f *fileCoder) codeUnmatched(limit int) {
	for f.offset < limit && f.flushOutput(flushSize) {
		switch end, kind := f.findSpan(limit); {
		case kind == spanDerived:
			f.skipDerivedTable(end)
		case end-f.offset >= minStoredSize && f.codeStoredBlock(end):
		case kind == spanCode:
			f.codeUnmatchedInstructions(end)
		default:
			f.codeLiterals(end)
		}
	}
}

// codeMatched codes the current match as alternating copied and modeled ranges.
func (f *fileCoder) codeMatched() {
	for end := f.current.TargetEnd(); f.offset < end && f.err == nil; {
		copyLength, modelLength := 0, end-f.offset
		if _, kind := f.findSpan(end); kind != spanCode || modelLength >= f.getMinCopyLength() {
			copyLength, modelLength = f.codeRangeLengths(end - f.offset)
		}
		copyEnd := f.offset + copyLength
		for f.offset < copyEnd && f.flushOutput(flushSize) {
			f.emitBytes(f.base[f.getBaseOffset():][:min(copyEnd-f.offset, flushSize)])
		}
		for f.offset < copyEnd+modelLength && f.flushOutput(flushSize) {
			switch spanEnd, kind := f.findSpan(copyEnd + modelLength); kind {
			case spanDerived:
				f.skipDerivedTable(spanEnd)
			case spanCode:
				f.codeMatchedInstructions(spanEnd)
			default:
				f.codeMatchedData(spanEnd)
			}
		}
	}
}

// getMatchedContextCount returns the limit on the contexts of matched content.
func (f *fileCoder) getMatchedContextCount() int {
	if f.isExecutable() {
		return f.matchedContexts
	}
	return arith.MaxContexts
}

func (f *fileCoder) codeMatchedFlag(flag bool, group int, selector uint32, contexts ...uint32) bool {
	return f.flags.Code(f.coder, flag, group, selector, contexts[:min(len(contexts), f.getMatchedContextCount())]...)
}

// getBaseOffset returns the base offset that the current match aligns with the next target byte.
func (f *fileCoder) getBaseOffset() int { return f.offset + f.current.Diagonal() }

// codeRangeLengths returns two lengths whose sum is from 1 to remaining, unless it sets f.err.
func (f *fileCoder) codeRangeLengths(remaining int) (copyLength, modelLength int) {
	if !f.coder.Decoding() {
		copyLength, modelLength = f.chooseRangeLengths(remaining)
	}
	copyLength = f.codeLength(copyLength, remaining, fieldCopyLength)
	if remaining -= copyLength; remaining == 0 {
		return copyLength, 0
	}
	if modelLength = f.codeLength(modelLength, remaining, fieldModelLength); modelLength == 0 {
		f.setErrorf("empty range at offset %d", f.offset+copyLength)
	}
	return copyLength, modelLength
}

func (f *fileCoder) chooseRangeLengths(remaining int) (copyLength, modelLength int) {
	base, target := f.base[f.getBaseOffset():][:remaining], f.target[f.offset:]
	minLength := f.getMinCopyLength()
	if copyLength = match.CountEqual(base, target); copyLength == remaining {
		return copyLength, 0
	}
	if f.isExecutable() {
		// The margin keeps words aligned, and lets the disassembler find an instruction boundary.
		copyLength = (f.offset+copyLength-32)&^3 - f.offset
	}
	if copyLength < minLength/2 {
		copyLength = 0
	}
	for end := copyLength + 1; end < remaining; end++ {
		length := match.CountEqual(base[end:], target[end:])
		if length >= minLength {
			return copyLength, end - copyLength
		}
		end += length
	}
	return copyLength, remaining - copyLength
}

// codeLength codes a length from 0 to limit. limit itself is cheap.
func (f *fileCoder) codeLength(length, limit int, field uint32) int {
	context := getLengthContext(limit)<<2 | uint32(f.targetLayout.Architecture)
	if f.codeControlFlag(length == limit, field, context) {
		return limit
	}
	return f.codeCount(length, limit, field, context)
}

// getLengthContext returns the bit length of value in the type of a model's context.
func getLengthContext(value int) uint32 { return uint32(arith.GetBitLength(value)) }
