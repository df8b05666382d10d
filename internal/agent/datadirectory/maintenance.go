package datadirectory

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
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
}

// Maintain replaces a missing or damaged copy of the published image, and removes old trees.
func (d *Directory) Maintain(ctx context.Context, imageStore *store.Store, now time.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The status is read under the mutex, so that the Publish of a later activation follows this one.
	statuses, err := imageStore.ListReferences()
	if err != nil {
		return err
	}
	// In PhaseApplying, the activation decides when the symlink changes.
	status := statuses[d.Reference.String()]
	if isApplied := !status.Active.Manifest.IsZero() && status.Phase != store.PhaseApplying; isApplied {
		err = d.publishImage(ctx, imageStore, status.Active)
	} else if strings.HasPrefix(d.readCurrentTree(), d.formatTreePrefix(status.Fallback)) { // The activation may wait for days.
		preparedTree := d.preparedTree
		err = d.publishImage(ctx, imageStore, status.Fallback)
		d.preparedTree = preparedTree
	}
	return errors.Join(err, d.removeReplacedTrees(now))
}

func (d *Directory) removeReplacedTrees(now time.Time) error {
	trees, err := d.listTrees()
	current := d.readCurrentTree()
	trees = slices.DeleteFunc(trees, func(tree string) bool { return tree == current || tree == d.preparedTree })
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
		case isRecent && keptCount < maxReplacedTreeCount:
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
	if err := durable.SyncDirectory(d.getTreePath("")); err != nil {
		return err
	}
	return os.RemoveAll(temporaryPath)
}

// Initialize creates Path, which a container may then mount. It removes the data of other sites at once, including the symlink,
// because a robot that has moved must not use its former site's map.
func (d *Directory) Initialize() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, err := os.Stat(d.Path); err != nil {
		if err := errors.Join(durable.MakeDirectory(d.Path, 0o755), os.Chmod(d.Path, 0o755)); err != nil {
			return d.wrapError(err)
		}
	}

	isForeign := func(tree string) bool {
		return !strings.HasPrefix(tree, d.formatOwnerPrefix()) && !strings.HasPrefix(tree, sharedOwner+"-")
	}
	if current := d.readCurrentTree(); current != "" && isForeign(current) {
		if err := os.Remove(filepath.Join(d.Path, linkName)); err != nil {
			return d.wrapError(err)
		}
	}
	trees, err := d.listTrees()
	for _, tree := range trees {
		if isForeign(tree) {
			err = errors.Join(err, d.removeTree(tree))
		}
	}
	return d.wrapError(err)
}
