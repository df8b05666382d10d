package recipe_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestKnownIssueCompressedFileGetsAnOlderBase(t *testing.T) {
	t.Parallel()
	const addedSize = 10_000
	original := archivetest.GenerateText(1, 10_000)
	extended := slices.Concat([]byte("extended"), original, fmt.Appendf(nil, "%x", archivetest.GenerateNoise(1, addedSize)))
	edited := slices.Clone(extended)
	for offset := 0; offset < len(edited); offset += 5000 {
		edited = slices.Insert(edited, offset, []byte("inserted")...)
	}
	registry := &object.MemoryStore{}
	storeBuild := func(plain []byte, settings string) *manifest.Manifest {
		return fileContents{"map.gz": archivetest.BuildGzip(t, plain), "settings": []byte(settings)}.storeImage(t, registry)
	}
	first, second, target := storeBuild(original, "original"), storeBuild(extended, "changed"), storeBuild(edited, "original")

	require.Less(t, measureDownload(t, buildRecipe(t, registry, target, second), registry), addedSize/4)
	size := measureDownload(t, buildRecipe(t, registry, target, first, second), registry)
	testenv.ExpectFailure(t, size < addedSize/4, "bytes for a site that also has the first build:", size)
}
