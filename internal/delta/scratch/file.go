package scratch

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/base/spool"
)

// File is a temporary file whose zeros need no space. Disjoint ranges may be used concurrently. Its errors wrap ErrTemporaryFile.
type File struct{ file *os.File }

// NewFile returns an unnamed file of size zero bytes in directory, or in os.TempDir() if that is empty.
func NewFile(directory string, size int) (File, error) {
	file, err := spool.CreateZeroed(directory, int64(size))
	return File{file}, wrapFileError(err)
}

// NewWriter returns a writer that starts at offset. No byte may be written twice.
func (f File) NewWriter(offset int) io.Writer {
	return fileWriter{sparse.NewWriter(f.file, int64(offset))}
}

// NewReader returns a reader of the bytes from start to end.
func (f File) NewReader(start, end int) io.Reader {
	return fileReader{io.NewSectionReader(f.file, int64(start), int64(end-start))}
}

// Close frees f.
func (f File) Close() { f.file.Close() }

type fileWriter struct{ output io.Writer }

func (w fileWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	return count, wrapFileError(err)
}

type fileReader struct{ input io.Reader }

func (r fileReader) Read(data []byte) (int, error) {
	count, err := r.input.Read(data)
	return count, wrapFileError(err)
}

func wrapFileError(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrTemporaryFile, err)
}
