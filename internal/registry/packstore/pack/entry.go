package pack

import (
	"encoding/binary"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
)

// Entry describes one object of a pack.
type Entry struct {
	Digest object.Digest
	Size   int64
	// Offset and StoredSize locate the chunk in the pack file if Size is at most ChunkSize.
	Offset     int64
	StoredSize int64
	// Chunks lists the objects whose concatenation is the content if Size exceeds ChunkSize.
	Chunks []object.Digest
}

// AppendEntry appends the encoding of entry, without its digest, to output.
func AppendEntry(output []byte, entry Entry) []byte {
	output = binary.AppendUvarint(output, uint64(entry.Size))
	if entry.Size <= ChunkSize {
		output = binary.AppendUvarint(output, uint64(entry.Offset))
		return binary.AppendUvarint(output, uint64(entry.StoredSize))
	}
	for _, digest := range entry.Chunks {
		output = append(output, digest[:]...)
	}
	return output
}

// DecodeEntry decodes what AppendEntry wrote at the start of input. entry does not alias input.
func DecodeEntry(digest object.Digest, input []byte) (entry Entry, remainder []byte, err error) {
	isValid := true
	readInteger := func(limit int64) int64 {
		value, length := binary.Uvarint(input)
		if length <= 0 || value > uint64(limit) {
			isValid = false
			return 0
		}
		input = input[length:]
		return int64(value)
	}
	entry = Entry{Digest: digest, Size: readInteger(object.MaxSize)}
	chunkCount := 0
	if entry.Size <= ChunkSize {
		entry.Offset = readInteger(object.MaxSize)
		entry.StoredSize = readInteger(entry.Size)
	} else {
		chunkCount = int((entry.Size + ChunkSize - 1) / ChunkSize)
	}
	if !isValid || len(input) < chunkCount*digestSize {
		return Entry{}, nil, fmt.Errorf("%w: pack entry %s is truncated or out of range", object.ErrCorrupt, digest)
	}
	for range chunkCount {
		entry.Chunks, input = append(entry.Chunks, object.Digest(input)), input[digestSize:]
	}
	return entry, input, nil
}

// PackedSize returns the number of bytes that e occupies in its pack, its part of the table included.
func (e Entry) PackedSize() int64 {
	return e.StoredSize + int64(digestSize+len(AppendEntry(make([]byte, 0, 3*binary.MaxVarintLen64), e)))
}
