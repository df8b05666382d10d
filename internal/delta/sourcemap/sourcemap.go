// Package sourcemap converts a source map (ECMA-426) to a form that changes little between builds, and back.
//
// The mappings of a source map mix three sequences: generated columns, original positions and indexes of names. One more name
// renumbers all later ones, and one more segment changes its neighbor's column. The expanded form separates the sequences, has one
// byte for each generated column, and identifies names by hashes. It is part of the record format of package container.
package sourcemap

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// minMappingsSize is the size below which expansion costs more than it saves.
	minMappingsSize = 4 << 10
	// These limits keep the memory of both directions, without their arguments and results, below about 20 MiB.
	maxMappingsSize = 8 << 20
	maxNameCount    = 1 << 18

	// A byte of the columns is columnEmpty, a separator of the mappings, or columnSegment with the following flags.
	columnEmpty   = ' '
	columnSegment = 0x80
	// flagMoved means that the positions have the segment's three original fields. Without it, they are 0.
	flagMoved = 0x01
	// flagNamed means that the segment has a name. It is that of the last such segment unless flagRenamed is set too.
	flagNamed   = 0x02
	flagRenamed = 0x04
	// flagUnmapped means that the segment has only a generated column.
	flagUnmapped = 0x08
	// flagSameColumn and flagDistant mean that the column advances by 0, or by the next of the positions.
	flagSameColumn = 0x10
	flagDistant    = 0x20
	maxColumnGap   = 64

	// A name is nameUnused, which is the one after the highest index so far, or an ID of 3 bytes whose first is not 0.
	nameUnused = 0
	nameIDSize = 3
)

// ErrInvalid is wrapped by the errors for input that is not a source map, or not an expanded one.
var ErrInvalid = errors.New("invalid source map")

// findValue returns the offset after opening, the first byte of the value of key, or -1. The quotes of a key within a string
// would be escaped.
func findValue(document []byte, key string, opening byte) int {
	for offset := 0; ; {
		index := bytes.Index(document[offset:], []byte(`"`+key+`":`))
		if index < 0 {
			return -1
		}
		offset += index + len(key) + 3
		if value := bytes.TrimLeft(document[offset:], " "); len(value) > 0 && value[0] == opening {
			return len(document) - len(value) + 1
		}
	}
}

// IsWorthExpanding reports whether document seems to be a source map of a suitable size.
func IsWorthExpanding(document []byte) bool {
	start, end := findMappings(document)
	return start < end
}

// findMappings returns the range of the mappings in document, which is empty unless it is a source map that is worth expanding.
func findMappings(document []byte) (start, end int) {
	if !bytes.HasPrefix(document, []byte("{")) {
		return 0, 0
	}
	if start = findValue(document, "mappings", '"'); start < 0 {
		return 0, 0
	}
	if size := bytes.IndexByte(document[start:], '"'); size >= minMappingsSize && size <= maxMappingsSize {
		return start, start + size
	}
	return 0, 0
}

// nameTable gives distinct IDs to the names of a document.
type nameTable struct {
	ids     []uint32
	indexes map[uint32]int32
}

// newNameTable reads the strings of the array "names". It accepts any document, because both directions have the same one.
func newNameTable(document []byte) nameTable {
	const maxAttemptCount = 16
	table, start := nameTable{indexes: map[uint32]int32{}}, findValue(document, "names", '[')
	if start < 0 {
		return table
	}
	for remaining := document[start:]; len(table.ids) < maxNameCount; {
		if remaining = bytes.TrimLeft(remaining, ", \t\r\n"); len(remaining) == 0 || remaining[0] != '"' {
			break
		}
		end := 1
		for ; end < len(remaining) && remaining[end] != '"'; end++ {
			if remaining[end] == '\\' {
				end++
			}
		}
		name := remaining[:min(end+1, len(remaining))]
		remaining = remaining[len(name):]

		// The ID stays 0 for a name that is repeated too often.
		var id uint32
		for attempt, hash := 0, crc32.ChecksumIEEE(name); attempt < maxAttemptCount && id == 0; attempt, hash = attempt+1, hash*0x9E3779B1+1 {
			if _, isTaken := table.indexes[hash>>8|1<<23]; !isTaken {
				id = hash>>8 | 1<<23
				table.indexes[id] = int32(len(table.ids))
			}
		}
		table.ids = append(table.ids, id)
	}
	return table
}

// sequences is the state of both directions.
type sequences struct {
	columns, positions, names []byte
	table                     nameTable
	// nameIndex is that of the latest name. unusedIndex is above all so far.
	nameIndex, unusedIndex int
}

func (s *sequences) selectName(index int) {
	s.nameIndex, s.unusedIndex = index, max(s.unusedIndex, index+1)
}

// The expanded form starts with the sizes of the document before and after the mappings, of the columns, the positions and the names.
type partSizes [5]uint32

// Expand fills the capacity of buffer, or a new slice, with the expanded form of document, which has at most maxSize bytes. Restore
// inverts it if the numbers of the mappings have their shortest form.
func Expand(buffer, document []byte, maxSize int) ([]byte, error) {
	start, end := findMappings(document)
	if start == end {
		return nil, fmt.Errorf("%w: no mappings", ErrInvalid)
	}
	headerSize := binary.Size(partSizes{})
	expanded := append(append(append(buffer[:0], make([]byte, headerSize)...), document[:start]...), document[end:]...)
	s := sequences{table: newNameTable(expanded[headerSize:]), columns: expanded}
	for line := range bytes.SplitSeq(document[start:end], []byte(";")) {
		for segment := range bytes.SplitSeq(line, []byte(",")) {
			if len(line) > 0 && (!s.addSegment(segment) || len(s.columns) > maxSize) {
				return nil, fmt.Errorf("%w: segment %.40q is malformed or exceeds the limit of %d bytes", ErrInvalid, segment, maxSize)
			}
		}
		s.columns = append(s.columns, ';')
	}

	sizes := partSizes{uint32(start), uint32(len(document) - end), uint32(len(s.columns) - len(expanded)), uint32(len(s.positions)), uint32(len(s.names))}
	if expanded = append(append(s.columns, s.positions...), s.names...); len(expanded) > maxSize {
		return nil, fmt.Errorf("%w: expanded size %d exceeds the limit of %d bytes", ErrInvalid, len(expanded), maxSize)
	}
	_, err := binary.Encode(expanded, binary.LittleEndian, sizes)
	return expanded, err
}

func (s *sequences) addSegment(segment []byte) (isValid bool) {
	var fields [5]int
	count := 0
	for isValid = true; isValid && count < len(fields) && len(segment) > 0; count++ {
		fields[count], segment, isValid = cutNumber(segment)
	}
	if !isValid || len(segment) > 0 || (count != 1 && count < 4) {
		return false
	}

	flags := byte(columnSegment)
	switch gap := fields[0]; {
	case gap == 0:
		flags |= flagSameColumn
	case gap < 0 || gap > maxColumnGap:
		flags, s.positions = flags|flagDistant, appendNumber(s.positions, gap)
	default:
		for range gap - 1 {
			s.columns = append(s.columns, columnEmpty)
		}
	}
	if [3]int(fields[1:4]) != [3]int{} {
		flags, s.positions = flags|flagMoved, appendNumber(appendNumber(appendNumber(s.positions, fields[1]), fields[2]), fields[3])
	}
	switch {
	case count == 1:
		flags |= flagUnmapped
	case count == len(fields) && fields[4] == 0:
		flags |= flagNamed
		s.selectName(s.nameIndex)
	case count == len(fields):
		flags, isValid = flags|flagNamed|flagRenamed, s.addName(s.nameIndex+fields[4])
	}
	s.columns = append(s.columns, flags)
	return isValid
}

func (s *sequences) addName(index int) (isValid bool) {
	switch {
	case index == s.unusedIndex:
		s.names = append(s.names, nameUnused)
	case index < 0 || index >= len(s.table.ids) || s.table.ids[index] == 0:
		return false
	default:
		s.names = append(s.names, byte(s.table.ids[index]>>16))
		s.names = binary.BigEndian.AppendUint16(s.names, uint16(s.table.ids[index]))
	}
	s.selectName(index)
	return true
}

// Restore appends the document to output, up to maxSize bytes in all. It accepts any input.
func Restore(output, expanded []byte, maxSize int) ([]byte, error) {
	reader := wire.NewReader(expanded)
	var header partSizes
	_, _ = binary.Decode(reader.ReadRaw(binary.Size(header)), binary.LittleEndian, &header) // reader has the error too.
	var sizes [len(header)]int
	for index, size := range header {
		sizes[index] = int(size)
	}
	remainder := reader.ReadRaw(sizes[0] + sizes[1])
	s := sequences{columns: reader.ReadRaw(sizes[2]), positions: reader.ReadRaw(sizes[3]), names: reader.ReadRaw(sizes[4]), table: newNameTable(remainder)}
	if reader.Err() != nil || len(s.columns) == 0 {
		return nil, fmt.Errorf("%w: sizes %d do not fit an expanded form of %d bytes", ErrInvalid, sizes, len(expanded))
	}

	output = append(output, remainder[:sizes[0]]...)
	gap, isLineStart := 1, true
	for index, column := range s.columns[:len(s.columns)-1] {
		isValid := true
		switch {
		case column == columnEmpty:
			gap++
		case column < columnSegment:
			output, isLineStart = append(output, column), true
		case isLineStart:
			output, isValid = s.appendSegment(output, column, gap)
			gap, isLineStart = 1, false
		default:
			output, isValid = s.appendSegment(append(output, ','), column, gap)
			gap = 1
		}
		if !isValid || len(output)+sizes[1] > maxSize {
			return nil, fmt.Errorf("%w: column %d is malformed or exceeds the limit of %d bytes", ErrInvalid, index, maxSize)
		}
	}
	return append(output, remainder[sizes[0]:]...), nil
}

func (s *sequences) appendSegment(output []byte, flags byte, gap int) (_ []byte, isValid bool) {
	if isValid = true; flags&flagSameColumn != 0 {
		gap = 0
	} else if flags&flagDistant != 0 {
		gap, s.positions, isValid = cutNumber(s.positions)
	}
	if output = appendNumber(output, gap); flags&flagUnmapped != 0 {
		return output, isValid
	}

	for range 3 {
		var field int
		if isValid && flags&flagMoved != 0 {
			field, s.positions, isValid = cutNumber(s.positions)
		}
		output = appendNumber(output, field)
	}
	if flags&flagNamed == 0 || !isValid {
		return output, isValid
	}
	index := s.nameIndex
	if flags&flagRenamed != 0 {
		index, isValid = s.cutName()
	}
	output = appendNumber(output, index-s.nameIndex)
	s.selectName(index)
	return output, isValid
}

func (s *sequences) cutName() (index int, isValid bool) {
	if len(s.names) > 0 && s.names[0] == nameUnused {
		s.names = s.names[1:]
		return s.unusedIndex, true
	} else if len(s.names) < nameIDSize {
		return 0, false
	}
	found, isValid := s.table.indexes[uint32(s.names[0])<<16|uint32(binary.BigEndian.Uint16(s.names[1:]))]
	s.names = s.names[nameIDSize:]
	return int(found), isValid
}
