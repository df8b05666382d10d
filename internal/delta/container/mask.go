package container

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/adler32"
	"hash/crc32"
	"math/bits"
	"slices"
)

// Signatures and sizes of the zip format.
const (
	zipLocalSignature      = "PK\x03\x04"
	zipDescriptorSignature = "PK\x07\x08"
	zipEntrySignature      = "PK\x01\x02"
	zipEndSignature        = "PK\x05\x06"
	zipLocalSize           = 30
	zipDescriptorSize      = 16
	zipEntrySize           = 46
	zipEndSize             = 22
)

// Constants of 64-bit little-endian ELF files.
const (
	elfSignature         = "\x7fELF\x02\x01"
	elfHeaderSize        = 64
	elfSectionHeaderSize = 64
	elfCompressedFlag    = 0x800
	// A compressed section has an Elf64_Chdr before its zstd frames. A deflate stream also has a zlib header before
	// it, and a checksum after it.
	elfCompressionHeaderSize = 24
	elfStreamPrefixSize      = elfCompressionHeaderSize + 2
	elfStreamSuffixSize      = 4
)

// span describes an expanded stream to the masks.
type span struct {
	framing                 framing
	start, end              int
	checksum                uint32
	plainSize, expandedSize int
}

func newSpan(streamFraming framing, start, end int, plain []byte, expandedSize int) span {
	result := span{framing: streamFraming, start: start, end: end, plainSize: len(plain), expandedSize: expandedSize}
	if streamFraming == framingZlib {
		result.checksum = adler32.Checksum(plain)
	} else if streamFraming != framingPartial && streamFraming.isDeflate() {
		result.checksum = crc32.ChecksumIEEE(plain)
	}
	return result
}

// applyMasks turns the fields of data that follow from other bytes (checksums, sizes, offsets, repeated times)
// into zeros, so that they cost nothing in a delta. It also makes an ELF file's section headers describe its
// expanded form. It is part of the record format, and accepts any data.
func applyMasks(data []byte, spans []span) {
	masks := masker{data: data}
	masks.maskZipDirectory()
	masks.maskChecksums(spans)
	masks.moveELFSections(spans)
}

// removeMasks is the inverse of applyMasks for a well-formed file. The encoder checks that for each layout.
func removeMasks(data []byte, spans []span) {
	masks := masker{data: data, isInverse: true}
	masks.moveELFSections(spans)
	masks.maskChecksums(spans)
	masks.maskZipDirectory()
}

type masker struct {
	data      []byte
	isInverse bool
}

func hasSignature(data []byte, offset int, signature string) bool {
	return offset >= 0 && offset+len(signature) <= len(data) && string(data[offset:offset+len(signature)]) == signature
}

func loadUint16(data []byte, offset int) int    { return int(binary.LittleEndian.Uint16(data[offset:])) }
func loadUint32(data []byte, offset int) uint32 { return binary.LittleEndian.Uint32(data[offset:]) }

// maskField XORs the 32-bit field at offset, if it exists, with predicted and returns its unmasked value.
func (m masker) maskField(offset int, predicted uint32) uint32 {
	if offset+4 > len(m.data) {
		return 0
	}
	value := loadUint32(m.data, offset)
	if binary.LittleEndian.PutUint32(m.data[offset:], value^predicted); m.isInverse {
		return value ^ predicted
	}
	return value
}

func (m masker) maskChecksums(spans []span) {
	previousEnd := 0
	for _, current := range spans {
		offset, fields := current.end, []uint32{current.checksum, uint32(current.end - current.start), uint32(current.plainSize)}
		switch current.framing {
		case framingGzip:
			fields = []uint32{current.checksum, uint32(current.plainSize)}
		case framingZlib:
			fields = []uint32{bits.ReverseBytes32(current.checksum)}
		case framingZip:
			offset = previousEnd + bytes.LastIndex(m.data[previousEnd:current.start], []byte(zipLocalSignature)) + 14
		case framingZipDescriptor:
			offset += len(zipDescriptorSignature)
		default:
			fields = nil
		}
		for index, field := range fields {
			m.maskField(offset+4*index, field)
		}
		previousEnd = current.end
	}
}

// findZipDirectory returns the range of the central directory of a zip file that ends with data,
// and the position in data, possibly negative, to which the file's offsets are relative.
func findZipDirectory(data []byte) (start, end, origin int, exists bool) {
	searchStart := max(len(data)-1024, 0)
	index := bytes.LastIndex(data[searchStart:], []byte(zipEndSignature))
	if end = searchStart + index; index < 0 || end+zipEndSize > len(data) {
		return 0, 0, 0, false
	}
	start = end - int(loadUint32(data, end+12))
	return start, end, start - int(loadUint32(data, end+16)), hasSignature(data, start, zipEntrySignature)
}

// maskZipDirectory predicts each entry of the central directory from its member, and each member's offset
// and time from the previous member.
func (m masker) maskZipDirectory() {
	start, end, origin, exists := findZipDirectory(m.data)
	memberEnd, modTime := 0, uint32(0)
	for entry := start; exists && entry+zipEntrySize <= end; entry += zipEntrySize + loadUint16(m.data, entry+28) + loadUint16(m.data, entry+30) + loadUint16(m.data, entry+32) {
		local := origin + int(m.maskField(entry+42, uint32(memberEnd-origin)))
		if local < memberEnd || local+zipLocalSize > start {
			continue
		}
		modTime = m.maskField(local+10, modTime)
		m.maskField(entry+12, modTime)
		fields, contentStart := local+14, min(local+zipLocalSize+loadUint16(m.data, local+26)+loadUint16(m.data, local+28), start)
		if memberEnd = contentStart + int(loadUint32(m.data, fields+4)); hasZipDescriptor(m.data[local:]) {
			size := bytes.Index(m.data[contentStart:start], []byte(zipDescriptorSignature))
			if size < 0 {
				return
			}
			fields, memberEnd = contentStart+size+len(zipDescriptorSignature), contentStart+size+zipDescriptorSize
		}
		for offset := 0; offset < 12; offset += 4 {
			m.maskField(entry+16+offset, loadUint32(m.data, fields+offset))
		}
	}
}

func hasZipDescriptor(localHeader []byte) bool { return localHeader[6]&8 != 0 }

// sectionMove states that the range at offset becomes newSize bytes at newOffset, and that what follows it moves by shift.
type sectionMove struct{ offset, newOffset, newSize, shift int64 }

// measureSectionMargins returns the bytes of a compressed section before and after its stream.
func (f framing) measureSectionMargins() (prefixSize, suffixSize int64) {
	if f == framingZstd {
		return elfCompressionHeaderSize, 0
	}
	return elfStreamPrefixSize, elfStreamSuffixSize
}

// joinAdjacentFrames returns one span for each section, which a parallel linker compresses as several frames.
func joinAdjacentFrames(spans []span) (joined []span) {
	for _, current := range spans {
		if last := len(joined) - 1; last >= 0 && current.framing == framingZstd && joined[last].framing == framingZstd && joined[last].end == current.start {
			joined[last].end, joined[last].expandedSize = current.end, joined[last].expandedSize+current.expandedSize
		} else {
			joined = append(joined, current)
		}
	}
	return joined
}

func (m masker) listSectionMoves(spans []span) []sectionMove {
	spans = joinAdjacentFrames(spans)
	moves, shift := make([]sectionMove, len(spans)), int64(0)
	for index, current := range spans {
		prefixSize, suffixSize := current.framing.measureSectionMargins()
		start, size := int64(current.start), int64(current.end-current.start)
		expandedStart := start + shift
		if shift += int64(current.expandedSize) - size; m.isInverse {
			moves[index] = sectionMove{expandedStart, start - prefixSize, prefixSize + size + suffixSize, -shift}
		} else {
			moves[index] = sectionMove{start - prefixSize, expandedStart, int64(current.expandedSize), shift}
		}
	}
	return moves
}

// moveELFSections converts the section headers between the file and its expanded form.
func (m masker) moveELFSections(spans []span) {
	if len(m.data) < elfHeaderSize || !hasSignature(m.data, 0, elfSignature) {
		return
	}
	moves := m.listSectionMoves(spans)
	const tableOffsetField, sectionCountField, flagsField, offsetField, sizeField = 0x28, 0x3c, 8, 24, 32
	tableOffset := binary.LittleEndian.Uint64(m.data[tableOffsetField:])
	if moveOffset(m.data[tableOffsetField:], moves); m.isInverse {
		tableOffset = binary.LittleEndian.Uint64(m.data[tableOffsetField:])
	}
	table := m.data[min(tableOffset, uint64(len(m.data))):]
	for index := range min(loadUint16(m.data, sectionCountField), len(table)/elfSectionHeaderSize) {
		header := table[index*elfSectionHeaderSize:]
		if move := moveOffset(header[offsetField:], moves); move != nil {
			binary.LittleEndian.PutUint32(header[flagsField:], loadUint32(header, flagsField)^elfCompressedFlag)
			binary.LittleEndian.PutUint64(header[sizeField:], uint64(move.newSize))
		}
	}
}

// moveOffset converts the 64-bit offset in field. It returns the move that starts at that offset, or nil.
func moveOffset(field []byte, moves []sectionMove) (exactMove *sectionMove) {
	offset := int64(binary.LittleEndian.Uint64(field))
	index, isExact := slices.BinarySearchFunc(moves, offset, func(move sectionMove, offset int64) int { return cmp.Compare(move.offset, offset) })
	if isExact {
		exactMove, offset = &moves[index], moves[index].newOffset
	} else if index > 0 {
		offset += moves[index-1].shift
	}
	binary.LittleEndian.PutUint64(field, uint64(offset))
	return exactMove
}
