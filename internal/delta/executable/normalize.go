package executable

import (
	"bytes"
	"encoding/binary"
)

// Normalize returns data, which l describes, in a form that compares equal wherever its code is loaded:
// references in instructions and derived tables are zero, and ascending columns of tables hold
// differences. It does not modify data. Only encoders use it.
func (l *Layout) Normalize(data []byte) []byte {
	if l.CodeStart == l.CodeEnd {
		return data
	}
	result := bytes.Clone(data)
	regions := ParseStructure(data).Regions
	for index, region := range regions {
		if region.ascendingLabels != 0 {
			region.subtractPreviousRows(result[region.Start:regions[index+1].Start])
		}
	}
	for _, table := range l.Derivations {
		clear(result[table.Start:][:table.Size])
	}
	var instruction Instruction
	for offset := int(l.CodeStart); offset < int(l.CodeEnd); offset += int(instruction.Length) {
		if l.Decode(&instruction, data, offset, 0); instruction.Kind != KindNone {
			instruction.SetField(0)
			copy(result[offset:], instruction.Bytes[:instruction.Length])
		}
	}
	return result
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
