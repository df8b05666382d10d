package rootfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/containerd/containerd/v2/pkg/kernelversion"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/erofs"
	"github.com/wisp-registry/wisp/internal/agent/store"
)

// mountSource identifies Wisp's overlays in the mount table.
const mountSource = "wisp"

// MountOptions configures a root filesystem.
type MountOptions struct {
	// IsReadOnly refuses writes. Otherwise they go to a private layer that is deleted with the mount.
	IsReadOnly bool
}

// Mount mounts the image that reference names on directory, which must be empty or absent. It needs root.
// The image stays pinned until the mount is removed from every mount namespace, by any means.
func (m *Manager) Mount(ctx context.Context, reference, directory string, options MountOptions) (store.Image, error) {
	opened, err := m.openInstance(ctx, reference)
	if err != nil {
		return store.Image{}, err
	}
	defer m.closeInstance(opened)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return store.Image{}, err
	}
	if err := requireEmptyDirectory(directory); err != nil {
		return store.Image{}, err
	}
	return opened.Image, opened.mountImage(directory, options, opened.mountEROFS)
}

// Unmount removes a mount made by Mount, and what was written to it. It refuses any other mount.
func (m *Manager) Unmount(directory string) error {
	if err := requireRoot(); err != nil {
		return err
	}
	defer m.removeStaleInstances()
	mountPoint, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if mountPoint, err = filepath.EvalSymlinks(mountPoint); err != nil {
		return err
	}
	mounts, err := mountinfo.GetMounts(func(info *mountinfo.Info) (skip, stop bool) { return info.Mountpoint != mountPoint, false })
	if err != nil {
		return err
	}
	if len(mounts) == 0 || mounts[len(mounts)-1].Source != mountSource {
		return fmt.Errorf("no image is mounted on %s", directory)
	}
	if err := unix.Unmount(mountPoint, unix.UMOUNT_NOFOLLOW); err != nil {
		return fmt.Errorf("unmount %s: %w", directory, err)
	}
	return nil
}

// mountImage mounts the overlay above the filesystem that mountMetadata mounts.
func (i *instance) mountImage(mountPoint string, options MountOptions, mountMetadata func(directory string) error) error {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(i.directory, &filesystem); err != nil {
		return fmt.Errorf("get the filesystem type of %s: %w", i.directory, err)
	}
	return i.useTemporaryMount("metadata", mountMetadata, func(metadataDirectory string) error {
		// A driver without xattr support would ignore the redirects and show wrong content.
		if _, err := unix.Getxattr(metadataDirectory, overlayXattrPrefix+"redirect", nil); errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("read the metadata image (needs CONFIG_EROFS_FS_XATTR): %w", err)
		}
		image := overlay{features: imageFeatures, lowerDirectories: []string{metadataDirectory, i.layerDirectory}}
		switch {
		case options.IsReadOnly:
			return image.mountOn(mountPoint)
		case filesystem.Type == unix.OVERLAYFS_SUPER_MAGIC: // An overlay can be a lower layer, but not an upper one.
			return i.useTemporaryMount("writable", mountTmpfs, func(directory string) error { return i.mountWritable(image, directory, mountPoint) })
		case reportsMetacopyExtents():
			return i.mountWritable(image, i.directory, mountPoint)
		default:
			return i.useTemporaryMount("image", image.mountOn, func(directory string) error {
				return i.mountWritable(overlay{features: stackedFeatures, lowerDirectories: []string{directory}}, i.directory, mountPoint)
			})
		}
	})
}

// reportsMetacopyExtents is false before Linux 5.11. There, FIEMAP finds no extent in a file of which only the
// metadata was copied up to a disk, as by chmod or rename, and cp before coreutils 9 then copies a sparse file as zeros.
func reportsMetacopyExtents() bool {
	isFixed, err := kernelversion.GreaterEqualThan(kernelversion.KernelVersion{Kernel: 5, Major: 11})
	return isFixed && err == nil
}

// useTemporaryMount calls mount and use with a new subdirectory, and then removes it. An overlay holds its own
// references to the filesystems of its layers.
func (i *instance) useTemporaryMount(name string, mount, use func(directory string) error) error {
	directory := filepath.Join(i.directory, name)
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	if err := mount(directory); err != nil {
		return err
	}
	return errors.Join(use(directory), unix.Unmount(directory, unix.MNT_DETACH), os.Remove(directory))
}

func mountTmpfs(directory string) error {
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=700,nr_inodes=0"); err != nil {
		return fmt.Errorf("mount tmpfs on %s (needs CONFIG_TMPFS): %w", directory, err)
	}
	return nil
}

func writeMetadataImage(image *store.PinnedImage) error {
	file, err := os.OpenFile(getDescriptorPath(image.PinFile), os.O_WRONLY, 0)
	if err == nil {
		err = errors.Join(erofs.Write(file, buildMetadataLayer(image.Manifest)), file.Close())
	}
	if err != nil {
		return fmt.Errorf("write metadata image: %w", err)
	}
	return nil
}

// mountWritable mounts layers below a writable layer that it creates in directory. The upper directory gets the
// attributes of the image's root, because overlayfs shows the former in place of the latter.
func (i *instance) mountWritable(layers overlay, directory, mountPoint string) error {
	layers.upperDirectory, layers.workDirectory = filepath.Join(directory, "upper"), filepath.Join(directory, "work")
	if err := errors.Join(os.Mkdir(layers.upperDirectory, 0o700), os.Mkdir(layers.workDirectory, 0o700)); err != nil {
		return err
	}
	if err := applyAttributes(layers.upperDirectory, &i.Manifest.Entries[0], true); err != nil {
		return err
	}
	return layers.mountOn(mountPoint)
}
