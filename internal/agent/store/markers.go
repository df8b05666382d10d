package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A marker is an empty file that tells other processes about damage. If the disk refuses it, it is kept in memory until the next
// boot, after which every file is hashed again. A marker that outlasts its cause costs only a check.

// MemoryMarkerRoot is a tmpfs that an agent without root can write to.
const MemoryMarkerRoot = "/dev/shm"

// getMemoryMarkerPath returns the counterpart in memory of a subdirectory of the store. It is the same for all paths of the store.
func (s *Store) getMemoryMarkerPath(directory string) string {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, s.directory, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) // Without a store, nobody reads the markers.
	name := fmt.Sprintf("wisp-%d.%d.%d.%d.%d-%s", stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec, directory)
	return filepath.Join(MemoryMarkerRoot, name)
}

// statMemoryMarkers fails unless path is a directory of root or of the store's owner. Any user can create an entry in its parent.
func (s *Store) statMemoryMarkers(path string) (stat unix.Stat_t, err error) {
	if err := unix.Lstat(path, &stat); err != nil {
		return stat, &fs.PathError{Op: "lstat", Path: path, Err: err}
	}
	if ownerID, _, _ := s.findOtherOwner(); stat.Mode&unix.S_IFMT != unix.S_IFDIR || (stat.Uid != 0 && int(stat.Uid) != ownerID) {
		return stat, fmt.Errorf("expected %s to be a directory of user %d, actual owner %d", path, ownerID, stat.Uid)
	}
	return stat, nil
}

// createMarker creates a marker on the disk or else in memory.
func (s *Store) createMarker(directory, name string) error {
	diskErr := s.createDiskMarker(directory, name)
	if diskErr == nil {
		return nil
	}
	if err := s.createMemoryMarker(directory, name); err != nil {
		return errors.Join(diskErr, err)
	}
	return nil
}

// createDiskMarker also creates the directory if that has been removed.
func (s *Store) createDiskMarker(directory, name string) error {
	if err := s.createOwnedDirectory(s.getPath(directory)); err != nil {
		return err
	}
	return s.ensureFile(directory + "/" + name)
}

func (s *Store) createMemoryMarker(directory, name string) error {
	path := s.getMemoryMarkerPath(directory)
	if err := s.createOwnedDirectory(path); err != nil {
		return err
	}
	if _, err := s.statMemoryMarkers(path); err != nil {
		return err
	}
	return ensurePath(filepath.Join(path, name))
}

func (s *Store) createOwnedDirectory(path string) error {
	err := os.Mkdir(path, privateMode)
	if err == nil {
		return s.applyStoreOwner(path)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// listMarkers returns the markers in memory also with an error, which concerns the disk.
func (s *Store) listMarkers(directory string) ([]string, error) {
	names, err := s.listNames(directory)
	path := s.getMemoryMarkerPath(directory)
	if _, statErr := s.statMemoryMarkers(path); statErr == nil {
		entries, _ := os.ReadDir(path) // Another process may have removed it.
		for _, entry := range entries {
			if !slices.Contains(names, entry.Name()) {
				names = append(names, entry.Name())
			}
		}
	}
	return names, err
}

// removeMarkers succeeds on a read-only disk that has none of names.
func (s *Store) removeMarkers(directory string, names ...string) (err error) {
	path := s.getMemoryMarkerPath(directory)
	_, statErr := s.statMemoryMarkers(path)
	for _, name := range names {
		if _, diskErr := os.Lstat(s.getPath(directory, name)); !errors.Is(diskErr, fs.ErrNotExist) {
			err = errors.Join(err, os.RemoveAll(s.getPath(directory, name)))
		}
		if statErr == nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, name)))
		}
	}
	return err
}

// RemoveMemoryMarkers deletes the markers in memory, as a boot does.
func (s *Store) RemoveMemoryMarkers() (err error) {
	paths, _ := filepath.Glob(s.getMemoryMarkerPath("*")) // It fails only for a malformed pattern.
	for _, path := range paths {
		if _, statErr := s.statMemoryMarkers(path); statErr == nil {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}
