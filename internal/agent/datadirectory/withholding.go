package datadirectory

// A read-only disk refuses the removal of the symlink to a damaged tree. This file withholds such a tree without a write, which
// needs root. A mount hides the symlink, also after this process has ended, but not from containers that already run. fanotify
// denies the files in every mount namespace, but only while this process runs.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// isLinkMasked reports whether maskLink, of any process, has hidden the symlink.
func (d *Directory) isLinkMasked() bool {
	var stat unix.Stat_t
	return unix.Lstat(d.Describe().LinkPath, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFCHR
}

// maskLink mounts /dev/null on the symlink itself, so that no path below it resolves.
func (d *Directory) maskLink() error {
	null, err := unix.OpenTree(unix.AT_FDCWD, os.DevNull, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(null)
	return os.NewSyscallError("move_mount", unix.MoveMount(null, "", unix.AT_FDCWD, d.Describe().LinkPath, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// unmaskLink precedes a rename of the symlink, which also removes the copies of the mount in other namespaces.
func (d *Directory) unmaskLink() error {
	if !d.isLinkMasked() {
		return nil
	}
	return os.NewSyscallError("umount", unix.Unmount(d.Describe().LinkPath, unix.UMOUNT_NOFOLLOW|unix.MNT_DETACH))
}

// withholdDamagedTrees replaces the removal of the symlink. It applies each of its two means even if the other fails.
func (d *Directory) withholdDamagedTrees() (err error) {
	for tree := range d.damagedTrees {
		if !d.deniedTrees[tree] {
			denialErr := denyOpens(d.getTreePath(tree))
			d.deniedTrees[tree], err = denialErr == nil, errors.Join(err, denialErr)
		}
	}
	if !d.isLinkMasked() {
		err = errors.Join(err, d.maskLink())
	}
	return err
}

// denyOpens makes each open of a file below directory fail with EPERM, until that is deleted.
func denyOpens(directory string) error {
	group, err := getDenyingGroup()
	if err != nil {
		return err
	}
	var markErr error
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_DONT_FOLLOW, unix.FAN_OPEN_PERM|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, path)
		}
		if err != nil && markErr == nil { // An unreadable directory must not exempt the others.
			markErr = fmt.Errorf("deny access to %s: %w", path, err)
		}
		return nil
	})
	return errors.Join(err, markErr)
}

// getDenyingGroup returns this process's fanotify group, which denies every request. The kernel would allow those that overflow a queue.
var getDenyingGroup = sync.OnceValues(func() (int, error) {
	flags := uint(unix.FAN_CLASS_CONTENT | unix.FAN_CLOEXEC | unix.FAN_NONBLOCK | unix.FAN_UNLIMITED_QUEUE | unix.FAN_UNLIMITED_MARKS)
	group, err := unix.FanotifyInit(flags, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC|unix.O_LARGEFILE)
	if err != nil {
		return 0, fmt.Errorf("fanotify_init (needs root and CONFIG_FANOTIFY_ACCESS_PERMISSIONS): %w", err)
	}
	go denyRequests(os.NewFile(uintptr(group), "fanotify"))
	return group, nil
})

// denyRequests never returns. If the kernel cannot deliver a request, it denies that itself, and the read fails.
func denyRequests(group *os.File) {
	for {
		var request unix.FanotifyEventMetadata
		if binary.Read(group, binary.NativeEndian, &request) == nil && request.Fd >= 0 {
			// The write fails only if the requesting process has ended.
			_ = binary.Write(group, binary.NativeEndian, unix.FanotifyResponse{Fd: request.Fd, Response: unix.FAN_DENY})
			_ = unix.Close(int(request.Fd))
		}
	}
}
