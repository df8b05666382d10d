package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup/blobs"
)

// The blobs of format 2. docs/formats.md specifies their names and content.
const (
	packDirectoryName     = "packs"
	snapshotDirectoryName = "snapshots"
	floorDirectoryName    = "floors"
	reportDirectoryName   = "damage-reports"

	snapshotNameFormat = snapshotDirectoryName + "/%010d-%d-%d-%64s"
	reportNameFormat   = reportDirectoryName + "/%010d/%s"
	floorNameFormat    = floorDirectoryName + "/%020d"

	// maxSnapshotVerificationBytes limits the earlier snapshots whose copies one run reads.
	maxSnapshotVerificationBytes = 256 << 20
	inventoryFrameLength         = 4096
)

// copySuffixes end the names of the two copies of a blob. With one copy, one bad sector would cost every version.
var copySuffixes = []string{".1", ".2"}

// inventory is what a snapshot of format 2 has besides the metadata.
type inventory struct {
	// Packs contain every object of the snapshot, unless HasDamage is set: the registry had then lost an object, which
	// the packs of an earlier snapshot may supply.
	Packs     []storedPack `cbor:"1,keyasint,omitempty"`
	HasDamage bool         `cbor:"2,keyasint,omitempty"`
	// IsLast is set in the last frame of the encoded inventory.
	IsLast bool `cbor:"3,keyasint,omitempty"`
}

// storedPack is a pack of a snapshot.
type storedPack struct {
	Info protocol.PackInfo `cbor:"1,keyasint"`
	// VerificationNumber is that of the latest snapshot whose run has read the blob intact, or 0.
	VerificationNumber int `cbor:"2,keyasint,omitempty"`
}

// getPackName depends only on the content, so a pack keeps its blob after a restore.
func getPackName(info protocol.PackInfo) string {
	digest := info.TableDigest.Hex()
	return fmt.Sprintf("%s/%s/%s-%08x", packDirectoryName, digest[:2], digest, info.Checksum)
}

// packStorage reads and writes the blobs of format 2.
type packStorage struct{ blobs.Storage }

// listSnapshots returns each snapshot that has a blob once, by number.
func (s packStorage) listSnapshots(ctx context.Context) (snapshots []Snapshot, err error) {
	listed, err := s.ListBlobs(ctx, snapshotDirectoryName)
	for _, blob := range listed {
		var snapshot Snapshot
		var unixTime int64
		var digestText string
		_, nameErr := fmt.Sscanf(blob.Name, snapshotNameFormat, &snapshot.Number, &unixTime, &snapshot.VersionCount, &digestText)
		digest, digestErr := object.ParseDigest("sha256:" + digestText)
		if nameErr != nil || digestErr != nil {
			slog.Warn("ignored a file that is not a snapshot", "name", blob.Name)
			continue
		}
		snapshot.Time, snapshot.Metadata = time.Unix(unixTime, 0).UTC(), digest
		snapshot.blobName = formatSnapshotName(snapshot)
		snapshots = append(snapshots, snapshot)
	}
	return slices.Compact(snapshots), err
}

func formatSnapshotName(snapshot Snapshot) string {
	return fmt.Sprintf(snapshotNameFormat, snapshot.Number, snapshot.Time.Unix(), snapshot.VersionCount, snapshot.Metadata.Hex())
}

// readCounterFloor returns the highest recorded floor.
func (s packStorage) readCounterFloor(ctx context.Context) (highest uint64, err error) {
	listed, err := s.ListBlobs(ctx, floorDirectoryName)
	for _, blob := range listed {
		var floor uint64
		if _, err := fmt.Sscanf(blob.Name, floorNameFormat, &floor); err == nil {
			highest = max(highest, floor)
		}
	}
	return highest, err
}

// writeCounterFloor stores empty blobs, which a full disk still accepts.
func (s packStorage) writeCounterFloor(ctx context.Context, floor uint64) error {
	return s.putCopies(ctx, fmt.Sprintf(floorNameFormat, floor), nil)
}

// reportDamage makes the run that follows the latest snapshot verify the named packs.
func (s packStorage) reportDamage(ctx context.Context, packNames []string) error {
	snapshots, err := s.listSnapshots(ctx)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	for _, name := range packNames {
		if err := s.PutBlob(ctx, fmt.Sprintf(reportNameFormat, snapshots[len(snapshots)-1].Number, name), nil); err != nil {
			return err
		}
	}
	return nil
}

// readDamageReports maps the name of each reported pack to the number of the snapshot after which it was last reported.
func (s packStorage) readDamageReports(ctx context.Context) (map[string]int, error) {
	listed, err := s.ListBlobs(ctx, reportDirectoryName)
	numbers := map[string]int{}
	for _, blob := range listed {
		var number int
		var name string
		if _, err := fmt.Sscanf(blob.Name, reportNameFormat, &number, &name); err == nil {
			numbers[name] = max(numbers[name], number)
		}
	}
	return numbers, err
}

func (s packStorage) putCopies(ctx context.Context, name string, content []byte) error {
	for _, suffix := range copySuffixes {
		if err := s.PutBlob(ctx, name+suffix, content); err != nil {
			return err
		}
	}
	return nil
}

// writeSnapshot sets snapshot.Metadata and lists the snapshot, whose packs must be stored. exported is the response of protocol.ExportMetadata.
func (s packStorage) writeSnapshot(ctx context.Context, snapshot *Snapshot, stored inventory, exported []byte) error {
	var content bytes.Buffer
	for packs := range slices.Chunk(stored.Packs, inventoryFrameLength) {
		_ = protocol.WriteFrame(&content, inventory{Packs: packs}) // A bytes.Buffer accepts every write.
	}
	_ = protocol.WriteFrame(&content, inventory{HasDamage: stored.HasDamage, IsLast: true})
	content.Write(exported)

	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	compressed := encoder.EncodeAll(content.Bytes(), nil)
	snapshot.Metadata = object.ComputeDigest(compressed)
	snapshot.blobName = formatSnapshotName(*snapshot)
	return s.putCopies(ctx, snapshot.blobName, compressed)
}

func (s packStorage) readSnapshotCopy(ctx context.Context, snapshot Snapshot, suffix string) ([]byte, error) {
	name := snapshot.blobName + suffix
	compressed, err := s.ReadBlob(ctx, name)
	if err == nil && object.ComputeDigest(compressed) != snapshot.Metadata {
		err = object.ErrCorrupt
	}
	if err != nil {
		return nil, fmt.Errorf("%s is absent or corrupt: %w", name, err)
	}
	return compressed, nil
}

func (s packStorage) readSnapshot(ctx context.Context, snapshot Snapshot) (stored inventory, content protocol.MetadataSnapshot, err error) {
	compressed, firstErr := s.readSnapshotCopy(ctx, snapshot, copySuffixes[0])
	if firstErr != nil {
		if compressed, err = s.readSnapshotCopy(ctx, snapshot, copySuffixes[1]); err != nil {
			return stored, content, errors.Join(firstErr, err)
		}
		slog.Warn("one copy of a snapshot's metadata is unreadable; a later backup replaces it", "error", firstErr)
	}

	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	if err := decoder.Reset(bytes.NewReader(compressed)); err != nil {
		return stored, content, err
	}
	input := bufio.NewReader(decoder)
	for !stored.IsLast {
		var frame inventory
		if err := protocol.ReadFrame(input, &frame); err != nil {
			return stored, content, fmt.Errorf("decode snapshot %d: %w", snapshot.Number, err)
		}
		frame.Packs = append(stored.Packs, frame.Packs...)
		stored = frame
	}
	exported, readErr := io.ReadAll(input)
	content, err = decodeMetadata(exported)
	return stored, content, cmp.Or(readErr, err)
}

// repairSnapshots gives snapshots that have one intact copy a second. It reads the latest, and as many others as
// maxSnapshotVerificationBytes allows, from a start that moves with each run.
func (s packStorage) repairSnapshots(ctx context.Context, snapshots []Snapshot) error {
	snapshots = slices.DeleteFunc(slices.Clone(snapshots), func(snapshot Snapshot) bool { return !snapshot.hasPacks() })
	if len(snapshots) == 0 {
		return nil
	}
	latest, earlier := snapshots[len(snapshots)-1], snapshots[:len(snapshots)-1]
	start := int(latest.Metadata[0]) * len(earlier) / 256
	readBytes := 0
	for _, snapshot := range slices.Concat([]Snapshot{latest}, earlier[start:], earlier[:start]) {
		if readBytes > maxSnapshotVerificationBytes {
			break
		}
		first, firstErr := s.readSnapshotCopy(ctx, snapshot, copySuffixes[0])
		second, secondErr := s.readSnapshotCopy(ctx, snapshot, copySuffixes[1])
		readBytes += len(first) + len(second)
		var err error
		switch {
		case firstErr != nil && secondErr != nil:
			slog.Warn("an earlier snapshot cannot be restored", "snapshot", snapshot.Number, "error", errors.Join(firstErr, secondErr))
		case firstErr != nil:
			err = s.PutBlob(ctx, snapshot.blobName+copySuffixes[0], second)
		case secondErr != nil:
			err = s.PutBlob(ctx, snapshot.blobName+copySuffixes[1], first)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
