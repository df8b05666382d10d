package recipe_test

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/fstest"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func TestTruncatedBundleYieldsItsFirstFiles(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		generateContent func(seed byte) []byte
		firstSize       int
	}{
		"stored":            {func(seed byte) []byte { return archivetest.GenerateNoise(seed, 10_000) }, 1},
		"modelled":          {func(seed byte) []byte { return fmt.Append(nil, archivetest.GenerateNoise(seed, 3000)) }, 1},
		"after a long file": {func(seed byte) []byte { return archivetest.GenerateNoise(seed, 100_000) }, 600_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files, registry, robot := fileContents{"a": bytes.Repeat([]byte("a"), testCase.firstSize)}, &object.MemoryStore{}, &object.MemoryStore{}
			for index := range testCase.firstSize / 1000 { // The file has no repeats.
				copy(files["a"][1000*index:], fmt.Sprint(index))
			}
			for seed := range byte(8) {
				files[fmt.Sprint("b", seed)] = testCase.generateContent(seed)
			}
			encoded := newDownload(t.Context(), t, buildRecipe(t, registry, files.storeImage(t, registry)), registry)

			_, err := encoded.Apply(t.Context(), func(ctx context.Context, index int) (io.ReadCloser, error) {
				if content := encoded.bundles[index]; index == len(encoded.bundles)-1 {
					return io.NopCloser(io.MultiReader(bytes.NewReader(content[:len(content)/2]), iotest.ErrReader(recipe.ErrTruncated))), nil
				}
				return encoded.openBundle(ctx, index)
			}, &encoded.bases, robot)
			require.ErrorIs(t, err, recipe.ErrTruncated)
			for path, isExpected := range map[string]bool{"a": true, "b1": true, "b7": false} {
				_, err := robot.OpenObject(t.Context(), object.ComputeDigest(files[path]))
				require.Equal(t, isExpected, err == nil, path)
			}
		})
	}
}

func hasSharedBundle(specs []bundle.Spec) bool {
	return slices.ContainsFunc(specs, func(spec bundle.Spec) bool { return len(spec.Items) > 1 })
}

func generateNoiseFiles(seed byte, size int) fileContents {
	return fileContents{"map": archivetest.GenerateNoise(seed, size), "video": archivetest.GenerateNoise(seed+1, size)}
}

func TestOnlyExpensiveDeltasGetTheirOwnBundles(t *testing.T) {
	t.Parallel()
	base := generateNoiseFiles(1, 2<<20)
	require.False(t, hasSharedBundle(planUpdate(t, generateNoiseFiles(3, 2<<20), base)))
	require.True(t, hasSharedBundle(planUpdate(t, generateNoiseFiles(1, 2<<20+1), base)))
}

func TestSimilarFilesOfAFirstPullShareBundles(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize = 12, 1_100_000
	files, registry := fileContents{}, &object.MemoryStore{}
	for index := range fileCount {
		files[fmt.Sprint("firmware-", index)] = archivetest.GenerateNoise(1, fileSize+index)
	}
	require.Less(t, measureDownload(t, buildRecipe(t, registry, files.storeImage(t, registry)), registry), fileCount*fileSize/2)
}

func TestTarWithHeldMembersSendsARepeatedNewMemberOnce(t *testing.T) {
	t.Parallel()
	const heldCount, heldSize, newSize = 400, 10_000, 5_000_000
	held, members := fileContents{}, fstest.MapFS{}
	for index := range heldCount {
		name := fmt.Sprint("held-", index)
		held[name] = testenv.GenerateContent(name, heldSize)
		members[name] = &fstest.MapFile{Data: held[name]}
	}
	for _, name := range []string{"first", "last"} {
		members[name] = &fstest.MapFile{Data: testenv.GenerateContent("repeated", newSize)}
	}
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(members))
	require.NoError(t, writer.Close())

	registry := &object.MemoryStore{}
	built := buildRecipe(t, registry, fileContents{"data.tar": archive.Bytes()}.storeImage(t, registry), held.storeImage(t, registry))
	require.Less(t, measureDownload(t, built, registry), newSize+newSize/10)
}
