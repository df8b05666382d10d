package datadirectory

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	maintenanceInterval = 10 * time.Second
	// readerTimeout is how long a replaced tree stays for the applications that have resolved the symlink before.
	readerTimeout = 10 * time.Minute
	// maxReplacedTreeCount limits the disk space of the replaced trees that no application has locked.
	maxReplacedTreeCount = 3
)

// Run calls Maintain until ctx ends.
func (d *Directory) Run(ctx context.Context, imageStore *store.Store) {
	for lastFailure := ""; ; {
		err := d.Maintain(ctx, imageStore, time.Now())
		if err != nil && err.Error() != lastFailure && ctx.Err() == nil {
			d.Logger.Warn("maintain a directory", "reference", d.Reference, "error", err)
		}
		if lastFailure = fmt.Sprint(err); notify.Sleep(ctx, maintenanceInterval) != nil {
			return
		}
	}
}

// RequestVerification makes the next Maintain hash the current tree again, as the first one does.
func (d *Directory) RequestVerification() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.verifiedTrees)
	d.lastWrite = writeFailure{}
}

// ListFailures states, under the reference, why the directory lacks an intact copy of the published image.
func (d *Directory) ListFailures(context.Context) map[string]string {
	if failure := d.failure.Load(); failure != nil {
		return map[string]string{d.Reference.String(): (*failure).Error()}
	}
	return nil
}

// Maintain replaces a missing or damaged copy of the published image, and removes old trees and those of other sites.
func (d *Directory) Maintain(ctx context.Context, imageStore *store.Store, now time.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The status is read under the mutex, so that the Publish of a later activation follows this one.
	statuses, err := imageStore.ListReferences()
	if err != nil {
		return err
	}
	status := statuses[d.Reference.String()]

	err = d.wrapError(d.removeForeignTrees()) // The filesystem may have been mounted after Initialize.
	if image := d.selectPublishedImage(status); !image.Manifest.IsZero() {
		err = errors.Join(err, d.restoreImage(ctx, imageStore, image))
	}
	if failure := err; failure == nil {
		d.failure.Store(nil)
	} else if ctx.Err() == nil {
		d.failure.Store(&failure)
	}
	return errors.Join(err, d.removeReplacedTrees(status, now, maxReplacedTreeCount))
}

// selectPublishedImage returns the image that the symlink should name, or zero. In PhaseApplying, which may last for days, the
// activation decides when that changes.
func (d *Directory) selectPublishedImage(status store.ReferenceStatus) store.Image {
	if status.Phase != store.PhaseApplying || strings.HasPrefix(d.readCurrentTree(), d.formatTreePrefix(status.StartImage)) {
		return status.StartImage
	}
	return d.unpublishedImage
}

// restoreImage publishes image again. If that fails, applications get no files instead of wrong ones.
func (d *Directory) restoreImage(ctx context.Context, imageStore *store.Store, image store.Image) error {
	err := d.publishImage(ctx, imageStore, image)
	if err == nil || ctx.Err() != nil {
		return err
	}
	if errors.Is(err, store.ErrUnsigned) && d.readCurrentTree() != "" { // The store reports that, and the files stay.
		return nil
	}
	if removalErr := d.unpublishDamagedTree(image); removalErr != nil {
		return fmt.Errorf("the files in %s are damaged, and cannot be removed: %w", d.Path, removalErr)
	}
	if image.Manifest == d.unpublishedImage.Manifest {
		return fmt.Errorf("the damaged files are no longer published: %w", err)
	}
	return err
}

// unpublishDamagedTree removes or withholds the symlink if it names one of damagedTrees, which is a copy of image.
func (d *Directory) unpublishDamagedTree(image store.Image) error {
	if d.damagedTrees[d.readCurrentTree()] == nil && !d.isLinkMasked() {
		return nil
	}
	removalErr := os.Remove(filepath.Join(d.Path, linkName)) // It fails for a masked symlink.
	d.unpublishedImage = image
	if removalErr != nil {
		if err := d.withholdDamagedTrees(); err != nil {
			return errors.Join(removalErr, err)
		}
		return nil
	}
	return durable.SyncDirectory(d.Path)
}

// isTreeRequired reports whether tree is current, or the only copy that an activation or a rollback can use.
func (d *Directory) isTreeRequired(tree, current string, status store.ReferenceStatus) bool {
	return tree == current || slices.ContainsFunc([]store.Image{status.Active, status.Selected, status.Fallback}, func(image store.Image) bool {
		prefix := d.formatTreePrefix(image)
		verified, hasVerified := d.verifiedTrees[prefix]
		return strings.HasPrefix(tree, prefix) && d.damagedTrees[tree] == nil && (!hasVerified || tree == verified)
	})
}

// removeReplacedTrees keeps the required and the locked trees, and maxCount recent ones.
func (d *Directory) removeReplacedTrees(status store.ReferenceStatus, now time.Time, maxCount int) error {
	trees, err := d.listTrees()
	current := d.readCurrentTree()
	trees = slices.DeleteFunc(trees, func(tree string) bool { return d.isTreeRequired(tree, current, status) })
	maps.DeleteFunc(d.verifiedTrees, func(_, verified string) bool { return slices.Contains(trees, verified) })
	for _, tree := range trees {
		if _, found := d.replacementTimes[tree]; !found {
			d.replacementTimes[tree] = now
		}
	}
	slices.SortFunc(trees, func(left, right string) int { return d.replacementTimes[right].Compare(d.replacementTimes[left]) })

	keptCount := 0
	for _, tree := range trees {
		switch isRecent := now.Sub(d.replacementTimes[tree]) < readerTimeout; {
		case strings.HasPrefix(tree, temporaryPrefix):
			delete(d.replacementTimes, tree)
			err = errors.Join(err, os.RemoveAll(d.getTreePath(tree)))
		case isRecent && keptCount < maxCount:
			keptCount++
		default:
			err = errors.Join(err, d.removeUnlockedTree(tree))
		}
	}
	return err
}

// removeUnlockedTree keeps a tree on whose directory an application holds a flock.
func (d *Directory) removeUnlockedTree(tree string) error {
	directory, err := os.OpenFile(d.getTreePath(tree), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	if errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return nil
	}
	return d.removeTree(tree)
}

// removeTree first syncs the symlink, which could otherwise return to tree after a power loss.
func (d *Directory) removeTree(tree string) error {
	temporaryPath := d.getTreePath(temporaryPrefix + rand.Text())
	if err := durable.SyncDirectory(d.Path); err != nil {
		return err
	}
	if err := os.Rename(d.getTreePath(tree), temporaryPath); err != nil {
		return err
	}
	delete(d.replacementTimes, tree)
	delete(d.damagedTrees, tree)
	delete(d.deniedTrees, tree)
	if err := durable.SyncDirectory(d.getTreePath("")); err != nil {
		return err
	}
	return os.RemoveAll(temporaryPath)
}

// Initialize creates Path, which a container may then mount. It removes the data of other sites at once.
func (d *Directory) Initialize() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, err := os.Stat(d.Path); err != nil {
		if err := errors.Join(durable.MakeDirectory(d.Path, 0o755), os.Chmod(d.Path, 0o755)); err != nil {
			return d.wrapError(err)
		}
	}
	return d.wrapError(d.removeForeignTrees())
}

// removeForeignTrees also removes their symlink, because a robot that has moved must not use its former site's map.
func (d *Directory) removeForeignTrees() error {
	isForeign := func(tree string) bool {
		return !strings.HasPrefix(tree, d.formatOwnerPrefix()) && !strings.HasPrefix(tree, sharedOwner+"-") && !strings.HasPrefix(tree, temporaryPrefix)
	}
	if current := d.readCurrentTree(); current != "" && isForeign(current) {
		if err := os.Remove(filepath.Join(d.Path, linkName)); err != nil {
			return err
		}
	}
	trees, err := d.listTrees()
	for _, tree := range trees {
		if isForeign(tree) {
			err = errors.Join(err, d.removeTree(tree))
		}
	}
	return err
}

// ApplyStoreOwner lets an agent without root delete the trees that a command of root has written.
func (d *Directory) ApplyStoreOwner(imageStore *store.Store) error {
	if err := imageStore.ApplyOwnerToTree(d.getTreePath("")); !errors.Is(err, os.ErrNotExist) {
		return d.wrapError(err)
	}
	return nil
}
