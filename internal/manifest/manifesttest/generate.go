// Package manifesttest generates manifests for tests and benchmarks.
package manifesttest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// NewDirectory returns the entry of a directory.
func NewDirectory(path string) manifest.Entry {
	return manifest.Entry{Path: path, Type: manifest.TypeDirectory, Mode: 0o755}
}

// NewFile returns the entry of a regular file.
func NewFile(path string, content object.Info) manifest.Entry {
	return manifest.Entry{Path: path, Type: manifest.TypeRegular, Mode: 0o644, Size: content.Size, Digest: content.Digest}
}

// NewManifest returns the manifest of a root directory and entries.
func NewManifest(t require.TestingT, entries ...manifest.Entry) *manifest.Manifest {
	m, err := manifest.New(nil, append([]manifest.Entry{NewDirectory(manifest.RootPath)}, entries...))
	require.NoError(t, err)
	return m
}

// EditEntries returns a copy of base with editEntry applied to each entry, and with the added entries.
func EditEntries(t require.TestingT, base *manifest.Manifest, editEntry func(index int, entry *manifest.Entry), added ...manifest.Entry) *manifest.Manifest {
	entries := slices.Clone(base.Entries)
	for index := range entries {
		editEntry(index, &entries[index])
	}
	m, err := manifest.New(base.Config, append(entries, added...))
	require.NoError(t, err)
	return m
}

// MoveEntry updates entry for a rename of oldPath, which may be one of its ancestors, to newPath.
func MoveEntry(entry *manifest.Entry, oldPath, newPath string) {
	if strings.HasPrefix(entry.Path+"/", oldPath+"/") {
		entry.Path = newPath + entry.Path[len(oldPath):]
	}
}

// GenerateImage returns a deterministic manifest of fileCount files, whose contents do not exist, at paths
// "opt/packages/package-N/module-N/NAME.py". It has random mtimes, and a hardlink in every package.
func GenerateImage(t require.TestingT, fileCount int) *manifest.Manifest {
	const moduleFileCount, packageFileCount = 10, 200
	random := rand.New(rand.NewPCG(1, 2))
	entries := []manifest.Entry{NewDirectory("opt"), NewDirectory("opt/packages")}
	for index := range fileCount {
		packagePath := fmt.Sprintf("opt/packages/package-%d", index/packageFileCount)
		modulePath := fmt.Sprintf("%s/module-%d", packagePath, index/moduleFileCount)
		path := fmt.Sprintf("%s/source_%x.py", modulePath, random.Uint64())
		file := NewFile(path, object.Info{Digest: object.ComputeDigest([]byte(path)), Size: 1 + random.Int64N(128<<10)})
		file.ModTime = time.Unix(1_700_000_000+random.Int64N(1e6), random.Int64N(1e9))
		if index%moduleFileCount == 0 {
			entries = append(entries, NewDirectory(modulePath))
		}
		if index%packageFileCount == 0 {
			file.HardlinkGroup = path
			link := file
			link.Path = packagePath + "/version.py"
			entries = append(entries, NewDirectory(packagePath), link)
		}
		entries = append(entries, file)
	}
	m := NewManifest(t, entries...)
	for layerIndex := range 40 {
		m.Config = fmt.Appendf(m.Config, "%q,", object.ComputeDigest([]byte{byte(layerIndex)}))
	}
	return m
}
