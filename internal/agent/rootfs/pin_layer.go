package rootfs

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// A collector with its own /run and PID namespace sees neither an instance in memory nor its mount table, but sysfs shows
// it the backing file of every loop device. So a mount without a marker has an empty layer on a loop device, whose
// backing file is named by store.FormatMountPin. The kernel detaches that device when the overlay ends.

// pinDirectory is the temporary mount point of that layer.
const pinDirectory = "pin"

// mountUnmarkedImage is mountImage, with that layer. If the system cannot provide it, options.AllowsNoLoopDevice is required.
func (i *instance) mountUnmarkedImage(ctx context.Context, mountPoint string, options MountOptions) error {
	mountLayer := func(directory string) error {
		return mountEmptyLoopDevice(i.manager.store.FormatMountPin(i.image.Manifest), directory)
	}
	err := i.useTemporaryMount(pinDirectory, mountLayer, func(directory string) error {
		i.pinLayer = directory
		return i.mountImage(ctx, mountPoint, options)
	})
	if i.pinLayer != "" {
		return err
	}
	if !options.AllowsNoLoopDevice {
		return fmt.Errorf("the data directory refuses writes and no loop device is available, so the mounted image could be collected; "+
			"provide /dev/loop-control and the ext4 driver, or use \"wisp mount --allow-no-loop-device\" if the agent shares /run with this process: %w", err)
	}
	slog.Warn("cannot mount a loop device; an agent with its own /run and PID namespace keeps this image only while "+pinHolderName+" runs", "error", err)
	return i.mountImage(ctx, mountPoint, options)
}

// mountEmptyLoopDevice mounts an empty read-only filesystem, whose backing file is in memory and is called name.
func mountEmptyLoopDevice(name, mountPoint string) error {
	layer, err := createMemoryLayer(name, []manifest.Entry{rootEntry})
	if err != nil {
		return err
	}
	defer layer.file.Close()
	return layer.mountOn(mountPoint)
}
