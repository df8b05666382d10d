// Package executable locates the references in x86-64 and arm64 ELF files: in instructions, tables and
// debug information. It accepts any bytes, because its results only affect prediction. Encoder and decoder
// must obtain the same results, so its behavior is part of the delta format, and it does not use debug/elf.
package executable

import (
	"bytes"
	"cmp"
	"slices"
)

const (
	// MaxSegments limits the loadable segments that are read.
	MaxSegments = 8
	maxSections = 96

	sectionTypeNoBits     = 8
	sectionFlagAllocated  = 2
	sectionFlagExecutable = 4
)

// Segment is the part of a loadable segment that the file stores. Addresses are truncated to 32 bits.
type Segment struct{ Offset, Address, Size uint32 }

// Layout describes how a file is loaded. It is zero for a file that is not little-endian ELF64.
type Layout struct {
	Disassembler
	Segments []Segment
	// CodeStart and CodeEnd are the file offsets that enclose all instructions.
	CodeStart, CodeEnd uint32
	Derivations        [DerivationCount]Derivation
}

type section struct {
	name       string
	flags      uint64
	start, end uint32
}

// readInteger returns the little-endian integer of size bytes at offset, or 0 if it is out of range.
func readInteger(data []byte, offset uint64, size int) (value uint64) {
	if offset > uint64(len(data)) || uint64(size) > uint64(len(data))-offset {
		return 0
	}
	for index, part := range data[offset:][:size] {
		value |= uint64(part) << (8 * index)
	}
	return value
}

func isELF(data []byte) bool { return bytes.HasPrefix(data, []byte("\x7fELF\x02\x01")) }

// clipRange returns the part of a range that lies within data.
func clipRange(data []byte, offset, size uint64) (start, end uint32) {
	offset = min(offset, uint64(len(data)))
	return uint32(offset), uint32(offset + min(size, uint64(len(data))-offset))
}

// ParseLayout reads the ELF headers of data, which must be smaller than 4 GiB.
func ParseLayout(data []byte) (layout Layout) {
	if !isELF(data) {
		return layout
	}
	layout.parseSegments(data)
	layout.Derivations = findDerivations(data)
	isFirst := true
	for _, section := range parseSections(data) {
		if section.flags&sectionFlagExecutable != 0 {
			if isFirst {
				layout.CodeStart, isFirst = section.start, false
			}
			layout.CodeEnd = section.end
		}
	}
	switch readInteger(data, 18, 2) {
	case 62:
		layout.Architecture = ArchitectureAMD64
	case 183:
		layout.Architecture = ArchitectureARM64
	default:
		layout.CodeStart, layout.CodeEnd = 0, 0
	}
	return layout
}

func (l *Layout) parseSegments(data []byte) {
	hasFixedAddress := readInteger(data, 16, 2) == 2
	for index := range min(readInteger(data, 56, 2), maxSections) {
		header := readInteger(data, 32, 8) + 56*index
		if readInteger(data, header, 4) != 1 || len(l.Segments) == MaxSegments {
			continue
		}
		start, end := clipRange(data, readInteger(data, header+8, 8), readInteger(data, header+32, 8))
		address := uint32(readInteger(data, header+16, 4))
		l.Segments = append(l.Segments, Segment{start, address, end - start})
		if readInteger(data, header+4, 4)&1 != 0 {
			l.CodeStart, l.CodeEnd = start, end
		}
		if hasFixedAddress {
			l.AbsoluteStart = l.Segments[0].Address
			l.AbsoluteSize = address + uint32(readInteger(data, header+40, 4)) - l.AbsoluteStart
		}
	}
}

// parseSections returns the sections that have content, ordered by offset.
func parseSections(data []byte) (sections []section) {
	if !isELF(data) {
		return nil
	}
	table := readInteger(data, 40, 8)
	names := readInteger(data, table+64*readInteger(data, 62, 2)+24, 8)
	for index := range min(readInteger(data, 60, 2), maxSections) {
		header := table + 64*index
		start, end := clipRange(data, readInteger(data, header+24, 8), readInteger(data, header+32, 8))
		if start == end || readInteger(data, header+4, 4) == sectionTypeNoBits {
			continue
		}
		nameStart, nameEnd := clipRange(data, names+readInteger(data, header, 4), 32)
		name, _, _ := bytes.Cut(data[nameStart:nameEnd], []byte{0})
		sections = append(sections, section{string(name), readInteger(data, header+8, 8), start, end})
	}
	slices.SortStableFunc(sections, func(left, right section) int { return cmp.Compare(left.start, right.start) })
	return sections
}

// FindAddress returns the address of the byte at offset, or offset itself if that byte is not loaded.
func (l *Layout) FindAddress(offset uint32) uint32 {
	for _, segment := range l.Segments {
		if offset-segment.Offset < segment.Size {
			return offset - segment.Offset + segment.Address
		}
	}
	return offset
}

// FindOffset returns the offset of the byte that is loaded at address.
func (l *Layout) FindOffset(address uint32) (offset uint32, found bool) {
	for _, segment := range l.Segments {
		if address-segment.Address < segment.Size {
			return address - segment.Address + segment.Offset, true
		}
	}
	return 0, false
}

// Move changes l to describe the same file at offset within a larger buffer. It drops the derivations.
func (l *Layout) Move(offset uint32) {
	l.CodeStart, l.CodeEnd, l.Derivations = l.CodeStart+offset, l.CodeEnd+offset, [DerivationCount]Derivation{}
	for index := range l.Segments {
		l.Segments[index].Offset += offset
	}
}

// Section is a named range of a file.
type Section struct {
	Name       string
	Start, End int
}

// ListSections returns the sections of data that have content, ordered by offset. They may overlap.
func ListSections(data []byte) (sections []Section) {
	for _, current := range parseSections(data) {
		sections = append(sections, Section{current.name, int(current.start), int(current.end)})
	}
	return sections
}

// LoadHeaders calls load for the ranges of data that ParseLayout needs, except for derived tables. load fills a range,
// on which the next ones depend.
func LoadHeaders(data []byte, load func(start, end int) error) (err error) {
	const fileHeaderSize, maxNamesSize = 64, 64 << 10
	loadRange := func(offset, size uint64) {
		if start, end := clipRange(data, offset, size); err == nil {
			err = load(int(start), int(end))
		}
	}
	loadRange(0, fileHeaderSize)
	loadRange(readInteger(data, 32, 8), 56*maxSections)
	loadRange(readInteger(data, 40, 8), 64*maxSections)

	namesHeader := readInteger(data, 40, 8) + 64*readInteger(data, 62, 2)
	loadRange(namesHeader, 64)
	loadRange(readInteger(data, namesHeader+24, 8), maxNamesSize)
	return err
}
