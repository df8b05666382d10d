package rootfs

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// aclHeader is the version of every ACL. Linux reports another one as unsupported.
const aclHeader = "\x02\x00\x00\x00"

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

	if _, err := applyXattrs(path, entry); err != nil && isExact {
		return err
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

// applyXattrs omits an xattr that the filesystem cannot store, so that every accepted image can start, unless it is a
// valid ACL, whose absence could grant access. Sorted order puts capabilities and ACLs before the other xattrs.
func applyXattrs(path string, entry *manifest.Entry) (kept []manifest.Xattr, failure error) {
	totalSize := 0
	for _, xattr := range entry.Xattrs {
		if !ociimage.IsPortableXattr(xattr.Name, entry.Type) {
			continue
		}
		totalSize += ociimage.MeasureXattrs([]manifest.Xattr{xattr})

		err := unix.Lsetxattr(path, xattr.Name, []byte(xattr.Value), 0)
		isTooLarge := totalSize > ociimage.PortableXattrsSize && slices.Contains([]error{unix.ENOSPC, unix.E2BIG, unix.ERANGE}, err)
		isInvalidACL := errors.Is(err, unix.EOPNOTSUPP) && !strings.HasPrefix(xattr.Value, aclHeader)
		isMalformed := errors.Is(err, unix.EINVAL) || isInvalidACL
		canOmit := (isTooLarge || errors.Is(err, unix.EOPNOTSUPP)) && !strings.HasPrefix(xattr.Name, "system.")
		if isMalformed || canOmit {
			slog.Warn("omitting an xattr that the filesystem cannot store", "path", entry.Path, "name", xattr.Name, "size", len(xattr.Value))
			continue
		}
		if kept = append(kept, xattr); err != nil {
			failure = fmt.Errorf("set xattr %q: %w", xattr.Name, err)
		}
	}
	return kept, failure
}

// SelectStorableXattrs returns the xattrs of entry, without those that are too large for the filesystem of directory.
func SelectStorableXattrs(directory string, entry *manifest.Entry) []manifest.Xattr {
	if !ociimage.HasLargeXattrs(entry) {
		return entry.Xattrs
	}

	probe, err := os.MkdirTemp(directory, "wisp-probe-")
	if err != nil {
		return entry.Xattrs
	}
	defer os.Remove(probe)
	kept, _ := applyXattrs(probe, entry) // Storing the real file reports any other failure.
	return kept
}

// removeACLs keeps directory and the files that will be created in it from inheriting a default ACL of the host.
func removeACLs(directory string) error {
	for _, name := range []string{"system.posix_acl_default", "system.posix_acl_access"} {
		if err := unix.Removexattr(directory, name); err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("remove xattr %q of %s: %w", name, directory, err)
		}
	}
	return nil
}
