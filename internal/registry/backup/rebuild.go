package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// maxHeaderFrameSize exceeds the first frame of a metadata object, which has no list.
const maxHeaderFrameSize = 256

// candidate is an object that decodes as the metadata of a snapshot.
type candidate struct {
	Snapshot
	clusterID    string
	counterFloor uint64
	summary      metadata.SnapshotSummary
	// isOnlyObject reports that metadataDirectoryName has no copy.
	isOnlyObject bool
}

// rebuildIndex finds the snapshots among the objects, also those that lack objects. It orders them by their content first,
// because a copy of the directory has other modification times.
func (d localDirectory) rebuildIndex(ctx context.Context) (rebuilt index, err error) {
	candidates, err := d.listCandidates(ctx)
	if err != nil {
		return rebuilt, err
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int {
		return cmp.Or(left.summary.Compare(right.summary), left.Time.Compare(right.Time))
	})
	if len(candidates) > 0 {
		rebuilt.ClusterID = selectClusterID(candidates)
	}

	rebuilt.FormatVersion = objectFormatVersion
	for _, found := range candidates {
		// With release 1, a run against the wrong cluster left that cluster's metadata.
		if found.clusterID == rebuilt.ClusterID {
			found.Number, found.Time = len(rebuilt.Snapshots)+1, found.Time.UTC().Truncate(time.Second)
			if found.IsUnverified = found.isOnlyObject; !found.IsUnverified {
				rebuilt.CounterFloor = max(rebuilt.CounterFloor, found.counterFloor)
			}
			rebuilt.Snapshots = append(rebuilt.Snapshots, found.Snapshot)
		}
	}
	return rebuilt, nil
}

// selectClusterID prefers the candidates in metadataDirectoryName, which has no metadata of other clusters.
func selectClusterID(candidates []candidate) string {
	if copied := slices.DeleteFunc(slices.Clone(candidates), func(found candidate) bool { return found.isOnlyObject }); len(copied) > 0 {
		candidates = copied
	}
	return slices.MinFunc(candidates, func(left, right candidate) int { return left.Time.Compare(right.Time) }).clusterID
}

// listCandidates omits the objects that a candidate references: a file of an image may imitate metadata.
func (d localDirectory) listCandidates(ctx context.Context) (candidates []candidate, err error) {
	// Metadata is only among the objects if release 1 stored it, or its other copy is lost.
	copied, objects := d.listDigests(metadataDirectoryName+"/*"), d.listDigests(objectDirectoryName+"/*/*")
	others, err := checkObjects(ctx, objects, d.checkMetadataHeader)
	if err != nil {
		return nil, err
	}
	digests := listDistinctDigests(slices.Concat(copied, d.listDigests(unverifiedDirectoryName+"/*"), others.removeFailed(objects)))

	isReferenced := map[object.Digest]bool{}
	findAbsentObjects := func(ctx context.Context, digests []object.Digest) (failures, error) {
		for _, digest := range digests {
			isReferenced[digest] = true
		}
		return checkObjects(ctx, digests, func(digest object.Digest) error {
			_, err := os.Stat(d.getObjectPath(digest))
			return err
		})
	}
	for _, digest := range digests {
		if found, err := d.readCandidate(ctx, digest, findAbsentObjects); err == nil {
			found.isOnlyObject = !slices.Contains(copied, digest)
			candidates = append(candidates, found)
		}
	}
	return slices.DeleteFunc(candidates, func(found candidate) bool { return found.isOnlyObject && isReferenced[found.Metadata] }), ctx.Err()
}

// reportUnlistedMetadata names the metadata of runs that were interrupted at their end, and of snapshots that release 2
// omitted when it rebuilt the index.
func (d localDirectory) reportUnlistedMetadata(snapshots []Snapshot) {
	for _, digest := range d.listDigests(metadataDirectoryName + "/*") {
		if !slices.ContainsFunc(snapshots, func(snapshot Snapshot) bool { return snapshot.Metadata == digest }) {
			slog.Warn("the backup has a snapshot that its index omits; to list it, delete "+indexFileName+" and "+indexCopyFileName, "path", d.getPath(metadataDirectoryName, digest.Hex()))
		}
	}
}

// listDigests returns the digests that name the files matching pattern.
func (d localDirectory) listDigests(pattern string) (digests []object.Digest) {
	paths, _ := fs.Glob(os.DirFS(string(d)), pattern) // The only error is an invalid pattern.
	for _, path := range paths {
		if digest, err := object.ParseDigest("sha256:" + filepath.Base(path)); err == nil {
			digests = append(digests, digest)
		}
	}
	return digests
}

// checkMetadataHeader stops after the first bytes of an object that is not metadata.
func (d localDirectory) checkMetadataHeader(digest object.Digest) error {
	return readObject(d.getObjectPath(digest), digest, func(content io.Reader) error {
		var header protocol.MetadataSnapshot
		if err := protocol.ReadFrame(bufio.NewReader(io.LimitReader(content, maxHeaderFrameSize)), &header); err != nil || header.ClusterID == "" {
			return errors.New("the object is not metadata")
		}
		return nil
	})
}

func (d localDirectory) readCandidate(ctx context.Context, digest object.Digest, findAbsentObjects objectCheck) (candidate, error) {
	content, err := d.readMetadata(digest)
	if err != nil {
		slog.Warn("omitted a snapshot whose metadata is unreadable", "error", err)
		return candidate{}, err
	}
	found := candidate{
		Snapshot:  Snapshot{VersionCount: len(content.Versions), Metadata: digest},
		clusterID: content.ClusterID, counterFloor: content.CounterFloor, summary: metadata.SummarizeSnapshot(content),
	}
	for _, path := range d.listMetadataPaths(digest) {
		// A copy that was repaired is newer than the snapshot.
		if info, err := os.Stat(path); err == nil && (found.Time.IsZero() || info.ModTime().Before(found.Time)) {
			found.Time = info.ModTime()
		}
	}
	_, _ = d.findDamage(ctx, content, findAbsentObjects) // Verify and Restore report the damage.
	return found, nil
}
