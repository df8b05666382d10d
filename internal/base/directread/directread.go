// Package directread reads many small files from the disk with few requests. The kernel merges the reads of adjacent files only
// if one system call submits them, which Linux's asynchronous I/O does.
package directread

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// BufferSize limits the sum of AlignSize over the files of one call of ReadFiles, and so the bytes that a Reader has in flight.
	BufferSize = 1 << 20
	// MaxFileCount limits the files of one call of ReadFiles.
	MaxFileCount = 64
	alignment    = 4096
)

// AlignSize returns the space that a file of size bytes takes in the buffer.
func AlignSize(size int64) int64 { return (size + alignment - 1) &^ (alignment - 1) }

// File is an open file whose reads bypass the page cache, unless its filesystem ignores O_DIRECT.
type File struct {
	descriptor int
	// Stat is the state of the file before any read.
	Stat unix.Stat_t
}

// Open fails if the filesystem has no direct I/O. Reads do not change the file's atime if the caller may prevent that.
func Open(path string) (*File, error) {
	const flags = unix.O_RDONLY | unix.O_DIRECT | unix.O_CLOEXEC
	descriptor, err := unix.Open(path, flags|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) {
		descriptor, err = unix.Open(path, flags, 0)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	file := &File{descriptor: descriptor}
	if err := unix.Fstat(descriptor, &file.Stat); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "stat", Path: path, Err: err}, file.Close())
	}
	return file, nil
}

// Descriptor is valid until Close.
func (f *File) Descriptor() int { return f.descriptor }

// Close closes the file.
func (f *File) Close() error { return unix.Close(f.descriptor) }

// Locate returns the offset of the file's first byte on the disk. If the filesystem does not tell, it returns an estimate from the
// inode number.
func (f *File) Locate() uint64 {
	const fiemapRequest = 0xc020660b // FS_IOC_FIEMAP
	// This is a struct fiemap with one struct fiemap_extent.
	mapping := struct {
		start, length                      uint64
		flags, mappedCount, extentCount, _ uint32
		logical, physical                  uint64
		_                                  [5]uint64
	}{length: uint64(f.Stat.Size), extentCount: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.descriptor), fiemapRequest, uintptr(unsafe.Pointer(&mapping)))
	if errno != 0 || mapping.physical == 0 {
		return f.Stat.Ino * alignment
	}
	return mapping.physical
}

// Reader has a buffer, and is not safe for concurrent use.
type Reader struct {
	buffer []byte
	// ioContext is zero until ReadFiles needs it, and if the kernel refuses one.
	ioContext uintptr
}

// NewReader returns a Reader, which the caller must close.
func NewReader() (*Reader, error) {
	buffer, err := unix.Mmap(-1, 0, BufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return &Reader{buffer: buffer}, nil
}

// Close releases the Reader in the background, because io_destroy waits for an RCU grace period.
func (r *Reader) Close() {
	go func() {
		r.destroyContext()
		_ = unix.Munmap(r.buffer) // It fails only for another slice than that of Mmap.
	}()
}

// destroyContext waits for all submitted reads.
func (r *Reader) destroyContext() {
	if r.ioContext != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, r.ioContext, 0, 0)
		r.ioContext = 0
	}
}

// CopyFile writes the content of file to output, in parts of BufferSize.
func (r *Reader) CopyFile(output io.Writer, file *File) error {
	for offset := int64(0); offset < file.Stat.Size; offset += BufferSize {
		content, err := readPart(file, r.buffer, offset)
		if err == nil {
			_, err = output.Write(content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readPart(file *File, buffer []byte, offset int64) ([]byte, error) {
	expectedSize := min(int64(len(buffer)), file.Stat.Size-offset)
	size, err := unix.Pread(file.descriptor, buffer[:AlignSize(expectedSize)], offset)
	if err == nil && int64(size) != expectedSize {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, os.NewSyscallError("pread", err)
	}
	return buffer[:size], nil
}

// ReadFiles returns the content of each of files, or nil for one that it cannot read. The result is valid until the next call.
func (r *Reader) ReadFiles(files []*File) [][]byte {
	contents, remaining := make([][]byte, len(files)), r.buffer
	for index, file := range files {
		size := AlignSize(file.Stat.Size)
		contents[index], remaining = remaining[:size], remaining[size:]
	}

	submittedCount := r.submitReads(files, contents)
	r.waitForReads(files[:submittedCount], contents)
	for index := submittedCount; index < len(files); index++ {
		contents[index], _ = readPart(files[index], contents[index], 0)
	}
	return contents
}

// ioControlBlock is a struct iocb, whose zero opcode is IOCB_CMD_PREAD.
type ioControlBlock struct {
	index         uint64
	_             [3]uint32
	descriptor    uint32
	address, size uint64
	_             [3]uint64 // The first is the offset in the file.
}

// ioEvent is a struct io_event.
type ioEvent struct {
	index, _  uint64
	result, _ int64
}

// submitReads returns how many of files, from the first, the kernel has accepted.
func (r *Reader) submitReads(files []*File, buffers [][]byte) int {
	if len(files) < 2 {
		return 0
	}
	if r.ioContext == 0 {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, MaxFileCount, uintptr(unsafe.Pointer(&r.ioContext)), 0); errno != 0 {
			return 0
		}
	}

	blocks := make([]*ioControlBlock, len(files))
	for index, file := range files {
		address := uintptr(unsafe.Pointer(unsafe.SliceData(buffers[index]))) // It is outside of Go's heap.
		blocks[index] = &ioControlBlock{index: uint64(index), descriptor: uint32(file.descriptor), address: uint64(address), size: uint64(len(buffers[index]))}
	}
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, r.ioContext, uintptr(len(blocks)), uintptr(unsafe.Pointer(&blocks[0])))
	if runtime.KeepAlive(blocks); errno != 0 {
		return 0
	}
	return int(count)
}

// waitForReads cuts each of buffers to the size of its file, or sets it to nil if the read has failed.
func (r *Reader) waitForReads(files []*File, buffers [][]byte) {
	for events := make([]ioEvent, len(files)); len(events) > 0; {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, r.ioContext, uintptr(len(events)), uintptr(len(events)), uintptr(unsafe.Pointer(&events[0])), 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			r.destroyContext()
			clear(buffers[:len(files)])
			return
		}

		for _, event := range events[:count] {
			if event.result == files[event.index].Stat.Size {
				buffers[event.index] = buffers[event.index][:event.result]
			} else {
				buffers[event.index] = nil
			}
		}
		events = events[count:]
	}
}
