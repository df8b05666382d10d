package durable

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// An UncachedFile reads ranges of a file as OpenUncached reads all of it. It is not safe for concurrent use.
type UncachedFile struct {
	file   *os.File
	buffer *[directBufferSize]byte
	// loaded is the result of the last read, which began at loadedOffset.
	loaded       []byte
	loadedOffset int64
}

// OpenUncachedFile opens path for AppendRange.
func OpenUncachedFile(path string) (*UncachedFile, error) {
	file, err := openDirect(path)
	if err != nil {
		return nil, err
	}
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) // Advice does not fail on an open regular file.
	return &UncachedFile{file: file, buffer: directBuffers.Get().(*[directBufferSize]byte)}, nil
}

// AppendRange appends the bytes from start to end to output, or fails with io.ErrUnexpectedEOF. It may read ahead up to
// readAheadEnd. Ascending ranges read no block twice.
func (f *UncachedFile) AppendRange(output []byte, start, end, readAheadEnd int64) ([]byte, error) {
	for start < end {
		if start < f.loadedOffset || start >= f.loadedOffset+int64(len(f.loaded)) {
			if err := f.loadBlocks(start, max(end, readAheadEnd)); err != nil {
				return nil, err
			}
		}
		available := f.loaded[start-f.loadedOffset : min(end-f.loadedOffset, int64(len(f.loaded)))]
		output, start = append(output, available...), start+int64(len(available))
	}
	return output, nil
}

// loadBlocks reads the block of start, and as many of those up to end as fit the buffer.
func (f *UncachedFile) loadBlocks(start, end int64) error {
	f.loaded, f.loadedOffset = nil, start&^(directAlignment-1)
	length := min((end+directAlignment-1)&^(directAlignment-1)-f.loadedOffset, directBufferSize)
	// os.File.ReadAt would follow a short read with one at an unaligned offset.
	size, err := unix.Pread(int(f.file.Fd()), f.buffer[:length], f.loadedOffset)
	switch {
	case errors.Is(err, unix.EINTR):
		return f.loadBlocks(start, end)
	case err != nil:
		return &os.PathError{Op: "read", Path: f.file.Name(), Err: err}
	case f.loadedOffset+int64(size) <= start:
		return io.ErrUnexpectedEOF
	}
	f.loaded = f.buffer[:size]
	return nil
}

// Close must be called once.
func (f *UncachedFile) Close() error {
	directBuffers.Put(f.buffer)
	return f.file.Close()
}
