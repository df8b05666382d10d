package debuginfo

import (
	"bytes"
	"cmp"
	"debug/elf"
	"io"
	"slices"
	"sort"
)

// classLayout has the sizes, and the offsets of the fields, that differ between 32-bit and 64-bit files.
type classLayout struct {
	addressSize, fileHeaderSize, sectionHeaderSize int64
	// These are e_phoff, e_shoff and e_phentsize, which e_phnum, e_shentsize, e_shnum and e_shstrndx follow.
	programTableField, sectionTableField, entrySizeField int64
	// These are sh_offset and sh_link.
	offsetField, linkField int64
}

var classLayouts = map[elf.Class]classLayout{
	elf.ELFCLASS32: {4, 52, 40, 28, 32, 42, 16, 24},
	elf.ELFCLASS64: {8, 64, 64, 32, 40, 54, 24, 40},
}

type byteRange struct{ start, end int64 }

func getFileRange(section *elf.Section) byteRange {
	if section.Type == elf.SHT_NOBITS || section.Type == elf.SHT_NULL {
		return byteRange{}
	}
	return byteRange{int64(section.Offset), int64(section.Offset + section.FileSize)}
}

func alignUp(offset, alignment int64) int64 { return (offset + alignment - 1) / alignment * alignment }

// elfFile is a parsed file with its encoded headers.
type elfFile struct {
	*elf.File
	classLayout
	input                  *io.SectionReader
	header, sectionHeaders []byte
	sectionTable           byteRange
	nameTableIndex         int
	// segments has the ranges that a loader may read, and loadedEnd is the end of the last.
	segments  []byteRange
	loadedEnd int64
}

func parseFile(input *io.SectionReader) (_ *elfFile, err error) {
	f := &elfFile{input: input}
	if f.File, err = elf.NewFile(input); err != nil {
		return nil, err
	}
	f.classLayout = classLayouts[f.Class]
	if f.header, err = f.readRange(byteRange{0, f.fileHeaderSize}); err != nil {
		return nil, err
	}
	readCount := func(index int64) int64 { return int64(f.ByteOrder.Uint16(f.header[f.entrySizeField+2*index:])) }
	// A file with 65,280 sections or more states their number elsewhere.
	if !IsCandidate(f.header) || readCount(2) != f.sectionHeaderSize || readCount(3) != int64(len(f.Sections)) {
		return nil, ErrNotSplittable
	}
	f.nameTableIndex = int(readCount(4))

	programTableStart, sectionTableStart := f.readAddress(f.header[f.programTableField:]), f.readAddress(f.header[f.sectionTableField:])
	f.sectionTable = byteRange{sectionTableStart, sectionTableStart + int64(len(f.Sections))*f.sectionHeaderSize}
	f.segments = []byteRange{{0, f.fileHeaderSize}, {programTableStart, programTableStart + readCount(0)*readCount(1)}}
	for _, segment := range f.Progs {
		f.segments = append(f.segments, byteRange{int64(segment.Off), int64(segment.Off + segment.Filesz)})
	}
	for _, segment := range f.segments {
		if segment.start < segment.end {
			f.loadedEnd = max(f.loadedEnd, segment.end)
		}
	}
	f.sectionHeaders, err = f.readRange(f.sectionTable)
	return f, err
}

func (f *elfFile) readRange(selected byteRange) ([]byte, error) {
	content := make([]byte, selected.end-selected.start)
	_, err := io.ReadFull(io.NewSectionReader(f.input, selected.start, int64(len(content))), content)
	return content, err
}

func (f *elfFile) readAddress(field []byte) int64 {
	if f.addressSize == 4 {
		return int64(f.ByteOrder.Uint32(field))
	}
	return int64(f.ByteOrder.Uint64(field))
}

func (f *elfFile) writeAddress(field []byte, value int64) {
	if f.addressSize == 4 {
		f.ByteOrder.PutUint32(field, uint32(value))
	} else {
		f.ByteOrder.PutUint64(field, uint64(value))
	}
}

func (f *elfFile) overlapsSegment(other byteRange) bool {
	return slices.ContainsFunc(f.segments, func(segment byteRange) bool { return max(segment.start, other.start) < min(segment.end, other.end) })
}

// layOutStripped keeps the file up to loadedEnd, and appends the remaining sections and their table. A removed section
// gets an inactive header. If a segment follows it, as after patchelf, its bytes become zeros.
func (f *elfFile) layOutStripped(original io.ReaderAt) *io.SectionReader {
	const maxAlignment = 4096
	output := &assembly{}
	output.appendPiece(bytes.NewReader(f.header), byteRange{0, f.fileHeaderSize})
	var holes []byteRange
	for index, section := range f.Sections {
		if hole := getFileRange(section); f.isRemoved(index) && hole.start < min(hole.end, f.loadedEnd) {
			holes = append(holes, hole)
		}
	}
	slices.SortFunc(holes, func(left, right byteRange) int { return cmp.Compare(left.start, right.start) })
	for _, hole := range append(holes, byteRange{f.loadedEnd, f.loadedEnd}) {
		output.appendPiece(original, byteRange{output.size, hole.start})
		output.appendZeros(hole.end)
	}

	for index, section := range f.Sections {
		header := f.sectionHeaders[int64(index)*f.sectionHeaderSize:][:f.sectionHeaderSize]
		if f.isRemoved(index) {
			clear(header)
			continue
		}
		if int(section.Link) < len(f.Sections) && f.isRemoved(int(section.Link)) {
			f.ByteOrder.PutUint32(header[f.linkField:], 0)
		}
		if content := getFileRange(section); content.end > f.loadedEnd {
			output.appendZeros(alignUp(output.size, int64(min(max(section.Addralign, 1), maxAlignment))))
			f.writeAddress(header[f.offsetField:], output.size)
			output.appendPiece(original, content)
		}
	}

	output.appendZeros(alignUp(output.size, f.addressSize))
	f.writeAddress(f.header[f.sectionTableField:], output.size)
	output.appendPiece(bytes.NewReader(f.sectionHeaders), byteRange{0, int64(len(f.sectionHeaders))})
	return io.NewSectionReader(output, 0, output.size)
}

// assembly is the concatenation of pieces, none of which is empty.
type assembly struct {
	pieces []piece
	size   int64
}

// piece is the bytes of an assembly from start to end. They begin at sourceOffset of source, or are zeros if that is nil.
type piece struct {
	byteRange
	source       io.ReaderAt
	sourceOffset int64
}

func (a *assembly) appendPiece(source io.ReaderAt, selected byteRange) {
	if length := selected.end - selected.start; length > 0 {
		a.pieces, a.size = append(a.pieces, piece{byteRange{a.size, a.size + length}, source, selected.start}), a.size+length
	}
}

// appendZeros extends a to at least size bytes.
func (a *assembly) appendZeros(size int64) { a.appendPiece(nil, byteRange{a.size, size}) }

// ReadAt relies on the enclosing io.SectionReader to keep the range within a.
func (a *assembly) ReadAt(buffer []byte, offset int64) (count int, err error) {
	index := sort.Search(len(a.pieces), func(index int) bool { return a.pieces[index].end > offset })
	for ; count < len(buffer); index++ {
		next, position := a.pieces[index], offset+int64(count)
		part := buffer[count:][:min(int64(len(buffer)-count), next.end-position)]
		if next.source == nil {
			clear(part)
		} else if _, err := io.ReadFull(io.NewSectionReader(next.source, next.sourceOffset+position-next.start, int64(len(part))), part); err != nil {
			return count, err
		}
		count += len(part)
	}
	return count, nil
}
