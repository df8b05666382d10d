package recipe_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func TestReplacedRangeIsDetectedAtEveryOffset(t *testing.T) {
	t.Parallel()
	const size = 8 << 20
	content, replacement, registry := archivetest.GenerateNoise(1, size), archivetest.GenerateNoise(2, size/16), &object.MemoryStore{}
	target := fileContents{"model": content}.storeImage(t, registry)
	isReplaced := func(base []byte) bool {
		return recipe.HasReplacedFile(t.Context(), registry, []int{0}, []*recipe.Comparison{recipe.Compare(target, fileContents{"model": base}.storeImage(t, registry))})
	}

	for offset := 0; offset+len(replacement) <= size; offset += 700_001 {
		assert.True(t, isReplaced(slices.Concat(content[:offset], replacement, content[offset+len(replacement):])), "replacement at offset %d", offset)
	}
	assert.False(t, isReplaced(slices.Concat(content[:size/4], replacement[:20_000], content[size/4:])), "small removal")
	assert.False(t, isReplaced(slices.Concat(content[:size/4], content[size/4+20_000:])), "small insertion")
}
