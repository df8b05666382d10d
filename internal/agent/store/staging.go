package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/sparse"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// stagingDirectoryCount lets writers proceed in parallel: a creation or rename locks its directory.
	stagingDirectoryCount = 16
	// writebackSize is the size of the ranges in which a large file is passed to writeback while it is written.
	writebackSize = 1 << 20
	objectMode    = 0o444
)

// A stagedFile is the number of a file of a stagingArea.
type stagedFile uint64

func (f stagedFile) getName() string { return strconv.FormatUint(uint64(f), 36) }

// stagingArea holds the files of a batch until they are synced and receive their digests as names. It uses descriptors,
// because package os needs more than twice as many system calls for a small file.
type stagingArea struct {
	store        *Store
	path         string
	createdCount atomic.Uint64
	// writeback is nil unless the batch is paced.
	writeback *durable.Writeback

	mutex sync.Mutex
	// directories are created when they are first used, and stay open until closeDirectories.
	directories [stagingDirectoryCount]*os.File
}

func (a *stagingArea) getDirectoryPath(file stagedFile) string {
	return a.path + "/" + strconv.Itoa(int(file%stagingDirectoryCount))
}

func (a *stagingArea) getPath(file stagedFile) string {
	return a.getDirectoryPath(file) + "/" + file.getName()
}

// openDirectory returns the descriptor of the directory of file. The caller must not close it.
func (a *stagingArea) openDirectory(file stagedFile) (descriptor int, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	directory := &a.directories[file%stagingDirectoryCount]
	if *directory == nil {
		path := a.getDirectoryPath(file)
		if err := os.Mkdir(path, privateMode); err != nil && !errors.Is(err, fs.ErrExist) {
			return -1, err
		}
		if err := a.store.applyStoreOwner(path); err != nil {
			return -1, err
		}
		if *directory, err = openUnpolled(path); err != nil {
			return -1, err
		}
	}
	return int((*directory).Fd()), nil
}

func (a *stagingArea) closeDirectories() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, directory := range a.directories {
		if directory != nil {
			directory.Close()
		}
	}
}

// writeFile returns a new file with content and the mtime of a verified object. After an error, no file remains.
func (a *stagingArea) writeFile(content object.HashingReader) (stagedFile, object.Info, error) {
	file := stagedFile(a.createdCount.Add(1))
	directory, err := a.openDirectory(file)
	if err != nil {
		return 0, object.Info{}, err
	}
	descriptor, err := unix.Openat(directory, file.getName(), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, objectMode)
	if err != nil {
		return 0, object.Info{}, &fs.PathError{Op: "create", Path: a.getPath(file), Err: err}
	}

	err = a.copyContent(file, descriptor, content)
	info := content.GetHasher().Info()
	if err == nil {
		times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Sec: computeVerifiedModTime(info.Digest, info.Size).Unix()}}
		// The umask has applied to the mode.
		err = a.wrapError("set the mode and mtime of", file, errors.Join(unix.Fchmod(descriptor, objectMode), unix.UtimesNanoAt(directory, file.getName(), times, 0)))
	}
	if err = errors.Join(err, a.wrapError("close", file, unix.Close(descriptor))); err != nil {
		return 0, object.Info{}, errors.Join(err, a.removeFile(file))
	}
	return file, info, nil
}

// copyContent leaves holes for aligned runs of zeros.
func (a *stagingArea) copyContent(file stagedFile, descriptor int, content io.Reader) error {
	buffer, _ := readBufferPool.Get().(*[copyBufferSize]byte)
	defer readBufferPool.Put(buffer)

	// The data from unsentOffset to dataEnd has not been passed to writeback.
	var size, unsentOffset, dataEnd int64
	for isAtEnd := false; !isAtEnd; {
		count, err := fillBuffer(buffer[:], content)
		if isAtEnd = errors.Is(err, io.EOF); err != nil && !isAtEnd {
			return err
		}
		for offset, data := range sparse.ListData(buffer[:count], size) {
			if offset-dataEnd >= writebackSize || dataEnd-unsentOffset >= writebackSize {
				a.startWriteback(file, descriptor, unsentOffset, dataEnd)
				unsentOffset = offset
			}
			if err := writeAt(descriptor, data, offset); err != nil {
				return a.wrapError("write", file, err)
			}
			dataEnd = offset + int64(len(data))
		}
		size += int64(count)
	}

	if dataEnd < size {
		if err := unix.Ftruncate(descriptor, size); err != nil {
			return a.wrapError("truncate", file, err)
		}
	}
	a.startWriteback(file, descriptor, unsentOffset, dataEnd)
	return nil
}

// startWriteback keeps the disk busy before the commit. Without pacing, a short range is left to the commit's syncfs, which
// merges the writes of neighboring files.
func (a *stagingArea) startWriteback(file stagedFile, descriptor int, start, end int64) {
	switch {
	case start == end:
	case a.writeback != nil:
		a.writeback.AddRange(durable.Range{Path: a.getPath(file), Offset: start, Length: end - start})
	case end-start >= copyBufferSize:
		_ = unix.SyncFileRange(descriptor, start, end-start, unix.SYNC_FILE_RANGE_WRITE) // The commit reports a failed write.
	}
}

func (a *stagingArea) removeFile(file stagedFile) error {
	return ignoreAbsence(os.Remove(a.getPath(file)))
}

func (a *stagingArea) wrapError(operation string, file stagedFile, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: a.getPath(file), Err: err}
}

// fillBuffer is io.ReadFull that returns the error of content unchanged, so that a truncated input differs from a short one.
func fillBuffer(buffer []byte, content io.Reader) (size int, err error) {
	for size < len(buffer) && err == nil {
		var count int
		count, err = content.Read(buffer[size:])
		size += count
	}
	return size, err
}

func writeAt(descriptor int, data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := unix.Pwrite(descriptor, data, offset)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return err
		}
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}
