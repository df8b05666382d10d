package wire

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// windowSize is the largest zstd window of any format. It bounds the memory of a decoder.
	windowSize      = 8 << 20
	smallWindowSize = 256 << 10
	// maxZstdBlockSize is the largest content of one block of a frame.
	maxZstdBlockSize = 128 << 10
	// minCompressedBlockSize is the size below which a zstd frame's header outweighs its saving.
	minCompressedBlockSize = 32
)

// Compressor produces zstd frames that Decompress accepts. It is safe for concurrent use, and the garbage
// collector frees its idle match tables.
type Compressor struct{ encoders sync.Pool }

// NewCompressor returns a Compressor. dictionary is raw content that frames may reference, or nil.
func NewCompressor(level zstd.EncoderLevel, dictionary []byte) *Compressor {
	return &Compressor{sync.Pool{New: func() any { return newEncoder(level, dictionary, windowSize) }}}
}

// NewWindowCompressor returns a Compressor for contents of at most size bytes, a power of two. Each concurrent call holds twice that.
func NewWindowCompressor(level zstd.EncoderLevel, size int) *Compressor {
	return &Compressor{sync.Pool{New: func() any { return newEncoder(level, nil, min(size, windowSize)) }}}
}

// NewSmallCompressor returns a Compressor for contents of a few hundred KB. Each concurrent call holds about 1 MB of history instead of 16.
func NewSmallCompressor(level zstd.EncoderLevel) *Compressor {
	return NewWindowCompressor(level, smallWindowSize)
}

func newEncoder(level zstd.EncoderLevel, dictionary []byte, windowSize int) *zstd.Encoder {
	options := []zstd.EOption{
		zstd.WithEncoderLevel(level), zstd.WithWindowSize(windowSize), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true),
	}
	if len(dictionary) > 0 {
		options = append(options, zstd.WithEncoderDictRaw(0, dictionary))
	}

	encoder, err := zstd.NewWriter(nil, options...)
	if err != nil {
		panic(fmt.Sprintf("invalid zstd options for level %d: %v", level, err))
	}
	return encoder
}

// Compress returns content as one zstd frame without a checksum.
func (c *Compressor) Compress(content []byte) []byte {
	encoder, _ := c.encoders.Get().(*zstd.Encoder)
	defer c.encoders.Put(encoder)
	return encoder.EncodeAll(content, nil)
}

// Decompress streams the zstd frames of input, which must yield exactly size bytes, to output.
func Decompress(output io.Writer, input io.Reader, size int64, dictionary []byte) error {
	options := []zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize), zstd.WithDecoderLowmem(false)}
	if len(dictionary) > 0 {
		options = append(options, zstd.WithDecoderDictRaw(0, dictionary))
	}
	// Without this option, the decoder expands a small in-memory input at once, whatever its decoded size.
	decoder, err := zstd.NewReader(input, append(options, zstd.WithDecodeBuffersBelow(0))...)
	if err != nil {
		return err
	}
	defer decoder.Close()
	return CopyExactly(output, decoder, size)
}

// CopyExactly copies input, which must have exactly size bytes, to output. It never writes more than size
// bytes and never returns io.EOF.
func CopyExactly(output io.Writer, input io.Reader, size int64) error {
	count, err := io.CopyN(output, input, size)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("expected %d bytes, actual %d bytes: %w", size, count, io.ErrUnexpectedEOF)
	}
	if err != nil {
		return err
	}
	return ExpectEOF(input)
}

// ExpectEOF returns an error unless input has no more bytes.
func ExpectEOF(input io.Reader) error {
	count, err := io.Copy(io.Discard, io.LimitReader(input, 1))
	if count > 0 {
		return errors.New("trailing bytes after the expected end")
	}
	return err
}

var (
	blockCompressor      = NewCompressor(zstd.SpeedBetterCompression, nil)
	smallBlockCompressor = NewSmallCompressor(zstd.SpeedBetterCompression)
	// dictionaryEncoders spares each small block 8 MiB of match tables.
	dictionaryEncoders = sync.Pool{New: func() any { return newEncoder(zstd.SpeedBetterCompression, nil, smallWindowSize) }}
)

// compressBlock uses the smallest window that covers content and dictionary.
func compressBlock(content, dictionary []byte) []byte {
	switch {
	case len(dictionary) == 0 && len(content) < smallWindowSize:
		return smallBlockCompressor.Compress(content)
	case len(dictionary) == 0:
		return blockCompressor.Compress(content)
	case len(content)+len(dictionary) < maxZstdBlockSize:
		return compressSmallBlock(content, dictionary)
	}
	size := min(1<<bits.Len(uint(len(content)+len(dictionary)+maxZstdBlockSize)), windowSize)
	return newEncoder(zstd.SpeedBetterCompression, dictionary, size).EncodeAll(content, nil)
}

// compressSmallBlock writes a stream, because EncodeAll has a second set of tables. A stream of one block is the same frame.
func compressSmallBlock(content, dictionary []byte) []byte {
	encoder, _ := dictionaryEncoders.Get().(*zstd.Encoder)
	defer dictionaryEncoders.Put(encoder)
	var output bytes.Buffer
	resetErr := encoder.ResetWithOptions(&output, zstd.WithEncoderDictRaw(0, dictionary))
	_, writeErr := encoder.Write(content)
	if err := errors.Join(resetErr, writeErr, encoder.Close()); err != nil {
		panic(fmt.Sprintf("compress %d bytes with a dictionary of %d bytes into memory: %v", len(content), len(dictionary), err))
	}
	return output.Bytes()
}

// WriteBlock appends content, compressed if that is shorter. dictionary may be nil.
func (w *Writer) WriteBlock(content, dictionary []byte) {
	w.WriteCount(len(content))
	if len(content) >= minCompressedBlockSize {
		if compressed := compressBlock(content, dictionary); len(compressed) < len(content) {
			content = compressed
		}
		w.WriteCount(len(content))
	}
	w.WriteRaw(content)
}

// ReadBlock reads a block of at most maxSize decoded bytes. The result may alias the input. Memory grows
// with the bytes that the block yields, not with the size that it declares.
func (r *Reader) ReadBlock(maxSize int, dictionary []byte) []byte {
	size := r.ReadCount(maxSize)
	if size < minCompressedBlockSize {
		return r.ReadRaw(size)
	}
	encoded := r.ReadRaw(r.ReadCount(size))
	if len(encoded) == size || r.err != nil {
		return encoded
	}
	var content bytes.Buffer
	if err := Decompress(&content, bytes.NewReader(encoded), int64(size), dictionary); err != nil {
		r.SetError(fmt.Errorf("decompress block: %w", err))
		return nil
	}
	return content.Bytes()
}
