// Package patch is a delta format for the LAN: many times larger than those of package delta, and many times faster.
//
// A patch is a sequence of operations: a literal size and that many bytes, then a match size, a base offset and the
// match's differences from the base, as 64-bit words. The differences are mostly zero, so a patch must be compressed.
// It has no checksum: callers verify the output.
package patch

import (
	"bufio"
	"encoding/binary"
	"io"
	"math/bits"
)

const (
	wordSize = 8
	// chunkSize limits one operation.
	chunkSize = 256 << 10
	// A match consists of blocks that differ from the base in at most maxDifferenceCount bytes.
	blockSize, maxDifferenceCount = 4 * wordSize, 14
	// The index has a seed of two words for every minStride bytes of the base, or fewer if it would exceed 8 MiB.
	minStride, maxIndexBits = 32, 21
	checkMask               = 1<<32 - 1<<maxIndexBits
	// The search skips 1/skipDivisor of the preceding literal after each stride without a match.
	skipDivisor = 4
)

// encoder writes patches against one base.
type encoder struct {
	base   []byte
	stride int
	// index maps the hash of a seed, shifted right by hashShift, to its offset in strides. The bits of checkMask
	// repeat the hash, which spares most lookups a cache miss in the base.
	index     []uint32
	hashShift int
	// diagonal is the base offset of the latest match, minus its offset in the current chunk.
	diagonal int
}

// Encode writes the patch that yields the next size bytes of target. It does not flush output.
func Encode(output *bufio.Writer, base []byte, target io.Reader, size int64) error {
	e := newEncoder(base)
	for buffer := make([]byte, min(size, chunkSize)); size > 0; size -= chunkSize {
		chunk := buffer[:min(size, chunkSize)]
		if _, err := io.ReadFull(target, chunk); err != nil {
			return err
		}
		if err := e.encodeChunk(output, chunk); err != nil {
			return err
		}
		e.diagonal += len(chunk)
	}
	return nil
}

func newEncoder(base []byte) *encoder {
	stride := max(minStride, len(base)>>maxIndexBits+1)
	indexBits := bits.Len(uint(len(base) / stride))
	e := &encoder{base: base, stride: stride, index: make([]uint32, 1<<indexBits), hashShift: 64 - indexBits}
	for number := 0; number*stride+blockSize <= len(base); number++ {
		hash := hashSeed(base[number*stride:])
		e.index[hash>>e.hashShift] = uint32(hash)&checkMask | uint32(number)
	}
	return e
}

func readWord(data []byte) uint64 { return binary.LittleEndian.Uint64(data) }

func hashSeed(seed []byte) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return (bits.RotateLeft64(readWord(seed)*multiplier, 32) + readWord(seed[wordSize:])) * multiplier
}

// encodeChunk overwrites chunk.
func (e *encoder) encodeChunk(output *bufio.Writer, chunk []byte) (err error) {
	for literalStart := 0; literalStart < len(chunk) && err == nil; {
		start, end := e.findMatch(chunk, literalStart)
		baseOffset := 0
		if end > start {
			baseOffset = start + e.diagonal
		}
		for match, base := chunk[start:end], e.base[baseOffset:]; len(match) > 0; match, base = match[wordSize:], base[wordSize:] {
			binary.LittleEndian.PutUint64(match, readWord(match)-readWord(base))
		}

		// A bufio.Writer repeats its first error.
		_, _ = output.Write(binary.AppendUvarint(output.AvailableBuffer(), uint64(start-literalStart)))
		_, _ = output.Write(chunk[literalStart:start])
		_, _ = output.Write(binary.AppendUvarint(binary.AppendUvarint(output.AvailableBuffer(), uint64(end-start)), uint64(baseOffset)))
		_, err = output.Write(chunk[start:end])
		literalStart = end
	}
	return err
}

// findMatch returns the next match from literalStart on, and sets its diagonal. Without one, both results are len(chunk).
func (e *encoder) findMatch(chunk []byte, literalStart int) (start, end int) {
	for start = literalStart; start+blockSize <= len(chunk); start += (start - literalStart) / skipDivisor {
		isFound := e.isSimilar(chunk, start, e.diagonal)
		for limit := min(start+e.stride, len(chunk)-blockSize+1); !isFound && start < limit; {
			hash := hashSeed(chunk[start:])
			entry := e.index[hash>>e.hashShift] ^ uint32(hash)&checkMask
			if diagonal := int(entry)*e.stride - start; entry&checkMask == 0 && e.isSimilar(chunk, start, diagonal) {
				e.diagonal, isFound = diagonal, true
			} else {
				start++
			}
		}
		if !isFound {
			continue
		}

		for end = start + blockSize; e.isSimilar(chunk, end, e.diagonal); {
			end += blockSize
		}
		for start-blockSize >= literalStart && e.isSimilar(chunk, start-blockSize, e.diagonal) {
			start -= blockSize
		}
		return start, end
	}
	return len(chunk), len(chunk)
}

// isSimilar reports whether the block of chunk at offset exists, and resembles the base on diagonal.
func (e *encoder) isSimilar(chunk []byte, offset, diagonal int) bool {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	if offset+blockSize > len(chunk) || offset+diagonal < 0 || offset+diagonal+blockSize > len(e.base) {
		return false
	}

	block, base, differenceCount := (*[blockSize]byte)(chunk[offset:]), (*[blockSize]byte)(e.base[offset+diagonal:]), 0
	for index := 0; index <= blockSize-wordSize; index += wordSize {
		difference := readWord(block[index:]) ^ readWord(base[index:])
		differenceCount += bits.OnesCount64((difference&lowBits + lowBits | difference) &^ lowBits) // One bit for each nonzero byte.
	}
	return differenceCount <= maxDifferenceCount
}
