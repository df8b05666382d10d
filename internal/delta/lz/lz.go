// Package lz reads and writes the syntax of zstd and LZ4 streams. Parse separates a stream into its matches and
// entropy tables, and a Writer joins those and the plain bytes into the same stream again.
package lz

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// Format is the syntax of a stream. Its values are part of the formats of its users.
type Format uint8

const (
	// FormatZstd is one frame of RFC 8878, without a dictionary.
	FormatZstd Format = iota
	// FormatLZ4Block is one block of lz4_Block_format.md in the LZ4 distribution.
	FormatLZ4Block
	// FormatLZ4Frame is one frame of lz4_Frame_format.md up to its end mark, without block checksums or a dictionary.
	FormatLZ4Frame
)

const (
	// MaxPlainSize limits one stream.
	MaxPlainSize = 1 << 30
	// MaxBlockCount limits one stream.
	MaxBlockCount = 1 << 16
	// MaxHeaderSize bounds the header of a frame.
	MaxHeaderSize = 18
)

var (
	// ErrInvalid is wrapped by the errors for a stream, or a description of one, that is corrupt or exceeds a limit.
	ErrInvalid = errors.New("invalid or unsupported compressed stream")
	// ErrTruncated means that the data ends within a stream.
	ErrTruncated = fmt.Errorf("%w: data ends within the stream", ErrInvalid)

	littleEndian = binary.LittleEndian
)

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// MinMatchLength returns the length of the shortest sequence of f.
func (f Format) MinMatchLength() int32 {
	if f == FormatZstd {
		return 3
	}
	return 4
}

// Sequence is a match at the plain offset Start. The bytes between sequences are literals.
type Sequence struct {
	Start, Length, Distance int32
	// RepeatCode is zstd's offset value 1 to 3, or 0 for an explicit distance.
	RepeatCode int32
}

// End returns the offset after the match.
func (s Sequence) End() int32 { return s.Start + s.Length }

// BlockKind has the values of zstd's Block_Type.
type BlockKind uint8

// Only zstd has BlockRepeatedByte.
const (
	BlockRaw BlockKind = iota
	BlockRepeatedByte
	BlockCompressed
)

// Block describes the encoding of the plain bytes from Start to End.
type Block struct {
	Kind       BlockKind
	Start, End int
	Sequences  []Sequence
	// Entropy is set in a compressed block of zstd.
	Entropy Entropy
}

// Frame holds everything that, together with the plain bytes, determines a stream.
type Frame struct {
	Header []byte
	// Blocks is not empty. Its elements share the memory of Sequences.
	Blocks    []Block
	Sequences []Sequence
}

// PlainSize returns the size of the decompressed stream.
func (f *Frame) PlainSize() int { return f.Blocks[len(f.Blocks)-1].End }

// Parse describes the stream that is all of data. It does not decode literals, so Decompress may still fail.
func Parse(format Format, data []byte, arena *scratch.Arena) (*Frame, error) {
	if format == FormatZstd {
		return parseZstdFrame(data, arena)
	}
	return parseLZ4(format, data, arena)
}

// Decompress fills plain with the content of the stream that is all of data, or fails.
func Decompress(format Format, plain, data []byte) error {
	if format == FormatZstd {
		return decompressZstd(plain, data)
	}
	return decompressLZ4(format, plain, data)
}

// Writer is the inverse of Parse for a stream whose sizes and counts have their shortest encoding, as all known
// compressors produce. Callers that need an exact copy compare the result.
type Writer struct {
	// Output grows by each block.
	Output []byte
	// Compressor, if it is set, replaces the sequences of LZ4 blocks.
	Compressor LZ4Compressor

	format Format
	plain  []byte
	zstd   zstdWriter
}

// NewWriter starts a stream with the given header and content at the end of output.
func NewWriter(format Format, output, header, plain []byte) *Writer {
	const checksumFlag = 4
	hasChecksum := format == FormatZstd && len(header) > 4 && header[4]&checksumFlag != 0
	return &Writer{Output: append(output, header...), format: format, plain: plain, zstd: zstdWriter{hasChecksum: hasChecksum}}
}

// WriteBlock appends block, whose sequences must be in order, within its range and at least MinMatchLength long.
// For a compressed zstd block, it first calls setEntropy, which may be nil, to complete block.Entropy.
func (w *Writer) WriteBlock(block *Block, isLast bool, setEntropy func(*Histograms)) (err error) {
	if w.format == FormatZstd {
		w.Output, err = w.zstd.appendBlock(w.Output, w.plain, block, isLast, setEntropy)
		return err
	}
	w.appendLZ4Block(block, isLast)
	return nil
}

// LoadWord returns the first 8 bytes of data in little-endian order. Absent bytes are zero.
func LoadWord(data []byte) (word uint64) {
	if len(data) >= 8 {
		return littleEndian.Uint64(data)
	}
	for index, value := range data {
		word |= uint64(value) << (8 * index)
	}
	return word
}

// MeasureFrame returns the sizes of the zstd or LZ4 frame at the start of data, unless it exceeds maxPlainSize.
func MeasureFrame(format Format, data []byte, maxPlainSize int) (size, plainSize int, err error) {
	if format != FormatZstd {
		r := lz4Reader{maxPlainSize: min(maxPlainSize, MaxPlainSize)}
		_, size, err = r.readStream(FormatLZ4Frame, data)
		return size, r.position, err
	}

	sizes, err := MeasureZstdFrame(data)
	if err == nil && sizes.PlainSize == 0 { // The compressor did not know the size.
		sizes.PlainSize, err = measureZstdPlainSize(data[:sizes.Size], sizes)
	}
	if err == nil && sizes.PlainSize > maxPlainSize {
		err = newInvalidError("frame has %d plain bytes, more than %d", sizes.PlainSize, maxPlainSize)
	}
	return sizes.Size, sizes.PlainSize, err
}
