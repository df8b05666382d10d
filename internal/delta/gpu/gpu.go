// Package gpu codes the GPU code of a CUDA library against the library's previous version, or without one.
//
// A library holds fatbins, whose entries are cubins or PTX modules, usually compressed with LZ4 or zstd. Split
// divides the entries into units, each of which is an independent stream. In a unit, a changed entry is
// decompressed and cut into pieces, such as kernels. Each piece is predicted from up to three others, and package
// recompress restores the compressed bytes. A stream has no checksum: callers verify the output.
// See docs/internals/gpu-code.md.
package gpu

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	// FormatVersion covers every model, parser and constant that Decode uses, and those of package recompress.
	FormatVersion = 1
	// MaxUnitSize limits the bytes that one stream yields.
	MaxUnitSize = 160 << 20
	// DecoderMemory bounds the anonymous memory of Decode. Larger buffers are temporary files.
	DecoderMemory = 64 << 20
)

// ErrCorrupt is wrapped by the errors for a stream that Encode does not produce for the given base and size.
var ErrCorrupt = errors.New("corrupt GPU code stream")

var littleEndian = binary.LittleEndian

func newCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// Base is the old version of a library. The zero value is none.
type Base struct {
	File io.ReaderAt
	Size int64
	// Library is the result of Scan for File. Only Encode needs it.
	Library *Library
}

// Encode passes the stream for target, which should be the bytes of a Unit, to receive as it becomes final. receive
// must copy them. Any content is accepted: what is not a supported entry is coded as bytes. Temporary files are in
// directory. The result depends only on the content of base and target.
func Encode(ctx context.Context, receive func([]byte), base Base, target []byte, directory string) error {
	if len(target) > MaxUnitSize {
		return fmt.Errorf("unit size %d exceeds the limit of %d bytes", len(target), MaxUnitSize)
	}
	coder := arith.NewEncoder()
	coder.StreamOutput(receive)
	unit := newUnitCoder(ctx, coder, base, target, directory)
	defer unit.cache.closeEntries()

	if err := scratch.Guard(newUnitEncoder(unit).encodeUnit); err != nil {
		return err
	}
	receive(coder.Finish())
	return nil
}

// Decode reads exactly the bytes of one stream, and writes size bytes to output as they are decoded, or fails.
// Temporary files are in directory, and their failure wraps scratch.ErrTemporaryFile.
func Decode(ctx context.Context, output io.Writer, input io.ByteReader, base Base, size int, directory string) error {
	if size < 0 || size > MaxUnitSize {
		return fmt.Errorf("unit size %d is outside the range of 0 to %d bytes", size, MaxUnitSize)
	}
	target, err := scratch.New(directory, size)
	if err != nil {
		return err
	}
	defer target.Close()

	unit := newUnitCoder(ctx, arith.NewDecoder(input), base, target.Bytes, directory)
	defer unit.cache.closeEntries()
	return scratch.Guard(func() error { return unit.decodeUnit(output) })
}
