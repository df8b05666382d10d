package recipe_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// openCounter counts the objects that are opened.
type openCounter struct {
	object.Source
	openCount atomic.Int64
}

func (s *openCounter) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	s.openCount.Add(1)
	return s.Source.OpenObject(ctx, digest)
}

// subsetFixture is a large image whose files and pages are in registry.
type subsetFixture struct {
	registry object.MemoryStore
	base     *manifest.Manifest
	baseRoot object.Digest
}

func newSubsetFixture(t testing.TB, fileCount int) *subsetFixture {
	f := &subsetFixture{}
	var entries []manifest.Entry
	for index := range fileCount {
		if index%500 == 0 {
			entries = append(entries, manifesttest.NewDirectory(fmt.Sprint("p", index/500)))
		}
		if index%50 == 0 {
			entries = append(entries, manifesttest.NewDirectory(fmt.Sprint("p", index/500, "/m", index/50)))
		}
		entry := manifesttest.NewFile(fmt.Sprint("p", index/500, "/m", index/50, "/f", index), f.registry.Add(fmt.Append(nil, "content ", index)))
		if index%(fileCount/3) == 7 {
			entry = manifesttest.NewFile(entry.Path, f.registry.Add([]byte("linked")))
			entry.HardlinkGroup = "group"
		}
		entries = append(entries, entry)
	}

	var err error
	f.base = manifesttest.NewManifest(t, entries...)
	f.baseRoot, err = manifest.Store(t.Context(), &f.registry, f.base)
	require.NoError(t, err)
	return f
}

// drawTarget changes, touches, copies, moves and deletes a few entries and subtrees.
func (f *subsetFixture) drawTarget(t *rapid.T) *manifest.Manifest {
	entries := slices.Clone(f.base.Entries)
	for editIndex := range rapid.IntRange(0, 4).Draw(t, "editCount") {
		drawEntry := func() *manifest.Entry {
			return &entries[1+int(rapid.Uint64().Draw(t, "index")*0x9e3779b97f4a7c15>>33)%(len(entries)-1)]
		}
		entry, name := drawEntry(), fmt.Sprint(rapid.SampledFrom([]string{"a", "p2-", "z"}).Draw(t, "name"), editIndex)
		path := entry.Path
		switch edit := rapid.SampledFrom([]string{"change", "touch", "copy", "move", "delete", "add"}).Draw(t, "edit"); {
		case edit == "add":
			entries = append(entries, manifesttest.NewFile(name, f.registry.Add([]byte(name))))
		case edit == "move" || edit == "delete":
			path = strings.Join(strings.Split(path, "/")[:rapid.IntRange(1, strings.Count(path, "/")+1).Draw(t, "depth")], "/")
			for index := range entries {
				manifesttest.MoveEntry(&entries[index], path, name)
			}
			entries = slices.DeleteFunc(entries, func(e manifest.Entry) bool { return edit == "delete" && strings.HasPrefix(e.Path+"/", name+"/") })
		case entry.HardlinkGroup != "":
		case edit == "touch":
			entry.ModTime = entry.ModTime.Add(time.Second)
		case entry.HasObject():
			content := f.registry.Add([]byte(path + name))
			if other := drawEntry(); edit == "copy" && other.HasObject() {
				content = other.Object()
			}
			entry.Digest, entry.Size = content.Digest, content.Size
		}
	}

	target, err := manifest.New([]byte(rapid.SampledFrom([]string{"{}", `{"a": 1}`}).Draw(t, "config")), entries)
	require.NoError(t, err)
	return target
}

// applySubsets updates from the base to target, and returns the number of pages that the decoder has read.
func (f *subsetFixture) applySubsets(ctx context.Context, t require.TestingT, target *manifest.Manifest) (update *recipe.Update, pageCount int64) {
	built, err := recipe.Build(ctx, &f.registry, target, []*manifest.Manifest{f.base}, nil, bundle.SupportedCodecs())
	require.NoError(t, err)
	whole := newDownload(ctx, t, built, &f.registry)
	encoded, err := built.EncodeSubsets(ctx)
	require.NoError(t, err)
	require.LessOrEqual(t, len(encoded), len(whole.encodedRecipe)*33/32+256)

	pages := &openCounter{Source: &f.registry}
	update, err = recipe.Load(ctx, encoded, whole.root, manifest.Loader{Source: pages}, []object.Digest{f.baseRoot})
	require.NoError(t, err)
	require.ElementsMatch(t, whole.BaseObjects(), update.BaseObjects())
	_, err = update.Apply(ctx, whole.openBundle, &whole.bases, &f.registry)
	require.NoError(t, err)

	actual, err := manifest.Loader{Source: &f.registry}.Load(ctx, whole.root)
	require.NoError(t, err)
	require.Len(t, actual.Entries, len(target.Entries))
	return update, pages.openCount.Load()
}

func TestSubsetsYieldTheTargetAndItsChanges(t *testing.T) {
	t.Parallel()
	f := newSubsetFixture(t, 20_000)
	unchanged, err := manifest.LoadChanges(t.Context(), &f.registry, manifest.Counted{Root: f.baseRoot}, f.baseRoot)
	require.NoError(t, err)
	var subsetCount, caseCount int
	rapid.Check(t, func(t *rapid.T) {
		target := f.drawTarget(t)
		update, _ := f.applySubsets(t.Context(), t, target)
		if caseCount++; update.IsSubset() {
			subsetCount++
		}

		root, err := target.ComputeRoot()
		require.NoError(t, err)
		changes, err := manifest.LoadChanges(t.Context(), &f.registry, unchanged.Counted, root)
		require.NoError(t, err)
		oldSubset, newSubset := changes.Old, changes.New
		require.Equal(t, listDifferences(f.base, target), listDifferences(oldSubset, newSubset))
		require.Equal(t, listDifferences(target, f.base), listDifferences(newSubset, oldSubset))
		for _, entry := range newSubset.Entries {
			require.NotNil(t, newSubset.FindEntry(path.Dir(entry.Path)))
		}
	})
	require.Greater(t, subsetCount, caseCount/3)
}

// listDifferences returns the entries of m that other lacks.
func listDifferences(m, other *manifest.Manifest) (entries []manifest.Entry) {
	for _, entry := range m.Entries {
		if found := other.FindEntry(entry.Path); found == nil || found.Digest != entry.Digest || !found.ModTime.Equal(entry.ModTime) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func TestOneChangedFileNeedsFewPages(t *testing.T) {
	t.Parallel()
	f := newSubsetFixture(t, 100_000)
	target := manifesttest.EditEntries(t, f.base, func(_ int, entry *manifest.Entry) {
		if entry.Path == "p99/m990/f49500" {
			*entry = manifesttest.NewFile(entry.Path, f.registry.Add([]byte("changed")))
		}
	})
	update, pageCount := f.applySubsets(t.Context(), t, target)
	require.True(t, update.IsSubset())
	require.Less(t, pageCount, int64(100), "the manifest has about 900 pages")

	root, err := target.ComputeRoot()
	require.NoError(t, err)
	changes, err := manifest.LoadChanges(t.Context(), &f.registry, manifest.Counted{Root: f.baseRoot}, root)
	require.NoError(t, err)
	require.Less(t, len(changes.New.Entries), 5000)
}

func FuzzLoadSubsets(f *testing.F) {
	fixture := newSubsetFixture(f, 6000)
	target := manifesttest.EditEntries(f, fixture.base, func(int, *manifest.Entry) {}, manifesttest.NewDirectory("z"))
	root, err := target.ComputeRoot()
	require.NoError(f, err)
	seed, err := recipe.BuildManifestOnly(target, []*manifest.Manifest{fixture.base}).EncodeSubsets(f.Context())
	require.NoError(f, err)
	f.Add(seed)

	f.Fuzz(func(t *testing.T, data []byte) {
		update, err := recipe.Load(t.Context(), data, root, manifest.Loader{Source: &fixture.registry}, []object.Digest{fixture.baseRoot})
		if err != nil || update.BundleCount() > 0 {
			return
		}
		output := &object.MemoryStore{}
		if _, err := update.Apply(t.Context(), nil, &fixture.registry, output); err == nil {
			_, err := object.ReadAll(t.Context(), output, root, manifest.MaxPageSize)
			require.NoError(t, err)
		}
	})
}

func TestHardlinksDoNotEnlargeASubset(t *testing.T) {
	t.Parallel()
	f := newSubsetFixture(t, 20_000)
	f.base = manifesttest.EditEntries(t, f.base, func(index int, entry *manifest.Entry) {
		if group := fmt.Sprint("group", index%301); entry.HasObject() && index%20 == 0 {
			*entry = manifesttest.NewFile(entry.Path, f.registry.Add([]byte(group)))
			entry.HardlinkGroup = group
		}
	})
	var err error
	f.baseRoot, err = manifest.Store(t.Context(), &f.registry, f.base)
	require.NoError(t, err)

	update, _ := f.applySubsets(t.Context(), t, manifesttest.EditEntries(t, f.base, func(index int, entry *manifest.Entry) {
		if index == 10_000 {
			*entry = manifesttest.NewFile(entry.Path, f.registry.Add([]byte("no longer linked")))
		}
	}))
	require.True(t, update.IsSubset())
}
