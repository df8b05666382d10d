package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

const (
	directAlignment  = 4096
	directBufferSize = 1 << 20
)

var directBuffers = sync.Pool{New: func() any {
	allocation := make([]byte, directBufferSize+directAlignment)
	padding := -uintptr(unsafe.Pointer(&allocation[0])) % directAlignment
	return (*[directBufferSize]byte)(allocation[padding:])
}}

// WriteVerified is WriteFile, except that the new file replaces the old one only after it has been read back
// from the disk. Linux marks pages clean after a failed writeback, so the page cache is no evidence.
func WriteVerified(path string, content []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer file.Cleanup() //nolint:errcheck // A temporary file that remains is harmless.

	if err := writeAndCompare(file.File, content); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

func writeAndCompare(file *os.File, content []byte) error {
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}

	stored, err := ReadUncached(file.Name())
	if err == nil && !bytes.Equal(stored, content) {
		return fmt.Errorf("%w: the disk returns other bytes than were written", ErrDamaged)
	}
	return err
}

// ReadUncached returns the content of path as OpenUncached reads it.
func ReadUncached(path string) ([]byte, error) {
	reader, err := OpenUncached(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// OpenUncached reads path from the disk, whatever the page cache holds, and leaves the cache as it is.
// On a filesystem without direct I/O it evicts the file's clean, unmapped pages instead.
func OpenUncached(path string) (io.ReadCloser, error) {
	file, err := openDirect(path)
	if err != nil {
		return nil, err
	}
	return &directReader{file: file, buffer: directBuffers.Get().(*[directBufferSize]byte)}, nil
}

func openDirect(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err == nil && mayBeInlineOnF2FS(file) {
		err = errors.Join(unix.EINVAL, file.Close())
	}
	if errors.Is(err, unix.EINVAL) {
		file, err = os.Open(path)
	}
	if err == nil {
		EvictUnlessDirect(int(file.Fd()))
	}
	return file, err
}

// EvictUnlessDirect drops a file's clean, unmapped pages from the page cache if reads of descriptor would use them. A filesystem may
// accept O_DIRECT and ignore it, as ext4 does with data=journal, inline data or encryption. Only direct I/O refuses an unaligned read.
// A read-only ext4 may refuse that too, and still serve aligned reads from the cache.
func EvictUnlessDirect(descriptor int) {
	var filesystem unix.Statfs_t
	isReadOnly := unix.Fstatfs(descriptor, &filesystem) == nil && filesystem.Flags&unix.ST_RDONLY != 0
	if _, err := unix.Pread(descriptor, make([]byte, 1), 0); isReadOnly || !errors.Is(err, unix.EINVAL) {
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) // Advice does not fail on an open regular file.
	}
}

// mayBeInlineOnF2FS reports whether f2fs may store the content of file in its inode. Linux 5.10 then returns wrong bytes
// from a direct read.
func mayBeInlineOnF2FS(file *os.File) bool {
	var filesystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &filesystem) != nil || uint32(filesystem.Type) != unix.F2FS_SUPER_MAGIC {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Size() < directAlignment
}

// A directReader reads at aligned offsets into an aligned buffer, as O_DIRECT requires.
type directReader struct {
	file    *os.File
	buffer  *[directBufferSize]byte
	unread  []byte
	isAtEnd bool
}

func (r *directReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.isAtEnd {
			return 0, io.EOF
		}
		size, err := r.file.Read(r.buffer[:])
		if err != nil {
			return 0, err
		}
		r.unread, r.isAtEnd = r.buffer[:size], size%directAlignment != 0
	}

	size := copy(destination, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

func (r *directReader) Close() error {
	if r.buffer != nil {
		directBuffers.Put(r.buffer)
		r.buffer, r.unread, r.isAtEnd = nil, nil, true
	}
	return r.file.Close()
}
