// Package xz converts a block of an xz stream to its plain bytes and a record, and back, bit for bit.
//
// Rebuild compresses the plain bytes again with a model of liblzma's match finders and parsers. The record has the
// framing, the settings of the model and the tokens that it mispredicts, so every valid block is reproduced, whichever
// program wrote it. The model uses only integers and is part of the record format. See docs/internals/archives-and-weights.md.
package xz

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/crc64"

	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// Signature starts a stream.
	Signature = "\xfd7zXZ\x00"
	// StreamHeaderSize is the offset of the first block.
	StreamHeaderSize = 12
	// MaxPlainSize limits a block.
	MaxPlainSize = 1 << 30

	flagFilterCount    = 0x03
	flagCompressedSize = 0x40
	flagPlainSize      = 0x80
	checksumSize       = 4
	filterLZMA2        = 0x21
	maxDictionaryCode  = 40
)

var (
	// ErrInvalid is wrapped by the errors for a malformed block or record.
	ErrInvalid = errors.New("invalid xz block")
	// ErrTruncated means that the data ends within a block.
	ErrTruncated = errors.New("truncated xz block")
)

// header is a block header without the values that follow from the rest of the block.
type header struct {
	flags byte
	// filters has the filter flags, of which LZMA2 is the last.
	filters []byte
	// size includes the padding and the checksum.
	size           int
	dictionarySize int
	// branchFilter is zero unless the only other filter is one that this package inverts. The output of any other
	// filter counts as the plain bytes.
	branchFilter byte
}

// HasBlockHeader reports whether data starts with a block header whose checksum is right.
func HasBlockHeader(data []byte) bool {
	if len(data) == 0 || data[0] == 0 || len(data) < 4*int(data[0])+checksumSize {
		return false
	}
	end := 4 * int(data[0])
	return crc32.ChecksumIEEE(data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

func parseHeader(data []byte) (header, error) {
	if !HasBlockHeader(data) {
		return header{}, fmt.Errorf("%w: no block header", ErrInvalid)
	}
	result, fields := header{flags: data[1], size: 4*int(data[0]) + checksumSize}, data[2:4*int(data[0])]
	for _, flag := range [...]byte{flagCompressedSize, flagPlainSize} {
		if _, length := binary.Uvarint(fields); result.flags&flag != 0 && length > 0 {
			fields = fields[length:]
		}
	}
	return result, result.parseFilters(fields)
}

// parseFilters sets the fields of h that follow from the filter flags at the start of data.
func (h *header) parseFilters(data []byte) error {
	reader := wire.NewReader(data)
	for index := range int(h.flags&flagFilterCount) + 1 {
		id := reader.ReadCount(0x7f)
		properties := reader.ReadRaw(reader.ReadCount(reader.Len()))
		isLast := index == int(h.flags&flagFilterCount)
		switch {
		case isLast && id == filterLZMA2 && len(properties) == 1 && properties[0] <= maxDictionaryCode:
			h.dictionarySize = int(min(int64(2|properties[0]&1)<<(properties[0]/2+11), maxDictionarySize))
		case isLast:
			return fmt.Errorf("%w: last filter %#x with properties %x, expected LZMA2", ErrInvalid, id, properties)
		case h.flags&flagFilterCount == 1 && len(properties) == 0 && branchFilters[byte(id)] != nil:
			h.branchFilter = byte(id)
		}
	}
	h.filters = data[:len(data)-reader.Len()]
	return nil
}

// encodeHeader returns h.size bytes, unless the fields need more.
func (h *header) encodeHeader(compressedSize, plainSize int) []byte {
	encoded := []byte{byte(h.size/4 - 1), h.flags}
	if h.flags&flagCompressedSize != 0 {
		encoded = binary.AppendUvarint(encoded, uint64(compressedSize))
	}
	if h.flags&flagPlainSize != 0 {
		encoded = binary.AppendUvarint(encoded, uint64(plainSize))
	}
	encoded = append(encoded, h.filters...)
	encoded = append(encoded, make([]byte, max(h.size-checksumSize-len(encoded), 0))...)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// block is a parsed block header and LZMA2 data. The padding and the check follow after size bytes.
type block struct {
	header
	chunks          []chunk
	size, plainSize int
}

func parseBlock(data []byte, maxPlainSize int) (result block, err error) {
	if result.header, err = parseHeader(data); err != nil {
		return result, err
	}
	for result.size = result.header.size; result.size < len(data); {
		if data[result.size] == controlEnd {
			result.size++
			return result, checkChunkOrder(result.chunks)
		}
		next, size, err := parseChunk(data[result.size:])
		if err != nil {
			return result, err
		}
		result.chunks, result.size, result.plainSize = append(result.chunks, next), result.size+size, result.plainSize+next.plainSize
		if limit := min(maxPlainSize, MaxPlainSize); result.plainSize > limit || len(result.chunks) > getMaxChunkCount(result.plainSize) {
			return result, fmt.Errorf("%w: %d plain bytes in %d chunks, expected at most %d bytes in large chunks", ErrInvalid, result.plainSize, len(result.chunks), limit)
		}
	}
	return result, ErrTruncated
}

// MeasureBlock returns the sizes of the block at the start of data from its headers. size excludes the padding and the check.
func MeasureBlock(data []byte, maxPlainSize int) (size, plainSize int, err error) {
	parsed, err := parseBlock(data, maxPlainSize)
	return parsed.size, parsed.plainSize, err
}

// checkSizes lists the sizes of none, CRC32, CRC64 and SHA-256.
var checkSizes = [...]int{0, 4, 8, 32}

// FindNextBlock returns the offset of the block that follows the one of size bytes at the start of data, or zero.
func FindNextBlock(data []byte, size int) int {
	for _, checkSize := range checkSizes {
		if offset := (size+3)&^3 + checkSize; offset < len(data) && HasBlockHeader(data[offset:]) {
			return offset
		}
	}
	return 0
}

// computeTrailer returns the padding and the check that follow a block of size bytes. checkSize 0 yields neither.
func computeTrailer(size int, plain []byte, checkSize int) []byte {
	padding := make([]byte, -size&3)
	switch checkSize {
	case crc32.Size:
		return binary.LittleEndian.AppendUint32(padding, crc32.ChecksumIEEE(plain))
	case crc64.Size:
		return binary.LittleEndian.AppendUint64(padding, crc64.Checksum(plain, crc64.MakeTable(crc64.ECMA)))
	case sha256.Size:
		digest := sha256.Sum256(plain)
		return append(padding, digest[:]...)
	}
	return nil
}

// findCheck returns the size of the check that follows the block of size bytes in data and matches plain, or zero. A
// range of a file may lack the stream header that names the type.
func findCheck(data []byte, size int, plain []byte) (checkSize, trailerSize int) {
	for _, checkSize := range checkSizes[1:] {
		if trailer := computeTrailer(size, plain, checkSize); bytes.HasPrefix(data[size:], trailer) {
			return checkSize, len(trailer)
		}
	}
	return 0, 0
}

// Decompress fills plain, which has the plain size of the block at the start of data. It returns the size of the block,
// including its padding and check if they match plain.
func Decompress(plain, data []byte) (size int, err error) {
	parsed, err := parseBlock(data, len(plain))
	if err != nil {
		return 0, err
	} else if parsed.plainSize != len(plain) {
		return 0, fmt.Errorf("%w: %d plain bytes, expected %d", ErrInvalid, parsed.plainSize, len(plain))
	}
	if err := decompressChunks(plain, parsed.chunks); err != nil {
		return 0, err
	}
	if parsed.branchFilter != 0 {
		branchFilters[parsed.branchFilter](plain, toRelative)
	}
	_, trailerSize := findCheck(data, parsed.size, plain)
	return parsed.size + trailerSize, nil
}
