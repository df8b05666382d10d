package delta

import (
	"encoding/binary"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

// Predictors of bytes and instructions, in the order of their hints.
const (
	predictorPrimary   = iota // the last occurrence of 5 bytes, or of 3 instructions
	predictorAligned          // the diagonal of the current match
	predictorSecondary        // the last occurrence of 13 bytes, or of 6 opcodes
)

// predictor follows a location whose content is expected to repeat.
type predictor struct {
	// location is 0 if there is no prediction.
	location int
	// length counts the bytes predicted since the last error.
	length int
	// misses has one bit for each recent prediction, the latest lowest.
	misses uint8
}

// advanceLocation moves past size bytes.
func (p *predictor) advanceLocation(size int, isCorrect bool) {
	if p.location != 0 {
		p.location += size
		p.length = (p.length + size) * int(arith.ToBit(isCorrect))
		p.misses = p.misses<<1 | uint8(arith.ToBit(!isCorrect))
	}
}

// getHintContext returns a context for arith.Hint.
func (p *predictor) getHintContext() uint8 {
	if p.location == 0 {
		return 0
	}
	return 1 + uint8(min(getLengthContext(p.length), 6))<<2 + uint8(min(bits.OnesCount8(p.misses), 5)+1)/2
}

// resolveLocation returns the buffer of location and the offset in it, which may be out of range.
func (f *fileCoder) resolveLocation(location int) (data []byte, offset int) {
	if location >= f.historyLocation {
		return f.history, location & (len(f.history) - 1)
	}
	return f.base, location
}

// trace summarizes the preceding instructions. The latest comes first, or in the lowest bits.
type trace struct {
	hashes    [3]uint32
	opcodes   uint64
	registers uint32
}

func (t *trace) appendInstruction(instruction *executable.Instruction, hash uint32) {
	t.hashes[0], t.hashes[1], t.hashes[2] = hash, t.hashes[0], t.hashes[1]
	t.opcodes = t.opcodes<<8 | uint64(instruction.Opcode&0xFF)
	t.registers = t.registers<<8 | uint32(instruction.Bytes[instruction.ModRMOffset&15])
}

// hashContexts returns the occurrence keys of the primary and the secondary predictor.
func (t *trace) hashContexts() (primary, secondary uint32) {
	return arith.Hash(t.hashes[0]+t.hashes[2]*5, t.hashes[1]), hashWord(t.opcodes & (1<<48 - 1))
}

type instructionState struct {
	trace
	predictors [arith.HintCount]predictor
	// changeHistory has one bit for each recent matched instruction, set if more than its reference changed.
	changeHistory  uint32
	unchangedCount int
	// substitutions maps a symbol of an aligned instruction to its difference from the symbol that last replaced it.
	substitutions [partCount][256]uint8
	// carries does the same for the upper bytes of a constant, by index and instructionModel.carry.
	carries [4][8]uint8
	// lastDifferences holds the latest nonzero substitutions, the latest lowest.
	lastDifferences uint32
	// symbolMisses has, for each part, one bit for each recent flag of codePredictedSymbol.
	symbolMisses [partCount]uint8
	referenceState
}

// codeMatchedInstructions codes each instruction as a copy of the aligned one with a new reference, if it is one.
func (f *fileCoder) codeMatchedInstructions(end int) {
	var aligned, actual executable.Instruction
	baseBias := f.baseLayout.FindAddress(uint32(f.getBaseOffset())) - uint32(f.offset)
	targetBias := f.targetLayout.FindAddress(uint32(f.offset)) - uint32(f.offset)
	for f.offset < end {
		if start := f.offset; f.canStartRun() && f.codeRun(end, 0, (*fileCoder).predictReferences) {
			f.unchangedCount += (f.offset - start) / 4
			f.changeHistory <<= (f.offset - start) / 4
			if f.offset == end {
				return
			}
		}
		address := uint32(f.offset) + targetBias
		f.baseLayout.Decode(&aligned, f.base, f.getBaseOffset(), uint32(f.offset)+baseBias)
		field, isChanged := uint32(0), false
		if !f.coder.Decoding() {
			actual = aligned
			actual.Load(f.target[f.offset:])
			field = actual.Field()
			actual.SetField(aligned.Field())
			isChanged = actual.Bytes != aligned.Bytes
		}
		hash := aligned.Hash()
		if f.codeInstructionFlag(isChanged, &aligned, hash) {
			if f.changeHistory&2 == 0 {
				f.predictors = [arith.HintCount]predictor{}
			}
			f.predictors[predictorAligned] = predictor{location: f.getBaseOffset(), misses: uint8(f.changeHistory)}
			f.recordMiss()
			f.codeInstruction(address, true)
			continue
		}
		if aligned.Kind != executable.KindNone {
			aligned.SetField(f.codeMatchedReference(field, &aligned, address))
		}
		f.appendInstruction(&aligned, hash)
		f.emitBytes(aligned.Bytes[:aligned.Length])
	}
}

// codeInstructionFlag codes whether the target differs from aligned outside the reference field.
func (f *fileCoder) codeInstructionFlag(isChanged bool, aligned *executable.Instruction, hash uint32) bool {
	operand := f.hashOperand(aligned)
	instructionChanges, operandChanges := &f.changes[hash>>16], &f.changes[operand>>16]
	remaining := f.current.TargetEnd() - f.offset
	boundary := arith.ToBit(remaining < int(aligned.Length))
	run, isExpected := getLengthContext(f.unchangedCount), arith.ToBit(f.isMissExpected())
	summary := uint32(*instructionChanges&3) | uint32(*operandChanges&1)<<2 | boundary<<3
	if counter := f.findRareFlag(flagInstruction, summary|run<<4|min(getLengthContext(remaining)/2, 6)<<10|isExpected<<13); counter.IsRare(rarePeriod) {
		isChanged = counter.Code(f.coder, isChanged)
	} else {
		recent, form := f.changeHistory, uint32(aligned.Opcode)<<8|uint32(aligned.Bytes[aligned.ModRMOffset&15])
		isChanged = f.codeMatchedFlag(isChanged, flagInstruction+int(isExpected), summary|min(run/2, 3)<<4,
			recent&0xFFF|boundary<<12|isExpected*(1+getLengthContext(max(f.missEnd-f.offset-int(aligned.Length), 0)))<<13,
			arith.Hash(hash, summary),
			arith.Hash(form, uint32(f.offset>>9)+f.fileNumber<<20),
			uint32(aligned.Opcode)|uint32(aligned.Length)<<10|recent&7<<14|boundary<<17,
			arith.Hash(operand, uint32(f.current.TargetStart)),
			f.findRenamedParts(aligned)|summary<<8|min(run, 6)<<12,
			arith.Hash(hash, f.hashes[0]),
			uint32(*instructionChanges)|uint32(*operandChanges&15)<<8|min(run, 3)<<12,
			run|uint32(bits.OnesCount32(recent)+1)/2<<5|getLengthContext(remaining)<<10|min(getLengthContext(f.offset-int(f.current.TargetStart)), 5)<<16)
		counter.Update(isChanged)
		if !isChanged {
			f.clearSubstitutions(aligned)
		}
	}
	bit := arith.ToBit(isChanged)
	if boundary == 0 {
		*instructionChanges, *operandChanges = *instructionChanges<<1|uint8(bit), *operandChanges<<1|uint8(bit)
	}
	f.changeHistory, f.unchangedCount = f.changeHistory<<1|bit, (f.unchangedCount+1)*int(1-bit)
	return isChanged
}

// hashOperand returns a hash of the memory operand or constant, which instructions share that change together.
func (f *fileCoder) hashOperand(instruction *executable.Instruction) uint32 {
	word := binary.LittleEndian.Uint64(instruction.Bytes[:])
	if f.isARM64() {
		return hashWord(word & 0x003FFFE0)
	}
	return hashWord(word>>(8*instruction.DisplacementOffset)<<8 | uint64(instruction.Bytes[instruction.ModRMOffset&15]&0xC7))
}

func (f *fileCoder) isARM64() bool {
	return f.targetLayout.Architecture == executable.ArchitectureARM64
}

func (f *fileCoder) codeUnmatchedInstructions(end int) {
	f.predictors = [arith.HintCount]predictor{predictorAligned: {location: f.getAlignedLocation()}}
	bias := f.targetLayout.FindAddress(uint32(f.offset)) - uint32(f.offset)
	for f.offset < end {
		f.codeInstruction(uint32(f.offset)+bias, false)
	}
	f.changeHistory, f.unchangedCount = f.changeHistory<<1|1, 0
}

// getAlignedLocation returns the location that continues the current match, or 0 if it is beyond the base.
func (f *fileCoder) getAlignedLocation() int {
	if offset := f.getBaseOffset(); offset < len(f.base) {
		return offset
	}
	return 0
}

// codeInstruction codes one instruction. isMatched reports that it is a changed instruction of a match.
func (f *fileCoder) codeInstruction(address uint32, isMatched bool) {
	primary, secondary := f.hashContexts()
	f.updatePredictor(&f.predictors[predictorPrimary], primary)
	if f.hintCount > predictorSecondary {
		f.updatePredictor(&f.predictors[predictorSecondary], secondary)
	}
	model := instructionModel{fileCoder: f, isMatched: isMatched}
	for index := range f.hintCount {
		f.predictInstruction(&model.expected[index], &f.predictors[index], address)
	}
	var actual executable.Instruction
	if !f.coder.Decoding() {
		f.targetLayout.Decode(&actual, f.target[f.offset:], 0, address)
	}
	model.codeInstruction(&actual, address)
	hash := actual.Hash()
	for index := range f.hintCount {
		expected := &model.expected[index]
		f.predictors[index].advanceLocation(int(expected.Length), expected.hash == hash)
	}
	f.appendInstruction(&actual, hash)
	f.emitBytes(actual.Bytes[:actual.Length])
}

// updatePredictor records the output location under hash. After an error, p moves to the previous occurrence.
func (f *fileCoder) updatePredictor(p *predictor, hash uint32) {
	if p.length == 0 {
		if location := f.findOccurrence(hash); location != 0 {
			*p = predictor{location: location}
		}
	}
	f.recordOccurrence(hash, f.getOutputLocation())
}

// expectation is a predicted instruction whose reference has been translated to the target.
type expectation struct {
	executable.Instruction
	hash uint32
	// hintContext is 0 if there is no prediction.
	hintContext uint8
	// originalField is the reference field before translation.
	originalField uint32
}

func (f *fileCoder) predictInstruction(expected *expectation, p *predictor, address uint32) {
	data, offset := f.resolveLocation(p.location)
	if p.location == 0 || offset >= len(data) {
		*p = predictor{}
		return
	}
	if p.location >= f.historyLocation {
		f.targetLayout.Decode(&expected.Instruction, data[offset:], 0, address-uint32((f.outputSize-offset)&(len(data)-1)))
	} else {
		f.baseLayout.Decode(&expected.Instruction, data, offset, f.baseLayout.FindAddress(uint32(offset)))
	}
	if expected.Kind != executable.KindNone {
		if p.location < f.historyLocation {
			expected.Target = f.predictTarget(expected.Target)
		}
		expected.originalField = expected.Field()
		expected.SetField(expected.EncodeTarget(expected.Target, address))
	}
	expected.hash, expected.hintContext = expected.Hash(), p.getHintContext()
}
