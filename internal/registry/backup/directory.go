package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/registry/backup/blobs"
)

const (
	objectDirectoryName    = "objects"
	metadataDirectoryName  = "metadata"
	temporaryDirectoryName = blobs.TemporaryDirectoryName
	// unverifiedDirectoryName replaces metadataDirectoryName if Snapshot.IsUnverified, so that a rebuild keeps that mark.
	unverifiedDirectoryName = "unverified-metadata"
)

// localDirectory has what only a Backup in a directory has: a lock, an index, and the objects of format 1.
type localDirectory string

func (d localDirectory) getPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

// openForWriting creates d if it is absent, and excludes other writers until the result is closed.
func (d localDirectory) openForWriting() (io.Closer, error) {
	if err := durable.MakeDirectory(string(d), 0o700); err != nil {
		return nil, err
	}

	lock, err := d.acquireLock()
	if err != nil {
		return nil, err
	}
	if err := d.initializeIfEmpty(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// initializeIfEmpty writes the first index, unless d has other content. A crash may have left a temporary index.
func (d localDirectory) initializeIfEmpty() error {
	entries, err := os.ReadDir(string(d))
	if err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return entry.Name() != "lost+found" && !strings.HasPrefix(entry.Name(), "."+indexFileName)
	}) {
		return err
	}
	return d.writeIndex(index{FormatVersion: objectFormatVersion})
}

// acquireLock excludes other writers until the result is closed.
func (d localDirectory) acquireLock() (io.Closer, error) {
	lock := flock.New(string(d), flock.SetFlag(os.O_RDONLY))
	isLocked, err := lock.TryLock()
	if !isLocked {
		return nil, fmt.Errorf("lock backup %s: %w", d, cmp.Or(err, errors.New("another process is using it")))
	}
	return lock, nil
}
