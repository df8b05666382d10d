package deflate

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

const (
	// gzipBatchSize is the size of the reads and writes of CopyGzip, unless a block is larger.
	gzipBatchSize = 1 << 20
	// maxGzipBlockSize and maxGzipPlainSize limit the compressed and the plain size of a block.
	maxGzipBlockSize = 8 << 20
	maxGzipPlainSize = 32 << 20
)

// CopyGzip decompresses all gzip members of input to output, and verifies their checksums. It is faster than the
// libraries, but holds whole blocks in memory, so it fails with ErrTooLarge on some valid streams.
func CopyGzip(output io.Writer, input io.Reader) error {
	buffered, plain := bufio.NewReaderSize(input, maxGzipBlockSize), make([]byte, 0, 2*gzipBatchSize)
	var headerParser gzip.Reader
	for {
		// Reset consumes only the header, because buffered is an io.ByteReader.
		if err := headerParser.Reset(buffered); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		checksum := crc32.NewIEEE()
		size, err := copyStream(io.MultiWriter(output, checksum), buffered, plain)
		if err != nil {
			return err
		}
		var trailer struct{ Checksum, Size uint32 }
		if err := binary.Read(buffered, binary.LittleEndian, &trailer); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		if trailer.Checksum != checksum.Sum32() || trailer.Size != uint32(size) {
			return gzip.ErrChecksum
		}
	}
}

// copyStream consumes one deflate stream, including its last partial byte. plain is an empty buffer.
func copyStream(output io.Writer, input *bufio.Reader, plain []byte) (size int64, err error) {
	inflater := Inflater{Plain: plain, UsesRuns: true}
	for !inflater.IsFinished {
		if err := inflater.consumeBlock(input); err != nil {
			return size, err
		}
		if batch := inflater.Plain[inflater.HistorySize:]; len(batch) >= gzipBatchSize || inflater.IsFinished {
			if _, err := output.Write(batch); err != nil {
				return size, err
			}
			size += int64(len(batch))
			inflater.TrimHistory()
		}
	}
	_, err = input.Discard((inflater.BitOffset + 7) / 8)
	return size, err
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
