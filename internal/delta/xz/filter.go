package xz

import "encoding/binary"

// direction is the factor with which a branch filter adds the position of an instruction to its target.
type direction int32

const (
	toAbsolute direction = 1
	toRelative direction = -1
)

// branchFilters maps the IDs of the BCJ filters for x86, ARM and ARM64 to their conversions, which work in place.
var branchFilters = map[byte]func([]byte, direction){0x04: convertX86Branches, 0x07: convertARMBranches, 0x0a: convertARM64Branches}

func (d direction) addPosition(target uint32, position int) uint32 {
	return target + uint32(int32(d)*int32(position))
}

func isSignByte(value byte) bool { return value == 0 || value == 0xff }

// convertX86Branches converts the 32-bit displacements, within 16 MiB, of CALL and JMP.
func convertX86Branches(data []byte, conversion direction) {
	const instructionSize = 5
	// skipped has the positions of the last two opcode bytes that were not converted, latest first.
	skipped, hadSignByte := [2]int{-instructionSize, -instructionSize}, false
	for position := 0; position+instructionSize <= len(data); position++ {
		if data[position]&0xfe != 0xe8 {
			continue
		}
		// The displacement of a skipped opcode within 3 bytes ends inside this one.
		gap, hasSignByte := position-skipped[0], isSignByte(data[position+4])
		isOverlapped := gap <= 3
		if !hasSignByte || position-skipped[1] <= 3 || (isOverlapped && hadSignByte) {
			skipped, hadSignByte = [2]int{position, skipped[0]}, hasSignByte
			continue
		}

		target := conversion.addPosition(binary.LittleEndian.Uint32(data[position+1:]), position+instructionSize)
		// The inverse conversion must skip the earlier opcode too, so its last byte must not become a sign byte.
		if isOverlapped && isSignByte(byte(target>>(24-8*gap))) {
			target = conversion.addPosition(target^(1<<(32-8*gap)-1), position+instructionSize)
		}
		binary.LittleEndian.PutUint32(data[position+1:], uint32(int32(target<<7)>>7))
		position += instructionSize - 1
	}
}

// convertARMBranches converts BL.
func convertARMBranches(data []byte, conversion direction) {
	for position := 0; position+4 <= len(data); position += 4 {
		if word := binary.LittleEndian.Uint32(data[position:]); word>>24 == 0xeb {
			binary.LittleEndian.PutUint32(data[position:], 0xeb<<24|conversion.addPosition(word, position/4+2)&(1<<24-1))
		}
	}
}

// convertARM64Branches converts BL, and ADRP within 512 MiB.
func convertARM64Branches(data []byte, conversion direction) {
	for position := 0; position+4 <= len(data); position += 4 {
		word := binary.LittleEndian.Uint32(data[position:])
		if word>>26 == 0x25 {
			word = 0x25<<26 | conversion.addPosition(word, position/4)&(1<<26-1)
		} else if page := word>>29&3 | word>>3&0x1ffffc; word&0x9f000000 == 0x90000000 && (page+1<<17)&(7<<18) == 0 {
			page = uint32(int32(conversion.addPosition(page, position>>12)<<14) >> 14)
			word = word&0x9000001f | page&3<<29 | page&0x1ffffc<<3
		}
		binary.LittleEndian.PutUint32(data[position:], word)
	}
}
