package rootfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/containerd/v2/pkg/kernelversion"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// mountSourcePrefix identifies Wisp's overlays in the mount table. Those of release 1 have the source "wisp".
const mountSourcePrefix = "wisp-"

// formatMountSource returns the name of an instance in the mount table and in runc, from its directory's random suffix.
func formatMountSource(directory string) string {
	return mountSourcePrefix + directory[strings.LastIndexByte(directory, '-')+1:]
}

// MountOptions configures a root filesystem.
type MountOptions struct {
	// IsReadOnly refuses writes. Otherwise they go to a private layer that is deleted with the mount.
	IsReadOnly bool
	// IsLowerLayer means that another overlay, whose writable layer is in the data directory, will be above the mount.
	IsLowerLayer bool
	// AllowsNoLoopDevice accepts a mount that only /run, the mount table and the pin holder show to collectors. It is off
	// because a collector may see none of them. See journal/bugs/killed-pin-holder-loses-image.md.
	AllowsNoLoopDevice bool
	// VerifiesOnAccess verifies each file at its first lookup, and the others in the background, instead of the whole image
	// beforehand. That shortens the first start after a boot from the time to read the image to under a second. It is off because
	// an image that was damaged meanwhile then starts, and gets EIO later. Turn it on where the boot time matters more than that.
	// See journal/verification-on-access.md.
	VerifiesOnAccess bool
}

// Mount mounts the image that reference names on directory, which must be empty or absent. It needs root.
// The image stays pinned until the mount is removed from every mount namespace, by any means.
func (m *Manager) Mount(ctx context.Context, reference, directory string, options MountOptions) (image store.Image, err error) {
	err = m.useInstance(ctx, startRequest{reference: reference, verifiesOnAccess: options.VerifiesOnAccess}, func(created *instance) error {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		if err := requireEmptyDirectory(directory); err != nil {
			return err
		}
		if options.IsLowerLayer {
			if err := created.createFlag(lowerLayerFile); err != nil {
				return err
			}
		}
		image = created.image
		if !created.lacksMarker {
			return created.mountImage(ctx, directory, options)
		}
		err := created.mountUnmarkedImage(ctx, directory, options)
		if err == nil {
			created.startPinHolder()
		}
		return err
	})
	return image, err
}

// Unmount removes a mount made by Mount, and what was written to it. It refuses any other mount.
func (m *Manager) Unmount(directory string) error {
	if err := requireRoot(); err != nil {
		return err
	}
	defer m.RemoveUnusedFiles()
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
	if len(mounts) == 0 || !strings.HasPrefix(mounts[len(mounts)-1].Source+"-", mountSourcePrefix) {
		return fmt.Errorf("no image is mounted on %s", directory)
	}
	if err := unix.Unmount(mountPoint, unix.UMOUNT_NOFOLLOW); err != nil {
		return fmt.Errorf("unmount %s: %w", directory, err)
	}
	return nil
}

// needsStackedOverlay reports whether the writable layer must be in a second overlay: see reportsMetacopyExtents.
func (i *instance) needsStackedOverlay(options MountOptions) bool {
	return !options.IsReadOnly && !i.isInMemory && !reportsMetacopyExtents()
}

// mountOverlay mounts lowerDirectories, topmost first. A read-only mount also has a writable layer, because isMountedAnywhere
// needs one.
func (i *instance) mountOverlay(ctx context.Context, mountPoint string, options MountOptions, lowerDirectories []string) error {
	writable := filepath.Join(i.directory, writableDirectory)
	err := os.Mkdir(writable, 0o700)
	needsTmpfs := i.isInMemory && !canHoldLayer(i.directory, minWritableInodeCount, 0)
	if err == nil && needsTmpfs {
		err = mountTmpfs(writable)
	}
	if err == nil {
		err = createWritableDirectory(writable)
	}
	if err != nil {
		return err
	}

	image := overlay{
		source: formatMountSource(i.directory), features: imageFeatures, lowerDirectories: lowerDirectories,
		writableDirectory: writable, isReadOnly: options.IsReadOnly,
	}
	if i.lacksMarker {
		image.source += "." + i.manager.store.FormatMountPin(i.image.Manifest)
	}
	if i.pinLayer != "" {
		image.lowerDirectories = append(image.lowerDirectories, i.pinLayer)
	}
	if i.isInMemory && !needsTmpfs && !options.IsReadOnly {
		return i.mountWithPrivateTmpfs(ctx, image, mountPoint)
	}
	if options.IsReadOnly {
		return image.mountOn(mountPoint)
	}
	if !i.needsStackedOverlay(options) {
		// An index binds the upper directory to the topmost lower one, which must therefore be that of isMountedAnywhere.
		image.features, image.lowerDirectories = indexedFeatures, slices.Insert(image.lowerDirectories, 0, filepath.Join(writable, emptyDirectory))
		return i.mountWithIndex(ctx, image, mountPoint)
	}

	lower := overlay{source: image.source, features: imageFeatures, lowerDirectories: image.lowerDirectories, isReadOnly: true}
	return i.useTemporaryMount(stackedDirectory, lower.mountOn, func(directory string) error {
		image.features, image.lowerDirectories = stackedFeatures, []string{directory}
		return image.mountOn(mountPoint)
	})
}

// errVerifierPreventsIndex reports a mount in which a write would separate hardlinks. The verifier's filesystem has no UUID, and
// overlayfs omits its index if another lower layer has none either.
var errVerifierPreventsIndex = errors.New("the image has hardlinks, and the store's filesystem has no UUID")

// mountWithIndex mounts image, which has indexedFeatures, or returns errVerifierPreventsIndex.
func (i *instance) mountWithIndex(ctx context.Context, image overlay, mountPoint string) error {
	if err := image.mountOn(mountPoint); err != nil || i.source.verifier == nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(image.writableDirectory, workDirectory, "index")); err == nil {
		return nil
	}
	loaded, err := loadTree(ctx, i.manager.store, i.image.Manifest)
	if err == nil && slices.ContainsFunc(loaded.Entries, func(entry manifest.Entry) bool { return entry.HardlinkGroup != "" }) {
		err = errVerifierPreventsIndex
	}
	if err != nil {
		return errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH))
	}
	return nil
}

// mountWithPrivateTmpfs keeps the writes to image from filling /run. Other mount namespaces cannot see that tmpfs, so
// an empty overlay, as the lowest layer, holds the lock that isMountedAnywhere tests.
func (i *instance) mountWithPrivateTmpfs(ctx context.Context, image overlay, mountPoint string) error {
	lockHolder := image
	image.features, lockHolder.features = indexedFeatures, lockHolderFeatures
	lockHolder.lowerDirectories, lockHolder.isReadOnly = []string{filepath.Join(image.writableDirectory, emptyDirectory)}, true
	return i.useTemporaryMount(stackedDirectory, lockHolder.mountOn, func(lowestDirectory string) error {
		return i.useTemporaryMount(memoryDirectory, mountTmpfs, func(writable string) error {
			if err := createWritableDirectory(writable); err != nil {
				return err
			}
			image.lowerDirectories, image.writableDirectory = append(image.lowerDirectories, lowestDirectory), writable
			return i.mountWithIndex(ctx, image, mountPoint)
		})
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
