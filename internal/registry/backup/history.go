package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// checkContinuation refuses content of a cluster that has started on empty disks since snapshots. As the latest
// snapshot, it would hide the others from a restore.
func (b Backup) checkContinuation(ctx context.Context, snapshots []Snapshot, content protocol.MetadataSnapshot) (err error) {
	summary := metadata.SummarizeSnapshot(content)
	for _, earlier := range b.readAllMetadata(ctx, slices.Backward(snapshots)) {
		switch {
		case summary.SharesHistory(metadata.SummarizeSnapshot(earlier)):
			return nil
		case earlier.ClusterID != content.ClusterID:
			err = b.newForeignClusterError(earlier.ClusterID, content.ClusterID)
		default:
			err = fmt.Errorf("the registry has started with empty disks since the snapshots of backup %s: restore one, or back up to a new directory", b)
		}
	}
	return err
}

func (b Backup) newForeignClusterError(storedID, actualID string) error {
	return fmt.Errorf("backup %s belongs to cluster %s, not to cluster %s", b, storedID, actualID)
}

// checkLatestSnapshot refuses content, that of the last of snapshots, as the default if it does not continue the first.
func (b Backup) checkLatestSnapshot(ctx context.Context, snapshots []Snapshot, content protocol.MetadataSnapshot) (err error) {
	summary := metadata.SummarizeSnapshot(content)
	for snapshot, earlier := range b.readAllMetadata(ctx, slices.All(snapshots)) {
		if summary.SharesHistory(metadata.SummarizeSnapshot(earlier)) {
			break
		}
		err = fmt.Errorf("the registry of snapshot %d does not continue that of snapshot %d, because one started with empty disks: select one with --snapshot", snapshots[len(snapshots)-1].Number, snapshot.Number)
	}
	return err
}
