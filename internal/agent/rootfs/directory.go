package rootfs

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A process holds a shared flock on each tree and instance directory that it uses, and removes a directory only with
// an exclusive one. No lock is waited for, so a paused agent cannot block a start.

// lockDirectory returns an error that satisfies isLockedOrRemoved if it cannot apply the flock operation at once.
func lockDirectory(path string, operation int) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(directory.Fd()), operation|unix.LOCK_NB); err == nil {
		_, err = os.Lstat(path)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

func isLockedOrRemoved(err error) bool {
	return errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, fs.ErrNotExist)
}

// createLockedDirectory creates a private directory in parent, named prefix plus a random suffix.
func createLockedDirectory(parent, prefix string) (*os.File, error) {
	if err := createListableDirectory(parent); err != nil {
		return nil, err
	}
	for {
		path := filepath.Join(parent, prefix+"-"+rand.Text())
		if err := os.Mkdir(path, 0o700); err != nil {
			return nil, err
		}
		directory, err := lockDirectory(path, unix.LOCK_SH)
		if err == nil {
			return directory, removeACLs(path)
		}
		if !isLockedOrRemoved(err) { // Otherwise a concurrent cleanup took it for a leftover.
			return nil, err
		}
	}
}

// createListableDirectory ignores the umask, because an unprivileged agent must see which images are mounted.
func createListableDirectory(path string) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createListableDirectory(filepath.Dir(path)); err != nil {
			return err
		}
		if err := os.MkdirAll(path, 0o755); err != nil {
			return err
		}
		return os.Chmod(path, 0o755)
	}
	return nil
}

// removeUnlessUsed removes the directory at path if no process has locked it and release, which runs under the lock,
// reports it unused.
func removeUnlessUsed(path string, release func() (isUnused bool, err error)) error {
	directory, err := lockDirectory(path, unix.LOCK_EX)
	if isLockedOrRemoved(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer directory.Close()

	if isUnused, err := release(); !isUnused || err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// canHoldLayer reports whether the filesystem of path can hold an overlay layer with inodeCount more inodes, of one
// block each, and keep reservedBytes free.
func canHoldLayer(path string, inodeCount int, reservedBytes int64) bool {
	var filesystem unix.Statfs_t
	if unix.Statfs(path, &filesystem) != nil || filesystem.Flags&unix.ST_RDONLY != 0 || filesystem.Type == unix.OVERLAYFS_SUPER_MAGIC {
		return false
	}
	freeBlockCount := filesystem.Bavail - min(filesystem.Bavail, uint64(reservedBytes/max(filesystem.Frsize, 1)))
	hasCapacity := func(total, free uint64) bool { return total == 0 || free >= uint64(inodeCount) }
	return hasCapacity(filesystem.Files, filesystem.Ffree) && hasCapacity(filesystem.Blocks, freeBlockCount)
}
