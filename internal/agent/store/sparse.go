package store

import (
	"bufio"
	"io"
	"os"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/sparse"
)

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, copyBufferSize) }}

// CopySparse copies content into the empty file and leaves holes for aligned runs of zeros.
func CopySparse(file *os.File, content io.Reader) error {
	buffer, _ := writeBufferPool.Get().(*bufio.Writer)
	defer writeBufferPool.Put(buffer)
	return sparse.FillFile(file, func(output io.Writer) error {
		buffer.Reset(output)
		if _, err := buffer.ReadFrom(content); err != nil {
			return err
		}
		return buffer.Flush()
	})
}
