// Package debuginfo removes the debug sections of ELF files. The original file then serves as the debug file of the result.
// The result depends only on the input, and is part of version digests: a change to it needs a new FormatVersion.
package debuginfo

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
)

// FormatVersion identifies the output of Strip.
const FormatVersion = 1

// HeaderSize is the number of bytes that IsCandidate needs.
const HeaderSize = 20

// A build ID has 8 bytes (xxHash) to 32 (SHA-256), unless the linker was given another.
const minBuildIDSize, maxBuildIDSize = 4, 64

var (
	// ErrNotSplittable reports a file without debug sections, or one that might not work without them.
	ErrNotSplittable = errors.New("the file has no debug sections that can be removed")
	// ErrNoBuildID reports a file whose debug sections a debugger could not find elsewhere.
	ErrNoBuildID = errors.New("the file has debug sections but no GNU build ID")
)

// hostMachines are those that Linux runs on. The loaders of GPU code need its symbol table.
var hostMachines = []elf.Machine{elf.EM_X86_64, elf.EM_AARCH64, elf.EM_386, elf.EM_ARM, elf.EM_RISCV, elf.EM_PPC64, elf.EM_S390, elf.EM_LOONGARCH}

// IsCandidate reports whether a file that starts with header may be an executable or a shared library.
func IsCandidate(header []byte) bool {
	if len(header) < HeaderSize || !bytes.HasPrefix(header, []byte(elf.ELFMAG)) {
		return false
	}
	fileType := elf.Type(header[16] | header[17]) // One of the bytes is zero, whatever their order.
	return fileType == elf.ET_EXEC || fileType == elf.ET_DYN
}

// Stripped is a file without its debug sections and symbol table. Segments keep their offsets, and sections their indexes.
type Stripped struct {
	*io.SectionReader
	// BuildID is in lowercase hexadecimal.
	BuildID string
}

// Strip returns a view of original. It fails with ErrNotSplittable, ErrNoBuildID or an error of original.
func Strip(original io.ReaderAt, size int64) (Stripped, error) {
	input := &errorRecorder{input: original}
	stripped, err := stripFile(io.NewSectionReader(input, 0, size), original)
	// A read error must not pass for a property of the file, which would change the version.
	return stripped, cmp.Or(input.err, err)
}

func stripFile(input *io.SectionReader, original io.ReaderAt) (Stripped, error) {
	file, err := parseFile(input)
	if err != nil || !file.isSplittable() {
		return Stripped{}, ErrNotSplittable
	}
	buildID := file.findBuildID()
	if buildID == "" {
		return Stripped{}, ErrNoBuildID
	}
	return Stripped{file.layOutStripped(original), buildID}, nil
}

func isDebugSection(section *elf.Section) bool {
	hasDebugName := strings.HasPrefix(section.Name, ".debug_") || strings.HasPrefix(section.Name, ".zdebug_") || section.Name == ".gdb_index"
	return hasDebugName && section.Flags&elf.SHF_ALLOC == 0
}

// isRemoved selects what strip(1) removes.
func (f *elfFile) isRemoved(index int) bool {
	section := f.Sections[index]
	if section.Flags&elf.SHF_ALLOC != 0 || index == f.nameTableIndex || f.overlapsSegment(getFileRange(section)) {
		return false
	}
	isSymbolData := slices.Contains([]elf.SectionType{elf.SHT_SYMTAB, elf.SHT_SYMTAB_SHNDX, elf.SHT_REL, elf.SHT_RELA}, section.Type) //nolint:misspell // It is the name of a section type.
	return isDebugSection(section) || isSymbolData || section.Name == ".strtab"
}

func (f *elfFile) isSplittable() bool {
	// A separate debug file has no code.
	hasCode := slices.ContainsFunc(f.Sections, func(section *elf.Section) bool {
		return section.Type == elf.SHT_PROGBITS && section.Flags&elf.SHF_EXECINSTR != 0
	})
	return hasCode && slices.Contains(hostMachines, f.Machine) && slices.ContainsFunc(f.Sections, isDebugSection) && f.hasOnlyDescribedData()
}

// hasOnlyDescribedData is false for a file with an appended archive or signature, which its program finds by an offset,
// and for one whose ranges are invalid.
func (f *elfFile) hasOnlyDescribedData() bool {
	ranges := append([]byteRange{{0, f.loadedEnd}, f.sectionTable}, byteRange{f.input.Size(), f.input.Size()})
	for _, section := range f.Sections {
		ranges = append(ranges, getFileRange(section))
	}
	slices.SortFunc(ranges, func(left, right byteRange) int { return cmp.Compare(left.start, right.start) })

	const maxPaddingSize = 64 << 10
	var end int64
	for _, next := range ranges {
		isValid := next.start >= 0 && next.start <= next.end && next.end <= f.input.Size()
		overlapsPrevious := next.start < end && next.end > max(next.start, f.loadedEnd)
		if !isValid || overlapsPrevious || next.start-end > maxPaddingSize {
			return false
		}
		padding, err := f.readRange(byteRange{end, max(end, next.start)})
		if err != nil || len(bytes.TrimLeft(padding, "\x00")) > 0 {
			return false
		}
		end = max(end, next.end)
	}
	return true
}

// findBuildID returns "" if the file has no note of the type NT_GNU_BUILD_ID.
func (f *elfFile) findBuildID() string {
	const headerSize, buildIDType, owner, maxSectionSize = 12, 3, "GNU\x00", 64 << 10
	for _, section := range f.Sections {
		if section.Type != elf.SHT_NOTE || section.FileSize > maxSectionSize {
			continue
		}
		alignment := int64(4)
		if section.Addralign == 8 {
			alignment = 8
		}
		notes, _ := f.readRange(getFileRange(section)) // Strip reports a read error.
		for len(notes) >= headerSize {
			nameEnd, valueSize := headerSize+int64(f.ByteOrder.Uint32(notes)), int64(f.ByteOrder.Uint32(notes[4:]))
			valueStart := alignUp(nameEnd, alignment)
			if valueStart+valueSize > int64(len(notes)) {
				break
			}
			isBuildID := f.ByteOrder.Uint32(notes[8:]) == buildIDType && string(notes[headerSize:nameEnd]) == owner
			if isBuildID && valueSize >= minBuildIDSize && valueSize <= maxBuildIDSize {
				return hex.EncodeToString(notes[valueStart : valueStart+valueSize])
			}
			notes = notes[min(alignUp(valueStart+valueSize, alignment), int64(len(notes))):]
		}
	}
	return ""
}

// IsBuildID reports whether text can be a Stripped.BuildID.
func IsBuildID(text string) bool {
	decoded, err := hex.DecodeString(text)
	return err == nil && len(decoded) >= minBuildIDSize && len(decoded) <= maxBuildIDSize && text == strings.ToLower(text)
}

// errorRecorder keeps the first error of input, other than its end. It is not safe for concurrent use.
type errorRecorder struct {
	input io.ReaderAt
	err   error
}

func (r *errorRecorder) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.input.ReadAt(buffer, offset)
	if !errors.Is(err, io.EOF) {
		r.err = cmp.Or(r.err, err)
	}
	return count, err
}
