// Package disk provides loop-mounted ext4 filesystems that can lose their unsynced writes, be rolled back
// and be wiped. It requires root.
package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

const (
	// imageSize is the apparent size of the sparse image file.
	imageSize  = 4 << 30
	fillerName = "filler"
	// mountOptions leave it to the process under test to make its writes durable.
	mountOptions = "loop,commit=3600,noauto_da_alloc,noinit_itable,discard"
	// shutdownRequest is EXT4_IOC_SHUTDOWN, and noLogFlush is EXT4_GOING_FLAGS_NOLOGFLUSH.
	shutdownRequest = 0x8004587d
	noLogFlush      = 2
)

// Disk is one mounted filesystem. No process may use it while it is replaced, and it is not safe for concurrent use.
type Disk struct {
	mountPoint, imagePath, snapshotPath string
}

// Create mounts an empty filesystem on mountPoint, with its image files beside it. The caller must call Close.
func Create(mountPoint string) (*Disk, error) {
	return mountDisk(mountPoint, (*Disk).mountEmptyImage)
}

// CopySyncedWrites is Create with a copy of d that lacks its unsynced writes. d stays mounted and unchanged.
func (d *Disk) CopySyncedWrites(mountPoint string) (*Disk, error) {
	return mountDisk(mountPoint, func(copied *Disk) error { return copied.mountImageCopy(d.imagePath) })
}

func mountDisk(mountPoint string, mountImage func(*Disk) error) (*Disk, error) {
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return nil, err
	}
	d := &Disk{mountPoint: mountPoint, imagePath: mountPoint + ".ext4", snapshotPath: mountPoint + ".snapshot.ext4"}
	return d, mountImage(d)
}

// DropUnsyncedWrites leaves the filesystem as a power loss would. That state also becomes the snapshot.
func (d *Disk) DropUnsyncedWrites() error {
	if err := d.shutDownFilesystem(); err != nil {
		return fmt.Errorf("shut down the filesystem on %s: %w", d.mountPoint, err)
	}
	if err := d.unmountImage(); err != nil {
		return err
	}
	if err := os.Rename(d.imagePath, d.snapshotPath); err != nil {
		return err
	}
	return d.mountImageCopy(d.snapshotPath)
}

// RestoreSnapshot rolls the filesystem back to its state after the last DropUnsyncedWrites.
func (d *Disk) RestoreSnapshot() error {
	if err := d.removeImage(); err != nil {
		return err
	}
	return d.mountImageCopy(d.snapshotPath)
}

// WipeFilesystem replaces the filesystem with an empty one.
func (d *Disk) WipeFilesystem() error {
	if err := d.removeImage(); err != nil {
		return err
	}
	return d.mountEmptyImage()
}

// ConsumeFreeSpace allocates every free block, until ReleaseSpace. Processes may use the filesystem meanwhile.
func (d *Disk) ConsumeFreeSpace() error {
	filler, err := os.Create(filepath.Join(d.mountPoint, fillerName))
	if err != nil {
		return err
	}
	defer filler.Close()
	// ext4 keeps the blocks that it allocated before it ran out.
	if err := unix.Fallocate(int(filler.Fd()), 0, 0, imageSize); !errors.Is(err, unix.ENOSPC) {
		return errors.Join(fmt.Errorf("fill %s: expected ENOSPC", d.mountPoint), err)
	}
	return nil
}

// ReleaseSpace undoes ConsumeFreeSpace.
func (d *Disk) ReleaseSpace() error {
	return errors.Join(os.Remove(filepath.Join(d.mountPoint, fillerName)), durable.SyncDirectory(d.mountPoint))
}

// Close unmounts the filesystem and removes its files.
func (d *Disk) Close() error {
	return errors.Join(d.removeImage(), os.RemoveAll(d.snapshotPath), os.Remove(d.mountPoint))
}

func (d *Disk) removeImage() error { return errors.Join(d.unmountImage(), os.Remove(d.imagePath)) }

func (d *Disk) unmountImage() error {
	return os.NewSyscallError("unmount "+d.mountPoint, unix.Unmount(d.mountPoint, unix.MNT_DETACH))
}

func (d *Disk) mountEmptyImage() error {
	if err := runProgram("mkfs.ext4", "-q", "-J", "size=16", "-E", "lazy_itable_init,lazy_journal_init", d.imagePath, fmt.Sprintf("%dk", imageSize>>10)); err != nil {
		return err
	}
	return d.mountImage()
}

// mountImageCopy mounts a new file, because another mount namespace may keep the previous filesystem alive.
func (d *Disk) mountImageCopy(sourcePath string) error {
	if err := runProgram("cp", "--sparse=always", sourcePath, d.imagePath); err != nil {
		return err
	}
	return d.mountImage()
}

func (d *Disk) mountImage() error {
	return runProgram("mount", "-t", "ext4", "-o", mountOptions, d.imagePath, d.mountPoint)
}

// shutDownFilesystem stops all writes to the image. The ioctl acts on whichever filesystem holds the
// descriptor, so that same descriptor is verified first.
func (d *Disk) shutDownFilesystem() error {
	directory, err := os.Open(d.mountPoint)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := verifyBackingFile(directory, d.imagePath); err != nil {
		return err
	}
	return unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, noLogFlush)
}

// verifyBackingFile returns an error unless file is on a loop device that is backed by imagePath.
func verifyBackingFile(file *os.File, imagePath string) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	backingFile, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if err != nil {
		return fmt.Errorf("%s is not on a loop device: %w", file.Name(), err)
	}
	expected, err := filepath.EvalSymlinks(imagePath)
	if err != nil {
		return err
	}
	if actual := strings.TrimSuffix(string(backingFile), "\n"); actual != expected {
		return fmt.Errorf("%s: expected backing file %s, actual backing file %s", file.Name(), expected, actual)
	}
	return nil
}

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, output)
	}
	return nil
}
