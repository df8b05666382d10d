package recipe_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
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

func TestKnownIssueZstdFrameInALargeFileIsResent(t *testing.T) {
	t.Parallel()
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	defer encoder.Close()
	prefix, plain := make([]byte, 32<<20), slices.Concat(archivetest.GenerateNoise(1, 1<<20), archivetest.GenerateText(1, 1<<20))
	base, target := encoder.EncodeAll(plain, nil), encoder.EncodeAll(slices.Insert(plain, 1<<20, []byte("inserted")...), nil)

	// A codec expands a frame only if one item has all of it.
	var lastItemSize int64
	for _, spec := range planUpdate(t, fileContents{"firmware": slices.Concat(prefix, target)}, fileContents{"firmware": slices.Concat(prefix, base)}) {
		for _, item := range spec.Items {
			if item.Target.Offset+item.Target.Length == item.TargetSize {
				lastItemSize = item.Target.Length
			}
		}
	}
	require.Positive(t, lastItemSize)
	testenv.ExpectFailure(t, lastItemSize >= int64(len(target)), "the last item has", lastItemSize, "of the frame's", len(target), "bytes")
}
