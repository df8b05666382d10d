package executable

import "encoding/binary"

const (
	amd64WindowSize = 16
	maxPrefixCount  = 4
)

// Operand formats by opcode, 16 to a line:
//
//	.  none           m  ModRM             p  prefix         j  rel8
//	b  imm8           B  ModRM, imm8       x  0F escape      J  rel32
//	w  imm16          Z  ModRM, imm16/32   v  VEX or EVEX    o  64-bit offset
//	z  imm16/32       t  ModRM, and an immediate for TEST    q  imm16/32/64
const (
	primaryFormats = "" +
		"mmmmbz..mmmmbz.x" + "mmmmbz..mmmmbz.." + "mmmmbzp.mmmmbzp." + "mmmmbzp.mmmmbzp." +
		"pppppppppppppppp" + "................" + "..vmppppzZbB...." + "jjjjjjjjjjjjjjjj" +
		"BZ.Bmmmmmmmmmmmm" + "................" + "oooo....bz......" + "bbbbbbbbqqqqqqqq" +
		"BBw.vvBZ..w..b.." + "mmmm....mmmmmmmm" + "jjjjbbbbJJ.j...." + "p.pp..tt......mm"
	escapedFormats = "" +
		"mmmm.........m.B" + "mmmmmmmmmmmmmmmm" + "mmmm....mmmmmmmm" + "................" +
		"mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "BBBBmmm.mmmmmmmm" +
		"JJJJJJJJJJJJJJJJ" + "mmmmmmmmmmmmmmmm" + "...mBm.....mBmmm" + "mmmmmmmmmmBmmmmm" +
		"mmBmBBBm........" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm"
)

// decodeAMD64 sets everything but Bytes and Target. Whether the instruction ends at an offset, and which
// part begins there, depends only on the bytes before it, so a prefix can be decoded as it grows.
func decodeAMD64(i *Instruction, window *[amd64WindowSize]byte) {
	offset, operandSize, isWide := uint8(0), uint8(4), false
	format := primaryFormats[window[0]]
	for ; format == 'p' && offset < maxPrefixCount; format = primaryFormats[window[offset]] {
		if isWide = window[offset]&0xF8 == 0x48; isWide {
			operandSize = 4
		} else if window[offset] == 0x66 {
			operandSize = 2
		}
		offset++
	}
	opcode := uint16(window[offset])
	if format == 'x' || (format == 'v' && offset < 2) {
		offset, opcode, format = decodeEscape(window, offset)
	}
	offset++
	*i = Instruction{Opcode: opcode, ModRMOffset: offset, DisplacementOffset: offset, ImmediateOffset: offset}
	var immediateSize uint8
	switch format {
	case 'm':
		decodeModRM(i, window)
	case 'B':
		decodeModRM(i, window)
		immediateSize = 1
	case 'Z':
		decodeModRM(i, window)
		immediateSize = operandSize
	case 't':
		decodeModRM(i, window)
		if window[offset]&0x30 == 0 {
			immediateSize = max(1, operandSize*uint8(opcode&1))
		}
	case 'b':
		immediateSize = 1
	case 'w':
		immediateSize = 2
	case 'z', 'q', 'o':
		if immediateSize = operandSize; format == 'o' || (format == 'q' && isWide) {
			immediateSize = 8
		}
	case 'j':
		i.Kind, i.FieldOffset, i.FieldWidth, immediateSize = KindShortJump, offset, 8, 1
	case 'J':
		i.Kind, i.FieldOffset, i.FieldWidth, immediateSize = KindBranch, offset, 32, 4
		if opcode <= 0xFF {
			i.Kind = KindCall - Kind(opcode&1)
		}
	}
	i.Length = i.ImmediateOffset + immediateSize
	i.originOffset = i.Length
}

// decodeEscape skips the escape bytes at offset, and returns the offset of the last opcode byte.
func decodeEscape(window *[amd64WindowSize]byte, offset uint8) (last uint8, opcode uint16, format byte) {
	table, second := uint8(1), window[offset+1]
	switch first := window[offset]; {
	case first == 0xC5:
		last = offset + 2
	case first == 0xC4:
		last, table = offset+3, second&3
	case first == 0x62:
		last, table = offset+4, second&3
	case second == 0x38 || second == 0x3A:
		last, table = offset+2, 2+second>>1&1
	default:
		last = offset + 1
	}
	format = [4]byte{'m', escapedFormats[window[last]], 'm', 'B'}[table]
	return last, uint16(table)<<8 | uint16(window[last]), format
}

func decodeModRM(i *Instruction, window *[amd64WindowSize]byte) {
	modRM, offset := window[i.ModRMOffset&15], i.ModRMOffset+1
	mode, register := modRM>>6, modRM&7
	size := [4]uint8{0, 1, 4, 0}[mode]
	if mode != 3 && register == 4 {
		if mode == 0 && window[offset&15]&7 == 5 {
			size = 4
		}
		offset++
	} else if modRM&0xC7 == 5 {
		i.Kind, i.FieldOffset, i.FieldWidth, size = KindData, offset, 32, 4
	}
	i.DisplacementOffset, i.ImmediateOffset = offset, offset+size
}

func (d *Disassembler) findAbsoluteField(i *Instruction, window []byte) {
	isAddress := func(start, end uint8) bool {
		return end-start == 4 && binary.LittleEndian.Uint32(window[start:])-d.AbsoluteStart < d.AbsoluteSize
	}
	offset := i.ImmediateOffset
	if !isAddress(offset, i.Length) {
		if offset = i.DisplacementOffset; !isAddress(offset, i.ImmediateOffset) {
			return
		}
	}
	i.Kind, i.FieldOffset, i.FieldWidth, i.Target = KindAbsolute, offset, 32, binary.LittleEndian.Uint32(window[offset:])
}
