package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"syscall"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	objectFormatVersion = 1
	// packFormatVersion is that of a directory with blobs. Its index file is needed only for its snapshots of format 1.
	packFormatVersion = 2
	indexFileName     = "wisp-backup.json"
	// formerIndexFileName keeps the last index of format 1, with which release 3 can restore the snapshots from before an upgrade.
	formerIndexFileName = "wisp-backup.format1.json"
	indexCopyFileName   = "wisp-backup.copy.json"
)

// index lists a snapshot only once all its objects are durable. It is stored twice.
type index struct {
	// Checksum is set by reading, except in an index of release 1.
	Checksum      string `json:"checksum,omitempty"`
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// CounterFloor is the highest floor of any snapshot or restore, so each restore exceeds the previous one.
	CounterFloor uint64     `json:"counter_floor"`
	Snapshots    []Snapshot `json:"snapshots"`
}

func (x index) getNextNumber() int {
	if len(x.Snapshots) == 0 {
		return 1
	}
	return x.Snapshots[len(x.Snapshots)-1].Number + 1
}

// readIndex adds the snapshots and the counter floor of the blobs to the index file.
func (b Backup) readIndex(ctx context.Context) (index, error) {
	readStoredIndex := b.directory.readStoredIndex
	if b.isBucket() {
		readStoredIndex = b.readBucketIndex
	}
	result, fileErr := readStoredIndex(ctx)
	if errors.Is(fileErr, wire.ErrUnsupportedVersion) {
		return result, fileErr
	}
	snapshots, listErr := b.storage.listSnapshots(ctx)
	floor, floorErr := b.storage.readCounterFloor(ctx)
	if err := errors.Join(listErr, floorErr); err != nil || len(snapshots) == 0 {
		result.CounterFloor = max(result.CounterFloor, floor)
		return result, cmp.Or(fileErr, err)
	}
	if fileErr != nil {
		if !errors.Is(fileErr, errNoObjectSnapshot) {
			return result, fileErr
		}
		result = index{}
	}

	result.FormatVersion, result.CounterFloor = packFormatVersion, max(result.CounterFloor, floor)
	result.Snapshots = mergeSnapshots(result.Snapshots, snapshots)
	// A rebuilt index may have more snapshots than the lost one.
	for position := 1; position < len(result.Snapshots); position++ {
		result.Snapshots[position].Number = max(result.Snapshots[position].Number, result.Snapshots[position-1].Number+1)
	}
	return result, nil
}

// mergeSnapshots takes the snapshots of both formats, each in the order of their numbers. Those with packs come last, except
// that release 3 can continue a copy of the directory, with numbers that they already have.
func mergeSnapshots(withObjects, withPacks []Snapshot) (merged []Snapshot) {
	firstNumber := withPacks[0].Number
	for _, snapshot := range withObjects {
		for snapshot.Number >= firstNumber && len(withPacks) > 0 && !withPacks[0].Time.After(snapshot.Time) {
			merged, withPacks = append(merged, withPacks[0]), withPacks[1:]
		}
		merged = append(merged, snapshot)
	}
	return append(merged, withPacks...)
}

// readBucketIndex returns an empty index. A bucket has no index file, unless a later format has added one to refuse this release.
func (b Backup) readBucketIndex(ctx context.Context) (index, error) {
	content, _ := b.storage.ReadBlob(ctx, indexFileName) // An unavailable bucket cancels ctx, and fails the following list.
	if _, err := decodeIndex(content); errors.Is(err, wire.ErrUnsupportedVersion) {
		return index{}, fmt.Errorf("read backup %s: %w", b, err)
	}
	return index{FormatVersion: packFormatVersion}, nil
}

var errNoObjectSnapshot = errors.New("no snapshot was found")

// readStoredIndex returns the first intact copy of the index file, or rebuilds it from the objects.
func (d localDirectory) readStoredIndex(ctx context.Context) (index, error) {
	result, firstErr := readIndexFile(d.getPath(indexFileName))
	if firstErr == nil && result.Checksum == "" && !d.isConsistent(result) {
		return d.selectLongerIndex(ctx, result)
	}
	if firstErr == nil || errors.Is(firstErr, wire.ErrUnsupportedVersion) {
		return result, firstErr
	}

	result, copyErr := readIndexFile(d.getPath(indexCopyFileName))
	if copyErr == nil {
		slog.Warn("the backup's index is unreadable; using its copy", "error", firstErr)
	}
	if copyErr == nil || errors.Is(copyErr, wire.ErrUnsupportedVersion) {
		return result, copyErr
	}

	result, err := d.rebuildIndex(ctx)
	switch {
	case err != nil:
		return result, fmt.Errorf("read backup %s: %w", d, errors.Join(firstErr, err))
	case len(result.Snapshots) > 0:
		slog.Warn("the backup's index is unreadable; rebuilt it from the objects, so check the snapshots' numbers", "error", firstErr)
		return result, nil
	case errors.Is(firstErr, fs.ErrNotExist):
		return result, fmt.Errorf("directory %s is neither empty nor a backup: %w, and %w", d, firstErr, errNoObjectSnapshot)
	}
	return result, fmt.Errorf("%w, and %w", firstErr, errNoObjectSnapshot)
}

// isConsistent detects damage to an index without a checksum.
func (d localDirectory) isConsistent(listed index) bool {
	for position, snapshot := range listed.Snapshots {
		if _, err := os.Stat(d.getObjectPath(snapshot.Metadata)); err != nil || snapshot.Number != position+1 {
			return false
		}
	}
	return (listed.ClusterID == "") == (len(listed.Snapshots) == 0)
}

// selectLongerIndex keeps listed if the objects have fewer snapshots: the damage is then in a metadata object.
func (d localDirectory) selectLongerIndex(ctx context.Context, listed index) (index, error) {
	rebuilt, err := d.rebuildIndex(ctx)
	if err != nil || len(rebuilt.Snapshots) < len(listed.Snapshots) {
		return listed, err
	}
	slog.Warn("the backup's index is inconsistent; rebuilt it from the objects, so check the snapshots' numbers")
	rebuilt.CounterFloor = max(rebuilt.CounterFloor, listed.CounterFloor)
	for position, found := range rebuilt.Snapshots {
		if slices.ContainsFunc(listed.Snapshots, func(snapshot Snapshot) bool { return snapshot.Metadata == found.Metadata }) {
			rebuilt.Snapshots[position].IsUnverified = false
		}
	}
	return rebuilt, nil
}

func readIndexFile(path string) (result index, err error) {
	content, err := durable.ReadUncached(path)
	if err != nil {
		return result, err
	}
	if result, err = decodeIndex(content); err != nil {
		return result, fmt.Errorf("read %s: %w", path, err)
	}
	return result, nil
}

func decodeIndex(content []byte) (result index, err error) {
	// The version stays 0 if the checksum is wrong, so damage does not pass for another version.
	err = durable.DecodeJSON(content, &result)
	expectedVersion := packFormatVersion
	if result.FormatVersion == objectFormatVersion {
		expectedVersion = objectFormatVersion
	}
	return result, wire.CheckFormatVersion(expectedVersion, result.FormatVersion, err)
}

// writeIndex writes the copy last, so that the first file is never the older one.
func (d localDirectory) writeIndex(content index) error {
	content.Checksum, content.Snapshots = "", slices.DeleteFunc(slices.Clone(content.Snapshots), Snapshot.hasPacks)
	if err := durable.WriteJSON(d.getPath(indexFileName), content, 0o600); err != nil {
		return err
	}
	return durable.WriteJSON(d.getPath(indexCopyFileName), content, 0o600)
}

// keepFormerIndex saves current if it is about to get packFormatVersion.
func (d localDirectory) keepFormerIndex(current index) error {
	if current.FormatVersion != objectFormatVersion || len(current.Snapshots) == 0 {
		return nil
	}
	current.Checksum = ""
	return durable.WriteJSON(d.getPath(formerIndexFileName), current, 0o600)
}

// rewriteIndex is writeIndex that uses the space of the copy if the disk is full.
func (d localDirectory) rewriteIndex(content index) error {
	if err := d.writeIndex(content); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	if err := errors.Join(os.RemoveAll(d.getPath(indexCopyFileName)), durable.SyncFilesystem(string(d))); err != nil {
		return err
	}
	return d.writeIndex(content)
}
