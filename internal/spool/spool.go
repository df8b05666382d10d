// Package spool buffers streams that are too large for memory.
package spool

import (
	"io"
	"os"
)

// Create returns a temporary file that holds what write wrote, positioned at its start. The file has no name,
// so closing it or ending the process frees its space.
func Create(write func(io.Writer) error) (*os.File, error) {
	file, err := os.CreateTemp("", "wisp-spool-")
	if err != nil {
		return nil, err
	}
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
