package manifest_test

import (
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestNewRejectsInvalidEntries(t *testing.T) {
	t.Parallel()
	content := object.ComputeInfo([]byte("content"))
	newFile := func(path string) manifest.Entry { return manifesttest.NewFile(path, content) }
	linked := newFile("file")
	linked.HardlinkGroup = "inode"
	valid := []manifest.Entry{
		manifesttest.NewDirectory("."), manifesttest.NewDirectory("etc"), linked,
		{Path: "symlink", Type: manifest.TypeSymlink, LinkTarget: "/etc"},
	}
	const fifo = manifest.TypeFIFO
	for expectedMessage, entries := range map[string][]manifest.Entry{
		"path component": {
			newFile(""), newFile(".."), newFile("etc/.."), newFile("etc/."), newFile("./x"), newFile("etc/"),
			newFile("a\x00b"), newFile(strings.Repeat("n", 256)),
		},
		"not a directory entry": {
			newFile("/x"), newFile("../x"), newFile("etc//x"), newFile("etc/../x"), newFile("symlink/x"),
			newFile("file/x"), newFile("absent/x"),
		},
		"path length":       {newFile(strings.Repeat("a/", 2048) + "x")},
		"duplicate":         {newFile("etc"), manifesttest.NewDirectory("."), {Path: "x", Type: fifo, Xattrs: []manifest.Xattr{{Name: "a"}, {Name: "a"}}}},
		"unknown type":      {{Path: "x"}},
		"mode":              {{Path: "x", Type: fifo, Mode: 0o100644}},
		"owner":             {{Path: "x", Type: fifo, UID: 1<<32 - 1}},
		"mtime":             {{Path: "x", Type: fifo, ModTime: time.Unix(1<<57, 0)}},
		"cannot have size":  {{Path: "x", Type: manifest.TypeRegular, Size: 1}, {Path: "x", Type: fifo, Size: 1, Digest: content.Digest}},
		"link target":       {{Path: "x", Type: manifest.TypeSymlink}, {Path: "x", Type: fifo, LinkTarget: "y"}},
		"device numbers":    {{Path: "x", Type: fifo, DeviceMinor: 1}},
		"metadata differs":  {{Path: "x", Type: manifest.TypeRegular, HardlinkGroup: "inode"}},
		"have hardlink":     {{Path: "x", Type: manifest.TypeDirectory, HardlinkGroup: "inode"}},
		"exceeds the limit": {{Path: "x", Type: fifo, Xattrs: []manifest.Xattr{{Name: "a", Value: strings.Repeat("v", 65537)}}}},
	} {
		for _, entry := range entries {
			_, err := manifest.New(nil, append(slices.Clone(valid), entry))
			require.ErrorIs(t, err, manifest.ErrInvalid, "path %q", entry.Path)
			require.ErrorContains(t, err, expectedMessage)
		}
	}
	_, err := manifest.New(nil, valid[1:])
	require.ErrorContains(t, err, "first entry")
}

func TestNewNamesHardlinkGroupsAfterFirstPath(t *testing.T) {
	t.Parallel()
	content := object.ComputeInfo([]byte("content"))
	newLink := func(path, label string) manifest.Entry {
		entry := manifesttest.NewFile(path, content)
		entry.HardlinkGroup = label
		return entry
	}
	m := manifesttest.NewManifest(t, newLink("c", "7"), newLink("b", "8"), newLink("a", "7"))
	require.Equal(t, []manifest.Entry{newLink("a", "a"), newLink("b", ""), newLink("c", "a")}, m.Entries[1:])
	require.Equal(t, []object.Info{content}, m.Objects())
	require.Equal(t, 2*content.Size, m.TotalSize())

	m.FindEntry("b").HardlinkGroup = "b"
	require.ErrorContains(t, m.Validate(), "only one entry")
	m.FindEntry("b").HardlinkGroup = "../outside"
	require.ErrorContains(t, m.Validate(), "not the path of the group's first entry")
}

func TestValidateAcceptsExactlyCleanPathsBelowDirectories(t *testing.T) {
	t.Parallel()
	components := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a!", "b", "", ".", ".."}), 1, 3)
	rapid.Check(t, func(t *rapid.T) {
		entries := []manifest.Entry{manifesttest.NewDirectory(".")}
		types := map[string]manifest.Type{".": manifest.TypeDirectory}
		for range 100 {
			entry := manifesttest.NewDirectory(strings.Join(components.Draw(t, "components"), "/"))
			if rapid.Bool().Draw(t, "isSymlink") {
				entry.Type, entry.LinkTarget = manifest.TypeSymlink, ".."
			}
			expected := fs.ValidPath(entry.Path) && types[entry.Path] == 0 && types[path.Dir(entry.Path)] == manifest.TypeDirectory
			_, err := manifest.New(nil, append(slices.Clone(entries), entry))
			require.Equal(t, expected, err == nil, "path %q: %v", entry.Path, err)
			if expected {
				entries, types[entry.Path] = append(entries, entry), entry.Type
			}
		}
	})
}
