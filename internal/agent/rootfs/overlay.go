package rootfs

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// imageFeatures follow the redirects of the metadata layer. xino=on gives all files one st_dev.
	imageFeatures = "metacopy=on,xino=on"
	// stackedFeatures are for an overlay above one with imageFeatures, whose inode numbers leave no bits for xino.
	stackedFeatures = "metacopy=off,xino=off"
)

// overlay describes an overlayfs mount. It is read-only if upperDirectory is empty.
type overlay struct {
	features                      string
	lowerDirectories              []string
	upperDirectory, workDirectory string
}

func (o overlay) mountOn(mountPoint string) error {
	format := o.features + ",redirect_dir=on,index=off,lowerdir=%s" + strings.Repeat(":%s", len(o.lowerDirectories)-1)
	// MS_NODEV keeps the image's device nodes from granting access.
	directories, flags := slices.Clone(o.lowerDirectories), uintptr(unix.MS_NODEV)
	if o.upperDirectory == "" {
		flags |= unix.MS_RDONLY
	} else {
		format += ",upperdir=%s,workdir=%s"
		directories = append(directories, o.upperDirectory, o.workDirectory)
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
	// If overlayfs cannot write to the work directory, it mounts read-only instead of failing.
	if o.upperDirectory != "" && errors.Is(unix.Access(mountPoint, unix.W_OK), unix.EROFS) {
		err := fmt.Errorf("mount overlayfs on %s: the kernel cannot write to %s; check its free space", mountPoint, o.workDirectory)
		return errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH))
	}
	return nil
}
