// Package store is a robot's crash-safe store of objects and images. See docs/runtime.md.
//
// It maintains three invariants across crashes and power loss:
//   - A file receives its digest as a name only after its content is synced.
//   - A reference points to an image only after all of the image's objects are present and synced.
//   - Collection removes an image from the state file before it deletes the image's objects.
//
// A Store caches nothing, so any number of goroutines and processes may use one directory.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
)

// ObjectDirectoryName is the only entry of LayerDirectory.
const ObjectDirectoryName = "objects"

// Entries of the store directory.
const (
	stateFile           = "state.json"
	unsyncedMarkerFile  = "state.unsynced"
	fingerprintFile     = "fingerprints"
	layerDirectory      = "layer"
	batchDirectory      = "batches"
	pinDirectory        = "pins"
	quarantineDirectory = "quarantine"
	recheckDirectory    = "recheck"
)

const (
	// shardCount is the number of object subdirectories: one for each value of a digest's first byte.
	shardCount = 256
	// sharedFileMode lets an unprivileged agent read the files that a root process creates in its
	// store. The store directory's mode keeps other users out.
	sharedFileMode = 0o644
	privateMode    = 0o700
)

// Store is an object.Source over the "store" subdirectory of a data directory.
type Store struct {
	directory string
}

// Open opens the store of dataDirectory and creates it if it does not exist. It does not need root.
func Open(dataDirectory string) (*Store, error) {
	s, err := newStore(dataDirectory)
	if err != nil {
		return nil, err
	}
	if _, err = s.readState(); errors.Is(err, fs.ErrNotExist) {
		err = s.initializeDirectory()
	} else if err == nil {
		err = s.createLayout() // Restores deleted directories, so that their objects can be repaired.
	}
	if err != nil {
		return nil, fmt.Errorf("open store in %s: %w", dataDirectory, err)
	}
	return s, nil
}

// OpenExisting is like Open, but returns an error that wraps fs.ErrNotExist instead of creating a store.
func OpenExisting(dataDirectory string) (*Store, error) {
	s, err := newStore(dataDirectory)
	if err != nil {
		return nil, err
	}
	if _, err := s.readState(); err != nil {
		return nil, fmt.Errorf("data directory %s has no usable image store: %w", dataDirectory, err)
	}
	return s, nil
}

// GetDirectory returns the store directory of dataDirectory. Whenever a reference becomes ready, a file is
// renamed in that directory.
func GetDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "store") }

func newStore(dataDirectory string) (*Store, error) {
	directory, err := filepath.Abs(GetDirectory(dataDirectory))
	return &Store{directory: directory}, err
}

// initializeDirectory writes the state file last, so the next Open repeats an interrupted initialization.
func (s *Store) initializeDirectory() error {
	if err := s.createLayout(); err != nil {
		return err
	}
	lock, err := s.lockState()
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := s.readState(); !errors.Is(err, fs.ErrNotExist) {
		return err // Another process initialized the store.
	}
	if err := durable.SyncFilesystem(s.directory); err != nil {
		return err
	}
	if err := s.writeState(newState()); err != nil {
		return err
	}
	return os.Chmod(s.getPath(stateFile), sharedFileMode) // Overrides the umask. Replacements inherit the mode.
}

func (s *Store) createLayout() error {
	directories := []string{batchDirectory, pinDirectory, quarantineDirectory, recheckDirectory}
	for shard := range shardCount {
		directories = append(directories, formatShardPath(shard))
	}
	for _, directory := range directories {
		if err := os.MkdirAll(s.getPath(directory), privateMode); err != nil {
			return err
		}
	}
	return s.ensureFile(fingerprintFile)
}

// ensureFile creates an empty file in the store directory unless it exists, regardless of its owner.
func (s *Store) ensureFile(name string) error {
	file, err := os.OpenFile(s.getPath(name), os.O_CREATE|os.O_EXCL, sharedFileMode)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return file.Close()
}

// LayerDirectory returns the directory that serves as the data layer of an overlay mount.
func (s *Store) LayerDirectory() string { return s.getPath(layerDirectory) }

// FormatObjectPath returns the path of an object relative to LayerDirectory.
func FormatObjectPath(digest object.Digest) string {
	name := digest.Hex()
	return ObjectDirectoryName + "/" + name[:2] + "/" + name
}

// GetObjectPath returns the absolute path of an object, whether or not it exists.
func (s *Store) GetObjectPath(digest object.Digest) string {
	return s.getPath(layerDirectory, FormatObjectPath(digest))
}

func formatShardPath(shard int) string {
	return fmt.Sprintf("%s/%s/%02x", layerDirectory, ObjectDirectoryName, shard)
}

func (s *Store) getPath(elements ...string) string {
	return filepath.Join(s.directory, filepath.Join(elements...))
}

// openUnpolled is os.Open without the five system calls that try to register a file with the runtime's poller.
func openUnpolled(path string) (*os.File, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// listNames returns the unsorted entry names of a directory, given relative to the store directory.
func (s *Store) listNames(directory string) ([]string, error) {
	file, err := openUnpolled(s.getPath(directory))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

func parseHexDigest(name string) (object.Digest, error) { return object.ParseDigest("sha256:" + name) }
