package gpu

// The attributes of .nv.info sections, as nvdisasm prints them.
const (
	attributeHeaderSize = 4
	// attributeFormatSized marks an attribute whose header holds the size of its values.
	attributeFormatSized = 4
	// attributeBranchTargets has records of an offset, flags, a count and that many targets.
	attributeBranchTargets = 0x34
	branchRecordSize       = 12
)

// offsetLists holds the layout of each attribute that lists instruction offsets.
var offsetLists = [256]struct{ stride, offset uint8 }{
	0x1c: {4, 0}, 0x1d: {4, 0}, 0x28: {4, 0}, 0x31: {4, 0}, 0x39: {16, 0}, 0x44: {8, 0}, 0x46: {4, 0}, 0x55: {8, 4},
}

// tableTransform replaces ascending columns of tables by differences, so that an insertion changes one row.
// It is invertible for any content.
type tableTransform struct{ isInverse bool }

func (t tableTransform) transformPieces(plain []byte, pieces []piece) {
	for _, p := range pieces {
		switch data := plain[p.start:p.end]; p.class {
		case classSectionHeaders, classSymbols, classRelocations:
			t.transformRecords(data, p.class)
		case classInfo:
			t.transformAttributes(data)
		}
	}
}

// transformField subtracts or adds origin, and returns the original value.
func (t tableTransform) transformField(field []byte, origin uint32) uint32 {
	value := littleEndian.Uint32(field)
	if t.isInverse {
		littleEndian.PutUint32(field, value+origin)
		return value + origin
	}
	littleEndian.PutUint32(field, value-origin)
	return value
}

func (t tableTransform) transformRecords(data []byte, class pieceClass) {
	const addendField = 16
	var first, second uint32
	for size := class.getRecordSize(); len(data) >= size; data = data[size:] {
		first = t.transformField(data, first)
		switch class {
		case classSectionHeaders:
			second = t.transformField(data[sectionOffsetField:], second) + littleEndian.Uint32(data[sectionSizeField:])
		case classRelocations:
			second = t.transformField(data[addendField:], second)
		}
	}
}

func (t tableTransform) transformAttributes(data []byte) {
	for len(data) >= attributeHeaderSize {
		header, size := data[:attributeHeaderSize], 0
		if data = data[attributeHeaderSize:]; header[0] == attributeFormatSized {
			size = min(int(littleEndian.Uint16(header[2:])), len(data))
		}

		values, previous, layout := data[:size], uint32(0), offsetLists[header[1]]
		for ; layout.stride > 0 && len(values) >= int(layout.stride); values = values[layout.stride:] {
			previous = t.transformField(values[layout.offset:], previous)
		}
		for header[1] == attributeBranchTargets && len(values) >= branchRecordSize {
			previous = t.transformField(values, previous)
			count := littleEndian.Uint32(values[8:])
			for values = values[branchRecordSize:]; count > 0 && len(values) >= 4; count, values = count-1, values[4:] {
				t.transformField(values, previous)
			}
		}
		data = data[size:]
	}
}
