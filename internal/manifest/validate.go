package manifest

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/object"
)

// Limits of one manifest. The limits of names, paths and xattr names and values are those of Linux.
const (
	MaxEntryCount = 1 << 22
	MaxConfigSize = 4 << 20
	MaxPathLength = 4095

	maxNameLength     = 255
	maxXattrValueSize = 64 << 10
	maxXattrCount     = 1024
	// maxXattrsSize limits the result of measureXattrs for one entry.
	maxXattrsSize = 256 << 10
	// maxVariableSize limits a sizeBudget.
	maxVariableSize = 1 << 30
	// maxUnixSeconds limits the magnitude of an mtime, so that differences of mtimes cannot overflow.
	maxUnixSeconds = 1 << 56
)

// Validate returns an error that wraps ErrInvalid unless m is canonical and within the limits. In a valid
// manifest, paths are unique, have no empty, "." or ".." component, and every entry's parent is an earlier
// directory entry. Creating the entries in order in an empty directory thus never follows a symlink and
// never leaves that directory.
func (m *Manifest) Validate() error {
	switch {
	case len(m.Config) > MaxConfigSize:
		return fmt.Errorf("%w: config size %d exceeds the limit of %d bytes", ErrInvalid, len(m.Config), MaxConfigSize)
	case len(m.Entries) > MaxEntryCount:
		return fmt.Errorf("%w: entry count %d exceeds the limit of %d", ErrInvalid, len(m.Entries), MaxEntryCount)
	case len(m.Entries) == 0 || m.Entries[0].Path != RootPath || m.Entries[0].Type != TypeDirectory:
		return fmt.Errorf("%w: the first entry must be the directory %q", ErrInvalid, RootPath)
	}
	var budget sizeBudget
	for index := range m.Entries {
		entry := &m.Entries[index]
		err := errors.Join(validateFields(entry), validateXattrs(entry.Xattrs), m.validateHardlink(entry), budget.addEntry(entry))
		if err == nil && index > 0 {
			err = validatePath(entry.Path, &m.Entries[index-1])
		}
		if err != nil {
			return fmt.Errorf("%w: entry %q: %w", ErrInvalid, entry.Path, err)
		}
	}
	return m.validateGroupSizes()
}

// validatePath checks path against the preceding entry, which is valid. In depth-first order, the parent
// of path is that entry or one of its ancestors.
func validatePath(path string, previous *Entry) error {
	parent, name := splitPath(path)
	switch {
	case ComparePaths(previous.Path, path) >= 0:
		return fmt.Errorf("duplicate or unsorted path after %q", previous.Path)
	case len(path) > MaxPathLength:
		return fmt.Errorf("path length %d exceeds the limit of %d bytes", len(path), MaxPathLength)
	case name == "." || name == ".." || strings.HasPrefix(path, "./") || !isCString(name, maxNameLength):
		return fmt.Errorf(`each path component must have 1 to %d bytes, contain no NUL and differ from "." and ".."`, maxNameLength)
	case parent == RootPath, parent == previous.Path && previous.Type == TypeDirectory, IsBelow(previous.Path, parent):
		return nil
	}
	return fmt.Errorf("parent %q is not a directory entry", parent)
}

// IsBelow reports whether path is a descendant of directory, which is not the root.
func IsBelow(path, directory string) bool {
	return len(path) > len(directory) && path[len(directory)] == '/' && strings.HasPrefix(path, directory)
}

// isCString reports whether text has 1 to maxLength bytes, none of them NUL.
func isCString(text string, maxLength int) bool {
	return text != "" && len(text) <= maxLength && strings.IndexByte(text, 0) < 0
}

func validateFields(entry *Entry) error {
	switch seconds := entry.ModTime.Unix(); {
	case entry.Type < TypeRegular || entry.Type > TypeFIFO:
		return fmt.Errorf("unknown %s", entry.Type)
	case entry.Mode > 0o7777:
		return fmt.Errorf("mode %#o has bits outside 07777", entry.Mode)
	case entry.UID == math.MaxUint32 || entry.GID == math.MaxUint32:
		return fmt.Errorf("owner %d:%d contains the ID that chown reserves", entry.UID, entry.GID)
	case seconds < -maxUnixSeconds || seconds > maxUnixSeconds:
		return fmt.Errorf("mtime of %d seconds is out of range", seconds)
	case entry.Size < 0 || entry.Size > object.MaxSize:
		return fmt.Errorf("size %d is outside the range of 0 to %d bytes", entry.Size, int64(object.MaxSize))
	case entry.HasObject() == entry.Digest.IsZero(), entry.HasObject() && entry.Type != TypeRegular:
		return fmt.Errorf("a %s cannot have size %d and digest %s", entry.Type, entry.Size, entry.Digest)
	case entry.Type == TypeSymlink && !isCString(entry.LinkTarget, MaxPathLength), entry.Type != TypeSymlink && entry.LinkTarget != "":
		return fmt.Errorf("a %s cannot have link target %q", entry.Type, entry.LinkTarget)
	case !entry.isDevice() && (entry.DeviceMajor != 0 || entry.DeviceMinor != 0):
		return fmt.Errorf("a %s cannot have device numbers %d:%d", entry.Type, entry.DeviceMajor, entry.DeviceMinor)
	case entry.Type == TypeDirectory && entry.HardlinkGroup != "":
		return fmt.Errorf("a directory cannot have hardlink group %q", entry.HardlinkGroup)
	}
	return nil
}

func compareXattrs(left, right Xattr) int { return strings.Compare(left.Name, right.Name) }

func validateXattrs(xattrs []Xattr) error {
	for index, xattr := range xattrs {
		switch {
		case !isCString(xattr.Name, maxNameLength):
			return fmt.Errorf("xattr name %q must have 1 to %d bytes and contain no NUL", xattr.Name, maxNameLength)
		case len(xattr.Value) > maxXattrValueSize:
			return fmt.Errorf("xattr %q: size %d exceeds the limit of %d bytes", xattr.Name, len(xattr.Value), maxXattrValueSize)
		case index > 0 && compareXattrs(xattrs[index-1], xattr) >= 0:
			return fmt.Errorf("duplicate or unsorted xattr %q", xattr.Name)
		}
	}
	if size := measureXattrs(xattrs); size > maxXattrsSize || len(xattrs) > maxXattrCount {
		return fmt.Errorf("%d xattrs of %d bytes exceed the limit of %d xattrs or %d bytes", len(xattrs), size, maxXattrCount, maxXattrsSize)
	}
	return nil
}

func (m *Manifest) validateHardlink(entry *Entry) error {
	if !entry.IsHardlink() {
		return nil
	}
	first := m.FindEntry(entry.HardlinkGroup)
	if first == nil || first.HardlinkGroup != first.Path || ComparePaths(first.Path, entry.Path) > 0 {
		return fmt.Errorf("hardlink group %q is not the path of the group's first entry", entry.HardlinkGroup)
	}
	if !entry.hasEqualAttributes(first) || entry.Object() != first.Object() || !entry.ModTime.Equal(first.ModTime) {
		return fmt.Errorf("content or metadata differs from that of hardlink %q", first.Path)
	}
	return nil
}

// validateGroupSizes rejects hardlink groups of one entry, which would give one tree two encodings.
func (m *Manifest) validateGroupSizes() error {
	entryCounts := map[string]int{}
	for index := range m.Entries {
		if group := m.Entries[index].HardlinkGroup; group != "" {
			entryCounts[group]++
		}
	}
	for group, entryCount := range entryCounts {
		if entryCount == 1 {
			return fmt.Errorf("%w: hardlink group %q has only one entry", ErrInvalid, group)
		}
	}
	return nil
}

// measureXattrs returns the bytes that xattrs occupies in memory.
func measureXattrs(xattrs []Xattr) int {
	const headerSize = 32
	size := 0
	for _, xattr := range xattrs {
		size += headerSize + len(xattr.Name) + len(xattr.Value)
	}
	return size
}

// sizeBudget is the running total of the variable-length fields of a manifest's entries. Decoders update
// it for each entry, because prefix coding lets a small input describe a large manifest. It is safe for concurrent use.
type sizeBudget struct{ total atomic.Int64 }

func measureVariableSize(entry *Entry) int {
	return len(entry.Path) + len(entry.LinkTarget) + len(entry.HardlinkGroup) + measureXattrs(entry.Xattrs)
}

func (b *sizeBudget) addEntry(entry *Entry) error {
	if b.total.Add(int64(measureVariableSize(entry))) > maxVariableSize {
		return fmt.Errorf("paths, link targets and xattrs exceed the limit of %d bytes", maxVariableSize)
	}
	return nil
}
