package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// RootPath is the Path of an image's root directory.
const RootPath = "."

// Type is the file type of an entry. Its values are part of the stored format.
type Type uint8

// The file types that an OCI layer can contain.
const (
	TypeRegular Type = iota + 1
	TypeDirectory
	TypeSymlink
	TypeCharDevice
	TypeBlockDevice
	TypeFIFO
)

// String returns the name of t.
func (t Type) String() string {
	if t < TypeRegular || t > TypeFIFO {
		return fmt.Sprintf("type %d", uint8(t))
	}
	return [...]string{"regular file", "directory", "symlink", "character device", "block device", "FIFO"}[t-TypeRegular]
}

// Xattr is an extended attribute. Name and Value are bytes, not necessarily UTF-8.
type Xattr struct {
	Name  string
	Value string
}

// Entry describes one path of an image. Fields that do not apply to its Type are zero.
type Entry struct {
	// Path is RootPath or a clean relative path such as "usr/bin/env". It is bytes, not necessarily UTF-8.
	Path string
	Type Type
	// Mode holds the Unix permission, setuid, setgid and sticky bits (0o7777). It is not an fs.FileMode.
	Mode    uint32
	UID     uint32
	GID     uint32
	ModTime time.Time
	// Xattrs is sorted by name. Entries may share the slice.
	Xattrs []Xattr
	// Size and Digest identify the content of a regular file. An empty file has a zero Digest.
	Size   int64
	Digest object.Digest
	// LinkTarget is the target of a symlink.
	LinkTarget  string
	DeviceMajor uint32
	DeviceMinor uint32
	// HardlinkGroup is empty if the inode has one path. Otherwise it is the Path of the inode's first
	// entry, in that entry too. The entries of a group are equal in all fields but Path.
	HardlinkGroup string
}

// IsHardlink reports whether e shares the inode of an earlier entry, whose path is e.HardlinkGroup.
func (e *Entry) IsHardlink() bool { return e.HardlinkGroup != "" && e.HardlinkGroup != e.Path }

// HasObject reports whether e is a non-empty regular file.
func (e *Entry) HasObject() bool { return e.Size > 0 }

// Object returns the content of e. It is zero unless e.HasObject().
func (e *Entry) Object() object.Info { return object.Info{Digest: e.Digest, Size: e.Size} }

func (e *Entry) isDevice() bool { return e.Type == TypeCharDevice || e.Type == TypeBlockDevice }

// hasEqualAttributes compares all fields but the path, the content, the mtime and the hardlink group.
func (e *Entry) hasEqualAttributes(other *Entry) bool {
	return e.Type == other.Type && e.Mode == other.Mode && e.UID == other.UID && e.GID == other.GID &&
		e.LinkTarget == other.LinkTarget && e.DeviceMajor == other.DeviceMajor &&
		e.DeviceMinor == other.DeviceMinor && slices.Equal(e.Xattrs, other.Xattrs)
}

// ComparePaths defines the order of entries: depth first, with the names in a directory sorted bytewise.
func ComparePaths(left, right string) int {
	switch {
	case left == right:
		return 0
	case left == RootPath:
		return -1
	case right == RootPath:
		return 1
	}
	index := countCommonPrefix(left, right)
	switch {
	case index == len(left) || index == len(right):
		return cmp.Compare(len(left), len(right))
	case left[index] == '/':
		return -1
	case right[index] == '/':
		return 1
	}
	return cmp.Compare(left[index], right[index])
}

func countCommonPrefix(left, right string) int {
	const wordSize = 8
	limit, count := min(len(left), len(right)), 0
	for count+wordSize <= limit && left[count:count+wordSize] == right[count:count+wordSize] {
		count += wordSize
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}

// splitPath returns the parent directory and the last component of path.
func splitPath(path string) (parent, name string) {
	index := strings.LastIndexByte(path, '/')
	if index < 0 {
		return RootPath, path
	}
	return path[:index], path[index+1:]
}

// getName returns the last component of e.Path.
func (e *Entry) getName() string { return e.Path[strings.LastIndexByte(e.Path, '/')+1:] }
