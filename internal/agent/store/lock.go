package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// lockPath opens a file or directory and applies an flock operation. The lock lasts until the last
// reference to the open file is closed, so neither a crash nor a reboot leaves a stale lock.
func lockPath(path string, operation int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// lockState serializes writers of the state file. Readers take no lock.
func (s *Store) lockState() (*os.File, error) { return lockPath(s.directory, unix.LOCK_EX) }

// lockObjects is exclusive for operations that delete objects or decide whether an image is complete,
// and shared for operations that add or reserve objects. It is acquired before lockState.
func (s *Store) lockObjects(operation int) (*os.File, error) {
	if err := os.MkdirAll(s.LayerDirectory(), privateMode); err != nil {
		return nil, err
	}
	return lockPath(s.LayerDirectory(), operation)
}

// createLockedEntry calls create with pathPrefix plus a random suffix and locks the result. It retries
// if pruneUnlockedEntries removes the entry before it is locked.
func createLockedEntry(pathPrefix string, create func(path string) error) (*os.File, error) {
	for {
		path := pathPrefix + rand.Text()
		if err := create(path); err != nil {
			return nil, err
		}
		file, err := lockPath(path, unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			if _, err = os.Lstat(path); err == nil {
				return file, nil
			}
			err = errors.Join(err, file.Close())
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.EWOULDBLOCK) {
			return nil, err
		}
	}
}

// pruneUnlockedEntries removes the entries of directory whose owner has exited and returns the names of
// the others. An entry that cannot be opened counts as locked.
func (s *Store) pruneUnlockedEntries(directory string) ([]string, error) {
	names, err := s.listNames(directory)
	if err != nil {
		return nil, err
	}
	var lockedNames []string
	for _, name := range names {
		file, err := lockPath(s.getPath(directory, name), unix.LOCK_SH|unix.LOCK_NB)
		switch {
		case err == nil:
			if err := errors.Join(os.RemoveAll(file.Name()), file.Close()); err != nil {
				slog.Warn("cannot remove stale store entry", "error", err)
			}
		case errors.Is(err, unix.EWOULDBLOCK), errors.Is(err, fs.ErrPermission), isDiskError(err):
			lockedNames = append(lockedNames, name)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return lockedNames, nil
}
