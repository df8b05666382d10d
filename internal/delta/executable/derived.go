package executable

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Limits on one derived table, and on the sources and pending bytes of all tables, which a decoder buffers.
const (
	maxTableSize  = 1 << 20
	MaxBufferSize = 8 << 20
)

const frameHeaderSize = 12

// Derivation locates a lookup table that the linker computed from another range of the file, so that
// a decoder can compute it too. It is zero if the file has no such table.
type Derivation struct{ Start, Size, SourceStart, SourceSize uint32 }

// Kinds of derived tables.
const (
	// FrameIndex is the search table in .eh_frame_hdr, derived from .eh_frame.
	FrameIndex = iota
	// GoFunctionIndex is runtime.findfunctab, derived from the function table in .gopclntab.
	GoFunctionIndex
	// DerivationCount is the number of kinds.
	DerivationCount
)

// findDerivations returns, by kind, the tables of data that BuildTable reproduces exactly.
func findDerivations(data []byte) (derivations [DerivationCount]Derivation) {
	frames, functions := &derivations[FrameIndex], &derivations[GoFunctionIndex]
	var constants section
	for _, s := range parseSections(data) {
		switch content := data[s.start:s.end]; s.name {
		case ".eh_frame_hdr":
			frames.Start, frames.Size = s.start+frameHeaderSize, 8*uint32(readInteger(content, 8, 4))
		case ".eh_frame":
			frames.SourceStart, frames.SourceSize = s.start, s.end-s.start
		case ".gopclntab":
			table, size := readInteger(content, 64, 8), 8*readInteger(content, 8, 8)
			textSize := uint32(readInteger(content, table+size, 4) - readInteger(content, table, 4))
			tableSize := (textSize+4095)/4096*4 + (textSize+255)/256
			*functions = Derivation{s.end - tableSize, tableSize, s.start + uint32(table), uint32(size) + 4}
		case ".rodata":
			constants = s
		}
	}
	if functions.Size != 0 && functions.isInRange(len(data)) {
		// No header locates the table. It ends .gopclntab since Go 1.26, and was in .rodata before.
		table := functions.BuildTable(GoFunctionIndex, data[functions.SourceStart:][:functions.SourceSize])
		if !bytes.HasPrefix(data[functions.Start:], table) {
			functions.Start = constants.start + uint32(bytes.LastIndex(data[constants.start:constants.end], table))
		}
	}
	var verified [DerivationCount]Derivation
	for kind, d := range derivations {
		verified[kind] = d
		if !CheckDerivations(verified, len(data)) || d.Size == 0 ||
			!bytes.Equal(d.BuildTable(kind, data[d.SourceStart:][:d.SourceSize]), data[d.Start:][:d.Size]) {
			verified[kind] = Derivation{}
		}
	}
	return verified
}

// PendingSize returns the number of bytes from the start of the table to the end of both table and source.
func (d Derivation) PendingSize() int {
	return max(int(d.Size), int(d.SourceStart)+int(d.SourceSize)-int(d.Start))
}

func (d Derivation) isInRange(fileSize int) bool {
	return int(d.Start)+d.PendingSize() <= fileSize && d.Size <= maxTableSize
}

// CheckDerivations reports whether all ranges are within their limits, and no table overlaps a source.
func CheckDerivations(derivations [DerivationCount]Derivation, fileSize int) bool {
	bufferSize := 0
	for _, d := range derivations {
		bufferSize += int(d.SourceSize) + d.PendingSize()
		for _, other := range derivations {
			if !d.isInRange(fileSize) || max(d.Start, other.SourceStart) < min(d.Start+d.Size, other.SourceStart+other.SourceSize) {
				return false
			}
		}
	}
	return bufferSize <= MaxBufferSize
}

// BuildTable returns the d.Size bytes of the table of kind for any source.
func (d Derivation) BuildTable(kind int, source []byte) []byte {
	table := make([]byte, 0, d.Size+8)
	if kind == FrameIndex {
		return d.appendFrameIndex(table, source)[:d.Size]
	}
	return d.appendGoFunctionIndex(table, source)[:d.Size]
}

// appendFrameIndex appends the function and entry address of each frame description, ordered by
// function. Both are relative to the header that precedes the table.
func (d Derivation) appendFrameIndex(table, frames []byte) []byte {
	entries := make([]int64, 0, d.Size/8)
	for offset := uint64(0); offset < uint64(len(frames)) && len(entries) < cap(entries); {
		length := readInteger(frames, offset, 4)
		if length != 0 && readInteger(frames, offset+4, 4) != 0 {
			entry := d.SourceStart - d.Start + frameHeaderSize + uint32(offset)
			function := entry + 8 + uint32(readInteger(frames, offset+8, 4))
			entries = append(entries, int64(function)<<32|int64(entry))
		}
		offset += 4 + length
	}
	slices.Sort(entries)
	for _, entry := range entries {
		table = binary.LittleEndian.AppendUint64(table, uint64(entry)>>32|uint64(entry)<<32)
	}
	return table
}

// appendGoFunctionIndex appends, for each 4096 bytes of text, the index of the first function and
// the relative index of the function at each multiple of 256 bytes.
func (d Derivation) appendGoFunctionIndex(table, functions []byte) []byte {
	var index, firstIndex uint64
	for offset := uint64(0); len(table) < int(d.Size); offset += 256 {
		address := readInteger(functions, 0, 4) + offset
		for 8*index+12 < uint64(len(functions)) && readInteger(functions, 8*index+8, 4) <= address {
			index++
		}
		if offset%4096 == 0 {
			firstIndex, table = index, binary.LittleEndian.AppendUint32(table, uint32(index))
		}
		table = append(table, byte(index-firstIndex))
	}
	return table
}
