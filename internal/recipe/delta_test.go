package recipe_test

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

type fileContents map[string][]byte

func (f fileContents) storeImage(t require.TestingT, registry *object.MemoryStore) *manifest.Manifest {
	var entries []manifest.Entry
	isListed := map[string]bool{manifest.RootPath: true}
	for name, content := range f {
		entries = append(entries, manifesttest.NewFile(name, registry.Add(content)))
		for parent := path.Dir(name); !isListed[parent]; parent = path.Dir(parent) {
			entries, isListed[parent] = append(entries, manifesttest.NewDirectory(parent)), true
		}
	}
	return manifesttest.NewManifest(t, entries...)
}

func editContent(content []byte) []byte {
	return slices.Concat(content[:len(content)/3], []byte("inserted"), content[len(content)/3:])
}

// measureDownload applies built and returns the size of all its parts.
func measureDownload(t *testing.T, built *recipe.Recipe, registry object.Source) int {
	download := newDownload(t.Context(), t, built, registry)
	download.checkApply(t.Context(), t, built.Target)
	size := len(download.encodedRecipe) + len(slices.Concat(download.bundles...))
	t.Logf("download: %d bytes in %d bundles", size, len(download.bundles))
	return size
}

func TestEditedFileFindsItsBase(t *testing.T) {
	t.Parallel()
	original := archivetest.GenerateNoise(1, 100_000)
	// The size of unrelated is closer to that of edited than the size of original is.
	edited, unrelated := editContent(original), archivetest.GenerateNoise(2, len(original)+8)
	for name, images := range map[string][]fileContents{
		"same path":           {{"a": edited}, {"a": original, "b": unrelated}},
		"versioned name":      {{"libx.so.1.10": edited}, {"libx.so.1.9.2": original, "liby.so.1.10": unrelated}},
		"versioned directory": {{"pkg-2.0/data": edited}, {"pkg-1.9/data": original, "other/data": unrelated}},
		"ambiguous hash":      {{"chunk-0badcafe.js": edited}, {"chunk-12ab34cd.js": original, "chunk-0badcaff.js": unrelated}},
		"renamed":             {{"new/planner": edited}, {"old/navigator": original, "old/camera": unrelated}},
		"copied":              {{"a.bin": original, "copy.bin": edited}, {"a.bin": original, "b.bin": unrelated}},
		"moved over a file":   {{"b": edited}, {"a": original, "b": unrelated}},
		"other image":         {{"kept": unrelated, "tool": edited}, {"kept": unrelated}, {"opt/program": original}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry := &object.MemoryStore{}
			var manifests []*manifest.Manifest
			for _, files := range images {
				manifests = append(manifests, files.storeImage(t, registry))
			}
			require.Less(t, measureDownload(t, buildRecipe(t, registry, manifests[0], manifests[1:]...), registry), 300)
			contentOnly, err := recipe.BuildContentOnly(t.Context(), registry, manifests[0], manifests[1:], map[object.Digest]bool{
				object.ComputeDigest(original): true, object.ComputeDigest(unrelated): true,
			}, nil, bundle.SupportedCodecs())
			require.NoError(t, err)
			require.Less(t, measureDownload(t, contentOnly, registry), 300)
		})
	}
}

// Fine-tuned weights share no substring with their base, so only the name can relate them.
func TestVersionedNameSelectsDissimilarBase(t *testing.T) {
	t.Parallel()
	registry, expected := &object.MemoryStore{}, archivetest.GenerateNoise(1, 1000)
	base := fileContents{"v1/model-1.9.bin": expected, "v1/other.bin": archivetest.GenerateNoise(2, 1001)}.storeImage(t, registry)
	built := buildRecipe(t, registry, fileContents{"v2/model-1.10.bin": archivetest.GenerateNoise(3, 1001)}.storeImage(t, registry), base)
	require.Equal(t, object.ComputeDigest(expected), built.Bundles[0].Items[0].Base.Digest)
}

func TestLargeFileWindowsFollowMovedContent(t *testing.T) {
	t.Parallel()
	original := archivetest.GenerateNoise(1, 40<<20)
	const insertedSize = 1 << 20
	moved := slices.Concat(original[30<<20:], archivetest.GenerateNoise(2, insertedSize), original[:12<<20+5], original[17<<20:30<<20])
	// No chunk of scattered equals one of the base, so only anchors align it.
	scattered := bytes.Clone(moved)
	const changeInterval = 2000
	for offset := 0; offset < len(scattered); offset += changeInterval {
		scattered[offset]++
	}
	for name, testCase := range map[string]struct {
		content                 []byte
		maxSize, maxBundleCount int
	}{
		"one edit":          {editContent(original), 200, 1},
		"moved ranges":      {moved, insertedSize + 1000, 1},
		"scattered changes": {scattered, insertedSize + 8*len(scattered)/changeInterval, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry := &object.MemoryStore{}
			built := buildRecipe(t, registry, fileContents{"map": testCase.content}.storeImage(t, registry), fileContents{"map": original}.storeImage(t, registry))
			require.LessOrEqual(t, len(built.Bundles), testCase.maxBundleCount)
			require.Less(t, measureDownload(t, built, registry), testCase.maxSize)
		})
	}
}

func TestRepeatedContentOfAFileIsSentOnce(t *testing.T) {
	t.Parallel()
	original, first, second := archivetest.GenerateNoise(1, 1<<20), archivetest.GenerateNoise(2, 1<<20+3), archivetest.GenerateNoise(3, 1<<20)
	repeated := bytes.Repeat(slices.Concat(first, second), 20)
	for name, files := range map[string]fileContents{
		"with a base":    {"map": slices.Concat(repeated, original, first)},
		"without a base": {"new/data.bin": repeated},
		"two files":      {"new/a.bin": []byte("prefix"), "new/b.bin": slices.Concat(first, first, []byte("suffix")), "new/c.bin": slices.Concat(make([]byte, 1<<20), second, second)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry := &object.MemoryStore{}
			built := buildRecipe(t, registry, files.storeImage(t, registry), fileContents{"map": original}.storeImage(t, registry))
			require.Less(t, measureDownload(t, built, registry), (len(first)+len(second))*102/100)
		})
	}
}

func TestRepeatMustPrecedeItsItemAndNeedsTheSpoolDirectory(t *testing.T) {
	t.Parallel()
	registry := &object.MemoryStore{}
	built := buildRecipe(t, registry, fileContents{"zeros": make([]byte, 1<<20)}.storeImage(t, registry))
	download := newDownload(t.Context(), t, built, registry)
	download.SpoolDirectory = path.Join(t.TempDir(), "absent")
	_, err := download.Apply(t.Context(), download.openBundle, registry, &object.MemoryStore{})
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NotErrorIs(t, err, object.ErrCorrupt)

	built.Bundles[0].Items[1].Base.Extents[0].Offset++
	encoded, err := built.Encode()
	require.NoError(t, err)
	_, err = recipe.Decode(encoded, download.root, nil)
	require.ErrorContains(t, err, "repeat at offset")
}

func TestLargeArchiveIsSplitInsideItsStream(t *testing.T) {
	t.Parallel()
	var content []byte
	for seed := range byte(66) {
		content = append(hex.AppendEncode(content, archivetest.GenerateNoise(seed, 32<<10)), make([]byte, 1<<20)...)
	}
	registry := &object.MemoryStore{}
	storeArchive := func(content []byte) *manifest.Manifest {
		return fileContents{"data.gz": archivetest.BuildGzip(t, content)}.storeImage(t, registry)
	}
	built := buildRecipe(t, registry, storeArchive(content[100:]), storeArchive(content))
	require.Greater(t, len(built.Bundles), 1)
	require.Equal(t, bundle.KindContainerPiece, built.Bundles[1].Items[0].Kind)
	require.Less(t, measureDownload(t, built, registry), int(built.Target.TotalSize()/20))
}

func TestChangedMemberOfLargeArchiveIsExpanded(t *testing.T) {
	t.Parallel()
	registry, text, unchanged := &object.MemoryStore{}, archivetest.GenerateText(1, 200_000), archivetest.GenerateNoise(1, 33<<20)
	storeArchive := func(member []byte) *manifest.Manifest {
		return fileContents{"data.tar": slices.Concat(unchanged[:1<<20], archivetest.BuildGzip(t, member), unchanged[1<<20:])}.storeImage(t, registry)
	}
	require.Less(t, measureDownload(t, buildRecipe(t, registry, storeArchive(text[100:]), storeArchive(text)), registry), 500)
}

func TestLargeFileNeedsNoBaseForOldAgentOrAfterCollection(t *testing.T) {
	t.Parallel()
	original, complete, collected := make([]byte, 33<<20), &object.MemoryStore{}, &object.MemoryStore{}
	base, files := fileContents{"map": original}.storeImage(t, complete), fileContents{"map": editContent(original)}
	for registry, codecs := range map[*object.MemoryStore][]bundle.Codec{complete: {bundle.CodecZstd}, collected: bundle.SupportedCodecs()} {
		built, err := recipe.Build(t.Context(), registry, files.storeImage(t, registry), []*manifest.Manifest{base}, nil, codecs)
		require.NoError(t, err)
		require.NotEmpty(t, built.Bundles)
		for _, spec := range built.Bundles {
			require.False(t, spec.Items[0].HasBase())
		}
	}
}

func TestEffortFallsWithTheSizeOfNewContent(t *testing.T) {
	t.Parallel()
	for size, expected := range map[int64]bundle.Effort{30e6: bundle.EffortFull, 300e6: bundle.EffortHigh, 1.2e9: bundle.EffortMedium, 12e9: bundle.EffortLow} {
		target := manifesttest.NewManifest(t, manifesttest.NewFile("data", object.Info{Digest: object.Digest{1}, Size: size}))
		bundles := buildRecipe(t, &object.MemoryStore{}, target, manifesttest.NewManifest(t)).Bundles
		require.Equal(t, expected, bundles[len(bundles)-1].SelectQuick().Effort)
		require.Equal(t, max(expected, bundle.EffortHigh), buildRecipe(t, &object.MemoryStore{}, target).Bundles[0].QuickEffort, "first pull")
	}
}

func TestFirstBundleOfNewFilesNeedsNoModelling(t *testing.T) {
	t.Parallel()
	registry, text, noise := &object.MemoryStore{}, archivetest.GenerateText(1, 1<<20), archivetest.GenerateNoise(1, 1<<20)
	listBundles := func(files fileContents) []bundle.Spec {
		return buildRecipe(t, registry, files.storeImage(t, registry), manifesttest.NewManifest(t)).Bundles
	}
	require.Equal(t, bundle.EffortHigh, listBundles(fileContents{"a": text})[0].Effort)
	require.Equal(t, bundle.EffortFull, listBundles(fileContents{"a": text[:100_000]})[0].Effort, "a small update is modelled within a round trip")
	mixed := listBundles(fileContents{"a": text, "b": noise})
	require.Equal(t, object.ComputeDigest(noise), mixed[0].Items[0].Target.Digest)
	require.Equal(t, bundle.EffortFull, mixed[len(mixed)-1].Effort)
}

func TestOlderBuildsAreNotSelected(t *testing.T) {
	t.Parallel()
	registry, files := &object.MemoryStore{}, fileContents{"kept": []byte("kept"), "program": []byte("program")}
	var builds []*manifest.Manifest
	for range 4 {
		files = maps.Clone(files)
		files["program"] = editContent(files["program"])
		builds = append(builds, files.storeImage(t, registry))
	}
	comparisons := []*recipe.Comparison{recipe.Compare(builds[3], builds[0]), recipe.Compare(builds[3], builds[2]), recipe.Compare(builds[3], builds[1])}
	require.Equal(t, []int{1}, recipe.SelectBases(comparisons))
}

func TestSelectBasesIsIdempotent(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		registry := &object.MemoryStore{}
		target := manifesttest.DrawManifest(t, registry, nil)
		var all, selected []*recipe.Comparison
		for range 8 {
			all = append(all, recipe.Compare(target, manifesttest.DrawManifest(t, registry, target)))
		}
		var expected []int
		for rank, index := range recipe.SelectBases(all) {
			selected, expected = append(selected, all[index]), append(expected, rank)
		}
		require.Equal(t, expected, recipe.SelectBases(selected))
	})
}

func TestFileUsesItsBestEarlierVersion(t *testing.T) {
	t.Parallel()
	registry, original := &object.MemoryStore{}, archivetest.GenerateNoise(1, 200_000)
	var images []*manifest.Manifest
	for _, files := range []fileContents{
		{"map": editContent(original), "speed": []byte("slow")},
		{"map": []byte("stub"), "speed": []byte("fast")},
		{"map": original, "speed": []byte("fast")},
		{"map": archivetest.GenerateNoise(2, 200_000), "speed": []byte("slow")},
	} {
		images = append(images, files.storeImage(t, registry))
	}
	require.Less(t, measureDownload(t, buildRecipe(t, registry, images[0], images[1:]...), registry), 300)
}
