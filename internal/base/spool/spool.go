// Package spool buffers streams that are too large for memory.
package spool

import (
	"errors"
	"io"
	"os"

	"github.com/klauspost/compress/s2"
)

// Create returns a temporary file that holds what write wrote, positioned at its start. The file has no name,
// so closing it or ending the process frees its space.
func Create(write func(io.Writer) error) (*os.File, error) { return CreateIn(os.TempDir(), write) }

// CreateIn is Create on the file system of directory.
func CreateIn(directory string, write func(io.Writer) error) (*os.File, error) {
	return CreateFile(directory, func(file *os.File) error { return write(file) })
}

// CreateFile is CreateIn for a write function that needs the file itself.
func CreateFile(directory string, write func(*os.File) error) (*os.File, error) {
	file, err := os.CreateTemp(directory, "wisp-spool-")
	if err != nil {
		return nil, err
	}
	addToMeters(directory, file)
	if err = os.Remove(file.Name()); err == nil {
		err = write(file)
	}
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// CreateZeroed is CreateIn for a file that is one hole of size bytes.
func CreateZeroed(directory string, size int64) (*os.File, error) {
	return CreateFile(directory, func(file *os.File) error { return file.Truncate(size) })
}

// CreateCompressed is like Create, for content that is read once. Highly compressible content takes little space.
func CreateCompressed(write func(io.Writer) error) (io.ReadCloser, error) {
	file, err := Create(func(output io.Writer) error {
		compressor := s2.NewWriter(output, s2.WriterConcurrency(2))
		return errors.Join(write(struct{ io.Writer }{compressor}), compressor.Close())
	})
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{s2.NewReader(file), file}, nil
}
