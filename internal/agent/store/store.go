// Package store is a robot's crash-safe store of objects and images. See docs/reference/store.md.
//
// It maintains three invariants across crashes and power loss:
//   - A file receives its digest as a name only after its content is synced.
//   - A reference points to an image only after all of the image's objects are present and synced.
//   - Collection removes an image from the state file before it deletes the image's objects.
//
// Any number of goroutines and processes may use one directory. A Store keeps in memory only the damage that it has
// detected, which an unwritable disk cannot record, and what spares it lookups.
package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// ObjectDirectoryName is the only entry of LayerDirectory.
const ObjectDirectoryName = "objects"

// Entries of the store directory.
const (
	fingerprintFile = "fingerprints"
	// verifiedFile states that every object has been hashed since the filesystem was mounted.
	verifiedFile        = "verified"
	layerDirectory      = "layer"
	batchDirectory      = "batches"
	quarantineDirectory = "quarantine"
	recheckDirectory    = "recheck"
	suspectDirectory    = "suspect"
	retiredDirectory    = "retired"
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
	// getMountID returns the result of ComputeMountID. The directory must exist.
	getMountID func() object.Digest
	// location is nil unless the process has another root directory.
	location *Location

	suspects            suspectSet
	isRecheckRequested  atomic.Bool
	recheckMarker       atomic.Pointer[string]
	isCollectionBlocked atomic.Bool
	unrecordedCheck     atomic.Pointer[unrecordedCheck]
	watcher             watcher
	reservations        spaceReservations
	latestPages         atomic.Pointer[pageList]
	pacer               durable.Pacer
	// renameMutex keeps threads from spinning on the kernel's lock for renames between directories.
	renameMutex sync.Mutex
	// unclaimed holds the digests that this Store has added to state.UnclaimedCount.
	unclaimed sync.Map
	// unrecordedFingerprints holds those that the disk has refused.
	unrecordedFingerprints sync.Map
	fingerprintWarning     sync.Once
	// verifiedImages holds each HeldManifest that SetReady or VerifyImage has checked.
	verifiedImages sync.Map
	// permit is the argument of SetPermit.
	permit atomic.Pointer[Permit]
	// settings holds the latest setting of each name.
	settings sync.Map
}

// Open opens the store of dataDirectory, and creates, migrates or repairs its directories and state files as necessary.
// It does not need root.
func Open(dataDirectory string) (*Store, error) {
	s, err := newStore(dataDirectory)
	if err != nil {
		return nil, err
	}
	if _, err := s.readState(); errors.Is(err, wire.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("open store in %s: %w", dataDirectory, err)
	}

	repairErr := errors.Join(s.createLayout(), s.repairState())
	if _, err := s.readState(); err != nil {
		return nil, fmt.Errorf("open store in %s: %w", dataDirectory, cmp.Or(repairErr, err))
	}
	if repairErr != nil {
		slog.Warn("the store is readable, but cannot be repaired", "error", repairErr)
	}
	return s, nil
}

// OpenExisting is like Open, but writes nothing. The error wraps fs.ErrNotExist if there is no store.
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

// OpenWithoutState is like OpenExisting, but accepts a store whose state files are lost.
func OpenWithoutState(dataDirectory string) (*Store, error) {
	if _, err := os.Stat(filepath.Join(GetDirectory(dataDirectory), layerDirectory)); err != nil {
		return nil, fmt.Errorf("data directory %s has no image store: %w", dataDirectory, err)
	}
	return newStore(dataDirectory)
}

// RemoveAll deletes all but the update lock, which a container may have mounted, and the locations of the published directories,
// whose files remain. No other process may be using the store.
func (s *Store) RemoveAll() error {
	if err := s.UnsealObjects(); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.directory)
	err = errors.Join(err, s.RemoveMemoryMarkers())
	hasDirectories := len(readExtension(s.directory).Directories) > 0
	for _, entry := range entries {
		if entry.Name() != updateLockFile && (entry.Name() != extensionFile || !hasDirectories) {
			err = errors.Join(err, os.RemoveAll(s.getPath(entry.Name())))
		}
	}
	return err
}

// GetDirectory returns the store directory of dataDirectory.
func GetDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "store") }

// GetStatePath returns a file whose mtime changes whenever a reference of dataDirectory becomes ready.
func GetStatePath(dataDirectory string) string {
	return filepath.Join(GetDirectory(dataDirectory), stateFiles[0])
}

func newStore(dataDirectory string) (*Store, error) {
	directory, err := filepath.Abs(GetDirectory(dataDirectory))
	return newStoreAt(directory, sync.OnceValue(func() object.Digest { return ComputeMountID(directory) })), err
}

func newStoreAt(directory string, getMountID func() object.Digest) *Store {
	return &Store{
		directory: directory, getMountID: getMountID, suspects: suspectSet{suspects: map[object.Digest]suspect{}},
		reservations: spaceReservations{namePrefix: sharedSpacePrefix + rand.Text(), readClock: readMonotonicClock},
	}
}

// createLayout also restores directories that are deleted or have become files, so that their objects can be repaired.
func (s *Store) createLayout() error {
	directories := []string{batchDirectory, quarantineDirectory, recheckDirectory, suspectDirectory}
	for shard := range shardCount {
		directories = append(directories, formatShardPath(shard))
	}
	for _, directory := range directories {
		path := s.getPath(directory)
		err := os.MkdirAll(path, privateMode)
		if errors.Is(err, unix.ENOTDIR) && immutable.RunUnprotected(path, func() error { return unix.Unlink(path) }) == nil {
			err = os.MkdirAll(path, privateMode)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(s.ensureFile(fingerprintFile), s.ensureFile(updateLockFile))
}

// ensureFile creates an empty file in the store directory unless it exists, regardless of its owner.
func (s *Store) ensureFile(name string) error { return ensurePath(s.getPath(name)) }

func ensurePath(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, sharedFileMode)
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

// openUnpolled is os.Open without the five system calls that try to register a file with the runtime's poller. It does not block
// if damage has made the inode a FIFO.
func openUnpolled(path string) (*os.File, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// listNames returns the unsorted entry names of a directory, given relative to the store directory.
// An absent directory is empty.
func (s *Store) listNames(directory string) ([]string, error) {
	file, err := openUnpolled(s.getPath(directory))
	if err != nil {
		return nil, ignoreAbsence(err)
	}
	defer file.Close()
	return file.Readdirnames(0)
}

func syncFile(path string) error {
	file, err := openUnpolled(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// evictCachedPages drops the clean, unmapped pages of a file from the page cache, if the file can be opened.
func evictCachedPages(path string) {
	if file, err := openUnpolled(path); err == nil {
		defer file.Close()
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // Advice does not fail on an open regular file.
	}
}

func parseHexDigest(name string) (object.Digest, error) { return object.ParseDigest("sha256:" + name) }
