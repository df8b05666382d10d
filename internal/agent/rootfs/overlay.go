package rootfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// imageFeatures follow the redirects of stubs. xino=on gives all files one st_dev, although each layer is another filesystem.
	imageFeatures = "metacopy=on,redirect_dir=on,index=off,xino=on"
	// indexedFeatures also keep the links of a file together when it is changed. The kernel omits the index if a layer has no file handles.
	indexedFeatures = "metacopy=on,redirect_dir=on,index=on,xino=on"
	// lockHolderFeatures give an empty overlay file handles, so that one above it can have an index.
	lockHolderFeatures = "metacopy=off,index=on,nfs_export=on"
	// stackedFeatures are for an overlay above one with imageFeatures.
	stackedFeatures = "metacopy=off,redirect_dir=on,index=off,xino=on"
)

// Entries of a writable directory.
const (
	upperDirectory = "upper"
	workDirectory  = "work"
	emptyDirectory = "empty"
)

// overlay describes an overlayfs mount.
type overlay struct {
	source, features string
	lowerDirectories []string
	// writableDirectory was set up by createWritableDirectory. It may be empty if isReadOnly is set.
	writableDirectory string
	isReadOnly        bool
}

// createWritableDirectory creates the upper and work directories. The upper one is the root directory that the overlay
// shows, so it has the mode and owner that containerd and Docker give to "/", whatever the image says.
func createWritableDirectory(directory string) (err error) {
	for _, name := range []string{emptyDirectory, upperDirectory, workDirectory} {
		err = errors.Join(err, os.Mkdir(filepath.Join(directory, name), 0o700))
	}
	if err != nil {
		return err
	}
	return applyAttributes(filepath.Join(directory, upperDirectory), &rootEntry, true)
}

func (o overlay) mountOn(mountPoint string) error {
	format := o.features + ",lowerdir=%s" + strings.Repeat(":%s", len(o.lowerDirectories)-1)
	// MS_NODEV keeps the image's device nodes from granting access.
	directories, flags := slices.Clone(o.lowerDirectories), uintptr(unix.MS_NODEV)
	if o.isReadOnly {
		flags |= unix.MS_RDONLY
	}
	if o.writableDirectory != "" {
		format += ",upperdir=%s,workdir=%s"
		directories = append(directories, filepath.Join(o.writableDirectory, upperDirectory), filepath.Join(o.writableDirectory, workDirectory))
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
	if err := unix.Mount(o.source, mountPoint, "overlay", flags, fmt.Sprintf(format, paths...)); err != nil {
		return fmt.Errorf("mount overlayfs on %s (needs CONFIG_OVERLAY_FS and a data directory on a local filesystem): %w", mountPoint, err)
	}

	// If overlayfs cannot write to the work directory, it mounts read-only instead of failing.
	if !o.isReadOnly && errors.Is(unix.Access(mountPoint, unix.W_OK), unix.EROFS) {
		err := fmt.Errorf("mount overlayfs on %s: the kernel cannot write to %s; check its free space: %w", mountPoint, o.writableDirectory, unix.EROFS)
		return errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH))
	}
	return nil
}
