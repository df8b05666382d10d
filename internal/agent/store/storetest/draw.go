package storetest

import (
	"path"
	"time"

	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// DrawImage returns a small image. It uses few names and attributes, so two results have paths that are equal, that
// differ in one attribute or in their type, and that belong to different hardlink groups.
func DrawImage(t *rapid.T) *Image {
	image := NewImage()
	image.drawChildren(t, manifest.RootPath, 3)
	return image
}

func (i *Image) drawChildren(t *rapid.T, directory string, depth int) {
	for _, name := range []string{"a", "b", store.ObjectDirectoryName} {
		entry := manifest.Entry{Path: path.Join(directory, name), Mode: 0o755}
		switch rapid.IntRange(0, 5).Draw(t, "variation") {
		case 3:
			entry.Mode, entry.UID = 0o2750, 7
		case 4:
			entry.ModTime = time.Unix(1_600_000_000, 5)
		case 5:
			entry.Xattrs = []manifest.Xattr{{Name: "user.name", Value: "value"}}
		}

		switch kind := rapid.SampledFrom([]string{"directory", "hardlink", "directory", "file", "absent", "symlink"}).Draw(t, "kind"); kind {
		case "directory":
			entry.Type = manifest.TypeDirectory
			if i.AddEntry(entry); depth > 1 {
				i.drawChildren(t, entry.Path, depth-1)
			}
		case "file":
			i.AddFile(entry, rapid.SampledFrom([]string{"one", "two", ""}).Draw(t, "content"))
		case "hardlink":
			i.AddFile(manifest.Entry{Path: entry.Path, Mode: 0o644, HardlinkGroup: rapid.SampledFrom([]string{"x", "y"}).Draw(t, "group")}, kind)
		case "symlink":
			i.AddEntry(manifest.Entry{Path: entry.Path, Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: "../a"})
		}
	}
}
