package datadirectory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// A failed write is repeated after writeRetryFactor times its duration, but at most after maxWriteRetryDelay.
const (
	writeRetryFactor   = 10
	maxWriteRetryDelay = time.Minute
)

// writeFailure delays the next attempt to write a tree with prefix.
type writeFailure struct {
	prefix    string
	err       error
	retryTime time.Time
}

// createTree writes a copy of pinned. For the files that are published, or to which a rollback returns, it deletes other trees if it must.
func (d *Directory) createTree(ctx context.Context, imageStore *store.Store, pinned *store.PinnedImage, entries []manifest.Entry, tree string) error {
	image := pinned.Image
	image.Reference = d.Reference.String()
	statuses, err := imageStore.ListReferences()
	if err != nil {
		return err
	}
	status, prefix := statuses[d.Reference.String()], d.formatTreePrefix(image)
	isRepair := strings.HasPrefix(d.readCurrentTree(), prefix) || image.Manifest == d.unpublishedImage.Manifest
	isUrgent := isRepair || image.Manifest == status.Fallback.Manifest

	err = d.checkSpace(imageStore, entries, isUrgent)
	if isUrgent && errors.Is(err, unix.ENOSPC) {
		if isRepair {
			_ = d.unpublishDamagedTree(image) // Maintain reports a failure.
		}
		_ = d.removeReplacedTrees(status, time.Now(), 0) // The next check reports the consequence.
		err = d.checkSpace(imageStore, entries, isUrgent)
	}
	if err != nil {
		return err
	}

	startTime := time.Now()
	if err = imageStore.VerifyPinnedImage(ctx, pinned); err == nil {
		err = d.writeTree(ctx, imageStore, entries, tree)
	}
	if err != nil && ctx.Err() == nil {
		delay := min(writeRetryFactor*time.Since(startTime), maxWriteRetryDelay)
		d.lastWrite = writeFailure{prefix: prefix, err: err, retryTime: time.Now().Add(delay)}
	}
	return err
}

// checkSpace keeps a copy that cannot fit from taking the application's free space. Unless isUrgent, it also leaves the blocks
// that are reserved for root and, on the store's filesystem, --min-free.
func (d *Directory) checkSpace(imageStore *store.Store, entries []manifest.Entry, isUrgent bool) error {
	if err := durable.MakeDirectory(d.getTreePath(""), 0o755); err != nil {
		return err
	}
	var filesystem unix.Statfs_t
	if err := unix.Statfs(d.Path, &filesystem); err != nil || filesystem.Blocks == 0 { // Some filesystems report no size.
		return os.NewSyscallError("statfs", err)
	}
	freeBytes := int64(filesystem.Bavail) * int64(filesystem.Bsize) //nolint:unconvert // The type depends on the architecture.
	var own, stored unix.Stat_t
	if isUrgent && os.Geteuid() == 0 {
		freeBytes = int64(filesystem.Bfree) * int64(filesystem.Bsize) //nolint:unconvert // As above.
	} else if !isUrgent && unix.Stat(d.Path, &own) == nil && unix.Stat(imageStore.LayerDirectory(), &stored) == nil && own.Dev == stored.Dev {
		freeBytes -= imageStore.GetConfiguredMinFreeBytes()
	}

	var sizes []int64
	for _, entry := range entries {
		sizes = append(sizes, entry.Size)
	}
	if requiredBytes := store.ComputeSpace(sizes).Bytes; requiredBytes > freeBytes {
		return fmt.Errorf("a copy of the files needs %s: %w", humanize.Bytes(uint64(requiredBytes)), unix.ENOSPC)
	}
	return nil
}

func (d *Directory) writeTree(ctx context.Context, source object.Source, entries []manifest.Entry, tree string) error {
	// The agent's umask must not hide the trees from applications. The mode of an existing Path is the operator's choice.
	if err := os.Chmod(d.getTreePath(""), 0o755); err != nil {
		return err
	}
	temporaryPath, err := os.MkdirTemp(d.getTreePath(""), temporaryPrefix)
	if err != nil {
		return err
	}
	if err = rootfs.WriteDataTree(ctx, source, entries, temporaryPath); err == nil {
		err = verifyTree(ctx, temporaryPath, entries)
	}
	if err == nil {
		err = os.Rename(temporaryPath, d.getTreePath(tree))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(temporaryPath))
	}
	return nil
}
