package executable

import (
	"encoding/binary"
)

// Normalize returns data, which l describes, in a form that compares equal wherever its code is loaded:
// references, pointers and derived tables are constant, and ascending columns of tables hold
// differences. It does not modify data. Only encoders use it.
func (l *Layout) Normalize(data []byte) []byte {
	if l.CodeStart == l.CodeEnd {
		return data
	}
	result := make([]byte, len(data))
	l.NormalizeInto(result, data, ParseStructure(data, MaxLabelBytes))
	return result
}

// NormalizeInto is Normalize for a caller that provides the result, of the size of data, and the structure of data.
func (l *Layout) NormalizeInto(result, data []byte, structure Structure) {
	if copy(result, data); l.CodeStart == l.CodeEnd {
		return
	}
	normalizeDebugInfo(result, data, structure)
	regions := structure.Regions
	for index, region := range regions {
		if region.ascendingLabels != 0 {
			region.subtractPreviousRows(result[region.Start:regions[index+1].Start])
		} else if region.IsAligned && l.AbsoluteSize != 0 {
			l.maskPointers(result[:regions[index+1].Start], int(region.Start))
		}
	}
	for _, table := range l.Derivations {
		clear(result[table.Start:][:table.Size])
	}
	var instruction Instruction
	for offset := int(l.CodeStart); offset < int(l.CodeEnd); offset += int(instruction.Length) {
		offset = l.SkipPlainInstructions(data, offset, int(l.CodeEnd)-1)
		if l.Decode(&instruction, data, offset, 0); instruction.Kind != KindNone {
			instruction.SetField(0)
			copy(result[offset:], instruction.Bytes[:instruction.Length])
		}
	}
}

// maskPointers replaces the aligned 64-bit addresses outside the code, from start on, with one value.
func (l *Layout) maskPointers(content []byte, start int) {
	if start >= int(l.CodeStart) && start < int(l.CodeEnd) {
		return
	}
	for offset := (start + 7) &^ 7; offset+8 <= len(content); offset += 8 {
		if binary.LittleEndian.Uint64(content[offset:])-uint64(l.AbsoluteStart) < uint64(l.AbsoluteSize) {
			binary.LittleEndian.PutUint64(content[offset:], 0xA5A6A7)
		}
	}
}

func (r *Region) subtractPreviousRows(content []byte) {
	var previous [32]uint32
	for rowStart := 0; rowStart < len(content); rowStart += len(r.Labels) {
		for index, label := range r.Labels {
			if offset := rowStart + index; r.ascendingLabels>>label&1 != 0 && offset+4 <= len(content) {
				value := binary.LittleEndian.Uint32(content[offset:])
				binary.LittleEndian.PutUint32(content[offset:], value-previous[label])
				previous[label] = value
			}
		}
	}
}
