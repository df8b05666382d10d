package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup/blobs"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	objectDirectoryName    = "objects"
	metadataDirectoryName  = "metadata"
	temporaryDirectoryName = blobs.TemporaryDirectoryName
	// unverifiedDirectoryName replaces metadataDirectoryName if Snapshot.IsUnverified, so that a rebuild keeps that mark.
	unverifiedDirectoryName = "unverified-metadata"
)

// Directory holds the snapshots of one cluster.
type Directory string

// Snapshot describes one finished backup.
type Snapshot struct {
	// Number counts from 1.
	Number       int       `json:"number"`
	Time         time.Time `json:"time"`
	VersionCount int       `json:"version_count"`
	// Metadata is the digest of the object or blob that holds the response of protocol.ExportMetadata.
	Metadata object.Digest `json:"metadata"`
	// IsUnverified reports that a rebuild of the index found Metadata only among the objects, where a file of an image
	// can imitate it. Such a snapshot is read only if it is selected by its number.
	IsUnverified bool `json:"is_unverified,omitempty"`

	// blobName lacks the suffix of a copy. It is empty in format 1.
	blobName string
}

func (s Snapshot) hasPacks() bool { return s.blobName != "" }

// loadedSnapshot is a Snapshot with its content.
type loadedSnapshot struct {
	Snapshot
	content   protocol.MetadataSnapshot
	inventory inventory
}

// Report is a snapshot and the part of it that is damaged.
type Report struct {
	Snapshot
	Damage
}

func (d Directory) getPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

// openForWriting creates d if it is absent, and excludes other writers until the result is closed.
func (d Directory) openForWriting() (io.Closer, error) {
	if err := durable.CheckLocalPath(string(d)); err != nil {
		return nil, err
	}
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
func (d Directory) initializeIfEmpty() error {
	entries, err := os.ReadDir(string(d))
	if err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return entry.Name() != "lost+found" && !strings.HasPrefix(entry.Name(), "."+indexFileName)
	}) {
		return err
	}
	return d.writeIndex(index{FormatVersion: objectFormatVersion})
}

// acquireLock excludes other writers until the result is closed.
func (d Directory) acquireLock() (io.Closer, error) {
	lock := flock.New(string(d), flock.SetFlag(os.O_RDONLY))
	isLocked, err := lock.TryLock()
	if !isLocked {
		return nil, fmt.Errorf("lock backup %s: %w", d, cmp.Or(err, errors.New("another process is using it")))
	}
	return lock, nil
}

// ListSnapshots returns the snapshots, oldest first.
func (d Directory) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	current, err := d.readIndex(ctx)
	return current.Snapshots, err
}

// readSnapshot returns the snapshot with the given number, or the latest one for 0.
func (d Directory) readSnapshot(ctx context.Context, number int) (loaded loadedSnapshot, err error) {
	snapshots, err := d.ListSnapshots(ctx)
	if err != nil {
		return loaded, err
	}
	isDefault, position := number == 0, len(snapshots)-1
	if !isDefault {
		position = slices.IndexFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Number == number })
	}
	if position < 0 {
		return loaded, fmt.Errorf("backup %s has no snapshot %d: it has %d complete snapshots", d, number, len(snapshots))
	}

	loaded.Snapshot = snapshots[position]
	if isDefault && loaded.IsUnverified {
		return loaded, fmt.Errorf("snapshot %d has no copy in %s/, so it may be a file of an image: select an earlier one with --snapshot, or this one if a backup finished at %s",
			loaded.Number, metadataDirectoryName, loaded.Time.Format(time.RFC3339))
	}
	if loaded.inventory, loaded.content, err = d.readContent(ctx, loaded.Snapshot); err != nil {
		return loaded, fmt.Errorf("the metadata of snapshot %d is damaged; select another with --snapshot: %w", loaded.Number, err)
	}
	if err = metadata.CheckRestorable(loaded.content.Records); err == nil && isDefault {
		d.reportUnlistedMetadata(snapshots)
		err = d.checkLatestSnapshot(ctx, snapshots, loaded.content)
	}
	return loaded, err
}

// Verify rehashes every object of the snapshot with the given number, or of the latest one for 0, as the disk
// returns it. Damage is part of the report.
func (d Directory) Verify(ctx context.Context, number int) (Report, error) {
	loaded, err := d.readSnapshot(ctx, number)
	if err != nil {
		return Report{}, err
	}
	report := Report{Snapshot: loaded.Snapshot}
	if loaded.hasPacks() {
		report.Damage, err = d.getPackStorage().verifyPackSnapshot(ctx, loaded.content, loaded.inventory)
	} else {
		report.Damage, err = d.findDamage(ctx, loaded.content, d.verifyObjects)
	}
	return report, err
}
