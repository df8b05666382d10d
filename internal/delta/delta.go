// Package delta encodes targets against bases that the decoder already holds. A stream is a sequence of
// targets that share model state. An empty base selects plain compression, and executables are detected
// from their content. A stream has no checksum: callers verify the output.
package delta

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

const (
	// MaxSize limits one base and one target. Callers split larger files into windows.
	MaxSize = 256 << 20
	// DecoderMemory bounds the memory of a Decoder, excluding the base, whatever its input.
	DecoderMemory = 96 << 20

	// FormatVersion covers every model and constant that a Decoder uses.
	FormatVersion = 2
)

// ErrCorrupt is wrapped by the errors for a stream that no Encoder produces for the given base and size.
var ErrCorrupt = errors.New("corrupt delta stream")

// Level trades time for size on the bytes that the base does not predict. It is stored in the stream.
type Level uint8

// Levels. The first three are in order of increasing encode and decode time.
const (
	LevelFast Level = iota
	LevelDefault
	LevelBest
	// LevelSparse is for streams for which Cost.IsSparse holds. Its tables are small, so that they fit in a CPU
	// cache and several decoders fit in memory.
	LevelSparse
)

// Encoder produces one stream. It is not safe for concurrent use, and is unusable after an error.
type Encoder struct{ stream *stream }

// NewEncoder starts a stream. level must be one of the constants.
func NewEncoder(level Level) *Encoder {
	coder := arith.NewEncoder()
	coder.CodeBits(FormatVersion, 4)
	coder.CodeBits(uint32(level), 2)
	return &Encoder{newStream(coder, level, MaxSize)}
}

// Encode appends the target of alignment to the stream. The stream does not store the target's size.
func (e *Encoder) Encode(ctx context.Context, alignment *Alignment) error {
	file := &fileCoder{stream: e.stream, Alignment: *alignment, ctx: ctx, output: io.Discard, size: len(alignment.target)}
	return file.codeFile()
}

// StreamOutput passes the stream's bytes to receive as they become final. receive must copy them. Finish then
// returns only the remainder.
func (e *Encoder) StreamOutput(receive func([]byte)) { e.stream.coder.StreamOutput(receive) }

// Len returns the size that the stream would have if it were finished now.
func (e *Encoder) Len() int { return e.stream.coder.Len() }

// Finish returns the stream. The Encoder must not be used afterwards.
func (e *Encoder) Finish() []byte { return e.stream.coder.Finish() }

// Decoder reads one stream. It is not safe for concurrent use, and is unusable after an error.
type Decoder struct{ stream *stream }

// NewDecoder reads the stream header. After the last target, exactly the stream's bytes have been read.
func NewDecoder(input io.ByteReader) (*Decoder, error) {
	coder := arith.NewDecoder(input)
	version, level := coder.CodeBits(0, 4), Level(coder.CodeBits(0, 2))
	if err := coder.Err(); err != nil {
		return nil, fmt.Errorf("read delta header: %w", err)
	}
	if version != FormatVersion {
		return nil, fmt.Errorf("%w: format version %d, expected version %d", ErrCorrupt, version, FormatVersion)
	}
	return &Decoder{newStream(coder, level, MaxSize)}, nil
}

// MeasureMemory bounds the memory of d, excluding the base, during one Decode. It is at most DecoderMemory.
func (d *Decoder) MeasureMemory(baseSize, size int) int {
	return d.stream.measureMemory(baseSize, size)
}

// MeasureDecoderMemory returns Decoder.MeasureMemory for the output of e.
func (e *Encoder) MeasureDecoderMemory(baseSize, size int) int {
	return e.stream.measureMemory(baseSize, size)
}

func (s *stream) measureMemory(baseSize, size int) int {
	return s.tableMemory + min(baseSize, s.getLabelBudget()) + min(2*size, executable.MaxBufferSize)
}

// Decode writes the next target, exactly size bytes, to output as it is decoded, or fails.
// It only reads base, which may be memory-mapped, and does not retain it.
func (d *Decoder) Decode(ctx context.Context, output io.Writer, base []byte, size int) error {
	if err := checkSizes(len(base), size); err != nil {
		return err
	}
	file := &fileCoder{stream: d.stream, Alignment: Alignment{base: base}, ctx: ctx, output: output, size: size}
	return file.codeFile()
}

func checkSizes(baseSize, targetSize int) error {
	if targetSize < 0 || max(baseSize, targetSize) > MaxSize {
		return fmt.Errorf("base size %d or target size %d is outside the supported range of 0 to %d", baseSize, targetSize, MaxSize)
	}
	return nil
}
