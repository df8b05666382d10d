// Package manifest defines the flattened file list of an image, its canonical encoding as a Merkle tree
// of pages, multi-platform versions, and diffs between manifests. See docs/formats.md.
package manifest

import (
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// ErrInvalid reports a manifest, page, version or diff that violates its format.
var ErrInvalid = errors.New("invalid manifest")

// Manifest is the file list and OCI config of one image. No function modifies a Manifest, so goroutines
// may share one.
type Manifest struct {
	// Config is the OCI image config, byte for byte.
	Config []byte
	// Entries is sorted by ComparePaths: the root is first, and each directory precedes its contents.
	Entries []Entry
}

// New returns a validated manifest and takes ownership of entries, which it converts to canonical form:
// entries and xattrs may be in any order, an empty file may have any Digest, and HardlinkGroup may be any
// label that the paths of one inode share, such as an inode number.
func New(config []byte, entries []Entry) (*Manifest, error) {
	slices.SortFunc(entries, func(left, right Entry) int { return ComparePaths(left.Path, right.Path) })
	for index := range entries {
		entry := &entries[index]
		entry.ModTime = entry.ModTime.UTC()
		if entry.Size == 0 {
			entry.Digest = object.Digest{}
		}
		if len(entry.Xattrs) == 0 || !slices.IsSortedFunc(entry.Xattrs, compareXattrs) {
			entry.Xattrs = slices.SortedFunc(slices.Values(entry.Xattrs), compareXattrs)
		}
	}
	relabelHardlinkGroups(entries)
	manifest := &Manifest{Config: append([]byte(nil), config...), Entries: entries}
	if err := manifest.Validate(); err != nil {
		return nil, err
	}
	return manifest, nil
}

// relabelHardlinkGroups names each group after its first path and removes the groups of one entry.
func relabelHardlinkGroups(entries []Entry) {
	firstEntries := map[string]*Entry{}
	for index := range entries {
		entry := &entries[index]
		if entry.HardlinkGroup == "" {
			continue
		}
		if first, found := firstEntries[entry.HardlinkGroup]; found {
			first.HardlinkGroup, entry.HardlinkGroup = first.Path, first.Path
		} else {
			firstEntries[entry.HardlinkGroup] = entry
			entry.HardlinkGroup = ""
		}
	}
}

// FindEntry returns the entry with the given Path, or nil. It does not follow symlinks.
func (m *Manifest) FindEntry(path string) *Entry {
	if index, found := searchEntries(m.Entries, path); found {
		return &m.Entries[index]
	}
	return nil
}

func searchEntries(entries []Entry, path string) (int, bool) {
	return slices.BinarySearchFunc(entries, path, func(entry Entry, path string) int { return ComparePaths(entry.Path, path) })
}

// Objects returns the distinct contents of m's non-empty regular files, in order of first use.
func (m *Manifest) Objects() []object.Info {
	objects := make([]object.Info, 0, len(m.Entries))
	seen := make(map[object.Info]struct{}, len(m.Entries))
	for index := range m.Entries {
		entry := &m.Entries[index]
		if _, found := seen[entry.Object()]; entry.HasObject() && !found {
			seen[entry.Object()] = struct{}{}
			objects = append(objects, entry.Object())
		}
	}
	return objects
}

// TotalSize returns the sum of the sizes of m's regular files. It counts each inode once.
func (m *Manifest) TotalSize() int64 {
	var total int64
	for index := range m.Entries {
		if entry := &m.Entries[index]; !entry.IsHardlink() {
			total += entry.Size
		}
	}
	return total
}
