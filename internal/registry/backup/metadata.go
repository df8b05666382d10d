package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// listMetadataPaths returns the paths of a snapshot's metadata, of which two exist. With one, one bad sector would cost every version.
func (d localDirectory) listMetadataPaths(digest object.Digest) []string {
	return []string{d.getObjectPath(digest), d.getPath(metadataDirectoryName, digest.Hex()), d.getPath(unverifiedDirectoryName, digest.Hex())}
}

// readEncodedMetadata returns the content of an intact copy.
func (d localDirectory) readEncodedMetadata(digest object.Digest) (encoded []byte, err error) {
	var failure error
	for _, path := range d.listMetadataPaths(digest) {
		if encoded, err = readObjectContent(path, digest); err == nil {
			if failure != nil {
				slog.Warn("one copy of a snapshot's metadata is unreadable; the next backup replaces it", "error", failure)
			}
			return encoded, nil
		}
		if failure == nil || !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	return nil, failure
}

// readContent reads a snapshot of either format. One of format 1 has no inventory.
func (b Backup) readContent(ctx context.Context, snapshot Snapshot) (inventory, protocol.MetadataSnapshot, error) {
	if snapshot.hasPacks() {
		return b.storage.readSnapshot(ctx, snapshot)
	}
	content, err := b.directory.readMetadata(snapshot.Metadata)
	return inventory{}, content, err
}

func (d localDirectory) readMetadata(digest object.Digest) (protocol.MetadataSnapshot, error) {
	encoded, err := d.readEncodedMetadata(digest)
	if err != nil {
		return protocol.MetadataSnapshot{}, err
	}
	return decodeMetadata(encoded)
}

// readAllMetadata yields each verified one of snapshots whose metadata is readable, with that metadata. If none is verified,
// as in a rebuilt index of release 1, it yields the others, so callers may use the metadata only to refuse and to revoke.
func (b Backup) readAllMetadata(ctx context.Context, snapshots iter.Seq2[int, Snapshot]) iter.Seq2[Snapshot, protocol.MetadataSnapshot] {
	hasVerifiedSnapshot := false
	for _, snapshot := range snapshots {
		hasVerifiedSnapshot = hasVerifiedSnapshot || !snapshot.IsUnverified
	}
	return func(yield func(Snapshot, protocol.MetadataSnapshot) bool) {
		for _, snapshot := range snapshots {
			if snapshot.IsUnverified && hasVerifiedSnapshot {
				slog.Warn("ignored an unverified snapshot, with its revocations", "snapshot", snapshot.Number)
			} else if _, content, err := b.readContent(ctx, snapshot); err != nil {
				slog.Warn("the metadata of a snapshot, with its revocations, is unreadable", "snapshot", snapshot.Number, "error", err)
			} else if !yield(snapshot, content) {
				return
			}
		}
	}
}

func decodeMetadata(encoded []byte) (all protocol.MetadataSnapshot, err error) {
	input := bufio.NewReader(bytes.NewReader(encoded))
	for err = protocol.ReadFrame(input, &all); err == nil; {
		var frame protocol.MetadataSnapshot
		err = protocol.ReadFrame(input, &frame)
		all.Records, all.Versions, all.Objects = append(all.Records, frame.Records...), append(all.Versions, frame.Versions...), append(all.Objects, frame.Objects...)
		all.UnreadableRecipes = append(all.UnreadableRecipes, frame.UnreadableRecipes...)
		all.Packs, all.Recipes = append(all.Packs, frame.Packs...), append(all.Recipes, frame.Recipes...)
	}
	if errors.Is(err, io.EOF) {
		return all, nil
	}
	return all, err
}

// writeMetadata writes those copies of encoded that are absent or damaged. The second is in copyDirectoryName.
func (w *objectWriter) writeMetadata(encoded []byte, copyDirectoryName string) error {
	info := object.ComputeInfo(encoded)
	for _, path := range []string{w.directory.getObjectPath(info.Digest), w.directory.getPath(copyDirectoryName, info.Digest.Hex())} {
		if verifyObject(path, info.Digest) == nil {
			continue
		}
		if err := w.writeObject(path, info, bytes.NewReader(encoded)); err != nil {
			return err
		}
	}
	return nil
}

// repairMetadata gives each snapshot that has one intact copy of its metadata a second.
func (w *objectWriter) repairMetadata(snapshots []Snapshot) error {
	for _, snapshot := range snapshots {
		if snapshot.hasPacks() {
			continue
		}
		copyDirectoryName := metadataDirectoryName
		if snapshot.IsUnverified {
			copyDirectoryName = unverifiedDirectoryName
		}
		encoded, err := w.directory.readEncodedMetadata(snapshot.Metadata)
		if err != nil {
			slog.Warn("an earlier snapshot cannot be restored", "snapshot", snapshot.Number, "error", err)
		} else if err := w.writeMetadata(encoded, copyDirectoryName); err != nil {
			return err
		}
	}
	return nil
}
