package manifesttest

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// newNameGenerator includes bytes that sort on both sides of '/' and of RootPath, and invalid UTF-8.
// Parallel tests must not share a generator, because it caches its label without a lock.
func newNameGenerator() *rapid.Generator[string] {
	return rapid.SampledFrom([]string{"a", "b", "a.b", "a-b", "a0", "!", "...", "\xff\xfe", "x\ny", "lib.so.1", "lib.so.12"})
}

// DrawManifest returns the result of random edits of base, which may be nil. It uses every entry type and
// field, and adds new file contents to store.
func DrawManifest(t *rapid.T, store *object.MemoryStore, base *manifest.Manifest) *manifest.Manifest {
	if base == nil {
		base = NewManifest(t)
	}
	entries := slices.Clone(base.Entries)
	for editIndex := range rapid.IntRange(0, 60).Draw(t, "editCount") {
		entries = drawEdit(t, store, entries, fmt.Sprintf("/inode-%d", editIndex))
	}
	config := slices.Concat(base.Config, rapid.SliceOfN(rapid.Byte(), 0, 60).Draw(t, "configSuffix"))
	m, err := manifest.New(config, entries)
	require.NoError(t, err)
	return m
}

func drawEdit(t *rapid.T, store *object.MemoryStore, entries []manifest.Entry, unusedLabel string) []manifest.Entry {
	selected := &entries[rapid.IntRange(0, len(entries)-1).Draw(t, "entryIndex")]
	oldPath := selected.Path
	parent := rapid.SampledFrom(entries).Draw(t, "parent")
	if parent.Type != manifest.TypeDirectory {
		parent.Path = path.Dir(parent.Path)
	}
	newPath := path.Join(parent.Path, newNameGenerator().Draw(t, "name"))
	isUsed := slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.Path == newPath })
	switch operation := rapid.SampledFrom([]string{"add", "link", "move", "add", "replace", "remove"}).Draw(t, "operation"); {
	case operation == "remove" && oldPath != manifest.RootPath:
		return slices.DeleteFunc(entries, func(entry manifest.Entry) bool { return strings.HasPrefix(entry.Path+"/", oldPath+"/") })
	case operation == "replace" || isUsed:
		*selected = drawEntry(t, store, oldPath, selected.Type)
	case operation == "move" && oldPath != manifest.RootPath && !strings.HasPrefix(newPath, oldPath+"/"):
		for index := range entries {
			MoveEntry(&entries[index], oldPath, newPath)
		}
	case operation == "link" && selected.Type != manifest.TypeDirectory:
		if selected.HardlinkGroup == "" {
			selected.HardlinkGroup = unusedLabel
		}
		link := *selected
		link.Path = newPath
		return append(entries, link)
	default:
		entryType := rapid.Uint8Range(uint8(manifest.TypeRegular), uint8(manifest.TypeFIFO)).Draw(t, "type")
		return append(entries, drawEntry(t, store, newPath, manifest.Type(entryType)))
	}
	return entries
}

func drawEntry(t *rapid.T, store *object.MemoryStore, path string, entryType manifest.Type) manifest.Entry {
	numbers := rapid.SampledFrom([]uint32{0, 1000, 1<<32 - 2})
	seconds := rapid.SampledFrom([]int64{0, 1, 2, -1, 1_700_000_000, 1 << 56, -1 << 56}).Draw(t, "seconds")
	entry := manifest.Entry{
		Path: path, Type: entryType, UID: numbers.Draw(t, "uid"), GID: numbers.Draw(t, "gid"),
		Mode:    rapid.SampledFrom([]uint32{0o644, 0, 0o7777}).Draw(t, "mode"),
		ModTime: time.Unix(seconds, rapid.SampledFrom([]int64{0, 1, 999_999_999}).Draw(t, "nanoseconds")),
	}
	for _, name := range rapid.SliceOfNDistinct(newNameGenerator(), 0, 2, rapid.ID).Draw(t, "xattrNames") {
		entry.Xattrs = append(entry.Xattrs, manifest.Xattr{Name: name, Value: rapid.SampledFrom([]string{"", "\x00\xff"}).Draw(t, "value")})
	}
	switch entryType {
	case manifest.TypeRegular:
		content := store.Add([]byte(strings.Repeat(newNameGenerator().Draw(t, "content"), rapid.IntRange(0, 50).Draw(t, "repeatCount"))))
		entry.Digest, entry.Size = content.Digest, content.Size
	case manifest.TypeSymlink:
		entry.LinkTarget = "../" + newNameGenerator().Draw(t, "linkTarget")
	case manifest.TypeCharDevice, manifest.TypeBlockDevice:
		entry.DeviceMajor, entry.DeviceMinor = numbers.Draw(t, "major"), numbers.Draw(t, "minor")
	}
	return entry
}
