package layerdiff

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Difference is a path at which a stack of layers does not show the expected entry.
type Difference struct {
	Path string
	// Attributes names what differs: "mode", "owner", "hardlink" or an xattr. It is empty if the entry is absent or unexpected, or has
	// another type or content.
	Attributes []string
	// LayerIndex is that of the StoredEntry, or 0 for an absent one.
	LayerIndex int
}

// CompareEntries returns the differences between expected, which includes the root, and a result of ReadStack. It ignores
// mtimes, and the digests unless hasDigests is set.
func CompareEntries(expected []manifest.Entry, actual []StoredEntry, hasDigests bool) (differences []Difference) {
	firstLinks := map[string]string{}
	for _, entry := range expected[1:] {
		if group := entry.HardlinkGroup; group != "" { // ReadStack names a group by its first path.
			firstLinks[group] = cmp.Or(firstLinks[group], entry.Path)
			entry.HardlinkGroup = firstLinks[group]
		}
		for ; len(actual) > 0 && manifest.ComparePaths(actual[0].Path, entry.Path) < 0; actual = actual[1:] {
			differences = append(differences, Difference{Path: actual[0].Path, LayerIndex: actual[0].LayerIndex})
		}
		if len(actual) == 0 || actual[0].Path != entry.Path {
			differences = append(differences, Difference{Path: entry.Path})
			continue
		}

		stored := actual[0]
		if actual = actual[1:]; !hasDigests {
			stored.Digest = entry.Digest
		}
		if !hasEqualContent(&entry, &stored.Entry) {
			differences = append(differences, Difference{Path: entry.Path, LayerIndex: stored.LayerIndex})
		} else if attributes := compareAttributes(&entry, &stored.Entry); len(attributes) > 0 {
			differences = append(differences, Difference{entry.Path, attributes, stored.LayerIndex})
		}
	}
	for _, stored := range actual {
		differences = append(differences, Difference{Path: stored.Path, LayerIndex: stored.LayerIndex})
	}
	return differences
}

func hasEqualContent(left, right *manifest.Entry) bool {
	return left.Type == right.Type && left.Object() == right.Object() && left.LinkTarget == right.LinkTarget &&
		left.DeviceMajor == right.DeviceMajor && left.DeviceMinor == right.DeviceMinor
}

// ComputeContentDigest hashes the paths of entries, which omit the root, and the fields that hasEqualContent compares.
func ComputeContentDigest(entries []manifest.Entry) object.Digest {
	hasher := object.NewHasher()
	for index := range entries {
		entry := &entries[index]
		content := entry.Object()
		_, _ = fmt.Fprintf(hasher, "%q %d %s %d %q %d %d\n", entry.Path, entry.Type, content.Digest, content.Size, entry.LinkTarget, entry.DeviceMajor, entry.DeviceMinor) // A hash accepts every write.
	}
	return hasher.Info().Digest
}

func compareAttributes(expected, actual *manifest.Entry) (names []string) {
	if expected.Mode != actual.Mode && expected.Type != manifest.TypeSymlink {
		names = append(names, "mode")
	}
	if expected.UID != actual.UID || expected.GID != actual.GID {
		names = append(names, "owner")
	}
	if cmp.Or(expected.HardlinkGroup, expected.Path) != cmp.Or(actual.HardlinkGroup, actual.Path) {
		names = append(names, "hardlink")
	}
	for _, xattr := range slices.Concat(expected.Xattrs, actual.Xattrs) {
		isEqual := slices.Contains(expected.Xattrs, xattr) && slices.Contains(actual.Xattrs, xattr)
		if !isEqual && !slices.Contains(names, xattr.Name) {
			names = append(names, xattr.Name)
		}
	}
	return names
}

// FindHiddenDifferences returns the paths at which base, a result of ReadStack for one layer, differs from x in any field.
// It omits the entries that stack shows from that layer, because CompareEntries covers them. A later layer that replaces
// the upper ones would expose the others.
func (x Index) FindHiddenDifferences(base, stack []StoredEntry) (paths []string) {
	isShown, entries := map[string]bool{manifest.RootPath: true}, make([]manifest.Entry, len(base))
	for index := range stack {
		if stack[index].LayerIndex == 0 {
			isShown[stack[index].Path] = true
		}
	}
	for index := range base {
		entries[index] = base[index].Entry
		slices.SortFunc(entries[index].Xattrs, func(left, right manifest.Xattr) int { return cmp.Compare(left.Name, right.Name) })
	}

	actual := NewIndex(entries)
	for _, pair := range [][2]Index{{x, actual}, {actual, x}} {
		for _, current := range pair[0] {
			if isShown[current.path] {
				continue
			}
			if position, found := pair[1].search(current.path); !found || pair[1][position] != current {
				paths = append(paths, current.path)
			}
		}
	}
	return paths
}

func (x Index) search(entryPath string) (position int, found bool) {
	return slices.BinarySearchFunc(x, entryPath, func(current record, entryPath string) int { return manifest.ComparePaths(current.path, entryPath) })
}

// InvalidatePaths returns lower with the changes that make ComputeLayer repeat the entry of t at each of paths, with its
// other hardlinks, or hide that path if t lacks it. It modifies lower. paths is sorted bytewise.
func (t Tree) InvalidatePaths(lower Index, paths [][]byte) Index {
	invalidate := func(entryPath string) (found bool) {
		position, found := lower.search(entryPath)
		if found {
			clear(lower[position].signature[:])
		}
		return found
	}

	var unexpected Index
	isInvalidGroup, isUnexpected := map[string]bool{}, map[string]bool{}
	for _, pathBytes := range paths {
		entryPath := string(pathBytes)
		if position, found := t.Index.search(entryPath); found && t.Entries[position].HardlinkGroup != "" {
			isInvalidGroup[t.Entries[position].HardlinkGroup] = true
		}
		if invalidate(entryPath) {
			continue
		}
		// paths is sorted, so an unexpected directory precedes its entries. A directory of t would be merged with it.
		if parent, found := lower.search(path.Dir(entryPath)); (found && lower[parent].isDirectory) || isUnexpected[path.Dir(entryPath)] {
			unexpected, isUnexpected[entryPath] = append(unexpected, record{path: entryPath}), true
		}
	}
	for position := range t.Entries {
		if isInvalidGroup[t.Entries[position].HardlinkGroup] {
			invalidate(t.Entries[position].Path)
		}
	}
	if len(unexpected) > 0 {
		lower = append(lower, unexpected...)
		slices.SortFunc(lower, func(left, right record) int { return manifest.ComparePaths(left.path, right.path) })
	}
	return lower
}
