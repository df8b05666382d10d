package rootfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

// hostFilePollInterval is the delay until a container sees a change. Polling, unlike inotify, also follows a chain of symlinks.
const hostFilePollInterval = 500 * time.Millisecond

// hostNetworkFiles are replaced by network managers with a rename, which a bind mount of the host's inode would miss.
var hostNetworkFiles = []string{"/etc/hosts", "/etc/resolv.conf"}

// networkDirectory is the entry of an instance directory that has the copies which its container mounts.
const networkDirectory = "network"

// shareHostNetworkFiles is followHostFiles on a tmpfs, which outlasts a full or read-only disk. The calling thread has its own
// mount namespace, with the container's root filesystem on mountPoint.
func (i *instance) shareHostNetworkFiles(mountPoint string) (stopUpdates func(), err error) {
	if err := removeSymlinks(mountPoint, hostNetworkFiles); err != nil {
		return nil, err
	}
	path := filepath.Join(i.directory, networkDirectory)
	if err := os.Mkdir(path, 0o700); err != nil {
		return nil, err
	}
	if err := mountTmpfs(path); err != nil {
		return nil, err
	}
	directory, err := os.Open(path) // Other threads reach the tmpfs only through this descriptor.
	if err != nil {
		return nil, err
	}
	stopFollowing, err := followHostFiles(getDescriptorPath(directory), hostNetworkFiles)
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return func() {
		stopFollowing()
		_, _ = directory.Close(), unix.Unmount(path, unix.MNT_DETACH) // The mount also ends with its namespace.
	}, nil
}

// removeSymlinks makes the runtime mount on paths themselves, because a volume could cover their targets.
func removeSymlinks(mountPoint string, paths []string) error {
	root, err := os.OpenRoot(mountPoint)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, path := range paths {
		if info, statErr := root.Lstat(path[1:]); statErr == nil && info.Mode().Type() == fs.ModeSymlink {
			err = errors.Join(err, root.Remove(path[1:]))
		}
	}
	return err
}

// getHostFileCopyPath returns the copy of hostPath in directory.
func getHostFileCopyPath(directory, hostPath string) string {
	return filepath.Join(directory, filepath.Base(hostPath))
}

// followHostFiles copies hostPaths into directory, and updates the copies until stopUpdates is called.
func followHostFiles(directory string, hostPaths []string) (stopUpdates func(), err error) {
	updateCopies := func() (err error) {
		for _, hostPath := range hostPaths {
			err = errors.Join(err, updateHostFileCopy(hostPath, getHostFileCopyPath(directory, hostPath)))
		}
		return err
	}
	if err := updateCopies(); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		var previousErr error
		for notify.Sleep(ctx, hostFilePollInterval) == nil {
			err := updateCopies()
			if err != nil && previousErr == nil {
				slog.Warn("cannot update the container's network files; retrying", "error", err)
			}
			previousErr = err
		}
	})
	return func() {
		cancel()
		task.Wait()
	}, nil
}

// updateHostFileCopy keeps the inode of copyPath, which is mounted. An absent hostPath counts as empty, and an unreadable one
// as unchanged, so that neither prevents a start.
func updateHostFileCopy(hostPath, copyPath string) error {
	actual, copyErr := os.ReadFile(copyPath)
	expected, err := os.ReadFile(hostPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		expected = actual
	}
	if copyErr == nil && bytes.Equal(actual, expected) {
		return nil
	}

	file, err := os.OpenFile(copyPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// The truncation comes last, so that no reader sees an empty file. Until then, newlines replace its former end.
	padding := bytes.Repeat([]byte("\n"), max(len(actual)-len(expected), 0))
	if _, err = file.Write(append(expected, padding...)); err == nil {
		err = errors.Join(file.Truncate(int64(len(expected))), file.Chmod(0o644)) // Chmod ignores the umask.
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("copy %s: %w", hostPath, err)
	}
	return nil
}
