package gpu

import (
	"bytes"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// A .nv.capmerc section has a header, a bitmap with one bit for each item, and a record for each item whose bit is
// zero. The items follow the kernel's instructions. NVIDIA does not document this; a section that differs is coded as bytes.
const (
	// The header ends with a word that has the item count in its low bits. A flag extends it by one word.
	minMercuryHeaderSize = 8
	maxMercuryHeaderSize = 12
	itemCountLimit       = 1 << 24
	maxRecordSize        = 32
	annotationSize       = 16
)

// recordKind is the first byte of a record.
type recordKind byte

const (
	// kindNone is an item without a record.
	kindNone recordKind = 0
	// kindAnnotation is a record that has no instruction.
	kindAnnotation recordKind = 0x31
)

// getSize returns 0 for kindNone and for unknown kinds.
func (k recordKind) getSize() int {
	if k&0x40 != 0 {
		return 4 >> (k >> 4 & 1)
	}
	return [4]int{1: 16, 2: maxRecordSize}[k&3]
}

// isGroup reports whether the item stands for several instructions, and has a second record, its member.
func (k recordKind) isGroup() bool { return k&0x7F == 0x51 }

// mercuryRecord locates a record in its section.
type mercuryRecord struct {
	kind     recordKind
	isMember bool
	offset   int32
}

// parseMercuryHeader requires maxMercuryHeaderSize bytes.
func parseMercuryHeader(section []byte) (size, itemCount int) {
	size = minMercuryHeaderSize + 4*int(section[minMercuryHeaderSize-1]>>7)
	return size, int(littleEndian.Uint32(section[size-4:]) % itemCountLimit)
}

func getBitmapSize(itemCount int) int { return (itemCount + 31) / 32 * 4 }

// visitRecords calls visit for each item and member, and reports whether the section consists of those and of zero padding.
func visitRecords(section []byte, visit func(mercuryRecord)) bool {
	if len(section) < maxMercuryHeaderSize {
		return false
	}
	headerSize, itemCount := parseMercuryHeader(section)
	offset := headerSize + getBitmapSize(itemCount)
	if offset > len(section) || (itemCount%32 != 0 && littleEndian.Uint32(section[offset-4:])>>(itemCount%32) != 0) {
		return false
	}

	for item, isMember := 0, false; item < itemCount || isMember; {
		r := mercuryRecord{isMember: isMember, offset: int32(offset)}
		if r.isMember || section[headerSize+item/8]>>(item%8)&1 == 0 {
			if offset < len(section) {
				r.kind = recordKind(section[offset])
			}
			if offset += r.kind.getSize(); r.kind.getSize() == 0 || offset > len(section) {
				return false
			}
		}
		item, isMember = item+arith.ToInt(!isMember), r.kind.isGroup()
		visit(r)
	}
	return len(bytes.TrimLeft(section[offset:], "\x00")) == 0
}

// extractAnnotations concatenates the records of kindAnnotation. It accepts any content.
func extractAnnotations(section []byte) (annotations []byte) {
	visitRecords(section, func(r mercuryRecord) {
		if r.kind == kindAnnotation {
			annotations = append(annotations, section[r.offset:][:annotationSize]...)
		}
	})
	return annotations
}

// Each byte of a record is assumed to come from one of operandCount sources. It keeps the operandKeptBits of that
// source from the previous record, and takes the others from the instruction.
const operandCount = 18

var operandKeptBits = [32]byte{0xFF, 0x3F, 0, 0x3F, 0, 0x3F, 0, 0x3F, 0, 0x07}

// extractOperands sets the bits that each source takes from x.
func extractOperands(x *instruction, operands *[32]byte) {
	const truePredicate, parameterOffset = 7, 0x380
	for index, field := range [...]int{destinationByte, firstSourceByte, secondSourceByte, thirdSourceByte} {
		littleEndian.PutUint16(operands[1+2*index:], uint16(int(x[field])|-arith.ToInt(x[field] == zeroRegister))<<6)
	}
	predicate := int(x[1] >> 4 & 7)
	operands[9] = byte(predicate|-arith.ToInt(predicate == truePredicate)) << 3
	operands[10], operands[11], operands[12], operands[13] = x[5], x[6], x[7], x[4]
	littleEndian.PutUint16(operands[14:], uint16(x.getImmediate()>>6-parameterOffset))
	littleEndian.PutUint16(operands[16:], uint16(x.getImmediate()>>5-parameterOffset))
}
