// Package weights encodes files that consist mostly of float32, float16 or bfloat16 arrays, against a base with
// similar numbers or without one. Arrays are detected from content, so the file format, the alignment and the range
// of the file do not matter. All other bytes, and unchanged arrays, go to package delta.
// See docs/archives-and-weights.md.
package weights

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// FormatVersion covers every model and constant that a Decoder uses.
	FormatVersion = 2
	// maxSegmentEntrySize is the encoded size of four varints of at most delta.MaxSize.
	maxSegmentEntrySize = 20
)

// maxSparseSymbolCount limits the remainder that is coded at delta.LevelSparse, whose decoder needs less memory.
const maxSparseSymbolCount = 64 << 10

// Detect reports whether at least half of some samples of target are floating-point arrays.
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
// Each has at most delta.MaxSize bytes.
func Encode(ctx context.Context, base, target []byte) ([]byte, error) {
	if size := max(len(base), len(target)); size > delta.MaxSize {
		return nil, fmt.Errorf("encode weights: size %d exceeds %d", size, delta.MaxSize)
	}
	segments := findSegments(base, target)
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
	header := wire.Writer{FormatVersion}
	header.WriteBlock(encodeSegments(segments), nil)
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(header))), header, remainder.Finish(), encodeNumbers(segments, base, target)), nil
}

func encodeNumbers(segments []segment, base, target []byte) []byte {
	numbers := newSegmentCoder(arith.NewEncoder())
	for _, current := range segments {
		numbers.codeSegment(current, base, target)
	}
	return numbers.coder.Finish()
}

// Decoder decodes one payload while it arrives. A payload has no checksum: callers verify the result.
type Decoder struct {
	input                         *bufio.Reader
	segments                      []segment
	remainder                     *delta.Decoder
	baseSize, size, remainderSize int
}

// NewDecoder reads the header of a payload that yields size bytes from a base of baseSize bytes.
func NewDecoder(input *bufio.Reader, baseSize, size int) (*Decoder, error) {
	if size < 0 || size > delta.MaxSize {
		return nil, fmt.Errorf("decode weights: size %d is not from 0 to %d", size, delta.MaxSize)
	}
	maxTableSize := (size/blockSize + 1) * maxSegmentEntrySize
	headerSize, sizeErr := binary.ReadUvarint(input)
	encoded := make([]byte, min(headerSize, 2*uint64(maxTableSize)))
	_, readErr := io.ReadFull(input, encoded)
	header := wire.NewReader(encoded)
	header.ReadFormatVersion(FormatVersion)
	segments, remainderSize, err := decodeSegments(header.ReadBlock(maxTableSize, nil), baseSize, size)
	if err := cmp.Or(sizeErr, readErr, header.CheckEnd(), err); err != nil {
		return nil, fmt.Errorf("decode weights segments: %w", err)
	}
	remainder, err := delta.NewDecoder(input)
	return &Decoder{input, segments, remainder, baseSize, size, remainderSize}, err
}

// MeasureMemory bounds the memory of Decode, including the base and the result, whatever the payload contains.
func (d *Decoder) MeasureMemory() int {
	remainingSize, position := d.baseSize, 0
	for _, current := range listBaseRanges(d.segments) {
		remainingSize -= max(current.end-max(current.start, position), 0)
		position = max(position, current.end)
	}
	return d.baseSize + d.size + remainingSize + d.remainder.MeasureMemory(remainingSize, d.remainderSize)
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
	numbers, position := newSegmentCoder(arith.NewDecoder(input)), 0
	for _, current := range segments {
		copy(target[position:], remainder.Next(current.start-position))
		numbers.codeSegment(current, base, target)
		position = current.end
	}
	if err := cmp.Or(numbers.coder.Err(), wire.ExpectEOF(input)); err != nil {
		return nil, fmt.Errorf("decode weights: %w", err)
	}
	return target, nil
}

// segmentCoder has one model for each format.
type segmentCoder struct {
	coder  *arith.Coder
	models [formatCount]*model
}

func newSegmentCoder(coder *arith.Coder) *segmentCoder { return &segmentCoder{coder: coder} }

func (c *segmentCoder) codeSegment(current segment, base, target []byte) {
	if c.models[current.formatID] == nil {
		c.models[current.formatID] = &model{format: formats[current.formatID], coder: c.coder}
	}
	var old []byte
	if current.hasBase {
		old = base[current.start+current.shift : current.end+current.shift]
	}
	c.models[current.formatID].codeSegment(target[current.start:current.end], old)
}

// listBaseRanges returns the ranges of the base that segments use, sorted by start. They may overlap.
func listBaseRanges(segments []segment) (ranges []segment) {
	for _, current := range segments {
		if current.hasBase {
			ranges = append(ranges, segment{start: current.start + current.shift, end: current.end + current.shift})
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

func encodeSegments(segments []segment) (table wire.Writer) {
	position, shift := 0, 0
	for _, current := range segments {
		table.WriteCount(int(current.formatID)<<1 | int(arith.ToBit(current.hasBase)))
		table.WriteCount(current.start - position)
		table.WriteCount((current.end - current.start) / formats[current.formatID].size)
		if position = current.end; current.hasBase {
			table.WriteSigned(int64(current.shift - shift))
			shift = current.shift
		}
	}
	return table
}

// decodeSegments also returns the number of target bytes that no segment covers.
func decodeSegments(data []byte, baseSize, targetSize int) (segments []segment, remainderSize int, err error) {
	table, remainderSize := wire.NewReader(data), targetSize
	var current segment
	for table.Len() > 0 {
		flags := table.ReadCount(int(formatCount)<<1 - 1)
		current.formatID, current.hasBase = formatID(flags>>1), flags&1 != 0
		current.start = current.end + table.ReadCount(targetSize-current.end)
		numberSize := formats[current.formatID].size
		size := numberSize * table.ReadCount((targetSize-current.start)/numberSize)
		if current.end = current.start + size; current.hasBase {
			if current.shift += int(table.ReadSigned()); current.shift < -current.start || current.shift > baseSize-current.end {
				return nil, 0, fmt.Errorf("segment at offset %d with shift %d is outside the base of %d bytes", current.start, current.shift, baseSize)
			}
		}
		segments, remainderSize = append(segments, current), remainderSize-size
	}
	return segments, remainderSize, table.Err()
}
