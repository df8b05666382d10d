package member

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"
)

// A filesystem stores no block that has only zeros, so the sections after such a hole are not where the headers say. This file
// infers the holes from the sections that it recognizes. A wrong guess only impairs the prediction.

const (
	minBlockSize, maxBlockSize = 1 << 10, 64 << 10
	// maxHoleSize limits the total of one member.
	maxHoleSize = 4 << 20
)

// findHoleSize returns the least total of holes before offset, at most limit, for which the size bytes there satisfy isExpected.
func (r *elfReader) findHoleSize(offset, size, limit uint64, isExpected func([]byte) bool) (holeSize int, isFound bool) {
	if offset > uint64(r.Size())+maxHoleSize || size > maxBlockSize {
		return 0, false
	}
	// Most archives have no holes, and need only the first read.
	for _, searchSize := range [...]uint64{0, min(offset, limit)} {
		data := make([]byte, searchSize+size)
		count, _ := r.ReadAt(data, int64(offset-searchSize)) // A short read shortens the search.
		count = findNextFile(data[:count], int(offset-searchSize))
		for start := int(searchSize); start >= 0; start -= minBlockSize {
			if start+int(size) <= count && isExpected(data[start:][:size]) {
				return int(searchSize) - start, true
			}
		}
	}
	return 0, false
}

// findNextFile returns the index of the first block of data that starts another ELF file, or len(data). data is at offset in a file.
func findNextFile(data []byte, offset int) int {
	for index := minBlockSize - offset%minBlockSize; index < len(data); index += minBlockSize {
		if bytes.HasPrefix(data[index:], []byte(Signature)) {
			return index
		}
	}
	return len(data)
}

// measureHolesBefore returns the total of holes before section, if that is .dynamic or .eh_frame_hdr.
func (r *elfReader) measureHolesBefore(section elf.Section64, limit int) (holeSize int, isFound bool) {
	const frameHeaderSize, frameEntrySize = 12, 8
	switch {
	case section.Type == uint32(elf.SHT_DYNAMIC) && section.Size >= 32:
		return r.findHoleSize(section.Off, section.Size, uint64(limit), func(data []byte) bool {
			getTag := func(offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }
			isTag := func(tag uint64) bool { return tag > 0 && (tag < 64 || tag>>20 == 0x6ff) }
			return isTag(getTag(0)) && isTag(getTag(16)) && getTag(len(data)-16) == 0
		})
	case section.Flags == uint64(elf.SHF_ALLOC) && section.Addralign == 4 && section.Size%frameEntrySize == frameHeaderSize%frameEntrySize:
		return r.findHoleSize(section.Off, frameHeaderSize, uint64(limit), func(data []byte) bool {
			return string(data[:4]) == "\x01\x1b\x03\x3b" && uint64(binary.LittleEndian.Uint32(data[8:])) == (section.Size-frameHeaderSize)/frameEntrySize
		})
	}
	return 0, false
}

// locateHoles returns ascending extents of the file that are holes of at most totalSize bytes in all.
func (r *elfReader) locateHoles(sections []elf.Section64, totalSize int) (holes []Extent) {
	first, previousSize := 0, 0
	for index := 1; index < len(sections) && previousSize < totalSize; index++ {
		size, isFound := totalSize, true
		if index < len(sections)-1 {
			size, isFound = r.measureHolesBefore(sections[index], totalSize)
		}
		if isFound && size >= previousSize {
			holes, first, previousSize = append(holes, distributeHoles(sections[first:index+1], size-previousSize)...), index, size
		}
	}
	return holes
}

// distributeHoles places size bytes between the starts of the first and the last of sections: in the gaps between them, the
// largest first, and what remains before the largest gap, or else at the end of the loaded sections.
func distributeHoles(sections []elf.Section64, size int) []Extent {
	gaps, anchor, end := make([]Extent, len(sections)-1), 0, 0
	for index, section := range sections[:len(gaps)] {
		next := int(sections[index+1].Off)
		end = max(end, int(section.Off+section.Size))
		if gaps[index] = (Extent{next - max(next-end, 0)&^(minBlockSize-1), next}); section.Flags&uint64(elf.SHF_ALLOC) != 0 {
			anchor = index
		}
	}
	order := make([]*Extent, len(gaps))
	for index := range gaps {
		order[index] = &gaps[index]
	}
	slices.SortStableFunc(order, func(left, right *Extent) int { return right.Size() - left.Size() })
	for _, gap := range order {
		gap.Start = max(gap.Start, gap.End-size)
		size -= gap.Size()
	}

	extended := &gaps[anchor]
	if order[0].Size() > 0 {
		extended = order[0]
	}
	extended.Start = max(extended.Start-size, int(sections[0].Off))
	return slices.DeleteFunc(gaps, func(gap Extent) bool {
		return gap.Size() == 0 || (gap.Start > extended.Start && gap.End < extended.End) || (gap.End > extended.Start && gap.Start < extended.Start)
	})
}
