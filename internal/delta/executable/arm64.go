package executable

import "encoding/binary"

// Limits, in bytes, on the distance between an ADRP and an instruction that uses its result.
const (
	scratchRegisterRange = 96
	savedRegisterRange   = 768
)

func decodeARM64(i *Instruction, word uint32, data []byte, offset int, address uint32) {
	*i = Instruction{Length: 4, Opcode: uint16(word >> 24)}
	binary.LittleEndian.PutUint64(i.Bytes[:], uint64(word))
	switch {
	case word&0x7C000000 == 0x14000000:
		i.Kind, i.FieldWidth, i.Scale, i.Opcode = KindJump+Kind(word>>31), 26, 2, i.Opcode&0xFC
	case word&0xFF000000 == 0x54000000, word&0x7E000000 == 0x34000000, word&0x3B000000 == 0x18000000:
		i.Kind, i.FieldWidth, i.Scale, i.fieldShift = KindBranch, 19, 2, 5
	case word&0x7E000000 == 0x36000000:
		i.Kind, i.FieldWidth, i.Scale, i.fieldShift = KindShortJump, 14, 2, 5
	case isADRP(word):
		i.Kind, i.FieldWidth, i.Scale, i.Opcode = KindPage, 21, 12, 0x90
		i.Target = decodePage(word, address) | findPageOffset(data, offset, word&31)
		return
	default:
		if scale, found := decodeOffsetScale(word); found {
			if page, found := findPage(data, offset, address, word>>5&31); found {
				i.Kind, i.FieldWidth, i.Scale, i.fieldShift = KindPageOffset, 12-scale, scale, 10
				i.Target = page | i.Field()<<scale
			}
		}
		return
	}
	i.Target = address + uint32(i.SignExtend(word>>i.fieldShift))<<2
}

func isADRP(word uint32) bool { return word&0x9F000000 == 0x90000000 }

func decodePage(word, address uint32) uint32 {
	return address&^0xFFF + (word>>3&0x1FFFFC|word>>29&3)<<12
}

// decodeOffsetScale recognizes ADD (immediate) and the loads and stores with an unsigned offset.
func decodeOffsetScale(word uint32) (scale uint8, found bool) {
	switch {
	case word&0x3F800000 == 0x3D800000:
		return 4, true
	case word&0x3B000000 == 0x39000000:
		return uint8(word >> 30), true
	default:
		return 0, word&0xFFC00000 == 0x91000000
	}
}

func selectSearchRange(register uint32) int {
	switch {
	case register == 31:
		return 0
	case register >= 19 && register <= 28:
		return savedRegisterRange
	default:
		return scratchRegisterRange
	}
}

// findPage searches backward from offset for the ADRP that set register.
func findPage(data []byte, offset int, address, register uint32) (page uint32, found bool) {
	for distance, limit := 4, min(offset, selectSearchRange(register)); distance <= limit; distance += 4 {
		word := binary.LittleEndian.Uint32(data[offset-distance:])
		if word&31 != register {
			continue
		}
		if isADRP(word) {
			return decodePage(word, address-uint32(distance)), true
		}
		isArithmetic, isLoad := word&0x1C000000 == 0x10000000 || word&0x0E000000 == 0x0A000000, word&0x0E400000 == 0x08400000
		if isArithmetic || isLoad {
			break
		}
	}
	return 0, false
}

// findPageOffset searches forward from offset for the first offset that is added to register.
func findPageOffset(data []byte, offset int, register uint32) uint32 {
	for next, last := offset+4, min(len(data)-4, offset+selectSearchRange(register)); next <= last; next += 4 {
		if word := binary.LittleEndian.Uint32(data[next:]); word>>5&31 == register {
			if scale, found := decodeOffsetScale(word); found {
				return word >> 10 << scale & 0xFFF
			}
		}
	}
	return 0
}
