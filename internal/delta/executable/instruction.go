package executable

import "encoding/binary"

// Architecture is an instruction set. Its values are part of the delta format.
type Architecture uint8

// Supported architectures.
const (
	ArchitectureNone Architecture = iota
	ArchitectureAMD64
	ArchitectureARM64
)

// Kind is the way in which an instruction refers to an address.
type Kind uint8

// Kinds of references.
const (
	KindNone      Kind = iota
	KindShortJump      // rel8; TBZ
	KindBranch         // Jcc rel32; B.cond, CBZ, LDR (literal)
	KindJump           // JMP rel32; B
	KindCall           // CALL rel32; BL
	KindData           // RIP-relative operand
	KindPage           // ADRP
	// The remaining kinds do not follow from the opcode alone.
	KindPageOffset // ADD, LDR or STR with the result of an ADRP
	KindAbsolute   // imm32 or disp32 within an executable with a fixed load address
)

// MaxInstructionLength is the x86-64 limit.
const MaxInstructionLength = 15

// Instruction is a decoded instruction. Any byte sequence decodes to one.
type Instruction struct {
	// Bytes is zero from Length on.
	Bytes [16]byte
	// Target is the address that the reference field denotes.
	Target uint32
	// Opcode identifies the operation without its operands.
	Opcode uint16
	Length uint8
	Kind   Kind
	// Offsets of the parts of an x86-64 instruction. An absent part has the offset of the next one.
	ModRMOffset, DisplacementOffset, ImmediateOffset uint8
	// The field is FieldWidth bits at bit fieldShift of the 32-bit word at byte FieldOffset,
	// and counts units of 1<<Scale bytes.
	FieldOffset, FieldWidth, Scale, fieldShift uint8
	// originOffset is the distance from the instruction to the origin of a relative field.
	originOffset uint8
}

// FieldMask returns the largest field value.
func (i *Instruction) FieldMask() uint32 { return uint32(uint64(1)<<(i.FieldWidth&63) - 1) }

// Field returns the reference field.
func (i *Instruction) Field() uint32 {
	word := binary.LittleEndian.Uint32(i.Bytes[i.FieldOffset:])
	if i.Kind == KindPage {
		return word>>3&0x1FFFFC | word>>29&3
	}
	return word >> i.fieldShift & i.FieldMask()
}

// SetField replaces the reference field. It leaves Target unchanged.
func (i *Instruction) SetField(field uint32) {
	mask, bits := i.FieldMask()<<i.fieldShift, field<<i.fieldShift
	if i.Kind == KindPage {
		mask, bits = 0x60FFFFE0, field&0x1FFFFC<<3|field&3<<29
	}
	word := i.Bytes[i.FieldOffset:]
	binary.LittleEndian.PutUint32(word, binary.LittleEndian.Uint32(word)&^mask|bits&mask)
}

// SignExtend interprets the low FieldWidth bits of field as a signed number.
func (i *Instruction) SignExtend(field uint32) int32 {
	shift := (32 - i.FieldWidth) & 31
	return int32(field<<shift) >> shift
}

// EncodeTarget returns the field with which the instruction at address refers to target.
func (i *Instruction) EncodeTarget(target, address uint32) uint32 {
	switch i.Kind {
	case KindAbsolute, KindPageOffset:
	case KindPage:
		target -= address &^ 0xFFF
	default:
		target -= address + uint32(i.originOffset)
	}
	return uint32(int32(target)>>(i.Scale&31)) & i.FieldMask()
}

// DecodeTarget is the inverse of EncodeTarget. estimate supplies the bits that field does not determine.
func (i *Instruction) DecodeTarget(field, address, estimate uint32) uint32 {
	switch i.Kind {
	case KindAbsolute:
		return field
	case KindPageOffset:
		return estimate&^0xFFF | field<<i.Scale
	case KindPage:
		return address&^0xFFF + field<<12 | estimate&0xFFF
	default:
		return address + uint32(i.originOffset) + uint32(i.SignExtend(field))<<i.Scale
	}
}

// Hash returns a hash of the instruction without its reference field.
func (i *Instruction) Hash() uint32 {
	low, high := binary.LittleEndian.Uint64(i.Bytes[:]), binary.LittleEndian.Uint64(i.Bytes[8:])
	if i.Kind != KindNone {
		mask, shift := uint64(i.FieldMask()<<i.fieldShift), 8*i.FieldOffset
		if i.Kind == KindPage {
			mask = 0x60FFFFE0
		}
		low, high = low&^(mask<<shift), high&^(mask>>(64-shift)|mask<<(shift-64))
	}
	hash := (low + high*0xD6E8FEB86659FD93) * 0x9E3779B97F4A7C15
	return uint32(hash >> 32)
}

// Load replaces Bytes with the first Length bytes of data, padded with zeros.
func (i *Instruction) Load(data []byte) {
	if len(data) < len(i.Bytes) {
		var padded [16]byte
		copy(padded[:], data)
		data = padded[:]
	}
	bitCount := 8 * uint(i.Length)
	low, high := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])
	binary.LittleEndian.PutUint64(i.Bytes[:], low&(1<<bitCount-1))
	binary.LittleEndian.PutUint64(i.Bytes[8:], high&(1<<(max(bitCount, 64)-64)-1))
}

// Disassembler decodes the instructions of one file.
type Disassembler struct {
	Architecture Architecture
	// Constants within AbsoluteSize bytes from AbsoluteStart are addresses.
	AbsoluteStart, AbsoluteSize uint32
}

// Decode decodes the instruction at data[offset:], which is loaded at address. Bytes beyond data are zero.
func (d *Disassembler) Decode(instruction *Instruction, data []byte, offset int, address uint32) {
	window := data[offset:]
	if len(window) < amd64WindowSize {
		var padded [amd64WindowSize]byte
		copy(padded[:], window)
		window = padded[:]
	}
	if d.Architecture == ArchitectureARM64 {
		decodeARM64(instruction, binary.LittleEndian.Uint32(window), data, offset, address)
		return
	}
	decodeAMD64(instruction, (*[amd64WindowSize]byte)(window))
	instruction.Load(window)
	if instruction.Kind != KindNone {
		field := binary.LittleEndian.Uint32(window[instruction.FieldOffset:])
		instruction.Target = address + uint32(instruction.Length) + uint32(instruction.SignExtend(field))
	} else if d.AbsoluteSize != 0 && instruction.Length > 4 {
		d.findAbsoluteField(instruction, window)
	}
}
