package rootfs

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// A stub image omits large xattrs, so each instance has a further layer that repeats their entries. overlayfs copies up every
// xattr of an entry or fails, so that layer is on the disk if the writable one is.

// xattrsDirectory holds that layer.
const xattrsDirectory = "xattrs"

// createAttributeLayer returns the directory of that layer, or nil if the image needs none or no filesystem accepts it.
// memoryDirectory is on a tmpfs.
func (i *instance) createAttributeLayer(ctx context.Context, memoryDirectory string, options MountOptions) []string {
	if len(i.source.largeXattrEntries) == 0 {
		return nil
	}
	parents := []string{i.directory}
	if !options.IsLowerLayer && (options.IsReadOnly || i.isInMemory) {
		parents = slices.Insert(parents, 0, memoryDirectory)
	}

	for _, parent := range parents {
		directory := filepath.Join(parent, xattrsDirectory)
		err := writeAttributeLayer(ctx, directory, i.source.largeXattrEntries)
		if err == nil {
			return []string{directory}
		}
		slog.Warn("cannot store large xattrs", "directory", directory, "error", err)
	}
	return nil
}

// writeAttributeLayer creates entries in a new directory. Their content is that of the same paths in the layers below.
func writeAttributeLayer(ctx context.Context, directory string, entries []manifest.Entry) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	// On a tmpfs before Linux 6.6, the layer would hide small user xattrs too. No mount shows the xattrs of a layer's root.
	if err := unix.Setxattr(directory, "user.probe", nil, 0); err != nil {
		return os.NewSyscallError("setxattr", err)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return (&treeWriter{root: root, isExact: true, createInode: createMetadataInode}).writeTree(ctx, entries)
}
