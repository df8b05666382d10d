package bytecode

import (
	"bytes"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/wire"
)

// position is a line, counted from the first of the code object, and a column, which is -1 if it is unknown.
type position struct{ line, column int32 }

// location is the source range of an instruction.
type location struct{ start, end position }

// noLocation is that of an instruction without source.
var noLocation = location{position{-1 << 30, -1}, position{-1 << 30, -1}}

type instruction struct {
	opcode byte
	// argument includes the prefixes that extend it.
	argument uint32
	location
}

func (i *instruction) countPrefixes() int { return max(bits.Len32(i.argument)-1, 0) / 8 }

// countUnits returns the code units, of 2 bytes, of current with its prefixes and caches.
func (s *instructionSet) countUnits(current instruction) int {
	return current.countPrefixes() + 1 + int(s.opcodes[current.opcode].cacheCount)
}

// The forms of an entry of a location table, as in CPython's InternalDocs. Those below formOneLine are short.
const (
	formOneLine   = 10
	formNoColumns = 13
	formLong      = 14
	formNone      = 15
	maxEntryUnits = 8
)

// locationTable reads or writes the entries of a location table.
type locationTable struct {
	input  *wire.Reader
	output []byte
	line   int32
}

func (t *locationTable) readByte() int32 { return int32(readInteger(t.input, 1)) }

func (t *locationTable) readNumber() (number int32) {
	for shift, digit := 0, int32(1<<6); digit&(1<<6) != 0 && shift < 30; shift += 6 {
		digit = t.readByte()
		number |= digit & 63 << shift
	}
	return number
}

func (t *locationTable) readSignedNumber() int32 {
	number := t.readNumber()
	return number >> 1 * (1 - 2*(number&1))
}

func (t *locationTable) readEntry() (_ location, unitCount int) {
	first := t.readByte()
	form, unitCount := first>>3&15, int(first&7)+1
	switch {
	case form < formOneLine:
		second := t.readByte()
		column := 8*form + second>>4&7
		return location{position{t.line, column}, position{t.line, column + second&15}}, unitCount
	case form < formNoColumns:
		t.line += form - formOneLine
		return location{position{t.line, t.readByte()}, position{t.line, t.readByte()}}, unitCount
	case form == formNone:
		return noLocation, unitCount
	}
	if t.line += t.readSignedNumber(); form == formNoColumns {
		return location{position{t.line, -1}, position{t.line, -1}}, unitCount
	}
	endLine := t.line + t.readNumber()
	return location{position{t.line, t.readNumber() - 1}, position{endLine, t.readNumber() - 1}}, unitCount
}

func (t *locationTable) writeNumbers(numbers ...int32) {
	for _, number := range numbers {
		remaining := uint32(number)
		for ; remaining >= 1<<6; remaining >>= 6 {
			t.output = append(t.output, byte(1<<6|remaining&63))
		}
		t.output = append(t.output, byte(remaining))
	}
}

// writeEntry selects the form as CPython does.
func (t *locationTable) writeEntry(l location, unitCount int) {
	writeForm := func(form int32) { t.output = append(t.output, byte(0x80|int(form)<<3|(unitCount-1))) }
	if l == noLocation {
		writeForm(formNone)
		return
	}
	step, width := l.start.line-t.line, l.end.column-l.start.column
	signedStep, isOneLine, hasColumns := max(2*step, -2*step-1)+step>>31&2, l.end.line == l.start.line, min(l.start.column, l.end.column) >= 0
	switch t.line = l.start.line; {
	case isOneLine && !hasColumns:
		writeForm(formNoColumns)
		t.writeNumbers(signedStep)
	case isOneLine && step == 0 && l.start.column < 8*formOneLine && width >= 0 && width < 16:
		writeForm(l.start.column / 8)
		t.output = append(t.output, byte(l.start.column%8<<4|width))
	case isOneLine && step >= 0 && step < formNoColumns-formOneLine && max(l.start.column, l.end.column) < 128:
		writeForm(formOneLine + step)
		t.output = append(t.output, byte(l.start.column), byte(l.end.column))
	default:
		writeForm(formLong)
		t.writeNumbers(signedStep, l.end.line-l.start.line, l.start.column+1, l.end.column+1)
	}
}

// assembleCode returns the content of the field fieldInstructions, without its length.
func (s *instructionSet) assembleCode(instructions []instruction) (code []byte) {
	for _, current := range instructions {
		for prefix := current.countPrefixes(); prefix > 0; prefix-- {
			code = append(code, s.extendedArgument, byte(current.argument>>(8*prefix)))
		}
		code = append(append(code, current.opcode, byte(current.argument)), make([]byte, 2*s.opcodes[current.opcode].cacheCount)...)
	}
	return code
}

// assembleLocations returns the content of the field fieldLocations, without its length. From 3.12 on, instructions share entries.
func (s *instructionSet) assembleLocations(instructions []instruction) []byte {
	var table locationTable
	unitCount, sharesEntries := 0, s != instructionSets[magicOf311]
	for index, current := range instructions {
		if unitCount += s.countUnits(current); sharesEntries && index+1 < len(instructions) && instructions[index+1].location == current.location {
			continue
		}
		for ; unitCount > 0; unitCount -= min(unitCount, maxEntryUnits) {
			table.writeEntry(current.location, min(unitCount, maxEntryUnits))
		}
	}
	return table.output
}

// disassemble returns nil unless assembling the result yields code and locations.
func (s *instructionSet) disassemble(code, locations []byte) (instructions []instruction) {
	table := locationTable{input: wire.NewReader(locations)}
	var current instruction
	for offset, entryEnd := 0, 0; offset+1 < len(code) && len(instructions) < maxInstructionCount; offset += 2 {
		if current.opcode, current.argument = code[offset], current.argument<<8|uint32(code[offset+1]); current.opcode == s.extendedArgument {
			continue
		}
		for unitCount := 0; entryEnd <= offset; entryEnd += 2 * unitCount {
			current.location, unitCount = table.readEntry()
		}
		if current.opcode < s.firstWithArgument && current.argument != 0 {
			return nil
		}
		instructions, current.argument, offset = append(instructions, current), 0, offset+2*int(s.opcodes[current.opcode].cacheCount)
	}
	if !bytes.Equal(s.assembleCode(instructions), code) || !bytes.Equal(s.assembleLocations(instructions), locations) {
		return nil
	}
	return instructions
}
