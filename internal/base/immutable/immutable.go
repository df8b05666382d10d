// Package immutable sets and clears the immutable flag of files. The kernel refuses to write, link, rename or delete a
// file with that flag, even for root. Changing it needs CAP_LINUX_IMMUTABLE and a filesystem that stores it.
package immutable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// immutableFlag is FS_IMMUTABLE_FL of linux/fs.h.
const immutableFlag = 0x10

// SetFlag makes the file at path immutable, and reports whether it was mutable. A change updates its ctime.
func SetFlag(path string) (isChanged bool, err error) { return updateFlag(path, immutableFlag) }

// ClearFlag makes the file at path mutable.
func ClearFlag(path string) error {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, 0, &stat); err != nil {
		return &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if stat.Attributes&unix.STATX_ATTR_IMMUTABLE == 0 {
		return nil
	}
	_, err := updateFlag(path, 0)
	return err
}

func updateFlag(path string, value uint32) (isChanged bool, err error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)

	if isChanged, err = updateOpenFlag(descriptor, value); err != nil {
		return false, &fs.PathError{Op: "change the immutable flag of", Path: path, Err: err}
	}
	return isChanged, nil
}

// SetOpenFlag is SetFlag for an open file.
func SetOpenFlag(descriptor int) error {
	_, err := updateOpenFlag(descriptor, immutableFlag)
	return err
}

func updateOpenFlag(descriptor int, value uint32) (isChanged bool, err error) {
	flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
	if isChanged = flags&immutableFlag != value; err == nil && isChanged {
		err = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags^immutableFlag))
	}
	return isChanged, err
}

// ClearTree calls ClearFlag for each regular file at or below root. It ignores absent files.
func ClearTree(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = ClearFlag(path)
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENAMETOOLONG) { // SetFlag accepts no such path either.
			return nil
		}
		return err
	})
}

// RunUnprotected calls operation, which deletes, renames, replaces or links path. If the kernel refuses that, it calls
// ClearTree and repeats operation.
func RunUnprotected(path string, operation func() error) error {
	if err := operation(); !errors.Is(err, unix.EPERM) {
		return err
	}
	if err := ClearTree(path); err != nil {
		return err
	}
	return operation()
}

// RemoveAll is os.RemoveAll for a tree that may have immutable files.
func RemoveAll(path string) error {
	return RunUnprotected(path, func() error { return os.RemoveAll(path) })
}
