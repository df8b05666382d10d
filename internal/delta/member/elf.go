package member

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"
)

const (
	// Signature starts a little-endian ELF64 file.
	Signature = "\x7fELF\x02\x01\x01"

	maxHeaderCount    = 128
	sectionHeaderSize = 64
)

// elfReader reads an ELF file of which only the start is known.
type elfReader struct {
	*io.SectionReader
	header elf.Header64
}

func (r *elfReader) readValue(offset uint64, value any) bool {
	return offset < uint64(r.Size()) && binary.Read(io.NewSectionReader(r, int64(offset), r.Size()), binary.LittleEndian, value) == nil
}

// readSections returns the sections that have content, by offset, with the header table as one of them. holeSize is the total
// before the last.
func (r *elfReader) readSections() (sections []elf.Section64, holeSize int) {
	count, namesIndex := int(r.header.Shnum), int(r.header.Shstrndx)
	if count > maxHeaderCount || namesIndex >= count {
		return nil, 0
	}
	table := elf.Section64{Type: uint32(elf.SHT_PROGBITS), Off: r.header.Shoff, Size: uint64(count) * sectionHeaderSize}
	holeSize, isFound := r.findHoleSize(table.Off, table.Size, maxHoleSize, func(data []byte) bool {
		return [sectionHeaderSize]byte(data) == [sectionHeaderSize]byte{} && binary.LittleEndian.Uint32(data[namesIndex*sectionHeaderSize+4:]) == uint32(elf.SHT_STRTAB)
	})
	if sections = make([]elf.Section64, count); !isFound || !r.readValue(table.Off-uint64(holeSize), sections) {
		return nil, 0
	}
	if names := sections[namesIndex]; names.Off > table.Off { // Go's linker writes the table first.
		holeSize, _ = r.findHoleSize(names.Off, names.Size, maxHoleSize, func(data []byte) bool { return bytes.Contains(data, []byte("\x00.text\x00")) && data[0] == 0 })
	}

	sections = slices.DeleteFunc(append(sections, table), func(section elf.Section64) bool {
		return section.Type == uint32(elf.SHT_NOBITS) || section.Size == 0 || max(section.Off, section.Size) > uint64(r.Size())+maxHoleSize
	})
	slices.SortStableFunc(sections, func(left, right elf.Section64) int { return cmp.Compare(left.Off, right.Off) })
	return sections, holeSize
}

// measureSegments returns the end of the last loadable segment.
func (r *elfReader) measureSegments() (end int) {
	segments := make([]elf.Prog64, min(r.header.Phnum, maxHeaderCount))
	if !r.readValue(r.header.Phoff, segments) {
		return 0
	}
	for _, segment := range segments {
		if segment.Type == uint32(elf.PT_LOAD) {
			end = max(end, int(min(segment.Off, uint64(r.Size()))+min(segment.Filesz, uint64(r.Size()))))
		}
	}
	return end
}

// locateELF returns the parts of the ELF file at offset in an archive of size bytes, or nil.
func locateELF(archive io.ReaderAt, size, offset int) (parts []part) {
	r := elfReader{SectionReader: io.NewSectionReader(archive, int64(offset), int64(size-offset))}
	if !r.readValue(0, &r.header) || r.header.Ehsize != uint16(binary.Size(r.header)) {
		return nil
	}
	if machine := elf.Machine(r.header.Machine); machine != elf.EM_X86_64 && machine != elf.EM_AARCH64 {
		return nil
	}

	var first elf.Prog64
	// The model of instructions costs more than that of data for an x86-64 kernel. See journal/archive-members.md.
	if elf.Machine(r.header.Machine) == elf.EM_X86_64 && r.header.Phnum > 0 && r.readValue(r.header.Phoff, &first) && int64(first.Vaddr) < 0 {
		return nil
	}

	sections, holeSize := r.readSections()
	fileSize := r.measureSegments()
	for _, section := range sections {
		fileSize = max(fileSize, int(section.Off+section.Size))
	}
	holes := r.locateHoles(sections, holeSize)
	for _, hole := range holes {
		holeSize -= hole.Size()
	}
	fileSize -= holeSize

	var previous Extent
	for _, hole := range append(holes, Extent{fileSize, fileSize}) {
		end := min(offset+hole.Start-previous.End, size)
		if end <= offset {
			break
		}
		parts, previous, offset = append(parts, part{previous.Size(), Extent{offset, end}}), hole, end
	}
	return parts
}

// MeasureELF returns the end of the ELF file at offset in an archive of size bytes, or offset if there is none that Align uses.
func MeasureELF(archive io.ReaderAt, size, offset int64) int64 {
	if parts := locateELF(archive, int(size), int(offset)); len(parts) > 0 {
		return int64(parts[len(parts)-1].End)
	}
	return offset
}
