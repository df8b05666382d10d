package rootfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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
// The image stays pinned until the mount is gone from every mount namespace, whichever way it is removed.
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
		mountOverlay := func(writableDirectory string) error {
			return i.mountOverlay(metadataDirectory, writableDirectory, mountPoint, options)
		}
		if filesystem.Type == unix.OVERLAYFS_SUPER_MAGIC { // An overlay can be a lower layer, but not an upper one.
			return i.useTemporaryMount("writable", mountTmpfs, mountOverlay)
		}
		return mountOverlay(i.directory)
	})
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

func (i *instance) mountOverlay(metadataDirectory, writableDirectory, mountPoint string, options MountOptions) error {
	// A driver without xattr support would ignore the redirects and show wrong content.
	if _, err := unix.Getxattr(metadataDirectory, overlayXattrPrefix+"redirect", nil); errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("read the metadata image (needs CONFIG_EROFS_FS_XATTR): %w", err)
	}
	// xino=on gives all files one st_dev. MS_NODEV keeps the image's device nodes from granting access.
	format, flags := "metacopy=on,redirect_dir=on,index=off,xino=on,lowerdir=%s:%s", uintptr(unix.MS_NODEV)
	directories := []string{metadataDirectory, i.layerDirectory}
	if options.IsReadOnly {
		flags |= unix.MS_RDONLY
	} else {
		upperDirectory, workDirectory, err := i.createWritableLayer(writableDirectory)
		if err != nil {
			return err
		}
		format += ",upperdir=%s,workdir=%s"
		directories = append(directories, upperDirectory, workDirectory)
	}
	var paths []any // Descriptor paths need no escaping of "," and ":".
	for _, directory := range directories {
		file, err := os.Open(directory)
		if err != nil {
			return err
		}
		defer file.Close()
		paths = append(paths, getDescriptorPath(file))
	}
	if err := unix.Mount(mountSource, mountPoint, "overlay", flags, fmt.Sprintf(format, paths...)); err != nil {
		return fmt.Errorf("mount overlayfs on %s (needs CONFIG_OVERLAY_FS and a data directory on a local filesystem): %w", mountPoint, err)
	}
	return nil
}

// createWritableLayer gives the upper directory the attributes of the image's root, because overlayfs
// shows the former in place of the latter.
func (i *instance) createWritableLayer(directory string) (upperDirectory, workDirectory string, err error) {
	upperDirectory, workDirectory = filepath.Join(directory, "upper"), filepath.Join(directory, "work")
	if err := errors.Join(os.Mkdir(upperDirectory, 0o700), os.Mkdir(workDirectory, 0o700)); err != nil {
		return "", "", err
	}
	return upperDirectory, workDirectory, applyAttributes(upperDirectory, &i.Manifest.Entries[0], true)
}
