package rootfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// mountContainerMetadata mounts the metadata image or, on a kernel that cannot, the same layer as files in a
// tmpfs. The latter does not hold the pin, so a process must hold it for as long as the overlay is used.
func (i *instance) mountContainerMetadata(ctx context.Context, directory string) error {
	imageErr := i.mountEROFS(directory)
	if imageErr == nil {
		return nil
	}
	slog.Info("building the root filesystem's metadata in memory, which is slower", "cause", imageErr)
	if err := mountTmpfs(directory); err != nil {
		return errors.Join(imageErr, err)
	}
	if err := writeStubTree(ctx, directory, buildMetadataLayer(i.Manifest)); err != nil {
		return errors.Join(imageErr, fmt.Errorf("write metadata to tmpfs (needs CONFIG_TMPFS_XATTR): %w", err), unix.Unmount(directory, unix.MNT_DETACH))
	}
	return nil
}

// writeStubTree creates the result of buildMetadataLayer in the empty directory. It removes user xattrs from
// entries if the filesystem cannot store them.
func writeStubTree(ctx context.Context, directory string, entries []manifest.Entry) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	if _, err := unix.Getxattr(directory, userXattrPrefix+"name", nil); errors.Is(err, unix.EOPNOTSUPP) { // tmpfs before Linux 6.6.
		for index := range entries {
			entries[index].Xattrs = slices.DeleteFunc(entries[index].Xattrs, isUserXattr)
		}
	}
	writer := treeWriter{root: root, isExact: true, createInode: createStub}
	return writer.writeTree(ctx, entries)
}

// createStub creates entry with its size and overlay xattrs, but without content.
func createStub(_ context.Context, entry *manifest.Entry, targetPath string) error {
	err := createEmptyInode(entry, targetPath)
	if err == nil && entry.HasObject() {
		err = unix.Truncate(targetPath, entry.Size)
	}
	for _, xattr := range entry.Xattrs {
		if err == nil && strings.HasPrefix(xattr.Name, overlayXattrPrefix) {
			err = unix.Lsetxattr(targetPath, xattr.Name, []byte(xattr.Value), 0)
		}
	}
	return err
}
