package backup

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	formatVersion = 1
	indexFileName = "wisp-backup.json"
)

// Directory holds the snapshots of one cluster.
type Directory string

// Snapshot describes one complete backup.
type Snapshot struct {
	// Number counts from 1.
	Number       int       `json:"number"`
	Time         time.Time `json:"time"`
	VersionCount int       `json:"version_count"`
	// Metadata is the object that holds the response of protocol.ExportMetadata.
	Metadata object.Digest `json:"metadata"`
}

// index lists a snapshot only once all its objects are durable.
type index struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// CounterFloor is the highest floor of any snapshot or restore, so each restore exceeds the previous one.
	CounterFloor uint64     `json:"counter_floor"`
	Snapshots    []Snapshot `json:"snapshots"`
}

func (d Directory) getPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

func (d Directory) readIndex() (result index, err error) {
	content, err := os.ReadFile(d.getPath(indexFileName))
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err := wire.CheckFormatVersion(formatVersion, result.FormatVersion, err); err != nil {
		return result, fmt.Errorf("read backup %s: %w", d, err)
	}
	return result, nil
}

func (d Directory) writeIndex(content index) error {
	encoded, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(d.getPath(indexFileName), encoded, 0o600)
}

// initializeIfEmpty refuses a directory that has other content than a backup.
func (d Directory) initializeIfEmpty() error {
	entries, err := os.ReadDir(string(d))
	if err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == indexFileName }) {
		return err
	}
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
		return fmt.Errorf("directory %s is neither empty nor a backup", d)
	}
	return d.writeIndex(index{FormatVersion: formatVersion})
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
func (d Directory) ListSnapshots() ([]Snapshot, error) {
	current, err := d.readIndex()
	return current.Snapshots, err
}

// readSnapshot returns the snapshot with the given number, or the latest one for 0.
func (d Directory) readSnapshot(number int) (snapshot Snapshot, content protocol.MetadataSnapshot, err error) {
	snapshots, err := d.ListSnapshots()
	if err != nil {
		return snapshot, content, err
	}
	if number = cmp.Or(number, len(snapshots)); number < 1 || number > len(snapshots) {
		return snapshot, content, fmt.Errorf("backup %s has no snapshot %d: it has %d complete snapshots", d, number, len(snapshots))
	}
	content, err = d.readMetadata(snapshots[number-1].Metadata)
	return snapshots[number-1], content, err
}

func (d Directory) readMetadata(digest object.Digest) (all protocol.MetadataSnapshot, err error) {
	err = d.readObject(digest, func(content io.Reader) error {
		input := bufio.NewReader(content)
		err := protocol.ReadFrame(input, &all)
		for err == nil {
			var frame protocol.MetadataSnapshot
			err = protocol.ReadFrame(input, &frame)
			all.Records, all.Versions, all.Objects = append(all.Records, frame.Records...), append(all.Versions, frame.Versions...), append(all.Objects, frame.Objects...)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return all, err
}
