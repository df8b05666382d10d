package gpu

import "github.com/wisp-registry/wisp/internal/delta/arith"

// The encodings of SASS are as nvdisasm shows them. NVIDIA does not document them. A wrong assumption costs only
// bytes, because unpacking is invertible for any content.
const (
	instructionSize = 16
	// bundleSize is that of a control word and its three instructions, before firstWideArchitecture.
	bundleSize            = 32
	firstWideArchitecture = 70
	// From firstSplitBranchArchitecture on, byte 2 of a branch holds the low bits of its offset.
	firstSplitBranchArchitecture = 90

	opcodeCount = 1 << 12
	// zeroRegister reads as zero.
	zeroRegister = 255

	opcodeCall                = 0x944
	opcodeBarrierSetup        = 0x945
	opcodeBranch              = 0x947
	opcodeReturn              = 0x950
	opcodePredicatedBranch    = 0x547
	destinationByte           = 2
	firstSourceByte           = 3
	secondSourceByte          = 4
	thirdSourceByte           = 8
	waitMaskByte              = 14
	narrowRegisterOpcodeGroup = 5
)

// registerBytes lists the bytes that may name a register.
var registerBytes = [...]int{firstSourceByte, secondSourceByte, thirdSourceByte, destinationByte}

// instruction has the layout of sm_70: the opcode in bits 0 to 11, the predicate in bits 12 to 15, registerBytes,
// an immediate in bytes 4 to 7, and scheduling control in bytes 13 to 15.
type instruction [instructionSize]byte

func (x *instruction) getOpcode() int      { return int(littleEndian.Uint16(x[:]) % opcodeCount) }
func (x *instruction) getImmediate() int32 { return int32(littleEndian.Uint32(x[4:])) }
func (x *instruction) setImmediate(value int32) {
	littleEndian.PutUint32(x[4:], uint32(value))
}

func (x *instruction) getHalves() (low, high uint64) {
	return littleEndian.Uint64(x[:]), littleEndian.Uint64(x[8:])
}

// isBranch reports whether the immediate is an offset from the next instruction.
func (x *instruction) isBranch() bool {
	opcode := x.getOpcode()
	return opcode == opcodeCall || opcode == opcodeBarrierSetup || opcode == opcodeBranch || opcode == opcodeReturn || opcode == opcodePredicatedBranch
}

// getBranchTarget returns the index to which the branch at index leads.
func (x *instruction) getBranchTarget(index int) int { return index + 1 + int(x.getImmediate()>>4) }

func (x *instruction) hasSecondSource() bool { return x[1]&0xE == 2 }

// getRegisterFile returns 1 if x operates on uniform registers, or else 0.
func (x *instruction) getRegisterFile() int { return arith.ToInt(x[0]&0xC0 == 0x80 && x[1]&1 == 0) }

// getShape packs the fields that register allocation and scheduling leave unchanged.
func (x *instruction) getShape() int {
	shape := x.getOpcode() | int(x[9])<<12 | int(x[11]&0xF8)<<20
	if x.isBranch() {
		return shape
	}
	return shape | int(uint32(x.getImmediate())>>(8*arith.ToInt(x.hasSecondSource())))<<28
}

func (x *instruction) hasSplitOffset(architecture int) bool {
	return architecture >= firstSplitBranchArchitecture && x.isBranch() && x.getOpcode() != opcodeBarrierSetup
}

// narrowFields maps all 64 bits of an instruction of sm_50 to sm_62 to the bit offsets of an instruction.
var narrowFields = [...]struct{ shift, width, target uint }{{56, 8, 0}, {52, 4, 8}, {16, 4, 12}, {0, 16, 16}, {20, 19, 32}, {39, 8, 64}, {47, 5, 72}}

const (
	// A control word has controlWidth bits for each instruction, and one more for the last.
	controlWidth = 21
	controlShift = 41
)

// unpackInstructions overwrites buffer with the instructions of the whole bundles of code.
func unpackInstructions(buffer []instruction, code []byte, architecture int) []instruction {
	buffer, code = buffer[:0], code[:len(code)-len(code)%bundleSize]
	for ; architecture < firstWideArchitecture && len(code) > 0; code = code[bundleSize:] {
		for slot := range uint(3) {
			word := littleEndian.Uint64(code[8+8*slot:])
			halves := [2]uint64{1: littleEndian.Uint64(code) >> (controlWidth * slot) & (1<<(controlWidth+slot/2) - 1) << controlShift}
			for _, field := range narrowFields {
				halves[field.target/64] |= word >> field.shift & (1<<field.width - 1) << (field.target % 64)
			}
			var x instruction
			littleEndian.PutUint64(x[:], halves[0])
			littleEndian.PutUint64(x[8:], halves[1])
			buffer = append(buffer, x)
		}
	}

	for ; len(code) > 0; code = code[instructionSize:] {
		buffer = append(buffer, instruction(code))
		if x := &buffer[len(buffer)-1]; x.hasSplitOffset(architecture) {
			immediate := uint32(x.getImmediate())
			x.setImmediate(int32(immediate>>2<<10 | uint32(x[2])<<2 | immediate&3))
			x[2] = byte(immediate >> 24)
		}
	}
	return buffer
}

// packInstructions is the inverse of unpackInstructions.
func packInstructions(code []byte, instructions []instruction, architecture int) {
	for index, x := range instructions {
		if architecture < firstWideArchitecture {
			packNarrowInstruction(code[index/3*bundleSize:], index%3, &x)
			continue
		}
		if x.hasSplitOffset(architecture) {
			immediate := uint32(x.getImmediate())
			x.setImmediate(int32(uint32(x[2])<<24 | immediate>>10<<2 | immediate&3))
			x[2] = byte(immediate >> 2)
		}
		*(*instruction)(code[index*instructionSize:]) = x
	}
}

func packNarrowInstruction(bundle []byte, slot int, x *instruction) {
	var halves [2]uint64
	var word, control uint64
	if halves[0], halves[1] = x.getHalves(); slot > 0 {
		control = littleEndian.Uint64(bundle)
	}
	for _, field := range narrowFields {
		word |= halves[field.target/64] >> (field.target % 64) & (1<<field.width - 1) << field.shift
	}
	littleEndian.PutUint64(bundle[8+8*slot:], word)
	littleEndian.PutUint64(bundle, control|halves[1]>>controlShift<<(slot*controlWidth))
}
