package layerdiff

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/pkg/xattr"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const (
	concurrentReadCount    = 8
	cancellationCheckBytes = 64 << 20
	// fuse-overlayfs marks whiteouts and opaque directories with files of these names.
	whiteoutPrefix = ".wh."
	opaqueName     = ".wh..wh..opq"
)

// ErrUnreadableStack reports that a directory of a layer is absent or unreadable, which no further layer can hide.
var ErrUnreadableStack = errors.New("a layer is unreadable")

// StoredEntry is what a stack of unpacked layers shows at one path. The Type of an unreadable inode is zero, and so is
// the Digest of an unreadable file.
type StoredEntry struct {
	manifest.Entry
	// LayerIndex identifies the layer that has the inode. The base has index 0.
	LayerIndex int
	inode      inodeID
}

type inodeID struct{ device, number uint64 }

// StackReader reads unpacked overlay layers from the disk, without mounting them. It hashes each inode once, so use it for
// one verification. It is not safe for concurrent use.
type StackReader struct {
	// SkipsContent leaves every Digest zero.
	SkipsContent bool
	// HasUserXattrs is set if the layers are mounted with the option userxattr. Otherwise user.overlay.opaque has no effect.
	HasUserXattrs bool
	// MaxSparseFileSize, unless zero, is the size above which a file that is mostly holes counts as unreadable. A flipped bit of a size
	// would otherwise take hours to hash.
	MaxSparseFileSize int64
	digests           map[inodeID]*object.Digest
}

// ReadStack returns the tree that directories show, of which the base is first, in manifest order and without the root.
// Owners are relative to that of the base's root, which an engine with a user namespace has shifted.
func (r *StackReader) ReadStack(ctx context.Context, directories []string) ([]StoredEntry, error) {
	if r.digests == nil {
		r.digests = map[inodeID]*object.Digest{}
	}
	walk := stackWalk{reader: r}
	walk.reads.SetLimit(concurrentReadCount)
	var roots []layerPath
	for index, directory := range slices.Backward(directories) {
		roots = append(roots, layerPath{index, directory})
	}
	base, err := os.Stat(directories[0])
	if err == nil {
		err = walk.readDirectory(ctx, manifest.RootPath, roots)
	}
	if err = errors.Join(err, walk.reads.Wait(), ctx.Err()); err != nil {
		if ctx.Err() == nil {
			err = WrapDamage(err)
		}
		clear(r.digests) // Some may be unset.
		return nil, err
	}

	owner, firstEntries := base.Sys().(*syscall.Stat_t), map[inodeID]*StoredEntry{}
	for index := range walk.entries {
		entry := &walk.entries[index]
		entry.UID, entry.GID = entry.UID-owner.Uid, entry.GID-owner.Gid
		if digest := r.digests[entry.inode]; digest != nil {
			entry.Digest = *digest
		}
		if first := firstEntries[entry.inode]; first != nil {
			first.HardlinkGroup, entry.HardlinkGroup = first.Path, first.Path
		} else {
			firstEntries[entry.inode] = entry
		}
	}
	return walk.entries, nil
}

// isDamage reports whether err describes the stored files, and not the permissions or resources of this process.
func isDamage(err error) bool {
	causes := []error{fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	return !slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// WrapDamage adds ErrUnreadableStack to err, which may be nil, if it describes the stored files.
func WrapDamage(err error) error {
	if err != nil && isDamage(err) {
		return fmt.Errorf("%w: %w", ErrUnreadableStack, err)
	}
	return err
}

func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// layerPath is a path in the layer at index.
type layerPath struct {
	index int
	path  string
}

type stackWalk struct {
	reader  *StackReader
	reads   errgroup.Group
	entries []StoredEntry
}

// readDirectory appends the subtree of treePath, which is the union of directories. The highest layer is first.
func (w *stackWalk) readDirectory(ctx context.Context, treePath string, directories []layerPath) error {
	parentsByName, isHidden := map[string][]layerPath{}, map[string]bool{}
	for _, directory := range directories {
		file, err := os.OpenFile(directory.path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		names, err := file.Readdirnames(-1)
		if err != nil {
			return err
		}

		parent := layerPath{directory.index, "/proc/self/fd/" + strconv.Itoa(int(file.Fd()))} // The whole path may exceed PATH_MAX.
		for _, name := range names {
			if !isHidden[name] && !strings.HasPrefix(name, whiteoutPrefix) {
				parentsByName[name] = append(parentsByName[name], parent)
			}
		}
		for _, name := range names {
			if hiddenName, found := strings.CutPrefix(name, whiteoutPrefix); found {
				isHidden[hiddenName] = true
			}
		}
		if treePath != manifest.RootPath && (w.reader.isOpaque(file) || slices.Contains(names, opaqueName)) {
			break
		}
	}

	for _, name := range slices.Sorted(maps.Keys(parentsByName)) {
		if err := errors.Join(ctx.Err(), w.readName(ctx, path.Join(treePath, name), parentsByName[name])); err != nil {
			return err
		}
	}
	return nil
}

func (r *StackReader) isOpaque(directory *os.File) bool {
	name := "trusted.overlay.opaque"
	if r.HasUserXattrs {
		name = "user.overlay.opaque"
	}
	value, _ := xattr.FGet(directory, name) // Most directories lack it.
	return string(value) == "y"
}

// readName appends the entry at treePath and its subtree. parents are the directories that have its name, highest first.
func (w *stackWalk) readName(ctx context.Context, treePath string, parents []layerPath) error {
	name, entry := path.Base(treePath), StoredEntry{LayerIndex: parents[0].index}
	filePath := parents[0].path + "/" + name
	info, err := os.Lstat(filePath)
	if err == nil {
		status := info.Sys().(*syscall.Stat_t)
		entry.inode = inodeID{status.Dev, status.Ino}
		entry.Entry, err = ociimage.ReadEntry(parents[0].path, name, info)
	}
	if err != nil {
		entry.Entry = manifest.Entry{}
	}
	if entry.Path = treePath; !IsWhiteout(entry.Entry) {
		w.entries = append(w.entries, entry)
	}

	switch {
	case err != nil:
		return ignoreDamage(err)
	case entry.HasObject() && w.reader.hasInflatedSize(info):
		return nil
	case entry.HasObject():
		return w.startHash(ctx, filePath, entry.inode)
	case entry.Type != manifest.TypeDirectory:
		return nil
	}
	var directories []layerPath
	for _, parent := range parents {
		lower, err := os.Lstat(parent.path + "/" + name)
		if err != nil {
			return err
		}
		if !lower.IsDir() {
			break
		}
		directories = append(directories, layerPath{parent.index, parent.path + "/" + name})
	}
	return w.readDirectory(ctx, treePath, directories)
}

func (r *StackReader) hasInflatedSize(info fs.FileInfo) bool {
	const statBlockSize, minHoleBytes = 512, 1 << 30
	return r.MaxSparseFileSize > 0 && info.Size() > r.MaxSparseFileSize && info.Size()-info.Sys().(*syscall.Stat_t).Blocks*statBlockSize >= minHoleBytes
}

// startHash sets the digest of inode by the end of w.reads, unless the file is unreadable.
func (w *stackWalk) startHash(ctx context.Context, filePath string, inode inodeID) error {
	if w.reader.SkipsContent || w.reader.digests[inode] != nil {
		return nil
	}
	digest := new(object.Digest)
	w.reader.digests[inode] = digest
	content, err := durable.OpenUncached(filePath)
	if err != nil {
		return ignoreDamage(err)
	}

	w.reads.Go(func() error {
		defer content.Close()
		hasher := object.NewHasher()
		for ctx.Err() == nil {
			if _, err := io.CopyN(hasher, content, cancellationCheckBytes); errors.Is(err, io.EOF) {
				*digest = hasher.Info().Digest
				break
			} else if err != nil {
				return ignoreDamage(err)
			}
		}
		return nil
	})
	return nil
}
