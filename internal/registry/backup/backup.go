package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup/blobs"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// Backup holds the snapshots of one cluster, in a directory or a bucket.
type Backup struct {
	location string
	storage  packStorage
	// directory is empty for a bucket, which has neither snapshots of format 1, an index nor a lock. Concurrent writers of a
	// bucket only repeat each other's work, because a name always stands for the same content.
	directory localDirectory
}

// Open takes a path or s3://BUCKET/PREFIX. It reads no snapshot.
func Open(location string) (Backup, error) {
	if location == "" {
		return Backup{}, errors.New("the location of the backup is empty: expected a directory or s3://BUCKET/PREFIX")
	}
	if !strings.HasPrefix(location, blobs.BucketScheme) {
		return OpenDirectory(location), durable.CheckLocalPath(location)
	}
	bucket, err := blobs.OpenBucket(location)
	return Backup{location: location, storage: packStorage{bucket}}, err
}

// OpenDirectory is Open for a path that is not empty.
func OpenDirectory(path string) Backup {
	return Backup{location: path, storage: packStorage{blobs.Directory(path)}, directory: localDirectory(path)}
}

// String returns the location.
func (b Backup) String() string { return b.location }

func (b Backup) isBucket() bool { return b.directory == "" }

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

// ListSnapshots returns the snapshots, oldest first.
func (b Backup) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	current, err := b.readIndex(ctx)
	if err == nil && b.isBucket() && len(current.Snapshots) == 0 {
		err = fmt.Errorf("%s has no complete snapshot", b)
	}
	return current.Snapshots, err
}

// readSnapshot returns the snapshot with the given number, or the latest one for 0.
func (b Backup) readSnapshot(ctx context.Context, number int) (loaded loadedSnapshot, err error) {
	snapshots, err := b.ListSnapshots(ctx)
	if err != nil {
		return loaded, err
	}
	isDefault, position := number == 0, len(snapshots)-1
	if !isDefault {
		position = slices.IndexFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Number == number })
	}
	if position < 0 {
		return loaded, fmt.Errorf("backup %s has no snapshot %d: it has %d complete snapshots", b, number, len(snapshots))
	}

	loaded.Snapshot = snapshots[position]
	if isDefault && loaded.IsUnverified {
		return loaded, fmt.Errorf("snapshot %d has no copy in %s/, so it may be a file of an image: select an earlier one with --snapshot, or this one if a backup finished at %s",
			loaded.Number, metadataDirectoryName, loaded.Time.Format(time.RFC3339))
	}
	if loaded.inventory, loaded.content, err = b.readContent(ctx, loaded.Snapshot); err != nil {
		return loaded, fmt.Errorf("the metadata of snapshot %d is damaged; select another with --snapshot: %w", loaded.Number, err)
	}
	if err = metadata.CheckRestorable(loaded.content.Records); err == nil && isDefault {
		if !b.isBucket() {
			b.directory.reportUnlistedMetadata(snapshots)
		}
		err = b.checkLatestSnapshot(ctx, snapshots, loaded.content)
	}
	return loaded, err
}

// Verify rehashes every object of the snapshot with the given number, or of the latest one for 0, as the storage
// returns it. Damage is part of the report.
func (b Backup) Verify(ctx context.Context, number int) (_ Report, err error) {
	ctx, finish := blobs.WithAbort(ctx)
	defer finish(&err)
	loaded, err := b.readSnapshot(ctx, number)
	if err != nil {
		return Report{}, err
	}
	report := Report{Snapshot: loaded.Snapshot}
	if loaded.hasPacks() {
		report.Damage, err = b.storage.verifyPackSnapshot(ctx, loaded.content, loaded.inventory)
	} else {
		report.Damage, err = b.directory.findDamage(ctx, loaded.content, b.directory.verifyObjects)
	}
	return report, err
}
