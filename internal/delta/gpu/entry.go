package gpu

import (
	"github.com/wisp-registry/wisp/internal/delta/lz"
)

// The layout of a fatbin, as cuobjdump of CUDA 11 to 13 reads it. NVIDIA does not document it.
const (
	fatbinSignature  = "\x50\xed\x55\xba\x01\x00\x10\x00"
	fatbinHeaderSize = 16

	entryKindOffset           = 0
	entryVersionOffset        = 2
	entryHeaderSizeOffset     = 4
	entryPaddedSizeOffset     = 8
	entryCompressedSizeOffset = 16
	entryArchitectureOffset   = 28
	entryFlagsOffset          = 40
	entryPlainSizeOffset      = 56

	minEntryHeaderSize = 64
	maxEntryHeaderSize = 64 << 10
	entryVersion       = 0x0101
	entryKindPTX       = 1
	entryFlagLZ4       = 0x2000
	entryFlagZstd      = 0x8000
	entryFlagEncrypted = 0x10000
)

// maxExpansion bounds the ratio of an entry's plain size to its payload size, and thereby the work for a file.
const maxExpansion = 1000

// entry is a cubin or a PTX module with its fatbin header, or else a bare zstd frame, which has no header.
type entry struct {
	offset int64
	// size covers the header, the payload and its padding.
	size, headerSize, payloadSize, plainSize int
	isCompressed, isPTX                      bool
	// isEncrypted is set for intermediate code that NVIDIA has made unreadable. Its payload is opaque.
	isEncrypted bool
	format      lz.Format
	// architecture is the compute capability times 10, or 0 in a bare frame.
	architecture int
	// isInTarget makes offset relative to the unit, not to the base.
	isInTarget bool

	// Only Scan sets these.
	fatbinIndex int
	hash        uint64
}

func (e *entry) getEnd() int64 { return e.offset + int64(e.size) }
func (e *entry) isBare() bool  { return e.headerSize == 0 }

func (e *entry) isWithinLimits() bool {
	return e.payloadSize > 0 && e.plainSize > 0 && e.size <= MaxUnitSize && e.plainSize <= min(lz.MaxPlainSize, maxExpansion*e.payloadSize)
}

// parseEntryHeader returns the entry whose header starts data, or nil. The entry may exceed data and the limits.
func parseEntryHeader(data []byte, offset int64) *entry {
	if len(data) < minEntryHeaderSize || littleEndian.Uint16(data[entryVersionOffset:]) != entryVersion {
		return nil
	}
	headerSize, paddedSize := littleEndian.Uint32(data[entryHeaderSizeOffset:]), littleEndian.Uint64(data[entryPaddedSizeOffset:])
	if headerSize < minEntryHeaderSize || headerSize > maxEntryHeaderSize || paddedSize >= 1<<32 {
		return nil
	}

	e := &entry{
		offset: offset, size: int(headerSize) + int(paddedSize), headerSize: int(headerSize), payloadSize: int(paddedSize), plainSize: int(paddedSize),
		isPTX:        littleEndian.Uint16(data[entryKindOffset:]) == entryKindPTX,
		architecture: int(littleEndian.Uint16(data[entryArchitectureOffset:])),
	}
	if flags := littleEndian.Uint64(data[entryFlagsOffset:]); flags&(entryFlagLZ4|entryFlagZstd) != 0 {
		e.isEncrypted = flags&entryFlagEncrypted != 0
		e.isCompressed, e.payloadSize = true, min(int(littleEndian.Uint32(data[entryCompressedSizeOffset:])), e.payloadSize)
		if e.plainSize = int(min(littleEndian.Uint64(data[entryPlainSizeOffset:]), lz.MaxPlainSize+1)); flags&entryFlagLZ4 != 0 {
			e.format = lz.FormatLZ4Block
		}
	}
	return e
}

func newBareEntry(offset int64, size, plainSize int) *entry {
	return &entry{offset: offset, size: size, payloadSize: size, plainSize: plainSize, isCompressed: true, format: lz.FormatZstd}
}

// findArchitecture returns that of the header, or else that which the cubin plain states.
func (e *entry) findArchitecture(plain []byte) int {
	const abiVersionOffset, flagsOffset, firstShiftedABI = 8, 48, 8
	switch {
	case !e.isBare() || !isCubin(plain):
		return e.architecture
	case plain[abiVersionOffset] >= firstShiftedABI:
		return int(plain[flagsOffset+1])
	}
	return int(plain[flagsOffset])
}
