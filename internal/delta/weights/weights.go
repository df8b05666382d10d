// Package weights encodes files that consist mostly of float32, float16, bfloat16 or int8 arrays, against a base with
// similar numbers or without one. A file's headers locate its arrays, and without them, the content does.
// All other bytes, and unchanged arrays, go to package delta.
// See docs/internals/archives-and-weights.md.
package weights

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// FormatVersion covers every model and constant that a Decoder uses.
	FormatVersion = 3
	// minFormatVersion is that of release 1.
	minFormatVersion = 2
	// maxSegmentEntrySize is the encoded size of six varints of at most delta.MaxSize.
	maxSegmentEntrySize = 30
)

// maxSparseSymbolCount limits the remainder that is coded at delta.LevelSparse, whose decoder needs less memory.
const maxSparseSymbolCount = 64 << 10

// Detect reports whether at least half of some samples of target are arrays of numbers.
func Detect(target []byte) bool {
	const sampleCount = 16
	if len(target) < 2*blockSize {
		return false
	}
	numericCount := 0
	for index := range sampleCount {
		if _, _, isNumeric := classifyBlock(target[(len(target)-blockSize)/(sampleCount-1)*index:]); isNumeric {
			numericCount++
		}
	}
	return 2*numericCount >= sampleCount
}

// Encode returns the payload that yields target, which may be any bytes, from base, which may be empty.
// Each has at most delta.MaxSize bytes. target starts at offset in a file for which ListTensors returns tensors.
func Encode(ctx context.Context, base, target []byte, tensors []Tensor, offset int64) ([]byte, error) {
	if size := max(len(base), len(target)); size > delta.MaxSize {
		return nil, fmt.Errorf("encode weights: size %d exceeds %d", size, delta.MaxSize)
	}
	segments := findSegments(base, target, tensors, offset)
	alignment, err := delta.Align(ctx, removeSegments(base, listBaseRanges(segments)), removeSegments(target, segments))
	if err != nil {
		return nil, err
	}
	level := delta.LevelFast
	if alignment.EstimateCost(level).SymbolCount <= maxSparseSymbolCount {
		level = delta.LevelSparse
	}
	remainder := delta.NewEncoder(level)
	if err := remainder.Encode(ctx, alignment); err != nil {
		return nil, err
	}
	numbers, sizes, err := encodeNumbers(ctx, segments, base, target)
	if err == nil && correctOrientations(ctx, segments, sizes, base, target) {
		numbers, _, err = encodeNumbers(ctx, segments, base, target)
	}
	header := wire.Writer{FormatVersion}
	header.WriteBlock(encodeSegments(segments), nil)
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(header))), header, remainder.Finish(), numbers), err
}

// encodeNumbers also returns the bytes of each segment.
func encodeNumbers(ctx context.Context, segments []segment, base, target []byte) (_ []byte, sizes []int, err error) {
	numbers := &matrixCoder{coder: arith.NewEncoder()}
	for _, current := range segments {
		if err := context.Cause(ctx); err != nil {
			return nil, nil, err
		}
		start := numbers.coder.Len()
		numbers.codeMatrix(current, base, target)
		sizes = append(sizes, numbers.coder.Len()-start)
	}
	return numbers.coder.Finish(), sizes, nil
}

func newSegmentDecoder(coder *arith.Coder, version int) (decodeSegment func(current segment, base, target []byte)) {
	if version == minFormatVersion {
		return newVersion2Decoder(coder)
	}
	return (&matrixCoder{coder: coder}).codeMatrix
}

// Decoder decodes one payload while it arrives. A payload has no checksum: callers verify the result.
type Decoder struct {
	input                                  *bufio.Reader
	segments                               []segment
	remainder                              *delta.Decoder
	version, baseSize, size, remainderSize int
}

// NewDecoder reads the header of a payload that yields size bytes from a base of baseSize bytes.
func NewDecoder(input *bufio.Reader, baseSize, size int) (*Decoder, error) {
	if size < 0 || size > delta.MaxSize {
		return nil, fmt.Errorf("decode weights: size %d is not from 0 to %d", size, delta.MaxSize)
	}
	maxTableSize := (size/minTensorSize + 2) * maxSegmentEntrySize
	headerSize, sizeErr := binary.ReadUvarint(input)
	encoded := make([]byte, min(headerSize, 2*uint64(maxTableSize)))
	_, readErr := io.ReadFull(input, encoded)
	header := wire.NewReader(encoded)
	version := header.ReadCount(math.MaxUint8)
	if err := cmp.Or(sizeErr, readErr); err == nil && (version < minFormatVersion || version > FormatVersion) {
		return nil, fmt.Errorf("decode weights: expected format version %d to %d, actual version %d", minFormatVersion, FormatVersion, version)
	}
	segments, remainderSize, err := decodeSegments(header.ReadBlock(maxTableSize, nil), version, baseSize, size)
	if err := cmp.Or(sizeErr, readErr, header.CheckEnd(), err); err != nil {
		return nil, fmt.Errorf("decode weights segments: %w", err)
	}
	remainder, err := delta.NewDecoder(input)
	return &Decoder{input, segments, remainder, version, baseSize, size, remainderSize}, err
}

// MeasureMemory bounds the memory of Decode, including the base and the result, whatever the payload contains.
func (d *Decoder) MeasureMemory() int {
	remainingSize, position := d.baseSize, 0
	for _, current := range listBaseRanges(d.segments) {
		remainingSize -= max(current.end-max(current.start, position), 0)
		position = max(position, current.end)
	}
	return d.baseSize + d.size + remainingSize + max(d.remainder.MeasureMemory(remainingSize, d.remainderSize), measureMatrixMemory(d.segments))
}

// Decode reads the input to its end and returns the target. base must have baseSize bytes.
func (d *Decoder) Decode(ctx context.Context, base []byte) ([]byte, error) {
	input, segments, size, remainderSize := d.input, d.segments, d.size, d.remainderSize
	// The remainder is decoded into the end of target. Each part moves forward before a segment overwrites it.
	target := make([]byte, size)
	remainder := bytes.NewBuffer(target[size-remainderSize:][:0])
	if err := d.remainder.Decode(ctx, remainder, removeSegments(base, listBaseRanges(segments)), remainderSize); err != nil {
		return nil, err
	}

	coder := arith.NewDecoder(input)
	decodeSegment, position := newSegmentDecoder(coder, d.version), 0
	for _, current := range segments {
		copy(target[position:], remainder.Next(current.start-position))
		if err := context.Cause(ctx); err != nil {
			return nil, err
		}
		decodeSegment(current, base, target)
		position = current.end
	}
	if err := cmp.Or(coder.Err(), wire.ExpectEOF(input)); err != nil {
		return nil, fmt.Errorf("decode weights: %w", err)
	}
	return target, nil
}

// listBaseRanges returns the ranges of the base that segments use, sorted by start. They may overlap.
func listBaseRanges(segments []segment) (ranges []segment) {
	for _, current := range segments {
		if current.hasBase {
			ranges = append(ranges, segment{start: current.baseStart, end: current.getBaseEnd()})
		}
	}
	slices.SortFunc(ranges, func(left, right segment) int { return left.start - right.start })
	return ranges
}

// removeSegments returns the bytes of data that no segment covers.
func removeSegments(data []byte, segments []segment) []byte {
	if len(segments) == 0 {
		return data
	}
	var gaps [][]byte
	position := 0
	for _, current := range segments {
		gaps, position = append(gaps, data[position:max(position, current.start)]), max(position, current.end)
	}
	return slices.Concat(append(gaps, data[position:])...)
}
