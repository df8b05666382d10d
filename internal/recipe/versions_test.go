package recipe_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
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

const sampledFileSize = 65 << 20

func isSampledFileReplaced(t *testing.T, replacedSize int) bool {
	content := archivetest.GenerateNoise(1, sampledFileSize)
	base := slices.Clone(content)
	copy(base[1<<20:], archivetest.GenerateNoise(2, replacedSize))
	return isFileReplaced(t, content, base)
}

func TestSamplesDetectAReplacedSixteenth(t *testing.T) {
	t.Parallel()
	assert.True(t, isSampledFileReplaced(t, sampledFileSize/16))
	assert.False(t, isSampledFileReplaced(t, 20_000))
}

func TestKnownIssueSamplesMissASmallReplacedRange(t *testing.T) {
	t.Parallel()
	testenv.ExpectFailure(t, isSampledFileReplaced(t, 250_000), "earlier versions are not searched for a replaced range of 250,000 bytes")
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
