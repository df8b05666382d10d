package gpu

import (
	"bytes"
	"debug/elf"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// pieceClass selects the model of a piece.
type pieceClass int

const (
	classOther pieceClass = iota
	// classCode is SASS, in whole bundles of instructions.
	classCode
	// classMercury is the second encoding of a kernel that sm_100 and later have.
	classMercury
	classInfo
	classConstant
	classStrings
	classSymbols
	classRelocations
	classDebug
	classSectionHeaders
	classPTX
	// classAnnotations is not that of a piece, but of the records that mercuryModel extracts.
	classAnnotations
	classCount
)

// The layout of a 64-bit ELF file.
const (
	elfHeaderSize      = 64
	sectionHeaderSize  = 64
	sectionTypeField   = 4
	sectionOffsetField = 24
	sectionSizeField   = 32
)

// maxPieceCount limits the pieces of one entry, before long ones are cut.
const maxPieceCount = 1 << 16

// mercuryPrefix precedes the name of a kernel's section in that of its classMercury section.
const mercuryPrefix = ".nv.capmerc"

var sectionClasses = []struct {
	prefix string
	class  pieceClass
}{
	{".text.", classCode}, {mercuryPrefix, classMercury}, {".nv.info", classInfo}, {".nv.constant", classConstant},
	{".strtab", classStrings}, {".shstrtab", classStrings}, {".symtab", classSymbols}, {".debug", classDebug},
	{".rela", classRelocations}, //nolint:misspell // It is the name of an ELF section.
}

func (c pieceClass) getRecordSize() int {
	return max([classCount]int{classInfo: 4, classSymbols: 24, classRelocations: 24, classSectionHeaders: sectionHeaderSize, classAnnotations: annotationSize}[c], 1)
}

// getMaxSize bounds the memory of the model of c. It is a multiple of the record size.
func (c pieceClass) getMaxSize() int {
	if c == classCode || c == classPTX {
		return 1 << 20
	}
	return 3 << 20
}

// piece is a kernel, a PTX function, or a run of sections of one class. The pieces of an entry cover its plain bytes.
type piece struct {
	class      pieceClass
	start, end int
	// nameHash is 0 for a run of sections. That of a section has its class in the lowest byte. Decoders do not use it.
	nameHash uint64
}

func isCubin(plain []byte) bool {
	return len(plain) >= elfHeaderSize && string(plain[:len(elf.ELFMAG)]) == elf.ELFMAG
}

func parseELFHeader(header []byte) (tableOffset uint64, sectionCount, namesIndex int) {
	return littleEndian.Uint64(header[40:]), int(littleEndian.Uint16(header[60:])), int(littleEndian.Uint16(header[62:]))
}

// splitPieces accepts any content. It is part of the format, because a decoder applies it to the entries of the base.
func splitPieces(plain []byte, isPTX bool) (pieces []piece) {
	whole := splitCubin
	if isPTX {
		whole = splitPTX
	}
	for _, remaining := range whole(plain) {
		for remaining.start < remaining.end {
			part := remaining
			part.end = min(part.end, part.start+part.class.getMaxSize())
			if pieces, remaining.start = append(pieces, part), part.end; remaining.nameHash != 0 {
				remaining.nameHash += 1 << 8
			}
		}
	}
	return pieces
}

// splitPTX starts a piece at each function.
func splitPTX(plain []byte) []piece {
	pieces, offset := []piece{{class: classPTX}}, 0
	for line := range bytes.Lines(plain) {
		if line[0] == '.' && len(pieces) < maxPieceCount && (bytes.Contains(line, []byte(".entry ")) || bytes.Contains(line, []byte(".func "))) {
			pieces[len(pieces)-1].end = offset
			pieces = append(pieces, piece{class: classPTX, start: offset, nameHash: xxhash.Sum64(line)})
		}
		offset += len(line)
	}
	pieces[len(pieces)-1].end = len(plain)
	return pieces
}

// splitCubin joins the padding after a section to its piece.
func splitCubin(plain []byte) []piece {
	pieces := []piece{{}}
	for _, section := range append(findSections(plain), piece{start: len(plain), end: len(plain)}) {
		last := &pieces[len(pieces)-1]
		if section.start < last.end {
			continue
		}
		if last.class == classCode && (section.start-last.start)%bundleSize != 0 {
			last.class = classOther
		}
		if last.end = section.start; section.class == last.class && section.nameHash|last.nameHash == 0 {
			last.end = section.end
		} else if section.end > section.start {
			pieces = append(pieces, section)
		}
	}
	return pieces
}

// findSections returns the sections and the section header table of a cubin in order, or nil if it is malformed.
func findSections(plain []byte) (sections []piece) {
	const maxNameSize = 16 << 10
	if !isCubin(plain) {
		return nil
	}
	size := uint64(len(plain))
	tableOffset, count, namesIndex := parseELFHeader(plain)
	if tableOffset > size || tableOffset+uint64(count)*sectionHeaderSize > size || namesIndex >= count {
		return nil
	}

	table := plain[tableOffset:][:count*sectionHeaderSize]
	names := plain[min(littleEndian.Uint64(table[namesIndex*sectionHeaderSize+sectionOffsetField:]), size):]
	for header := range slices.Chunk(table, sectionHeaderSize) {
		start, length := littleEndian.Uint64(header[sectionOffsetField:]), littleEndian.Uint64(header[sectionSizeField:])
		name := names[min(int(littleEndian.Uint32(header)), len(names)):]
		name, _, _ = bytes.Cut(name[:min(len(name), maxNameSize)], []byte{0})
		hasNoBytes := elf.SectionType(littleEndian.Uint32(header[sectionTypeField:])) == elf.SHT_NOBITS || bytes.Contains(name[:min(len(name), 32)], []byte(".nv.shared"))
		if start > size || length > size-start || length == 0 || hasNoBytes {
			continue
		}

		section := piece{class: classifySection(name), start: int(start), end: int(start + length)}
		if section.class == classCode || section.class == classMercury {
			section.nameHash = xxhash.Sum64(bytes.TrimPrefix(name, []byte(mercuryPrefix)))<<8 | uint64(section.class)
		}
		sections = append(sections, section)
	}

	sections = append(sections, piece{class: classSectionHeaders, start: int(tableOffset), end: int(tableOffset) + len(table)})
	slices.SortStableFunc(sections, func(left, right piece) int { return left.start - right.start })
	return sections
}

func classifySection(name []byte) pieceClass {
	name = bytes.TrimPrefix(name, []byte(".nv.merc"))
	for _, rule := range sectionClasses {
		if bytes.HasPrefix(name, []byte(rule.prefix)) {
			return rule.class
		}
	}
	return classOther
}
