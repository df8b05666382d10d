package recipe_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
	"github.com/wisp-registry/wisp/internal/wire"
)

// splitRecipe returns the bytes before the item table, and the decompressed table.
func splitRecipe(t testing.TB, encoded []byte) (prefix, table []byte) {
	input := wire.NewReader(encoded)
	input.ReadFormatVersion(1)
	input.ReadRaw(input.ReadCount(len(encoded)))
	input.ReadCount(len(encoded))
	prefix = slices.Clone(encoded[:len(encoded)-input.Len()])
	table = input.ReadBlock(1<<20, nil)
	require.NoError(t, input.CheckEnd())
	return prefix, table
}

// FuzzDecodeItemTable mutates the table before compression. Its seeds have sibling bases, repeats and moved ranges.
func FuzzDecodeItemTable(f *testing.F) {
	registry, content := &object.MemoryStore{}, testenv.GenerateContent(1, 200_000)
	var recipes []*recipe.Recipe
	var downloads []*download
	for index, images := range []struct{ base, target fileContents }{
		{fileContents{"c": {1}}, fileContents{"a": content, "b": editContent(content), "d": content[1000:]}},
		{fileContents{"c": {1}}, fileContents{"zeros": make([]byte, 1<<20)}},
		{splitContent(content, len(content)/2), fileContents{"joined": editContent(content)}},
	} {
		built := buildRecipe(f, registry, images.target.storeImage(f, registry), images.base.storeImage(f, registry))
		recipes, downloads = append(recipes, built), append(downloads, newDownload(f.Context(), f, built, registry))
		_, table := splitRecipe(f, downloads[index].encodedRecipe)
		f.Add(uint8(index), table)
	}
	require.Greater(f, len(recipes[0].Bundles), 1, "a sibling base needs an earlier bundle")
	f.Fuzz(func(t *testing.T, selector uint8, table []byte) {
		index := int(selector) % len(recipes)
		prefix, _ := splitRecipe(t, downloads[index].encodedRecipe)
		encoded := wire.Writer(prefix)
		encoded.WriteBlock(table, nil)
		update, err := recipe.Decode(encoded, downloads[index].root, recipes[index].Bases)
		if err != nil {
			return
		}
		if actual, err := update.Apply(t.Context(), downloads[index].openBundle, registry, &object.MemoryStore{}); err == nil {
			require.Equal(t, recipes[index].Target, actual)
		} else {
			require.NotContains(t, err.Error(), "panic")
		}
	})
}
