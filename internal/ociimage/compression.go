package ociimage

import (
	"bufio"
	"bytes"
	"cmp"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
)

const (
	streamBufferSize = 1 << 20
	magicSize        = 4
	// maxZstdWindow is the largest window that the zstd command decodes by default.
	maxZstdWindow = 128 << 20
)

var (
	gzipMagic = []byte{0x1f, 0x8b, 0x08}
	zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}
	// zstdSkippableMagic follows a first byte of 0x50 to 0x5f.
	zstdSkippableMagic = []byte{0x2a, 0x4d, 0x18}
)

var errLayerTooLarge = newInvalidError("decompressed size exceeds the limit of %d bytes", int64(maxLayerSize))

// decompressor decodes all members or frames of its input.
type decompressor func(io.Reader) (io.ReadCloser, error)

// Compression is the format of a layer's blob.
type Compression int

// The supported formats.
const (
	CompressionNone Compression = iota
	CompressionGzip
	CompressionZstd
)

// DetectCompression inspects the first bytes of input, because build tools often state media types wrongly. It
// consumes nothing.
func DetectCompression(input *bufio.Reader) Compression {
	magic, _ := input.Peek(magicSize) // The next read repeats the error.
	switch {
	case bytes.HasPrefix(magic, gzipMagic):
		return CompressionGzip
	case bytes.Equal(magic, zstdMagic), bytes.HasSuffix(magic, zstdSkippableMagic) && magic[0]>>4 == 5:
		return CompressionZstd
	}
	return CompressionNone
}

// detectDecompressor returns the decompressor for input, or nil if input is not compressed.
func detectDecompressor(input *bufio.Reader) decompressor {
	switch DetectCompression(input) {
	case CompressionGzip:
		return NewGzipReader
	case CompressionZstd:
		return func(input io.Reader) (io.ReadCloser, error) {
			decoder, err := zstd.NewReader(input, zstd.WithDecoderMaxWindow(maxZstdWindow), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false))
			if err != nil {
				return nil, err
			}
			return decoder.IOReadCloser(), nil
		}
	}
	return nil
}

// NewGzipReader decodes all members of input, which may end with zero padding.
func NewGzipReader(input io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReader(input)
	member, err := gzip.NewReader(buffered)
	return gzipReader{member, buffered}, err
}

type gzipReader struct {
	member *gzip.Reader
	input  *bufio.Reader
}

func (r gzipReader) Read(buffer []byte) (count int, err error) {
	for count == 0 && err == nil && len(buffer) > 0 {
		r.member.Multistream(false)
		if count, err = r.member.Read(buffer); err == io.EOF { //nolint:errorlint // Only the bare io.EOF ends a stream.
			err = cmp.Or(deflate.SkipGzipPadding(r.input), r.member.Reset(r.input))
		}
	}
	return count, err
}

func (r gzipReader) Close() error { return r.member.Close() }

// copyDecompressedFast is copyDecompressed with the block size limit of deflate.CopyGzip. The caller limits the output.
func copyDecompressedFast(output io.Writer, input io.Reader, options deflate.GzipOptions) error {
	buffered := bufio.NewReader(input)
	if DetectCompression(buffered) == CompressionGzip {
		return deflate.CopyGzip(output, buffered, options)
	}
	return copyDecompressed(output, buffered)
}

// copyUncompressed copies a blob whose digest is also stated as its diff ID.
func copyUncompressed(output io.Writer, input io.Reader) error {
	buffered := bufio.NewReader(input)
	if DetectCompression(buffered) != CompressionNone {
		return newInvalidError("the diff ID is the digest of the compressed blob, not of its content")
	}
	return copyDecompressed(output, buffered)
}

// copyDecompressed copies input to output, decompressing it if it is compressed.
func copyDecompressed(output io.Writer, input io.Reader) error {
	buffered := bufio.NewReaderSize(input, streamBufferSize)
	input = buffered
	if decompress := detectDecompressor(buffered); decompress != nil {
		decoder, err := decompress(buffered)
		if err != nil {
			return err
		}
		defer decoder.Close()
		input = decoder
	}
	bufferedOutput := bufio.NewWriterSize(output, streamBufferSize)
	size, err := io.Copy(bufferedOutput, io.LimitReader(input, maxLayerSize+1))
	if err != nil {
		return err
	}
	if size > maxLayerSize {
		return errLayerTooLarge
	}
	return bufferedOutput.Flush()
}
