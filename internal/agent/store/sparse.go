package store

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"sync"
)

// holeSize is the granularity of holes. It spans several filesystem blocks so that the padding in
// executables does not fragment them.
const holeSize = 32 << 10

var (
	zeroBlock       [holeSize]byte
	writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, copyBufferSize) }}
)

// CopySparse copies content into the empty file and leaves holes for aligned runs of zeros.
func CopySparse(file *os.File, content io.Reader) error {
	writer := &sparseWriter{file: file}
	buffer, _ := writeBufferPool.Get().(*bufio.Writer)
	defer writeBufferPool.Put(buffer)
	buffer.Reset(writer)
	if _, err := buffer.ReadFrom(content); err != nil {
		return err
	}
	if err := buffer.Flush(); err != nil || writer.fileSize == writer.offset {
		return err
	}
	return file.Truncate(writer.offset)
}

type sparseWriter struct {
	file     *os.File
	offset   int64
	fileSize int64
}

func (w *sparseWriter) Write(data []byte) (int, error) {
	for start := skipBlocks(data, 0, true); start < len(data); {
		end := skipBlocks(data, start, false)
		if _, err := w.file.WriteAt(data[start:end], w.offset+int64(start)); err != nil {
			return start, err
		}
		w.fileSize = w.offset + int64(end)
		start = skipBlocks(data, end, true)
	}
	w.offset += int64(len(data))
	return len(data), nil
}

// skipBlocks returns the end of the run of zero blocks (or, if isZero is false, other blocks) at offset.
func skipBlocks(data []byte, offset int, isZero bool) int {
	for offset < len(data) {
		block := data[offset:min(offset+holeSize, len(data))]
		if bytes.Equal(block, zeroBlock[:len(block)]) != isZero {
			break
		}
		offset += len(block)
	}
	return offset
}
