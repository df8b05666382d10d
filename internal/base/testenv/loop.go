package testenv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// LoopFilesystem is an ext4 filesystem whose image file the test may change.
type LoopFilesystem struct {
	MountPoint string
	t          testing.TB
	imagePath  string
}

// CreateLoopFilesystem mounts a new filesystem until the end of the test.
func CreateLoopFilesystem(t testing.TB, size string, mkfsOptions ...string) *LoopFilesystem {
	RequireRoot(t)
	AllowImmutableFiles(t) // Its cleanup must follow the unmount, because it cannot read a damaged inode.
	f := &LoopFilesystem{t: t, imagePath: filepath.Join(t.TempDir(), "image"), MountPoint: t.TempDir()}
	f.runProgram("mkfs.ext4", append(mkfsOptions, "-q", "-b", "4096", "-m", "0", f.imagePath, size)...)
	f.mountImage()
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.MountPoint, unix.MNT_DETACH)) })
	return f
}

func (f *LoopFilesystem) runProgram(name string, arguments ...string) {
	RunCommand(f.t, exec.CommandContext(f.t.Context(), RequireProgram(f.t, name), arguments...))
}

func (f *LoopFilesystem) mountImage() { f.runProgram("mount", "-o", "loop", f.imagePath, f.MountPoint) }

// CorruptOnDisk changes every occurrence of content below the page cache.
func (f *LoopFilesystem) CorruptOnDisk(content string) {
	file, err := os.OpenFile(f.imagePath, os.O_RDWR, 0)
	require.NoError(f.t, err)
	defer file.Close()
	image, err := io.ReadAll(file)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Contains(image, []byte(content)))
	for offset := bytes.Index(image, []byte(content)); offset >= 0; offset = bytes.Index(image, []byte(content)) {
		image[offset] ^= 1
		_, err = file.WriteAt(image[offset:offset+1], int64(offset))
		require.NoError(f.t, err)
	}
}

// MountAgain replaces the mount as a reboot does. In between, it clears the inodes of damagedPaths, so that ext4 fails
// their lookups. It mounts a copy of the image, because the mount namespace of any other process may keep the original mounted.
func (f *LoopFilesystem) MountAgain(damagedPaths ...string) {
	f.mountCopy(f.readFrozenImage(), damagedPaths)
}

// MountAgainWithCorruption is MountAgain with a changed first byte in every occurrence of content.
func (f *LoopFilesystem) MountAgainWithCorruption(content string) {
	image, corrupted := f.readFrozenImage(), []byte(content)
	require.True(f.t, bytes.Contains(image, corrupted))
	corrupted[0] ^= 1
	f.mountCopy(bytes.ReplaceAll(image, []byte(content), corrupted), nil)
}

func (f *LoopFilesystem) readFrozenImage() []byte {
	f.runProgram("fsfreeze", "--freeze", f.MountPoint)
	image, err := os.ReadFile(f.imagePath)
	f.runProgram("fsfreeze", "--unfreeze", f.MountPoint)
	require.NoError(f.t, err)
	return image
}

// CutPower replaces the mount by one without the writes that have not reached the device.
func (f *LoopFilesystem) CutPower() {
	const shutdownRequest, skipsJournal = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	directory, err := os.Open(f.MountPoint)
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, skipsJournal), directory.Close()))
	image, err := os.ReadFile(f.imagePath)
	require.NoError(f.t, err)
	f.mountCopy(image, nil)
}

func (f *LoopFilesystem) mountCopy(image []byte, damagedPaths []string) {
	f.imagePath += "-copy"
	require.NoError(f.t, os.WriteFile(f.imagePath, image, 0o600))

	var stat unix.Stat_t
	for _, path := range damagedPaths {
		require.NoError(f.t, unix.Stat(path, &stat))
		f.runProgram("debugfs", "-w", "-R", fmt.Sprintf("clri <%d>", stat.Ino), f.imagePath)
	}
	require.NoError(f.t, unix.Unmount(f.MountPoint, unix.MNT_DETACH))
	f.mountImage()
	for _, path := range damagedPaths {
		require.ErrorIs(f.t, unix.Stat(path, &stat), unix.EUCLEAN)
	}
}

// FillSpace uses up the free blocks, and returns the file that holds them.
func (f *LoopFilesystem) FillSpace() (path string) {
	file, err := os.CreateTemp(f.MountPoint, "filler")
	require.NoError(f.t, err)
	defer file.Close()
	require.NoError(f.t, unix.Syncfs(int(file.Fd())))
	require.ErrorIs(f.t, unix.Fallocate(int(file.Fd()), 0, 0, 1<<32), unix.ENOSPC)
	return file.Name()
}

// MakeReadOnly makes the filesystem refuse writes, as an error does with errors=remount-ro.
func (f *LoopFilesystem) MakeReadOnly() {
	WaitUntil(f.t, func() bool { return unix.Mount("", f.MountPoint, "", unix.MS_REMOUNT|unix.MS_RDONLY, "") == nil })
}

// MountAgainWithOption is MountAgain, and makes option a default as "tune2fs -o" does.
func (f *LoopFilesystem) MountAgainWithOption(option string) {
	image := f.readFrozenImage()
	f.imagePath += "-tuned"
	require.NoError(f.t, os.WriteFile(f.imagePath, image, 0o600))
	f.runProgram("tune2fs", "-o", option, f.imagePath)
	require.NoError(f.t, unix.Unmount(f.MountPoint, unix.MNT_DETACH))
	f.mountImage()
}
