package recipe_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func isFileReplaced(t *testing.T, target, base []byte) bool {
	registry := &object.MemoryStore{}
	comparison := recipe.Compare(fileContents{"model": target}.storeImage(t, registry), fileContents{"model": base}.storeImage(t, registry))
	return recipe.HasReplacedFile(t.Context(), registry, []int{0}, []*recipe.Comparison{comparison})
}

func TestReplacedRangeIsDetectedAtEveryOffset(t *testing.T) {
	t.Parallel()
	const size = 8 << 20
	content, replacement := archivetest.GenerateNoise(1, size), archivetest.GenerateNoise(2, size/16)
	isReplaced := func(base []byte) bool { return isFileReplaced(t, content, base) }

	for offset := 0; offset+len(replacement) <= size; offset += 700_001 {
		assert.True(t, isReplaced(slices.Concat(content[:offset], replacement, content[offset+len(replacement):])), "replacement at offset %d", offset)
	}
	assert.False(t, isReplaced(slices.Concat(content[:size/4], replacement[:20_000], content[size/4:])), "small removal")
	assert.False(t, isReplaced(slices.Concat(content[:size/4], content[size/4+20_000:])), "small insertion")
}

func TestSmallReplacedRangeOfALargeFileIsDetected(t *testing.T) {
	t.Parallel()
	content := archivetest.GenerateNoise(1, 65<<20)
	base := slices.Clone(content)
	copy(base[1<<20:], archivetest.GenerateNoise(2, 20_000))
	assert.False(t, isFileReplaced(t, content, base))
	copy(base[1<<20:], archivetest.GenerateNoise(2, 250_000))
	assert.True(t, isFileReplaced(t, content, base))
}

func TestLargerFilesDoNotHideAReplacedFile(t *testing.T) {
	t.Parallel()
	hasReplacedFile := func(editedCount int, baseSeed byte) bool {
		target, base := fileContents{"data": archivetest.GenerateNoise(1, 16<<10)}, fileContents{"data": archivetest.GenerateNoise(baseSeed, 16<<10)}
		library := archivetest.GenerateNoise(3, 16<<10)
		for index := range editedCount {
			path := fmt.Sprint("library", index)
			target[path], base[path] = slices.Concat(library, []byte("new "+path)), slices.Concat(library, []byte("old "+path))
		}
		registry := &object.MemoryStore{}
		comparison := recipe.Compare(target.storeImage(t, registry), base.storeImage(t, registry))
		return recipe.HasReplacedFile(t.Context(), registry, []int{0}, []*recipe.Comparison{comparison})
	}

	assert.False(t, hasReplacedFile(200, 1), "only edited files")
	assert.True(t, hasReplacedFile(200, 2), "within the read limit")
	assert.True(t, hasReplacedFile(4200, 2), "beyond the read limit")
}

func TestCompressedFileGetsTheVersionWithMostOfItsPlainBytes(t *testing.T) {
	t.Parallel()
	const addedSize = 20_000
	original := archivetest.GenerateText(1, 10_000)
	extended := slices.Concat([]byte("extended"), original, fmt.Appendf(nil, "%x", archivetest.GenerateNoise(1, addedSize)))
	edited := slices.Clone(extended)
	for offset := 0; offset < len(edited); offset += 5000 {
		edited = slices.Insert(edited, offset, []byte("inserted")...)
	}
	for name, compress := range map[string]func(plain []byte) []byte{
		"gzip": func(plain []byte) []byte { return archivetest.BuildGzip(t, plain) },
		"zstd": func(plain []byte) []byte { return buildZstd(t, plain, bundle.DefaultLimits) },
		"PNG":  func(plain []byte) []byte { return buildPNG(t, plain, bundle.DefaultLimits) },
		"xz":   func(plain []byte) []byte { return archivetest.BuildXZ(t, plain) },
	} {
		registry := &object.MemoryStore{}
		storeBuild := func(plain []byte, settings string) *manifest.Manifest {
			return fileContents{"map": compress(plain), "settings": []byte(settings)}.storeImage(t, registry)
		}
		first, second, target := storeBuild(original, "original"), storeBuild(extended, "changed"), storeBuild(edited, "original")
		assert.Less(t, measureDownload(t, buildRecipe(t, registry, target, first, second), registry), addedSize/4, name)
		comparisons := []*recipe.Comparison{recipe.Compare(target, first), recipe.Compare(target, second)}
		assert.Equal(t, []bool{true, true}, recipe.FindBetterVersions(t.Context(), registry, comparisons), name)
	}
}

// storeOldBuilds returns builds that share one file, and have one file name of their own.
func storeOldBuilds(t *testing.T, registry *object.MemoryStore) (bases []*manifest.Manifest) {
	for index := range byte(8) {
		files := fileContents{"shared": []byte("shared"), fmt.Sprintf("main-%d.js", index): archivetest.GenerateNoise(10+index, 100)}
		bases = append(bases, files.storeImage(t, registry))
	}
	return bases
}

func TestOldBuildsDoNotHideTheBaseInAnotherImage(t *testing.T) {
	t.Parallel()
	registry, model := &object.MemoryStore{}, archivetest.GenerateNoise(1, 100_000)
	bases := append(storeOldBuilds(t, registry), fileContents{"tools/model.bin": model}.storeImage(t, registry))

	for _, path := range []string{"app/model.bin", "tools/renamed.bin"} {
		target := fileContents{"shared": []byte("shared"), path: editContent(model)}.storeImage(t, registry)
		assert.Less(t, measureDownload(t, buildRecipe(t, registry, target, bases...), registry), len(model)/10, path)
		assert.Contains(t, recipe.BuildManifestOnly(target, bases).Bases, bases[len(bases)-1], path)
	}
}
