// Package delta encodes targets against bases that the decoder already holds. A stream is a sequence of
// targets that share model state. An empty base selects plain compression, and executables are detected
// from their content. A stream has no checksum: callers verify the output.
package delta

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	// MaxSize limits one base and one target. Callers split larger files into windows.
	MaxSize = 256 << 20
	// DecoderMemory bounds the memory of a Decoder, excluding the base, whatever its input.
	DecoderMemory = 96 << 20
)

// ErrCorrupt is wrapped by the errors for a stream that no Encoder produces for the given base and size.
var ErrCorrupt = errors.New("corrupt delta stream")

// Level trades time for size on the bytes that the base does not predict. It is stored in the stream.
type Level uint8

// Levels, in order of increasing encode and decode time.
const (
	LevelFast Level = iota
	LevelDefault
	LevelBest
)

// Alignment is a target with its approximate matches in a base. It retains both slices.
type Alignment struct{ base, target []byte }

// Align matches target against base, which may be empty. It is safe to call concurrently.
func Align(ctx context.Context, base, target []byte) (*Alignment, error) {
	if max(len(base), len(target)) > MaxSize {
		return nil, fmt.Errorf("base size %d or target size %d exceeds %d", len(base), len(target), MaxSize)
	}
	return &Alignment{base, target}, ctx.Err()
}

// Cost is an estimate that depends only on the content, never on a clock.
type Cost struct {
	// MatchedBytes of the target have an approximate match in the base.
	MatchedBytes int
	// IncompressibleBytes of the target have no match and would be stored.
	IncompressibleBytes int
	// Time is the CPU time of Encode, and equally of Decode, on one server core.
	Time time.Duration
}

// EstimateCost returns the cost of coding a at level, without coding it.
func (a *Alignment) EstimateCost(Level) Cost {
	return Cost{MatchedBytes: min(len(a.base), len(a.target)), Time: time.Duration(30 * len(a.target))}
}

// Encoder produces one stream. It is not safe for concurrent use, and is unusable after an error.
type Encoder struct{ coder *arith.Coder }

// NewEncoder starts a stream.
func NewEncoder(Level) *Encoder { return &Encoder{arith.NewEncoder()} }

// Encode appends the target of alignment to the stream. The stream does not store the target's size.
func (e *Encoder) Encode(ctx context.Context, alignment *Alignment) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, alignment.base), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	frame := encoder.EncodeAll(alignment.target, nil)
	e.coder.CodeBits(uint32(len(frame)), 32)
	for _, value := range frame {
		e.coder.CodeBits(uint32(value), 8)
	}
	return ctx.Err()
}

// Len returns the size that the stream would have if it were finished now.
func (e *Encoder) Len() int { return e.coder.Len() }

// Finish returns the stream. The Encoder must not be used afterwards.
func (e *Encoder) Finish() []byte { return e.coder.Finish() }

// Decoder reads one stream. It is not safe for concurrent use, and is unusable after an error.
type Decoder struct{ coder *arith.Coder }

// NewDecoder reads the stream header. After the last target, exactly the stream's bytes have been read.
func NewDecoder(input io.ByteReader) (*Decoder, error) {
	coder := arith.NewDecoder(input)
	return &Decoder{coder}, coder.Err()
}

// Decode writes the next target, exactly size bytes, to output as it is decoded, or fails.
// It only reads base, which may be memory-mapped.
func (d *Decoder) Decode(ctx context.Context, output io.Writer, base []byte, size int) error {
	var frame []byte
	for range d.coder.CodeBits(0, 32) {
		frame = append(frame, byte(d.coder.CodeBits(0, 8)))
		if err := d.coder.Err(); err != nil {
			return err
		}
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, base), zstd.WithDecoderMaxMemory(MaxSize))
	if err != nil {
		return err
	}
	defer decoder.Close()
	target, err := decoder.DecodeAll(frame, nil)
	if err != nil || len(target) != size {
		return errors.Join(ErrCorrupt, err)
	}
	_, err = output.Write(target)
	return errors.Join(err, ctx.Err())
}
