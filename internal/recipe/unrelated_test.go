package recipe_test

import (
	"archive/zip"
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

func TestUnrelatedFileOfTheSameNameDoesNotDistinguishBundles(t *testing.T) {
	t.Parallel()
	program := archivetest.GenerateNoise(1, 50_000)
	for _, size := range []int{20_000, 200_000} {
		target := fileContents{"program": editContent(program), "new/part": archivetest.GenerateNoise(2, size)}
		first, second := fileContents{"program": program, "first/part": archivetest.GenerateNoise(3, 20_000)},
			fileContents{"program": program, "second/part": archivetest.GenerateNoise(4, 20_000)}
		require.Len(t, planUpdate(t, target, first), 1)
		require.Equal(t, planUpdate(t, target, first), planUpdate(t, target, second))
		require.Less(t, measureUpdate(t, target, first), size+500)
	}
}

func TestFileOfTheSameNameRemainsTheBaseIfItMaySaveBytes(t *testing.T) {
	t.Parallel()
	noise, shared := archivetest.GenerateNoise(1, 700_000), archivetest.GenerateNoise(2, 2000)
	for name, contents := range map[string][2][]byte{
		"small shared range": {slices.Concat(archivetest.GenerateNoise(3, 20_000), shared), slices.Concat(noise, shared)},
		"compressible":       {bytes.Repeat([]byte("one text "), 3000), bytes.Repeat([]byte("another one "), 3000)},
		"archive":            {archivetest.BuildZip(t, zip.Deflate, hex.AppendEncode(nil, noise[:50_000])), archivetest.BuildZip(t, zip.Deflate, hex.AppendEncode(nil, noise[50_000:100_000]))},
	} {
		bundles := planUpdate(t, fileContents{"new/part": contents[0]}, fileContents{"old/part": contents[1]})
		require.True(t, bundles[0].Items[0].HasBase(), name)
	}
}
