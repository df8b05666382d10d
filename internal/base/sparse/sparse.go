// Package sparse writes and measures the holes of files. A hole is a run of aligned blocks of zeros.
package sparse

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// BlockSize spans several filesystem blocks so that the padding in executables does not fragment them.
	BlockSize = 32 << 10
	// MinMeasuredSize is the size below which estimates of disk space ignore the holes of a file.
	MinMeasuredSize = 1 << 20
)

var zeroBlock [BlockSize]byte

// splitRuns divides data, which is at offset in a file, at block boundaries. It yields each run, and whether it is zeros.
func splitRuns(data []byte, offset int64) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		start, isZeroRun := 0, false
		for end := 0; end < len(data); {
			length := min(len(data)-end, BlockSize-int((offset+int64(end))%BlockSize))
			isZero := bytes.Equal(data[end:end+length], zeroBlock[:length])
			if isZero != isZeroRun && end > start {
				if !yield(data[start:end], isZeroRun) {
					return
				}
				start = end
			}
			end, isZeroRun = end+length, isZero
		}
		if start < len(data) {
			yield(data[start:], isZeroRun)
		}
	}
}

// FillFile fills the empty file with what write writes, and leaves holes. It does not move the file's position.
func FillFile(file *os.File, write func(io.Writer) error) error {
	output := &writer{file: file}
	if err := write(output); err != nil || output.fileSize == output.offset {
		return err
	}
	return file.Truncate(output.offset)
}

// ListData yields the offset and the bytes of each run that FillFile would write, for data at offset in a file.
func ListData(data []byte, offset int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		runOffset := offset
		for run, isZero := range splitRuns(data, offset) {
			if !isZero && !yield(runOffset, run) {
				return
			}
			runOffset += int64(len(run))
		}
	}
}

// NewWriter returns a writer that starts at offset and skips holes. The range must exist in file, and hold only zeros.
func NewWriter(file *os.File, offset int64) io.Writer { return &writer{file: file, offset: offset} }

type writer struct {
	file             *os.File
	offset, fileSize int64
}

func (w *writer) Write(data []byte) (count int, err error) {
	for run, isZero := range splitRuns(data, w.offset) {
		if !isZero {
			if _, err := w.file.WriteAt(run, w.offset); err != nil {
				return count, err
			}
			w.fileSize = w.offset + int64(len(run))
		}
		w.offset, count = w.offset+int64(len(run)), count+len(run)
	}
	return count, nil
}

// Counter is an io.Writer for the content of one file.
type Counter struct {
	// HoleSize is the size of the whole blocks that FillFile would skip.
	HoleSize int64

	offset, dataEnd int64
}

func (c *Counter) Write(data []byte) (int, error) {
	for run, isZero := range splitRuns(data, c.offset) {
		end := c.offset + int64(len(run))
		if isZero {
			firstBlock := max(c.offset, c.dataEnd+BlockSize-1) / BlockSize
			c.HoleSize += max(0, end/BlockSize-firstBlock) * BlockSize
		} else {
			c.dataEnd = end
		}
		c.offset = end
	}
	return len(data), nil
}

// MeasureContent returns the Counter.HoleSize of content.
func MeasureContent(content io.Reader) (holeSize int64, err error) {
	var counter Counter
	_, err = io.Copy(&counter, content)
	return counter.HoleSize, err
}

// Hole is a range of a file that occupies no space.
type Hole struct{ Start, End int64 }

// ListHoles returns the holes that the filesystem reports in the first size bytes of file. It moves the file's position.
func ListHoles(file *os.File, size int64) (holes []Hole, err error) {
	for end := int64(0); end < size; {
		start, err := file.Seek(end, unix.SEEK_HOLE)
		if err != nil || start >= size {
			return holes, err
		}
		if end, err = file.Seek(start, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			end = size
		} else if err != nil {
			return holes, err
		}
		holes = append(holes, Hole{start, min(end, size)})
	}
	return holes, nil
}

// MeasureFile returns the size of the whole blocks in the result of ListHoles.
func MeasureFile(file *os.File, size int64) (holeSize int64, err error) {
	holes, err := ListHoles(file, size)
	for _, hole := range holes {
		holeSize += max(0, hole.End/BlockSize-(hole.Start+BlockSize-1)/BlockSize) * BlockSize
	}
	return holeSize, err
}
