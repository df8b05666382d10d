package delta

import (
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

// mispredictedContext is the hint context of a prediction that is known to be wrong.
const mispredictedContext = 31

// Parts of an x86-64 instruction. An arm64 instruction has as many.
const (
	partFirstByte = iota
	partOpcode
	partModRM
	partDisplacement
	partImmediate
	partCount
)

// arm64Parts are the opcode, Rn, the bits up to Rm, the bits below Rm, and Rd.
// The register fields share a substitution table.
var arm64Parts = [partCount]struct{ shift, width, table int }{{24, 8, 0}, {5, 5, 1}, {16, 8, 2}, {10, 6, 3}, {0, 5, 1}}

// instructionModel codes the symbols of one instruction.
type instructionModel struct {
	*fileCoder
	isMatched bool
	expected  [arith.HintCount]expectation
	hints     [arith.HintCount]arith.Hint
	// prefix is a hash of the symbols so far, and lastSymbol the latest of them.
	prefix, lastSymbol uint32
	// misses has one bit for each hint that was wrong about one of those symbols.
	misses uint8
	// carry states whether the latest symbol is below or above the aligned one, and the sign of their difference.
	carry uint32
}

// codeInstruction codes actual, which a decoder receives there.
func (m *instructionModel) codeInstruction(actual *executable.Instruction, address uint32) {
	field := actual.Field()
	switch {
	case m.codeRepeat(actual):
	case m.isARM64():
		m.codeARM64(actual)
	default:
		m.codeAMD64(actual)
	}
	if actual.Kind != executable.KindNone {
		actual.SetField(m.codeUnmatchedReference(field, actual, address))
	} else if m.targetLayout.AbsoluteSize != 0 {
		content := actual.Bytes
		m.targetLayout.Decode(actual, content[:], 0, address)
	}
}

// decodeTemplate decodes content with only the kinds of reference that follow from the opcode, and clears the field.
func (m *instructionModel) decodeTemplate(template *executable.Instruction, content [16]byte) {
	disassembler := executable.Disassembler{Architecture: m.targetLayout.Architecture}
	if disassembler.Decode(template, content[:], 0, 0); template.Kind != executable.KindNone {
		template.SetField(0)
	}
}

// codeRepeat codes whether a reliable primary predictor is correct outside the reference field.
func (m *instructionModel) codeRepeat(actual *executable.Instruction) bool {
	length, expected := m.predictors[predictorPrimary].length, &m.expected[predictorPrimary]
	if length < m.repeatLength {
		return false
	}
	var template executable.Instruction
	m.decodeTemplate(&template, expected.Bytes)
	m.decodeTemplate(actual, actual.Bytes)
	agreement := arith.ToBit(expected.hash == m.expected[predictorSecondary].hash)
	if m.flags.Code(m.coder, actual.Bytes != template.Bytes, flagRepeat, agreement, getLengthContext(length)<<1|agreement, expected.hash, arith.Hash(expected.hash, m.hashes[0])) {
		m.expected[predictorPrimary].hintContext = mispredictedContext
		return false
	}
	*actual = template
	return true
}

// codeAMD64 codes the bytes outside the reference field.
func (m *instructionModel) codeAMD64(actual *executable.Instruction) {
	var content [16]byte
	source := actual.Bytes
	*actual = executable.Instruction{Length: 1, ModRMOffset: 1}
	for offset := uint8(0); offset < actual.Length; offset++ {
		if offset-actual.FieldOffset < actual.FieldWidth/8 {
			continue
		}
		part := findAMD64Part(actual, offset)
		index := offset - getAMD64PartOffset(actual, part)
		for hint := range m.hintCount {
			expected := &m.expected[hint].Instruction
			m.hints[hint].Symbol = expected.Bytes[(getAMD64PartOffset(expected, part)+index)&15]
		}
		content[offset] = byte(m.codeSymbol(uint32(source[offset]), 8, part, part, uint32(index)))
		if part < partDisplacement {
			m.decodeTemplate(actual, content)
		}
	}
	actual.Bytes = content
}

func findAMD64Part(instruction *executable.Instruction, offset uint8) int {
	switch {
	case offset < instruction.ModRMOffset:
		return min(int(offset), partOpcode)
	case offset < instruction.DisplacementOffset:
		return partModRM
	case offset < instruction.ImmediateOffset:
		return partDisplacement
	default:
		return partImmediate
	}
}

func getAMD64PartOffset(instruction *executable.Instruction, part int) uint8 {
	return [partCount]uint8{0, 0, instruction.ModRMOffset, instruction.DisplacementOffset, instruction.ImmediateOffset}[part]
}

// codeARM64 codes the bits outside the reference field.
func (m *instructionModel) codeARM64(actual *executable.Instruction) {
	m.decodeTemplate(actual, actual.Bytes)
	var content [16]byte
	var word, fieldBits uint32
	source := binary.LittleEndian.Uint32(actual.Bytes[:])
	for part, layout := range arm64Parts {
		mask := uint32(1)<<layout.width - 1
		if fieldBits>>layout.shift&mask == mask {
			continue
		}
		for hint := range m.hintCount {
			expected := &m.expected[hint]
			m.hints[hint].Symbol = uint8(binary.LittleEndian.Uint32(expected.Bytes[:]) >> layout.shift & mask)
			if part == partFirstByte {
				m.hints[hint].Symbol = uint8(expected.Opcode)
			}
		}
		word |= m.codeSymbol(source>>layout.shift, layout.width, part, layout.table, 0) << layout.shift
		binary.LittleEndian.PutUint32(content[:], word)
		if part == partFirstByte {
			m.decodeTemplate(actual, content)
			actual.SetField(actual.FieldMask())
			fieldBits = binary.LittleEndian.Uint32(actual.Bytes[:])
		}
	}
	actual.Bytes = content
}

// codeSymbol codes the symbol at index within part. table selects the substitutions.
func (m *instructionModel) codeSymbol(symbol uint32, width, part, table int, index uint32) uint32 {
	for hint := range m.hintCount {
		if m.hints[hint].Context = m.expected[hint].hintContext; m.hints[hint].Context != 0 {
			m.hints[hint].Context |= m.misses >> hint & 1 << 5
		}
	}
	aligned := m.hints[predictorAligned].Symbol
	substitution := &m.substitutions[table][aligned]
	prefix, position := m.prefix, index<<24|uint32(m.misses&(1<<predictorAligned))<<28
	if index > 0 {
		position |= m.carry << 29
	}
	if part >= partDisplacement && index > 0 {
		substitution = &m.carries[index&3][m.carry]
	} else if part >= partDisplacement && m.isMatched { // The offsets in a stack frame or structure change equally.
		last := uint8(m.lastDifferences)
		context := (mispredictedContext - 2 + arith.ToBit(last == uint8(m.lastDifferences>>8))) | arith.ToBit(*substitution == 0)<<5
		m.hints[predictorSecondary] = arith.Hint{Symbol: (aligned + last) & (1<<width - 1), Context: uint8(context)}
	}
	contexts := [...]uint32{
		prefix,
		prefix + m.hashes[0],
		prefix + hashWord(m.opcodes&0xFFFF<<8|uint64(m.registers&0xFF)),
		position | uint32(aligned) | uint32(*substitution)<<8,
		prefix + arith.Hash(m.hashes[0], m.hashes[1]),
		arith.Hash(m.lastSymbol*arith.ToBit(!m.isARM64() && index > 0)|index<<8, uint32(m.outputSize>>11)),
		prefix + uint32(m.hints[predictorPrimary].Symbol)<<8 + uint32(m.hints[predictorSecondary].Symbol),
		prefix + m.expected[predictorAligned].hash,
		arith.Hash(m.lastSymbol|index<<8, m.registers&0xFFFF),
		prefix + hashWord(m.opcodes&0xFFFFFFFF),
		prefix + m.hashes[1],
	}
	group := groupInstruction + 2*part + int(arith.ToBit(m.isMatched))
	if predicted, isCorrect := m.codePredictedSymbol(symbol&(1<<width-1), part, position, *substitution); isCorrect {
		symbol = predicted
	} else {
		symbol = m.symbols.Code(m.coder, symbol, width, group, contexts[:m.instructionContexts], m.hints[:m.hintCount])
	}
	m.recordSymbol(symbol, index, substitution)
	return symbol
}

func (m *instructionModel) recordSymbol(symbol, index uint32, substitution *uint8) {
	aligned := m.hints[predictorAligned].Symbol
	for hint := range m.hintCount {
		m.misses |= uint8(arith.ToBit(uint32(m.hints[hint].Symbol) != symbol)) << hint
	}
	if m.isMatched {
		if *substitution = uint8(symbol) - aligned; *substitution != 0 && index == 0 {
			m.lastDifferences = m.lastDifferences<<8 | uint32(*substitution)
		}
		m.carry = arith.ToBit(uint8(symbol) < aligned) + 2*arith.ToBit(uint8(symbol) > aligned) + uint32(*substitution>>7)<<2
	}
	m.prefix, m.lastSymbol = arith.Hash(m.prefix, symbol), symbol
}

// codePredictedSymbol codes whether a symbol of a changed instruction is that of the aligned instruction, with or
// without its last substitution. Most are, and a flag takes a fraction of the time of a symbol.
func (m *instructionModel) codePredictedSymbol(symbol uint32, part int, position uint32, substitution uint8) (predicted uint32, isCorrect bool) {
	if !m.isMatched || m.hintCount <= predictorAligned {
		return 0, false
	}
	aligned := &m.expected[predictorAligned]
	for attempt, difference := range [...]uint8{substitution, 0} {
		value := m.hints[predictorAligned].Symbol + difference
		predicted = uint32(value)
		selector := uint32(part)*12 + (2*uint32(attempt)+arith.ToBit(difference != 0))<<2 +
			arith.ToBit(value == m.hints[predictorPrimary].Symbol)<<1 + arith.ToBit(value == m.hints[predictorSecondary].Symbol)
		state := position | selector&^3
		key := arith.Hash(m.prefix, predicted)
		isWrong := m.flags.Code(m.coder, symbol != predicted, flagSymbol, selector,
			position|selector|uint32(m.misses)<<8|uint32(m.hints[predictorPrimary].Context)<<12,
			state|uint32(m.symbolMisses[part])<<8|m.changeHistory&14<<16,
			arith.Hash(aligned.hash, key),
			key+m.hashes[0],
			key+state,
			arith.Hash(state|predicted<<8|uint32(difference)<<16, uint32(m.outputSize>>11)),
			arith.Hash(state|uint32(difference)<<8, m.lastDifferences&0xFFFF))
		if m.symbolMisses[part] = m.symbolMisses[part]<<1 | uint8(arith.ToBit(isWrong)); !isWrong || difference == 0 {
			return predicted, !isWrong
		}
	}
	return 0, false
}

// findSubstitutions returns the entries for the registers and the displacement of instruction.
func (f *fileCoder) findSubstitutions(instruction *executable.Instruction) [3]*uint8 {
	if word := binary.LittleEndian.Uint32(instruction.Bytes[:]); f.isARM64() {
		return [3]*uint8{&f.substitutions[1][word&31], &f.substitutions[1][word>>5&31], &f.substitutions[3][word>>10&63]}
	}
	return [3]*uint8{
		&f.substitutions[partModRM][instruction.Bytes[instruction.ModRMOffset&15]],
		&f.substitutions[partDisplacement][instruction.Bytes[instruction.DisplacementOffset&15]],
		&f.substitutions[partImmediate][instruction.Bytes[instruction.ImmediateOffset&15]],
	}
}

// findRenamedParts returns a mask of the parts of instruction that were replaced when they last occurred.
func (f *fileCoder) findRenamedParts(instruction *executable.Instruction) (mask uint32) {
	for _, substitution := range f.findSubstitutions(instruction) {
		mask = mask<<1 | arith.ToBit(*substitution != 0)
	}
	return mask | uint32(instruction.Kind)<<3
}

func (f *fileCoder) clearSubstitutions(instruction *executable.Instruction) {
	if instruction.Kind == executable.KindNone {
		for _, substitution := range f.findSubstitutions(instruction) {
			*substitution = 0
		}
	}
}
