package executable

import (
	"bytes"
	"encoding/binary"
)

const (
	formImplicitConstant = 0x21
	attributeHighPC      = 0x12
	operationAddress     = 0x03

	// labelString marks an offset into .debug_str.
	labelString = labelColumn + 2
)

// dwarfLimits bound the memory of the parser. What exceeds them gets no labels.
type dwarfLimits struct{ maxUnits, maxAbbreviations, maxAttributes int }

var streamLimits, completeLimits = dwarfLimits{1 << 16, 1 << 11, 32}, dwarfLimits{1 << 20, 1 << 15, 64}

// formSizes has the size of each DWARF 5 form in the 32-bit format, or: u for LEB128, s for a string,
// A, B, D and U for a block with a 1-byte, 2-byte, 4-byte or LEB128 length, @ for 16 bytes, ? if unsupported.
const formSizes = "?8?BD248sUA11u4u" + "41248u?4U0uu44@4" + "80uu812341234"

type attribute struct{ name, form uint16 }

// cursor reads DWARF data. Reads beyond the end return zero.
type cursor struct {
	data   []byte
	offset uint64
}

func (c *cursor) getRemainingBytes() []byte { return c.data[min(c.offset, uint64(len(c.data))):] }

func (c *cursor) readFixed(size int) uint64 {
	c.offset += uint64(size)
	return readInteger(c.data, c.offset-uint64(size), size)
}

func (c *cursor) readLEB128() uint64 {
	value, size := binary.Uvarint(c.getRemainingBytes())
	c.offset += uint64(max(size, -size, 1))
	return value
}

// labelDebugInfo labels the attributes in .debug_info, for versions 2 to 5 with 64-bit addresses.
func (p *structureParser) labelDebugInfo(labels []Label, content []byte, start uint32) {
	abbreviations := p.findSection(".debug_abbrev")
	table, tableOffset := make([][]attribute, 0, p.limits.maxAbbreviations), ^uint64(0)
	budget := len(content) + len(abbreviations) // Units may share tables: this keeps the time linear.
	for offset := uint64(0); offset < uint64(len(content)) && len(p.Units) < p.limits.maxUnits && budget > 0; {
		p.Units = append(p.Units, start+uint32(offset))
		end := min(offset+4+readInteger(content, offset, 4), uint64(len(content)))
		tableField, entries := offset+6, cursor{content[:end], offset + 11}
		if version := readInteger(content, offset+4, 2); version >= 5 {
			tableField, entries.offset = offset+8, offset+12
		}
		setLabel(labels, offset, labelColumn)
		setLabel(labels, tableField, labelColumn+1)
		if next := readInteger(content, tableField, 4); next != tableOffset {
			input := cursor{abbreviations, next}
			table, tableOffset = input.readAbbreviations(table[:0], p.limits.maxAttributes), next
			budget -= int(input.offset - next)
		}
		entries.labelEntries(labels, table)
		offset = end
	}
}

// readAbbreviations reads a table whose codes count from 1. It fills at most the capacity of table.
func (c *cursor) readAbbreviations(table [][]attribute, maxAttributes int) [][]attribute {
	for len(table) < cap(table) && c.readLEB128() == uint64(len(table)+1) {
		c.readLEB128() // tag
		c.offset++     // children flag
		attributes := table[:len(table)+1][len(table)][:0]
		for len(attributes) < maxAttributes {
			name, form := c.readLEB128(), c.readLEB128()
			if form == formImplicitConstant {
				c.readLEB128()
			} else if form == 0 {
				break
			}
			attributes = append(attributes, attribute{uint16(name), uint16(form)})
		}
		table = append(table, attributes)
	}
	return table
}

func (c *cursor) labelEntries(labels []Label, table [][]attribute) {
	for c.offset < uint64(len(c.data)) {
		code := c.readLEB128()
		if code == 0 {
			continue
		}
		if code > uint64(len(table)) {
			return
		}
		for _, attribute := range table[code-1] {
			if !c.labelAttribute(labels, attribute) {
				return
			}
		}
	}
}

// labelAttribute advances past one value, and reports whether its form is supported.
func (c *cursor) labelAttribute(labels []Label, a attribute) bool {
	size := byte('4') // The GNU forms that refer to a supplementary file.
	if int(a.form) < len(formSizes) {
		size = formSizes[a.form]
	}
	switch size {
	case '?':
		return false
	case 'u':
		c.readLEB128()
	case 's':
		length := bytes.IndexByte(c.getRemainingBytes(), 0)
		c.offset += uint64(length + 1)
		return length >= 0
	case 'A', 'B', 'D':
		c.labelBlock(labels, c.readFixed(int(size-'A'+1)))
	case 'U':
		c.labelBlock(labels, c.readLEB128())
	case '4', '8':
		setLabel(labels, c.offset, a.selectLabel())
		fallthrough
	default:
		c.offset += uint64(size - '0')
	}
	return true
}

func (c *cursor) labelBlock(labels []Label, size uint64) {
	if size >= 9 && readInteger(c.data, c.offset, 1) == operationAddress {
		setLabel(labels, c.offset+1, LabelAddress)
	}
	c.offset += min(size, uint64(len(c.data)))
}

func (a attribute) selectLabel() Label {
	const formAddress, formStringOffset, formUnitOffset = 0x01, 0x0E, 0x13
	switch {
	case a.form == formAddress:
		return LabelAddress
	case a.form == formUnitOffset:
		return LabelUnitOffset
	case a.name == attributeHighPC:
		return LabelSize
	case a.form == formStringOffset:
		return labelString
	default:
		return labelColumn + 3 + Label((a.name+a.form*37)%241)
	}
}
