// Package pack defines the pack file format. It has no network or disk state.
//
//	pack    = header chunk* table trailer
//	header  = "WISPPACK" version:uint32
//	table   = entry*
//	entry   = digest size:uvarint (offset:uvarint storedSize:uvarint | chunkDigest*)
//	trailer = tableOffset:uint64 tableDigest
//
// Fixed-width integers are big-endian. An object of at most ChunkSize bytes is one chunk: a zstd frame, or
// the content itself if storedSize equals size. A larger object is split into chunks of ChunkSize bytes,
// which are objects themselves and may be in any pack; its entry lists their digests. Every chunk is
// therefore verified by its own SHA-256, and the pack files alone suffice to recover every object.
package pack

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	magic         = "WISPPACK"
	formatVersion = 1
	headerSize    = len(magic) + 4
	digestSize    = len(object.Digest{})
	trailerSize   = 8 + digestSize
)

// Summary has what is needed to verify a copy of a pack, and to read its table without the rest.
type Summary struct {
	Size int64 `cbor:"1,keyasint"`
	// Checksum is the result of NewChecksum over the whole file.
	Checksum    uint32        `cbor:"2,keyasint"`
	TableOffset int64         `cbor:"3,keyasint"`
	TableDigest object.Digest `cbor:"4,keyasint"`
}

// NewChecksum returns the hash of Summary.Checksum, CRC-32C.
func NewChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

// Summarize checks the header and trailer of a pack file and returns its Summary.
func Summarize(content []byte) (Summary, error) {
	if len(content) < headerSize+trailerSize || !bytes.HasPrefix(content, []byte(magic)) {
		return Summary{}, fmt.Errorf("%w: file of %d bytes is not a pack", object.ErrCorrupt, len(content))
	}
	if version := binary.BigEndian.Uint32(content[len(magic):]); version != formatVersion {
		return Summary{}, fmt.Errorf("unsupported pack format version %d: expected %d", version, formatVersion)
	}
	tableEnd := len(content) - trailerSize
	tableOffset := binary.BigEndian.Uint64(content[tableEnd:])
	if tableOffset < uint64(headerSize) || tableOffset > uint64(tableEnd) {
		return Summary{}, fmt.Errorf("%w: table offset %d is outside a pack of %d bytes", object.ErrCorrupt, tableOffset, len(content))
	}
	return Summary{
		Size:        int64(len(content)),
		Checksum:    computeChecksum(content),
		TableOffset: int64(tableOffset),
		TableDigest: object.Digest(content[len(content)-digestSize:]),
	}, nil
}

// TableSize returns the size of the encoded table.
func (s Summary) TableSize() int64 { return s.Size - s.TableOffset - int64(trailerSize) }

// Verify returns an error wrapping object.ErrCorrupt unless content is the pack that s describes.
func (s Summary) Verify(content []byte) error {
	return s.VerifyChecksum(int64(len(content)), computeChecksum(content))
}

// VerifyChecksum is Verify for a pack that was streamed through NewChecksum.
func (s Summary) VerifyChecksum(size int64, checksum uint32) error {
	if size != s.Size || checksum != s.Checksum {
		return fmt.Errorf("%w: expected pack size %d and checksum %08x, actual size %d and checksum %08x",
			object.ErrCorrupt, s.Size, s.Checksum, size, checksum)
	}
	return nil
}

// DecodeTable verifies and decodes the TableSize bytes at TableOffset.
func (s Summary) DecodeTable(table []byte) ([]Entry, error) {
	if actual := object.ComputeDigest(table); actual != s.TableDigest {
		return nil, fmt.Errorf("%w: expected pack table digest %s, actual digest %s", object.ErrCorrupt, s.TableDigest, actual)
	}
	var entries []Entry
	for len(table) > 0 {
		if len(table) < digestSize {
			return nil, fmt.Errorf("%w: pack table has %d trailing bytes", object.ErrCorrupt, len(table))
		}
		entry, remainder, err := DecodeEntry(object.Digest(table), table[digestSize:])
		if err != nil {
			return nil, err
		}
		entries, table = append(entries, entry), remainder
	}
	return entries, nil
}

func computeChecksum(content []byte) uint32 {
	checksum := NewChecksum()
	checksum.Write(content)
	return checksum.Sum32()
}
