package recipe_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/gpu/gputest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func generateCUDALibrary(version int) []byte {
	text := archivetest.GenerateText(1, 300<<10)
	return gputest.BuildELF(
		gputest.Section{Name: ".rodata", Data: text[version:]},
		gputest.Section{Name: ".nv_fatbin", Data: gputest.GenerateFatbins(2000, version)},
		gputest.Section{Name: ".data", Data: text[:1000]})
}

func TestGPUCodeHasItsOwnBundles(t *testing.T) {
	t.Parallel()
	withoutGPU := slices.DeleteFunc(bundle.SupportedCodecs(), func(codec bundle.Codec) bool { return codec == bundle.CodecGPU })
	for name, prefix := range map[string]string{"libkernels.so.1": "", "libkernels.a": "!<arch>\n"} {
		registry := &object.MemoryStore{}
		base := fileContents{name: append([]byte(prefix), generateCUDALibrary(0)...)}.storeImage(t, registry)
		target := fileContents{name: append([]byte(prefix), generateCUDALibrary(1)...)}.storeImage(t, registry)

		built := buildRecipe(t, registry, target, base)
		require.Len(t, built.Bundles, 3, name)
		require.True(t, built.Bundles[1].IsGPU(), name)
		previous, err := recipe.Build(t.Context(), registry, target, []*manifest.Manifest{base}, nil, withoutGPU)
		require.NoError(t, err)
		require.Less(t, measureDownload(t, built, registry), measureDownload(t, previous, registry)*2/3, name)

		firstPull := buildRecipe(t, registry, target)
		require.True(t, slices.ContainsFunc(firstPull.Bundles, bundle.Spec.IsGPU), name)
		measureDownload(t, firstPull, registry)
	}
}
