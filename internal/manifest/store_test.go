package manifest_test

import (
	"context"
	"fmt"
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

func storeManifest(t require.TestingT, store object.Sink, m *manifest.Manifest) object.Digest {
	root, err := manifest.Store(context.Background(), store, m)
	require.NoError(t, err)
	return root
}

// walkRoot returns what one walk visits.
func walkRoot(ctx context.Context, walker *manifest.Walker, root object.Digest) (pages []object.Digest, objects []object.Info, err error) {
	walker.VisitPages = func(_ context.Context, level []object.Digest) error {
		pages = append(pages, level...)
		return nil
	}
	walker.VisitObjects = func(_ context.Context, batch []object.Info) error {
		objects = append(objects, batch...)
		return nil
	}
	err = walker.Walk(ctx, root)
	return pages, objects, err
}

func TestStoreAndLoadRoundTrip(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		store := &object.MemoryStore{}
		expected := manifesttest.DrawManifest(t, store, nil)
		actual, err := manifest.Load(t.Context(), store, storeManifest(t, store, expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		shuffled, err := manifest.New(expected.Config, rapid.Permutation(expected.Entries).Draw(t, "entries"))
		require.NoError(t, err)
		require.Equal(t, expected, shuffled)
	})
}

// A change of this digest is a change of the stored format and requires a new format version.
func TestRootDigestIsStable(t *testing.T) {
	t.Parallel()
	root, err := manifesttest.GenerateImage(t, 20_000).ComputeRoot()
	require.NoError(t, err)
	require.Equal(t, "sha256:30ad296974482efeaa7c452b625359b424b780a745e5c94750aac53dd8d21ca4", root.String())
}

func TestStoreAndLoadLargestEntries(t *testing.T) {
	t.Parallel()
	value := strings.Repeat("v", 65_000)
	expected := manifesttest.EditEntries(t, manifesttest.GenerateImage(t, 20), func(_ int, entry *manifest.Entry) {
		for _, name := range []string{"a", "b", "c", "d"} {
			entry.Xattrs = append(entry.Xattrs, manifest.Xattr{Name: name, Value: value})
		}
	})
	expected.Config = make([]byte, manifest.MaxConfigSize)
	store := &object.MemoryStore{}
	actual, err := manifest.Load(t.Context(), store, storeManifest(t, store, expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	checkDiff(t, expected, manifest.Bases{actual}, nil)
}

func TestVersionsSharePages(t *testing.T) {
	t.Parallel()
	store := &object.MemoryStore{}
	walker := &manifest.Walker{Source: store}
	walkManifest := func(m *manifest.Manifest) ([]object.Digest, []object.Info) {
		pages, objects, err := walkRoot(t.Context(), walker, storeManifest(t, store, m))
		require.NoError(t, err)
		return pages, objects
	}
	base := manifesttest.GenerateImage(t, 20_000)
	pages, objects := walkManifest(base)
	require.Greater(t, len(pages), 100)
	var expectedObjects []object.Info
	for _, entry := range base.Entries {
		if entry.HasObject() {
			expectedObjects = append(expectedObjects, entry.Object())
		}
	}
	require.Equal(t, expectedObjects, objects)

	// A new hardlink group at the start must not change later page boundaries or hardlink groups.
	first := manifest.Entry{Path: "a", Type: manifest.TypeRegular, HardlinkGroup: "new"}
	second := manifest.Entry{Path: "b", Type: manifest.TypeRegular, HardlinkGroup: "new"}
	pages, _ = walkManifest(manifesttest.EditEntries(t, base, func(int, *manifest.Entry) {}, first, second))
	require.LessOrEqual(t, len(pages), 9)

	_, objects = walkManifest(manifesttest.EditEntries(t, base, func(_ int, entry *manifest.Entry) { entry.ModTime = time.Unix(5, 0) }))
	require.Empty(t, objects, "a change of mtimes must not change entry pages")
}

func TestWalkerFetchesVersionByLevel(t *testing.T) {
	t.Parallel()
	remote, local := &object.MemoryStore{}, &object.MemoryStore{}
	expected := manifesttest.GenerateImage(t, 20_000)
	root := storeManifest(t, remote, expected)
	attachment := object.ComputeInfo([]byte("attachment"))
	version, err := manifest.StoreVersion(t.Context(), remote, &manifest.Version{
		Platforms:   []manifest.PlatformManifest{{Platform: "linux/amd64", Manifest: root}},
		Attachments: []manifest.Attachment{{Name: "index", Object: attachment}},
	})
	require.NoError(t, err)

	walker := &manifest.Walker{Source: local}
	require.ErrorIs(t, walker.Walk(t.Context(), version), object.ErrNotFound)
	require.ErrorIs(t, walker.Walk(t.Context(), version), object.ErrNotFound, "a failed walk must not mark pages as visited")
	levelCount := 0
	walker.VisitPages = func(ctx context.Context, pages []object.Digest) error {
		levelCount++
		for _, digest := range pages {
			page, err := object.ReadAll(ctx, remote, digest, 1<<20)
			require.NoError(t, err)
			local.Add(page)
		}
		return nil
	}
	require.NoError(t, walker.Walk(t.Context(), version))
	require.LessOrEqual(t, levelCount, 6)
	actual, err := manifest.Load(t.Context(), local, root)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, objects, err := walkRoot(t.Context(), &manifest.Walker{Source: local}, version)
	require.NoError(t, err)
	require.True(t, slices.Contains(objects, attachment))
}

// The headers of the page kinds, as docs/formats.md specifies them.
const (
	rootHeader   = "wisp\x01\x02"
	indexHeader  = "wisp\x01\x03"
	configHeader = "wisp\x01\x04"
)

func addParentPage(store *object.MemoryStore, header string, children ...object.Digest) object.Digest {
	page := []byte(header)
	for _, child := range children {
		page = append(page, child[:]...)
	}
	return store.Add(page).Digest
}

// storeLeafPages stores a manifest without index pages and returns the children of its root page.
func storeLeafPages(t testing.TB, store *object.MemoryStore) (config, entries, modTimes object.Digest) {
	pages, _, err := walkRoot(t.Context(), &manifest.Walker{Source: store}, storeManifest(t, store, manifesttest.GenerateImage(t, 3)))
	require.NoError(t, err)
	require.Len(t, pages, 4)
	return pages[1], pages[2], pages[3]
}

func TestLoadRejectsMalformedTrees(t *testing.T) {
	t.Parallel()
	store := &object.MemoryStore{}
	config, entries, modTimes := storeLeafPages(t, store)
	addLevels := func(page object.Digest, levelCount, childCount int) object.Digest {
		for range levelCount {
			page = addParentPage(store, indexHeader, slices.Repeat([]object.Digest{page}, childCount)...)
		}
		return page
	}
	for expectedMessage, children := range map[string][]object.Digest{
		"canonical root digest": {config, addLevels(entries, 1, 1), modTimes},
		"more than 12 levels":   {config, addLevels(entries, 20, 1), modTimes},
		"repeated child page":   {config, addLevels(entries, 8, 1024), modTimes},
		"tree level has more":   {config, entries, addLevels(modTimes, 8, 1024)},
		"expected page kind":    {config, modTimes, entries},
		"truncated":             {config, entries},
		"format version 2":      {store.Add([]byte("wisp\x02\x04")).Digest, entries, modTimes},
	} {
		_, err := manifest.Load(t.Context(), store, addParentPage(store, rootHeader, children...))
		require.ErrorIs(t, err, manifest.ErrInvalid)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func FuzzLoad(f *testing.F) {
	seedStore := &object.MemoryStore{}
	_, entries, modTimes := storeLeafPages(f, seedStore)
	readPage := func(digest object.Digest) []byte {
		page, err := object.ReadAll(f.Context(), seedStore, digest, 1<<20)
		require.NoError(f, err)
		return page
	}
	f.Add(readPage(entries), readPage(modTimes))
	f.Fuzz(func(t *testing.T, entryPage, modTimePage []byte) {
		store := &object.MemoryStore{}
		root := addParentPage(store, rootHeader, store.Add([]byte(configHeader)).Digest, store.Add(entryPage).Digest, store.Add(modTimePage).Digest)
		_, _, walkErr := walkRoot(t.Context(), &manifest.Walker{Source: store}, root)
		if m, err := manifest.Load(t.Context(), store, root); err == nil {
			require.NoError(t, walkErr)
			require.Equal(t, root, storeManifest(t, store, m))
		}
	})
}

func BenchmarkManifest(b *testing.B) {
	for _, fileCount := range []int{180_000, 1_800_000} {
		b.Run(fmt.Sprintf("files=%d", fileCount), func(b *testing.B) { benchmarkOperations(b, manifesttest.GenerateImage(b, fileCount)) })
	}
}

func benchmarkOperations(b *testing.B, base *manifest.Manifest) {
	store := &object.MemoryStore{}
	target := manifesttest.EditEntries(b, base, func(index int, entry *manifest.Entry) {
		entry.ModTime = time.Unix(1_800_000_000, 0)
		if index%33 == 0 && entry.HasObject() && entry.HardlinkGroup == "" {
			entry.Digest = object.ComputeDigest(entry.Digest[:])
		}
	})
	root, bases := storeManifest(b, store, target), manifest.Bases{base}
	diff, _, err := manifest.EncodeDiff(target, bases, nil)
	require.NoError(b, err)
	runOperation := func(name string, operation func() (any, error)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := operation()
				require.NoError(b, err)
			}
		})
	}
	runOperation("Store", func() (any, error) { return manifest.Store(b.Context(), store, target) })
	runOperation("Load", func() (any, error) { return manifest.Load(b.Context(), store, root) })
	runOperation("Walk", func() (any, error) { return nil, (&manifest.Walker{Source: store}).Walk(b.Context(), root) })
	runOperation("EncodeDiff", func() (any, error) {
		data, _, err := manifest.EncodeDiff(target, bases, nil)
		return data, err
	})
	runOperation("DecodeDiff", func() (any, error) { return manifest.DecodeDiff(diff, bases) })
}
