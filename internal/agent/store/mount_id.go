package store

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

// readKernelBootID fails if /proc/sys is hidden, as under systemd's ProcSubset=pid.
var readKernelBootID = sync.OnceValues(func() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
})

// readBootID identifies this boot. If the kernel's ID is unreadable, the result matches that of no other process.
var readBootID = sync.OnceValue(func() string {
	bootID, err := readKernelBootID()
	if err != nil {
		return rand.Text()
	}
	return bootID
})

// formatInodeID returns the device and inode numbers of path, which are zero if it is absent.
func formatInodeID(path string) string {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return fmt.Sprintf("%d-%d", stat.Dev, stat.Ino)
}

// ComputeMountID returns a value that changes whenever the filesystem of path is mounted anew, and so may have been
// changed behind the kernel. The kernel's mount IDs differ between mount namespaces, which would make each start in a
// systemd sandbox verify its image again. So it prefers the filesystem's directory in sysfs, which has a new inode
// number for each superblock.
func ComputeMountID(path string) object.Digest {
	var stat unix.Statx_t
	var filesystem unix.Statfs_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &stat) != nil || unix.Statfs(path, &filesystem) != nil {
		return object.ComputeDigest([]byte(rand.Text()))
	}

	var directories []string                               // Glob fails only for a malformed pattern.
	if uint32(filesystem.Type) == unix.BTRFS_SUPER_MAGIC { // Its files do not have the number of a block device.
		directories, _ = filepath.Glob("/sys/fs/btrfs/*/devices")
	} else if device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", stat.Dev_major, stat.Dev_minor)); err == nil {
		directories, _ = filepath.Glob("/sys/fs/*/" + filepath.Base(device))
	}

	identity := fmt.Appendln(nil, readBootID(), stat.Dev_major, stat.Dev_minor)
	if len(directories) == 0 {
		identity = fmt.Appendln(identity, stat.Mnt_id)
	}
	for _, directory := range directories {
		_ = unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_INO, &stat) // A failure only yields another ID.
		identity = fmt.Appendln(identity, directory, stat.Ino)
	}
	return object.ComputeDigest(identity)
}

// isMarkedVerified reports whether markVerified has been called since the store's filesystem was mounted.
func (s *Store) isMarkedVerified() bool {
	content, err := os.ReadFile(s.getPath(verifiedFile))
	return err == nil && string(content) == s.getMountID().Hex()
}

// markVerified records that every object has been hashed. A failure, such as a full disk, costs another verification.
func (s *Store) markVerified() {
	overwriteUnsynced(s.getPath(verifiedFile), []byte(s.getMountID().Hex()))
}

// overwriteUnsynced writes a cache file of constant size in place, which needs no free block.
func overwriteUnsynced(path string, content []byte) {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, sharedFileMode); err == nil {
		_, _ = file.Write(content)
		file.Close()
	}
}
