package executable

import (
	"encoding/binary"
	"sync"
)

// constantFlag marks an entry of plainLengths whose instruction has a 32-bit constant, which may be an address.
const constantFlag = 0x80

// plainLengths has, for each x86-64 opcode and the byte after it, the length of the instruction without a REX prefix.
// It is 0 if the instruction has a reference, or if a REX prefix or a further byte affects its length.
var plainLengths = sync.OnceValue(func() *[1 << 16]uint8 {
	var lengths [1 << 16]uint8
	for index := range lengths {
		const wideREX, absoluteSIB = 0x48, 5
		var plain, variant Instruction
		opcode, next := byte(index), byte(index>>8)
		decodeAMD64(&plain, &[amd64WindowSize]byte{opcode, next})
		decodeAMD64(&variant, &[amd64WindowSize]byte{wideREX, opcode, next, absoluteSIB})
		if format := primaryFormats[opcode]; format == 'p' || format == 'x' || format == 'v' || plain.Kind != KindNone || variant.Length != plain.Length+1 {
			continue
		}
		if lengths[index] = plain.Length; plain.Length-plain.DisplacementOffset >= 4 {
			lengths[index] |= constantFlag
		}
	}
	return &lengths
})

// SkipPlainInstructions advances offset, to at most limit, past some instructions that have no reference.
// It is several times faster than Decode.
func (d *Disassembler) SkipPlainInstructions(data []byte, offset, limit int) int {
	if d.Architecture != ArchitectureAMD64 {
		return offset
	}
	lengths, mask := plainLengths(), uint8(constantFlag-1)
	if d.AbsoluteSize != 0 {
		mask |= constantFlag
	}
	for offset+4 <= len(data) {
		word := binary.LittleEndian.Uint32(data[offset : offset+4 : offset+4])
		prefixLength := (word&0xF0 ^ 0x40 - 1) >> 31
		length := int(int8(lengths[uint16(word>>(8*prefixLength&8))] & mask))
		next := offset + int(prefixLength) + length
		if length <= 0 || next > limit {
			break
		}
		offset = next
	}
	return offset
}
