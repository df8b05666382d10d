package layerdiff

import (
	"cmp"
	"path"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// NewWhiteout returns the entry that hides path in lower layers: a character device with the number 0:0.
func NewWhiteout(path string) manifest.Entry {
	return manifest.Entry{Path: path, Type: manifest.TypeCharDevice}
}

// IsWhiteout reports whether overlayfs takes entry for a whiteout.
func IsWhiteout(entry manifest.Entry) bool {
	return entry.Type == manifest.TypeCharDevice && entry.DeviceMajor == 0 && entry.DeviceMinor == 0
}

// Tree is the file list that a stack of layers shall show.
type Tree struct {
	Entries []manifest.Entry
	Index   Index
}

// NewTree returns the tree of image. It omits 0:0 character devices, which no overlay can show.
func NewTree(image *manifest.Manifest) Tree {
	entries := image.Entries
	if slices.ContainsFunc(entries, IsWhiteout) {
		entries = slices.DeleteFunc(slices.Clone(entries), IsWhiteout)
	}
	return Tree{Entries: entries, Index: NewIndex(entries)}
}

// IndexHardlinks returns the records of the entries that share an inode.
func (t Tree) IndexHardlinks() (hardlinks Index) {
	for position := range t.Entries {
		if t.Entries[position].HardlinkGroup != "" {
			hardlinks = append(hardlinks, t.Index[position])
		}
	}
	return hardlinks
}

// ComputeLayer returns, in manifest order, the entries of the layer that shows t above lower: the changed entries,
// whiteouts, and the root and all other ancestors of both, because an omitted directory would lose its attributes.
func (t Tree) ComputeLayer(lower Index) []manifest.Entry {
	builder := layerBuilder{entries: []manifest.Entry{t.Entries[0]}}
	lower = lower[min(1, len(lower)):]
	for position := 1; position < len(t.Index); position++ {
		upper := &t.Index[position]
		for len(lower) > 0 && manifest.ComparePaths(lower[0].path, upper.path) < 0 {
			builder.addEntry(NewWhiteout(lower[0].path))
			lower = skipSubtree(lower)
		}

		isPresent := len(lower) > 0 && lower[0].path == upper.path
		if !isPresent || lower[0].signature != upper.signature {
			builder.addEntry(t.Entries[position])
		} else if upper.isDirectory {
			builder.deferDirectory(&t.Entries[position])
		}

		if isPresent && upper.isDirectory {
			lower = lower[1:]
		} else if isPresent {
			lower = skipSubtree(lower) // A file hides a directory's content without whiteouts.
		}
	}

	for ; len(lower) > 0; lower = skipSubtree(lower) {
		builder.addEntry(NewWhiteout(lower[0].path))
	}
	return builder.entries
}

// SelectLayer returns the layer that repeats the selected entries of a manifest, with their other hardlinks and their
// ancestors. It returns nil unless an entry below the root is selected. isSelected must not depend on the path.
func SelectLayer(entries []manifest.Entry, isSelected func(*manifest.Entry) bool) []manifest.Entry {
	builder := layerBuilder{entries: []manifest.Entry{entries[0]}}
	for position := 1; position < len(entries); position++ {
		if entry := &entries[position]; isSelected(entry) {
			builder.addEntry(*entry)
		} else if entry.Type == manifest.TypeDirectory {
			builder.deferDirectory(entry)
		}
	}
	if len(builder.entries) == 1 {
		return nil
	}
	return builder.entries
}

// InvalidateSubtrees modifies lower so that ComputeLayer repeats every entry below directories, with its other hardlinks.
// It omits files with their own access ACL, which has replaced any inherited one.
func (t Tree) InvalidateSubtrees(lower Index, directories [][]byte) {
	if len(directories) == 0 {
		return
	}
	isListed, isInvalid := map[string]bool{}, map[string]bool{}
	for _, directory := range directories {
		isListed[string(directory)] = true
	}
	groupsByPath := map[string]string{}
	for _, entry := range t.Entries {
		if entry.Type != manifest.TypeDirectory && slices.ContainsFunc(entry.Xattrs, isAccessACL) {
			continue
		}
		group := cmp.Or(entry.HardlinkGroup, entry.Path)
		groupsByPath[entry.Path] = group
		if parent := path.Dir(entry.Path); isListed[parent] || isInvalid[parent] {
			isInvalid[group] = true
		}
	}

	for position := range lower {
		if isInvalid[groupsByPath[lower[position].path]] {
			clear(lower[position].signature[:])
		}
	}
}

func isAccessACL(xattr manifest.Xattr) bool { return xattr.Name == "system.posix_acl_access" }

// skipSubtree returns index without its first record and that record's descendants.
func skipSubtree(index Index) Index {
	count := 1
	for count < len(index) && manifest.IsBelow(index[count].path, index[0].path) {
		count++
	}
	return index[count:]
}

type layerBuilder struct {
	entries []manifest.Entry
	// deferred holds nested, unchanged directories. They are added only if one of their descendants is.
	deferred []*manifest.Entry
}

func (b *layerBuilder) deferDirectory(directory *manifest.Entry) {
	b.keepAncestors(directory.Path)
	b.deferred = append(b.deferred, directory)
}

func (b *layerBuilder) addEntry(entry manifest.Entry) {
	b.keepAncestors(entry.Path)
	for _, directory := range b.deferred {
		b.entries = append(b.entries, *directory)
	}
	b.entries, b.deferred = append(b.entries, entry), b.deferred[:0]
}

func (b *layerBuilder) keepAncestors(path string) {
	for len(b.deferred) > 0 && !manifest.IsBelow(path, b.deferred[len(b.deferred)-1].Path) {
		b.deferred = b.deferred[:len(b.deferred)-1]
	}
}
