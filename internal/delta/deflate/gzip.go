package deflate

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"
)

const (
	// gzipBatchSize is the size of the reads and writes of CopyGzip, unless a block is larger.
	gzipBatchSize = 1 << 20
	// maxGzipBlockSize and maxGzipPlainSize limit the compressed and the plain size of a block.
	maxGzipBlockSize = 8 << 20
	maxGzipPlainSize = 32 << 20
)

// AccessPoint is a block boundary of a gzip file, from which decompression can resume. The zero value is the
// start of the file.
type AccessPoint struct {
	InputOffset, PlainOffset int64
	bitOffset                int
	history                  []byte
}

// GzipOptions are the optional parameters of CopyGzip.
type GzipOptions struct {
	// Start is the point at whose InputOffset the input begins. The checksum of a partly read member is ignored.
	Start AccessPoint
	// RecordPoint receives a point about every PointInterval plain bytes.
	RecordPoint   func(AccessPoint)
	PointInterval int64
}

type gzipCopier struct {
	GzipOptions
	input *bufio.Reader
	// source counts the bytes that input has read.
	source                   *io.LimitedReader
	plainOffset, pointOffset int64
}

// CopyGzip decompresses all gzip members of input to output, and verifies their checksums. It is faster than the
// libraries, but holds whole blocks in memory, so it fails with ErrTooLarge on some valid streams.
func CopyGzip(output io.Writer, input io.Reader, options GzipOptions) error {
	c := gzipCopier{GzipOptions: options, source: &io.LimitedReader{R: input, N: math.MaxInt64}, plainOffset: options.Start.PlainOffset}
	c.input = bufio.NewReaderSize(c.source, maxGzipBlockSize)
	plain := make([]byte, 0, 2*gzipBatchSize)
	var headerParser gzip.Reader
	for start := options.Start; ; start = (AccessPoint{}) {
		if start.InputOffset == 0 {
			// Reset consumes only the header, because c.input is an io.ByteReader.
			if err := headerParser.Reset(c.input); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
		if err := c.copyMember(output, start, plain); err != nil {
			return err
		}
		if err := SkipGzipPadding(c.input); err != nil {
			return err
		}
	}
}

// SkipGzipPadding consumes the remainder of input if it starts with a zero byte, and fails unless all of it is zero.
// Archivers that write whole blocks, such as bsdtar, pad the last member.
func SkipGzipPadding(input *bufio.Reader) error {
	for hasPadding := false; ; hasPadding = true {
		switch value, err := input.ReadByte(); {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case value != 0 && hasPadding:
			return gzip.ErrHeader
		case value != 0:
			return input.UnreadByte()
		}
	}
}

// copyMember consumes a deflate stream and the trailer that follows it. plain is an empty buffer.
func (c *gzipCopier) copyMember(output io.Writer, start AccessPoint, plain []byte) error {
	checksum, startOffset := crc32.NewIEEE(), c.plainOffset
	inflater := Inflater{Plain: append(plain, start.history...), HistorySize: len(start.history), BitOffset: start.bitOffset, UsesRuns: true}
	if err := c.copyStream(io.MultiWriter(output, checksum), &inflater); err != nil {
		return err
	}
	var trailer struct{ Checksum, Size uint32 }
	if err := binary.Read(c.input, binary.LittleEndian, &trailer); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	if start.InputOffset == 0 && (trailer.Checksum != checksum.Sum32() || trailer.Size != uint32(c.plainOffset-startOffset)) {
		return gzip.ErrChecksum
	}
	return nil
}

// copyStream consumes one deflate stream, including its last partial byte.
func (c *gzipCopier) copyStream(output io.Writer, inflater *Inflater) error {
	for !inflater.IsFinished {
		if c.RecordPoint != nil && len(inflater.Plain) == inflater.HistorySize && c.plainOffset-c.pointOffset >= c.PointInterval {
			c.pointOffset = c.plainOffset
			inputOffset := c.Start.InputOffset + (math.MaxInt64 - c.source.N) - int64(c.input.Buffered())
			c.RecordPoint(AccessPoint{inputOffset, c.plainOffset, inflater.BitOffset, slices.Clone(inflater.Plain)})
		}
		if err := inflater.consumeBlock(c.input); err != nil {
			return err
		}
		if batch := inflater.Plain[inflater.HistorySize:]; len(batch) >= gzipBatchSize || inflater.IsFinished {
			if _, err := output.Write(batch); err != nil {
				return err
			}
			c.plainOffset += int64(len(batch))
			inflater.TrimHistory()
		}
	}
	_, err := c.input.Discard((inflater.BitOffset + 7) / 8)
	return err
}

// consumeBlock decodes the next block of input, and discards the bytes that are completely decoded.
func (f *Inflater) consumeBlock(input *bufio.Reader) error {
	for size := 0; ; size = min(2*input.Buffered()+gzipBatchSize, maxGzipBlockSize) {
		data, readErr := input.Peek(max(size, input.Buffered()))
		if readErr != nil && readErr != io.EOF {
			return readErr
		}
		switch err := f.ReadBlock(data, maxGzipPlainSize); {
		case err == nil:
			_, err = input.Discard(f.BitOffset / 8)
			f.BitOffset %= 8
			return err
		case !errors.Is(err, ErrTruncated) || readErr != nil:
			return err
		case len(data) >= maxGzipBlockSize:
			return ErrTooLarge
		}
	}
}
