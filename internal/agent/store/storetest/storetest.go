// Package storetest builds images and adds them to a store, for tests that need no registry.
package storetest

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Image is an image under construction.
type Image struct {
	// Config is the OCI image config.
	Config string
	// Contents holds the content of every regular file.
	Contents map[object.Digest]string

	entries     []manifest.Entry
	isDirectory map[string]bool
}

// NewImage returns an image with one file for each name, whose content is that name.
func NewImage(names ...string) *Image {
	image := &Image{Config: "{}", Contents: map[object.Digest]string{}, isDirectory: map[string]bool{}}
	for _, name := range names {
		image.AddFile(manifest.Entry{Path: name, Mode: 0o644}, name)
	}
	return image
}

// AddEntry adds entry and its missing parent directories. A zero ModTime becomes a fixed time.
func (i *Image) AddEntry(entry manifest.Entry) {
	if parent := path.Dir(entry.Path); entry.Path != manifest.RootPath && !i.isDirectory[parent] {
		i.AddEntry(manifest.Entry{Path: parent, Type: manifest.TypeDirectory, Mode: 0o755})
	}
	if entry.ModTime.IsZero() {
		entry.ModTime = time.Unix(1_700_000_000, 0)
	}
	i.isDirectory[entry.Path] = entry.Type == manifest.TypeDirectory
	i.entries = append(i.entries, entry)
}

// AddFile adds entry as a regular file with the given content.
func (i *Image) AddFile(entry manifest.Entry, content string) {
	info := object.ComputeInfo([]byte(content))
	entry.Type, entry.Digest, entry.Size = manifest.TypeRegular, info.Digest, info.Size
	i.Contents[info.Digest] = content
	i.AddEntry(entry)
}

// AddSourceFiles adds fileCount small, distinct files, ten to a directory, numbered from firstIndex.
func (i *Image) AddSourceFiles(firstIndex, fileCount int) {
	for index := firstIndex; index < firstIndex+fileCount; index++ {
		name := fmt.Sprintf("usr/lib/package-%d/module-%d/source-file-%d.py", index/1000, index/10, index)
		i.AddFile(manifest.Entry{Path: name, Mode: 0o644}, name)
	}
}

// BuildManifest returns the manifest of i.
func (i *Image) BuildManifest(t testing.TB) *manifest.Manifest {
	t.Helper()
	built, err := manifest.New([]byte(i.Config), slices.Clone(i.entries))
	require.NoError(t, err)
	return built
}

// PutObjects puts the pages and version of i, and the files that the store lacks, into batch.
func (i *Image) PutObjects(t testing.TB, batch *store.Batch, reference string, sequence uint64) store.Image {
	t.Helper()
	built := i.BuildManifest(t)
	missing, err := batch.Reserve(t.Context(), object.ListDigests(built.Objects()))
	require.NoError(t, err)
	for _, digest := range missing {
		_, err := batch.PutObject(t.Context(), strings.NewReader(i.Contents[digest]))
		require.NoError(t, err)
	}
	root, err := manifest.Store(t.Context(), batch, built)
	require.NoError(t, err)
	version, err := manifest.StoreVersion(t.Context(), batch, &manifest.Version{
		Platforms: []manifest.PlatformManifest{{Platform: "linux/amd64", Manifest: root}},
	})
	require.NoError(t, err)
	return store.Image{Reference: reference, Version: version, Manifest: root, Sequence: sequence}
}

// MakeReady stores i in destination and points reference to it.
func (i *Image) MakeReady(t testing.TB, destination *store.Store, reference string, sequence uint64) store.Image {
	t.Helper()
	batch, err := destination.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	image := i.PutObjects(t, batch, reference, sequence)
	require.NoError(t, batch.Commit(t.Context()))
	require.NoError(t, destination.SetReady(t.Context(), image))
	return image
}

// CorruptObject makes an object mutable and inverts its first byte. If keepsModTime is set, only the ctime changes.
func CorruptObject(t testing.TB, source *store.Store, digest object.Digest, keepsModTime bool) {
	t.Helper()
	objectPath := source.GetObjectPath(digest)
	info, err := os.Stat(objectPath)
	require.NoError(t, err)
	content, err := os.ReadFile(objectPath)
	require.NoError(t, err)
	content[0] ^= 0xff
	require.NoError(t, immutable.ClearFlag(objectPath))
	require.NoError(t, os.Chmod(objectPath, 0o644))
	require.NoError(t, os.WriteFile(objectPath, content, 0o644))
	if keepsModTime {
		require.NoError(t, os.Chtimes(objectPath, time.Time{}, info.ModTime()))
	}
}
