package rootfs

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// applyAttributes gives the file at path, which has the type of entry, its owner, xattrs, mode and mtime.
// The owner is first because chown clears setuid bits and capabilities. If isExact is false, it applies only
// what an unprivileged process may, and does not make the file setuid or setgid to the wrong owner.
func applyAttributes(path string, entry *manifest.Entry, isExact bool) error {
	mode := entry.Mode
	if isExact {
		if err := unix.Lchown(path, int(entry.UID), int(entry.GID)); err != nil {
			return fmt.Errorf("set owner %d:%d: %w", entry.UID, entry.GID, err)
		}
	} else if entry.Type != manifest.TypeDirectory {
		mode &^= unix.S_ISUID | unix.S_ISGID
	}
	for _, xattr := range selectXattrs(entry) {
		if err := unix.Lsetxattr(path, xattr.Name, []byte(xattr.Value), 0); err != nil && isExact {
			return fmt.Errorf("set xattr %q: %w", xattr.Name, err)
		}
	}
	if entry.Type != manifest.TypeSymlink {
		if err := unix.Chmod(path, mode); err != nil {
			return fmt.Errorf("set mode %#o: %w", mode, err)
		}
	}
	modTime, err := unix.TimeToTimespec(entry.ModTime)
	if err == nil {
		err = unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{modTime, modTime}, unix.AT_SYMLINK_NOFOLLOW)
	}
	return os.NewSyscallError("utimensat", err)
}
