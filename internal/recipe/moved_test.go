package recipe_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

func splitContent(content []byte, size int) fileContents {
	files := fileContents{}
	for part := range slices.Chunk(content, size) {
		files[fmt.Sprintf("shard-%d", len(files))] = part
	}
	return files
}

func TestContentThatMovesBetweenFilesIsNotSent(t *testing.T) {
	t.Parallel()
	original := archivetest.GenerateNoise(1, 36<<20)
	small := original[:6<<20]
	scattered := bytes.Clone(small)
	for offset := 0; offset < len(scattered); offset += 2000 {
		scattered[offset]++
	}
	for name, images := range map[string][2]fileContents{
		"renamed and rotated": {{"map": original}, {"world.bin": slices.Concat(original[7<<20:], original[:7<<20])}},
		"split":               {{"map": original}, splitContent(original, 5<<20)},
		"joined":              {splitContent(small, 1<<20), {"map": small}},
		"joined and edited":   {splitContent(small, 1<<20), {"map": scattered}},
		"sharded again":       {splitContent(original, 5<<20), splitContent(original, 7<<20)},
		"appended":            {{"map": original[:33<<20], "tile": original[33<<20:]}, {"map": original}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry := &object.MemoryStore{}
			built := buildRecipe(t, registry, images[1].storeImage(t, registry), images[0].storeImage(t, registry))
			require.Less(t, measureDownload(t, built, registry), 48<<10)
		})
	}
}

func TestManyRenamedFilesOfOneSizeFindTheirBases(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize = 300, 2000
	registry, base, target := &object.MemoryStore{}, splitContent(archivetest.GenerateNoise(1, fileCount*fileSize), fileSize), fileContents{}
	for _, content := range base {
		target[fmt.Sprintf("%x", content[:4])] = editContent(content)
	}
	built := buildRecipe(t, registry, target.storeImage(t, registry), base.storeImage(t, registry))
	require.Less(t, measureDownload(t, built, registry), 30*fileCount)
}

func TestRandomRangesOfRemovedFilesAreRebuilt(t *testing.T) {
	t.Parallel()
	const baseSize = 1 << 20
	content, random := archivetest.GenerateNoise(1, baseSize+baseSize/8), rand.New(rand.NewPCG(1, 1))
	for range 4 {
		registry, files := &object.MemoryStore{}, fileContents{}
		for range 30 {
			name, start := fmt.Sprintf("shard-%d", random.IntN(12)), random.IntN(len(content))
			files[name] = append(files[name], content[start:min(start+1+random.IntN(120_000), len(content))]...)
		}
		built := buildRecipe(t, registry, files.storeImage(t, registry), splitContent(content[:baseSize], baseSize/8).storeImage(t, registry))
		require.Less(t, measureDownload(t, built, registry), int(built.Target.TotalSize()*2/3))
	}
}

func TestContentThatNewFilesShareIsSentOnce(t *testing.T) {
	t.Parallel()
	shared, base := archivetest.GenerateNoise(1, 3<<20), splitContent(archivetest.GenerateNoise(2, 3<<20), 1<<20)
	extended := fileContents{}
	for name, content := range base {
		extended[name] = slices.Concat(content[:500_000], shared, content[500_000:])
	}
	for name, files := range map[string]fileContents{
		"similar new files": {"a": shared, "b": editContent(shared), "c": shared[1<<20:], "d": editContent(shared[1000:])},
		"same insertion":    extended,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry := &object.MemoryStore{}
			built := buildRecipe(t, registry, files.storeImage(t, registry), base.storeImage(t, registry))
			require.Less(t, measureDownload(t, built, registry), len(shared)*102/100)
		})
	}
}

func TestSiblingMustPrecedeItsDependent(t *testing.T) {
	t.Parallel()
	registry, content := &object.MemoryStore{}, archivetest.GenerateNoise(1, 200_000)
	built := buildRecipe(t, registry, fileContents{"a": content, "b": editContent(content)}.storeImage(t, registry), fileContents{"c": {1}}.storeImage(t, registry))
	require.Len(t, built.Bundles, 2)
	download := newDownload(t.Context(), t, built, registry)
	require.EqualValues(t, len(content), download.SiblingSize())
	download.bundles[0] = download.bundles[0][:1000]
	_, err := download.Apply(t.Context(), download.openBundle, registry, &object.MemoryStore{})
	require.Error(t, err, "a dependent does not wait for a sibling that failed")

	for _, bundles := range [][]bundle.Spec{{built.Bundles[1], built.Bundles[0]}, {{Items: slices.Concat(built.Bundles[0].Items, built.Bundles[1].Items)}}} {
		built.Bundles = bundles
		encoded, err := built.Encode()
		require.NoError(t, err)
		_, err = recipe.Decode(encoded, download.root, built.Bases)
		require.ErrorContains(t, err, "in no earlier bundle group")
	}
}

func TestRenamedFileIsABetterBaseThanAnOlderFileAtItsPath(t *testing.T) {
	t.Parallel()
	const extentSize = 64 << 10
	registry, kept := &object.MemoryStore{}, archivetest.GenerateNoise(9, 100)
	oldest := archivetest.GenerateNoise(1, 24*extentSize)
	previous := slices.Concat(oldest[:5*extentSize], archivetest.GenerateNoise(2, 3*extentSize), oldest[8*extentSize:])
	target := fileContents{"kept": kept, "also": kept, "planner": editContent(previous)}.storeImage(t, registry)

	built := buildRecipe(t, registry, target,
		fileContents{"kept": kept, "also": kept, "localizer": previous}.storeImage(t, registry), fileContents{"planner": oldest}.storeImage(t, registry))
	require.Less(t, measureDownload(t, built, registry), 300)
}

func TestRenumberedSmallFilesFindTheirBases(t *testing.T) {
	t.Parallel()
	buildFiles := func(firstNumber int) fileContents {
		files := fileContents{}
		for index := range 100 {
			name := fmt.Sprint(firstNumber+index, ".tile")
			files[name] = append([]byte(name), archivetest.GenerateNoise(byte(index), 5000)...)
		}
		return files
	}
	require.Less(t, measureUpdate(t, buildFiles(1), buildFiles(0)), 5000)
}
