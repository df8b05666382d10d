package patch

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/object"
)

// Decode reads one patch from input, and writes exactly size bytes to output or fails.
func Decode(output io.Writer, base []byte, input *bufio.Reader, size int64) error {
	for buffer := make([]byte, min(size, chunkSize)); size > 0; size -= chunkSize {
		chunk := buffer[:min(size, chunkSize)]
		for remaining := chunk; len(remaining) > 0; {
			count, err := decodeOperation(remaining, base, input)
			if err != nil {
				return fmt.Errorf("decode patch: %w", err)
			}
			remaining = remaining[count:]
		}
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// decodeOperation fills a prefix of target, which is not empty, and returns its size.
func decodeOperation(target, base []byte, input *bufio.Reader) (int, error) {
	literalSize, err := readSize(input, "literal size", len(target))
	if err != nil {
		return 0, err
	}
	if _, err := io.ReadFull(input, target[:literalSize]); err != nil {
		return 0, err
	}

	matchSize, err := readSize(input, "match size", min(len(target)-literalSize, len(base)))
	if err != nil {
		return 0, err
	}
	if matchSize%wordSize != 0 || literalSize+matchSize == 0 {
		return 0, fmt.Errorf("%w: invalid match size %d after literal size %d", object.ErrCorrupt, matchSize, literalSize)
	}
	baseOffset, err := readSize(input, "base offset", len(base)-matchSize)
	if err != nil {
		return 0, err
	}

	match := target[literalSize:][:matchSize]
	_, err = io.ReadFull(input, match)
	for base = base[baseOffset:]; len(match) > 0; match, base = match[wordSize:], base[wordSize:] {
		binary.LittleEndian.PutUint64(match, readWord(match)+readWord(base))
	}
	return literalSize + matchSize, err
}

func readSize(input io.ByteReader, name string, limit int) (int, error) {
	value, err := binary.ReadUvarint(input)
	if err == nil && value > uint64(limit) {
		return 0, fmt.Errorf("%w: %s %d exceeds the limit of %d", object.ErrCorrupt, name, value, limit)
	}
	return int(value), err
}
