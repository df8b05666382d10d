package delta

import (
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

const (
	primingBlockSize = 32
	// A smaller sample does not justify the time of a whole block.
	minPrimingSize = primingBlockSize / 2
)

// Each unmatched byte allows indexing this many bytes of the base.
const (
	codeIndexFactor = 128
	dataIndexFactor = 32
)

type primingState struct {
	// isPrimed has one bit for each block of the base that has trained the model.
	isPrimed      []uint64
	primingBudget int
}

// indexBase records occurrences in the base from start to end, as densely as the number of unmatched bytes justifies.
func (f *fileCoder) indexBase(start, end int) {
	f.primingBudget = f.measurePriming(&f.Alignment, MaxSize)
	f.isPrimed = make([]uint64, len(f.base)/primingBlockSize/64+1)
	countCode := func(start, end int) int {
		return max(min(end, int(f.targetLayout.CodeEnd))-max(start, int(f.targetLayout.CodeStart)), 0)
	}
	unmatchedBytes, unmatchedCode := f.size-f.offset, countCode(f.offset, f.size)
	for _, m := range f.matches {
		unmatchedBytes -= int(m.Length)
		unmatchedCode -= countCode(int(m.TargetStart), m.TargetEnd())
	}
	codeStart, codeEnd := min(max(int(f.baseLayout.CodeStart), start), end), min(max(int(f.baseLayout.CodeEnd), start), end)
	dataSize := end - start - max(codeEnd-codeStart, 0)
	dataEntries, codeEntries := min((unmatchedBytes-unmatchedCode)*dataIndexFactor, dataSize, f.maxOccurrenceCount/4), 0
	if unmatchedCode*codeIndexFactor > codeEnd-codeStart {
		codeEntries = (end - start - dataSize) / 4
	}
	f.reserveTables(f.size-f.offset, unmatchedBytes+2*len(f.matches), dataEntries+codeEntries)
	if dataEntries > 0 {
		f.indexBytes(start, codeStart, dataSize/dataEntries|1)
		f.indexBytes(codeEnd, end, dataSize/dataEntries|1)
	}
	if codeEntries > 0 {
		f.indexInstructions(codeStart, codeEnd)
	}
}

func (f *fileCoder) loadBaseContext(offset int) byteContext {
	return byteContext{recent: bits.ReverseBytes64(loadWord(f.base, offset-8)), older: bits.ReverseBytes64(loadWord(f.base, offset-16))}
}

func (f *fileCoder) indexBytes(start, end, stride int) {
	for offset := start; offset < end; offset += stride {
		context := f.loadBaseContext(offset)
		f.recordOccurrence(context.hashPrimary(), offset)
		if f.hintCount > predictorSecondary {
			f.recordOccurrence(context.hashSecondary(), offset)
		}
	}
}

// primeModel trains the model on the base around the counterpart of the next length bytes.
// The content that they replace is the best available sample of them.
func (f *fileCoder) primeModel(length int) {
	size := min(f.measurePriming(&f.Alignment, length), f.primingBudget)
	if size < minPrimingSize {
		return
	}
	start := max(f.getBaseOffset()-max(size-length, 0)/2, 0)
	end := min(start+size, len(f.base))
	for block := start / primingBlockSize; block*primingBlockSize < end; block++ {
		first := block * primingBlockSize
		for ; block*primingBlockSize < end && f.isPrimed[block/64]>>(block%64)&1 == 0; block++ {
			f.isPrimed[block/64] |= 1 << (block % 64)
		}
		last := min(block*primingBlockSize, len(f.base))
		f.primingBudget -= last - first
		f.trainBytes(first, last)
	}
}

func (f *fileCoder) trainBytes(start, end int) {
	f.indexBytes(start, end, 1)
	context := f.loadBaseContext(start)
	for _, value := range f.base[start:end] {
		f.codeLiteral(nil, value, &context, new([arith.HintCount]arith.Hint))
		context.appendByte(value)
	}
}

func (f *fileCoder) indexInstructions(start, end int) {
	var preceding trace
	var instruction executable.Instruction
	for offset := start; offset < end; offset += int(instruction.Length) {
		primary, secondary := preceding.hashContexts()
		f.recordOccurrence(primary, offset)
		if f.hintCount > predictorSecondary {
			f.recordOccurrence(secondary, offset)
		}
		f.baseLayout.Decode(&instruction, f.base[offset:], 0, 0)
		preceding.appendInstruction(&instruction, instruction.Hash())
	}
}
