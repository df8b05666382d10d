// Package datadirectory keeps a copy of a reference's active image in a directory that applications read:
//
//	DIRECTORY/current -> .wisp-trees/TREE
//
// A tree gets its name after it is complete and synced, is never modified, and loses the name before it is deleted. The symlink is
// replaced by a rename. So current names one complete version, also after a power loss, or is absent while a damaged tree
// cannot be replaced.
package datadirectory

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	linkName  = "current"
	treesName = ".wisp-trees"
	// temporaryPrefix starts the name of a tree that is being written or deleted, and that of the next symlink.
	temporaryPrefix = "temporary-"
	// sharedOwner replaces the site in the name of a tree that is no site data.
	sharedOwner = "shared"
)

// Config describes one directory.
type Config struct {
	Path      string
	Reference protocol.Reference
	// ClusterID tells apart the sites of two registries that have one name.
	ClusterID string
	// Member selects one image of a release.
	Member string
	Logger *slog.Logger
}

// Directory is safe for concurrent use. Only one may use a Path at a time.
type Directory struct {
	Config
	// mutex guards the following fields and all changes below Path.
	mutex sync.Mutex
	// verifiedTrees has, by the result of formatTreePrefix, the tree that this process has written or verified, until it is replaced.
	verifiedTrees map[string]string
	// damagedTrees has the trees that differ from their version, and how.
	damagedTrees map[string]error
	// deniedTrees has those of damagedTrees for which denyOpens has succeeded.
	deniedTrees map[string]bool
	// unpublishedImage, unless zero, had a damaged tree, whose symlink is removed until there is another.
	unpublishedImage store.Image
	// replacementTimes has the time at which this process first saw that a tree was not current.
	replacementTimes map[string]time.Time
	// lastWrite is the latest failure to write a tree.
	lastWrite writeFailure
	// failure is the result of the latest check of the published files. Its readers do not wait for mutex.
	failure atomic.Pointer[error]
}

// New returns a Directory, and performs no I/O.
func New(config Config) *Directory {
	return &Directory{
		Config: config, verifiedTrees: map[string]string{}, damagedTrees: map[string]error{}, deniedTrees: map[string]bool{},
		replacementTimes: map[string]time.Time{},
	}
}

// Describe returns what the store needs to know about d.
func (d *Directory) Describe() store.PublishedDirectory {
	return store.PublishedDirectory{LinkPath: filepath.Join(d.Path, linkName), Member: d.Member}
}

func (d *Directory) getTreePath(tree string) string { return filepath.Join(d.Path, treesName, tree) }

// formatOwnerPrefix returns the start of the names of the trees that the robot's site may read.
func (d *Directory) formatOwnerPrefix() string {
	if site, _, isSiteData := protocol.SplitSiteData(d.Reference.Repository); isSiteData {
		return fmt.Sprintf("%.12s-", object.ComputeDigest([]byte(d.ClusterID+"/"+site)).Hex())
	}
	return sharedOwner + "-"
}

// formatTreePrefix returns the start of the names of the copies of image. ext4 stores a symlink of under 60 bytes in its inode, so
// short names let a rollback succeed on a full disk.
func (d *Directory) formatTreePrefix(image store.Image) string {
	return d.formatOwnerPrefix() + d.Describe().FormatCopyID(image.Manifest) + "-"
}

// readCurrentTree returns "" unless the symlink names a tree.
func (d *Directory) readCurrentTree() string {
	target, _ := os.Readlink(filepath.Join(d.Path, linkName)) // An unreadable symlink is replaced.
	if tree, isTree := strings.CutPrefix(target, treesName+"/"); isTree {
		return tree
	}
	return ""
}

func (d *Directory) listTrees() (trees []string, err error) {
	entries, err := os.ReadDir(d.getTreePath(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		trees = append(trees, entry.Name())
	}
	return trees, err
}

// Prepare does the slow part of Publish, and leaves the symlink unchanged.
func (d *Directory) Prepare(ctx context.Context, imageStore *store.Store, image store.Image) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.ensureTree(ctx, imageStore, image)
	return d.wrapError(err)
}

// Publish durably points the symlink at a verified copy of image.
func (d *Directory) Publish(ctx context.Context, imageStore *store.Store, image store.Image) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.publishImage(ctx, imageStore, image)
}

func (d *Directory) publishImage(ctx context.Context, imageStore *store.Store, image store.Image) error {
	tree, err := d.ensureTree(ctx, imageStore, image)
	if err == nil {
		err = d.replaceLink(tree)
	}
	if err == nil {
		d.unpublishedImage = store.Image{}
		d.failure.Store(nil)
	}
	return d.wrapError(err)
}

func (d *Directory) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("update the directory %s: %w", d.Path, err)
}

// ensureTree returns a verified copy of image. It prefers an existing one, so that a rollback needs no disk space.
func (d *Directory) ensureTree(ctx context.Context, imageStore *store.Store, image store.Image) (string, error) {
	prefix := d.formatTreePrefix(image)
	trees, err := d.listTrees()
	if err != nil {
		return "", err
	}
	if slices.Contains(trees, d.verifiedTrees[prefix]) {
		return d.verifiedTrees[prefix], nil
	}
	delete(d.verifiedTrees, prefix)
	if d.lastWrite.prefix == prefix && time.Now().Before(d.lastWrite.retryTime) {
		return "", d.lastWrite.err
	}

	// An existing copy needs only the manifest.
	pinned, err := imageStore.PinUnverifiedImage(image.FormatContentReference())
	if err != nil {
		return "", err
	}
	defer pinned.Close()
	loaded, err := manifest.Loader{Source: imageStore}.Load(ctx, image.Manifest)
	if err != nil {
		return "", err
	}
	entries, err := listDataEntries(loaded, d.Member)
	if err != nil {
		return "", err
	}

	tree, err := d.findIntactTree(ctx, trees, prefix, entries)
	if tree == "" && err == nil {
		tree = prefix + rand.Text()[:8]
		err = d.createTree(ctx, imageStore, pinned, entries, tree)
	}
	if err != nil {
		return "", err
	}
	d.verifiedTrees[prefix] = tree
	return tree, nil
}

// findIntactTree returns one of trees that has prefix and matches entries, or "".
func (d *Directory) findIntactTree(ctx context.Context, trees []string, prefix string, entries []manifest.Entry) (string, error) {
	for _, tree := range trees {
		if !strings.HasPrefix(tree, prefix) || d.damagedTrees[tree] != nil {
			continue
		}
		damage := verifyTree(ctx, d.getTreePath(tree), entries)
		if damage == nil {
			return tree, nil
		}
		if ctx.Err() != nil {
			return "", ctx.Err()
		}
		d.Logger.Warn("a copy of the files differs from its version, and is not used", "directory", d.getTreePath(tree), "error", damage)
		if _, isReadFailure := errors.AsType[*fs.PathError](damage); !isReadFailure { // That may be temporary.
			d.damagedTrees[tree] = damage
		}
	}
	return "", nil
}

// listDataEntries applies the rules of a push of files to any image, whose publisher must not create devices or setuid programs.
func listDataEntries(image *manifest.Manifest, member string) (entries []manifest.Entry, err error) {
	if image, err = image.SelectMember(member); err != nil {
		return nil, err
	}
	now := time.Now()
	for _, entry := range image.Entries {
		if entry, err = ociimage.NormalizeDataEntry(entry); err != nil {
			return nil, err
		}
		entry.ModTime = now // Applications compare it to detect a change.
		entries = append(entries, entry)
	}
	return entries, nil
}

// replaceLink syncs the name of tree first. It syncs also if the symlink is unchanged, because an earlier call may have failed.
func (d *Directory) replaceLink(tree string) error {
	if previous := d.readCurrentTree(); previous != tree {
		maps.DeleteFunc(d.verifiedTrees, func(_, verified string) bool { return verified == previous })
		if err := durable.SyncDirectory(d.getTreePath("")); err != nil {
			return err
		}
		linkPath, temporaryPath := filepath.Join(d.Path, linkName), d.getTreePath(temporaryPrefix+rand.Text())
		if info, err := os.Lstat(linkPath); err == nil && info.Mode().Type() != fs.ModeSymlink && !d.isLinkMasked() {
			return fmt.Errorf("%s is not a symlink: move it away", linkPath)
		}
		if err := os.Symlink(filepath.Join(treesName, tree), temporaryPath); err != nil {
			return err
		}
		err := d.unmaskLink()
		if err == nil {
			err = os.Rename(temporaryPath, linkPath)
		}
		if err != nil {
			return errors.Join(err, os.Remove(temporaryPath))
		}
	}
	delete(d.replacementTimes, tree)
	return durable.SyncDirectory(d.Path)
}
