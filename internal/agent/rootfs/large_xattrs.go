package rootfs

import (
	"context"
	"log/slog"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// The layers on a disk may omit large xattrs, so a further layer in memory repeats their entries. overlayfs copies up every
// xattr of an entry or fails, so that layer must not be below a writable one on the disk.

// xattrsDirectory is the temporary mount point of that layer.
const xattrsDirectory = "xattrs"

// mountStoredLayers is mountLayers, with i.largeXattrEntries above stubDirectories where that is possible.
func (i *instance) mountStoredLayers(ctx context.Context, mountPoint string, options MountOptions, stubDirectories []string) error {
	if len(i.largeXattrEntries) == 0 || options.IsLowerLayer || !options.IsReadOnly && !i.isInMemory {
		return i.mountLayers(mountPoint, options, stubDirectories...)
	}
	return i.useTemporaryMount(xattrsDirectory, mountTmpfs, func(directory string) error {
		if err := writeAttributeLayer(ctx, directory, i.largeXattrEntries); err == nil {
			stubDirectories = slices.Insert(stubDirectories, 0, directory)
		} else {
			slog.Warn("cannot keep large xattrs in memory; the image has only those that its disk stores", "error", err)
		}
		return i.mountLayers(mountPoint, options, stubDirectories...)
	})
}

// writeAttributeLayer creates entries in the empty directory. Their content is that of the same paths in the layers below.
func writeAttributeLayer(ctx context.Context, directory string, entries []manifest.Entry) error {
	// Before Linux 6.6, the layer would hide small user xattrs too. No mount shows the xattrs of a layer's root.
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
