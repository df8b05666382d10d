package rootfs

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// maxAttachAttempts bounds the retries when other processes take the free loop device first.
const maxAttachAttempts = 1000

// attachLoopDevice returns a read-only loop device that keeps file open. The device detaches itself when
// its last descriptor and mount are released.
func attachLoopDevice(file *os.File) (*os.File, error) {
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		return nil, err
	}
	defer control.Close()
	config := unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_READ_ONLY | unix.LO_FLAGS_AUTOCLEAR}}
	for attemptCount := 1; ; attemptCount++ {
		index, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, err
		}
		device, err := os.Open(fmt.Sprintf("/dev/loop%d", index))
		if err != nil {
			return nil, err
		}
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); err == nil {
			return device, nil
		}
		device.Close()
		if !errors.Is(err, unix.EBUSY) || attemptCount == maxAttachAttempts {
			return nil, fmt.Errorf("configure %s: %w", device.Name(), err)
		}
	}
}

// mountEROFS mounts the metadata image. An overlay holds that filesystem, which holds the loop device, which
// holds the pin file. So the overlay's lifetime is the pin's lifetime.
func (i *instance) mountEROFS(mountPoint string) error {
	device, err := attachLoopDevice(i.PinFile)
	if err != nil {
		return fmt.Errorf("attach a loop device (needs CONFIG_BLK_DEV_LOOP and access to /dev/loop*): %w", err)
	}
	defer device.Close()
	if err := unix.Mount(device.Name(), mountPoint, "erofs", unix.MS_RDONLY, ""); err != nil {
		return fmt.Errorf("mount the metadata image (needs CONFIG_EROFS_FS): %w", err)
	}
	return nil
}
