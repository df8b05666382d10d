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

	// A filesystem stores no block that has only zeros. Such holes of one member total at most maxHoleSize.
	minBlockSize, maxBlockSize = 1 << 10, 64 << 10
	maxHoleSize                = 4 << 20
	maxHeaderCount             = 128
	sectionHeaderSize          = 64
)

// elfReader reads an ELF file of which only the start is known.
type elfReader struct {
	*io.SectionReader
	header elf.Header64
}

func (r *elfReader) readValue(offset uint64, value any) bool {
	return offset < uint64(r.Size()) && binary.Read(io.NewSectionReader(r, int64(offset), r.Size()), binary.LittleEndian, value) == nil
}

// findHoleSize returns the least total of holes before offset for which the size bytes there satisfy isExpected.
func (r *elfReader) findHoleSize(offset, size uint64, isExpected func([]byte) bool) (holeSize int, isFound bool) {
	if offset > uint64(r.Size())+maxHoleSize || size > maxBlockSize {
		return 0, false
	}
	// Most archives have no holes, and need only the first read.
	for _, searchSize := range [...]uint64{0, min(offset, maxHoleSize)} {
		data := make([]byte, searchSize+size)
		count, _ := r.ReadAt(data, int64(offset-searchSize)) // A short read shortens the search.
		for start := int(searchSize); start >= 0; start -= minBlockSize {
			if start+int(size) <= count && isExpected(data[start:][:size]) {
				return int(searchSize) - start, true
			}
		}
	}
	return 0, false
}

// readSections returns the sections that have content, by offset, with the header table as one of them. holeSize is the total
// before the last.
func (r *elfReader) readSections() (sections []elf.Section64, holeSize int) {
	count, namesIndex := int(r.header.Shnum), int(r.header.Shstrndx)
	if count > maxHeaderCount || namesIndex >= count {
		return nil, 0
	}
	table := elf.Section64{Type: uint32(elf.SHT_PROGBITS), Off: r.header.Shoff, Size: uint64(count) * sectionHeaderSize}
	holeSize, isFound := r.findHoleSize(table.Off, table.Size, func(data []byte) bool {
		return [sectionHeaderSize]byte(data) == [sectionHeaderSize]byte{} && binary.LittleEndian.Uint32(data[namesIndex*sectionHeaderSize+4:]) == uint32(elf.SHT_STRTAB)
	})
	if sections = make([]elf.Section64, count); !isFound || !r.readValue(table.Off-uint64(holeSize), sections) {
		return nil, 0
	}
	if names := sections[namesIndex]; names.Off > table.Off { // Go's linker writes the table first.
		holeSize, _ = r.findHoleSize(names.Off, names.Size, func(data []byte) bool { return bytes.Contains(data, []byte("\x00.text\x00")) && data[0] == 0 })
	}

	sections = slices.DeleteFunc(append(sections, table), func(section elf.Section64) bool {
		return section.Type == uint32(elf.SHT_NOBITS) || section.Size == 0 || max(section.Off, section.Size) > uint64(r.Size())+maxHoleSize
	})
	slices.SortStableFunc(sections, func(left, right elf.Section64) int { return cmp.Compare(left.Off, right.Off) })
	return sections, holeSize
}

// locateHoles guesses the extents of a file that are holes of holeSize bytes in all: the blocks between its sections, and then
// the end of its writable data. A wrong guess only impairs the prediction.
func locateHoles(sections []elf.Section64, holeSize int) (holes []Extent) {
	for blockSize := minBlockSize; blockSize <= maxBlockSize && holeSize > 0; blockSize *= 2 {
		remaining, end, dataIndex, dataEnd := holeSize, int(sections[0].Off), 0, 0
		holes = holes[:0]
		for _, section := range sections {
			if gap := (Extent{(end + blockSize - 1) &^ (blockSize - 1), int(section.Off) &^ (blockSize - 1)}); gap.Size() > 0 {
				holes, remaining = append(holes, gap), remaining-gap.Size()
			}
			if end = max(end, int(section.Off+section.Size)); section.Flags&uint64(elf.SHF_ALLOC) != 0 {
				dataIndex, dataEnd = len(holes), end
			}
		}
		if remaining == 0 {
			return holes
		} else if remaining > 0 && remaining < dataEnd && (dataIndex == 0 || holes[dataIndex-1].End <= dataEnd-remaining) {
			return slices.Insert(holes, dataIndex, Extent{dataEnd - remaining, dataEnd})
		}
	}
	return nil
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

	sections, holeSize := r.readSections()
	fileSize := r.measureSegments()
	for _, section := range sections {
		fileSize = max(fileSize, int(section.Off+section.Size))
	}
	holes := locateHoles(sections, holeSize)
	if holes == nil {
		fileSize -= holeSize
	}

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
