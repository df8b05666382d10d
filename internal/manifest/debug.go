package manifest

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// DebugPlatform is the platform of a version's debug files, which no robot selects. Its manifest is one directory, in
// which each file is named after its GNU build ID. It sorts after the platforms of images.
const DebugPlatform = "unknown/debuginfo"

// DebugFiles has the content of debug files by build ID, in lowercase hexadecimal.
type DebugFiles map[string]object.Info

// AddFile keeps the smaller digest of two files with one build ID, so that the order of the calls has no effect.
func (d DebugFiles) AddFile(buildID string, content object.Info) {
	if existing, found := d[buildID]; !found || content.Digest.Compare(existing.Digest) < 0 {
		d[buildID] = content
	}
}

// AddManifest adds the files of a manifest of DebugPlatform.
func (d DebugFiles) AddManifest(m *Manifest) {
	for index := range m.Entries {
		if entry := &m.Entries[index]; entry.HasObject() {
			d.AddFile(entry.Path, entry.Object())
		}
	}
}

// BuildManifest returns the manifest for DebugPlatform.
func (d DebugFiles) BuildManifest() (*Manifest, error) {
	epoch := time.Unix(0, 0)
	entries := []Entry{{Path: RootPath, Type: TypeDirectory, Mode: 0o755, ModTime: epoch}}
	for buildID, content := range d {
		entries = append(entries, Entry{Path: buildID, Type: TypeRegular, Mode: 0o644, ModTime: epoch, Size: content.Size, Digest: content.Digest})
	}
	return New([]byte("{}"), entries)
}

// ListImages returns the platforms of v other than DebugPlatform.
func (v *Version) ListImages() []PlatformManifest {
	return slices.DeleteFunc(slices.Clone(v.Platforms), PlatformManifest.isDebug)
}

// FindDebugManifest returns the root digest of the manifest of DebugPlatform, or zero.
func (v *Version) FindDebugManifest() object.Digest {
	if index := slices.IndexFunc(v.Platforms, PlatformManifest.isDebug); index >= 0 {
		return v.Platforms[index].Manifest
	}
	return object.Digest{}
}

func (p PlatformManifest) isDebug() bool { return p.Platform == DebugPlatform }
