// Package scratch provides buffers that may exceed the memory of a process. A large one is a mapped file, whose
// pages the kernel can evict.
package scratch

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/object"
)

// MaxHeapSize is the size up to which a Buffer is ordinary memory.
const MaxHeapSize = 4 << 20

// ErrTemporaryFile distinguishes a failure of a temporary file, such as a full disk, from corrupt input.
var ErrTemporaryFile = errors.New("temporary file failed")

// Buffer is a byte slice that must not be used after Close. Access it within Guard, because a disk error is a fault.
type Buffer struct {
	Bytes    []byte
	isMapped bool
	// file, unless nil, stays open so that a spool.Meter counts it.
	file *os.File
}

// FileReader is an object.Reader whose content is a whole file that never changes.
type FileReader interface {
	object.Reader
	File() *os.File
}

// New returns size zero bytes. A large buffer is an unnamed file in directory, or in os.TempDir() if that is empty.
func New(directory string, size int) (*Buffer, error) {
	if size <= MaxHeapSize {
		return &Buffer{Bytes: make([]byte, size)}, nil
	}
	file, err := spool.CreateIn(directory, func(io.Writer) error { return nil })
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrTemporaryFile, err)
	}

	// A write to a hole of a mapped file on a full disk would be a fault.
	if err := allocateFile(file, int64(size)); err != nil {
		file.Close()
		return nil, fmt.Errorf("%w: allocate %d bytes: %w", ErrTemporaryFile, size, err)
	}
	buffer, err := mapFile(file, size, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		file.Close()
		return nil, err
	}
	buffer.file = file
	return buffer, nil
}

// NewSparse returns size zero bytes, of which only the written pages occupy memory.
func NewSparse(size int) (*Buffer, error) {
	content, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	return &Buffer{Bytes: content, isMapped: true}, nil
}

// Load returns the content of reader, which may be closed afterwards. The result must not be modified.
func Load(directory string, reader object.Reader) (*Buffer, error) {
	size := int(reader.Size())
	if mappable, isFile := reader.(FileReader); isFile && size > MaxHeapSize {
		return mapReadOnly(mappable.File(), size)
	}

	buffer, err := New(directory, size)
	if err != nil {
		return nil, err
	}
	if err := buffer.ReadRange(reader, 0, size); err != nil {
		buffer.Close()
		return nil, err
	}
	return buffer, nil
}

// mapReadOnly maps anonymous zeros over the large holes of file, because tmpfs allocates a hole that is read through a mapping.
func mapReadOnly(file *os.File, size int) (*Buffer, error) {
	buffer, err := mapFile(file, size, unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	pageMask := int64(os.Getpagesize() - 1)
	holes, _ := sparse.ListHoles(file, int64(size)) // The file's mapping also has the right content.
	for _, hole := range holes {
		start, end := (hole.Start+pageMask)&^pageMask, hole.End&^pageMask
		if end-start < sparse.MinMeasuredSize {
			continue
		}
		const flags = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_FIXED
		if _, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&buffer.Bytes[start:end][0]), uintptr(end-start), unix.PROT_READ, flags); err != nil {
			buffer.Close()
			return nil, fmt.Errorf("%w: map %d zero bytes: %w", ErrTemporaryFile, end-start, err)
		}
	}
	return buffer, nil
}

func mapFile(file *os.File, size, protection int) (*Buffer, error) {
	content, err := unix.Mmap(int(file.Fd()), 0, size, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("%w: map %d bytes: %w", ErrTemporaryFile, size, err)
	}
	return &Buffer{Bytes: content, isMapped: true}, nil
}

// ReadRange copies the bytes from start to end of reader to the same offsets of b.
func (b *Buffer) ReadRange(reader io.ReaderAt, start, end int) error {
	return Guard(func() error {
		_, err := io.ReadFull(io.NewSectionReader(reader, int64(start), int64(end-start)), b.Bytes[start:end])
		return err
	})
}

// Close frees b.
func (b *Buffer) Close() {
	if b.isMapped {
		_ = unix.Munmap(b.Bytes) // It fails only for a slice that Mmap did not return.
	}
	if b.file != nil {
		b.file.Close()
	}
	*b = Buffer{}
}

// Guard calls task and returns its panic, or its fault on a mapped file, as an error. It covers one goroutine.
func Guard(task func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v", value)
		}
	}()
	return task()
}
