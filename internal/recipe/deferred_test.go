package recipe_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestConsecutiveVersionsShareTheirDeferredBundles(t *testing.T) {
	t.Parallel()
	// Planning reads none of these small files.
	listKeys := func(changedIndex int) map[object.Digest]bool {
		entries := []manifest.Entry{manifesttest.NewDirectory("lib")}
		for index := range 4000 {
			info := object.Info{Digest: object.ComputeDigest(fmt.Append(nil, index, index == changedIndex)), Size: int64(1 + index*7919%200_000)}
			if index == changedIndex {
				info.Size += 300_000
			}
			entries = append(entries, manifesttest.NewFile(fmt.Sprintf("lib/%d.py", index), info))
		}

		keys := map[object.Digest]bool{}
		for _, spec := range buildRecipe(t, &object.MemoryStore{}, manifesttest.NewManifest(t, entries...)).Bundles {
			require.True(t, spec.IsDeferred())
			keys[spec.Key(bundle.SupportedCodecs())] = true
		}
		return keys
	}

	previous := listKeys(-1)
	require.Greater(t, len(previous), 25)
	for _, changedIndex := range []int{1000, 2222, 777} {
		newCount := 0
		for key := range listKeys(changedIndex) {
			if !previous[key] {
				newCount++
			}
		}
		require.LessOrEqual(t, newCount, 4, "file %d", changedIndex)
	}
}

func TestBaseOfTheSamePlatformIsPreferred(t *testing.T) {
	t.Parallel()
	registry, program := &object.MemoryStore{}, archivetest.GenerateNoise(1, 10_000)
	storeImage := func(architecture, version string, content []byte) *manifest.Manifest {
		image := fileContents{"app": content, "version": []byte(version)}.storeImage(t, registry)
		image.Config = fmt.Appendf(nil, `{"architecture":%q}`, architecture)
		return image
	}

	built := buildRecipe(t, registry, storeImage("arm64", "2", editContent(program)),
		storeImage("amd64", "2", archivetest.GenerateNoise(2, 10_000)), storeImage("arm64", "1", program))
	require.Less(t, measureDownload(t, built, registry), 300)
}

func TestCompressedAssetsFindTheirBasesUnderHashedNames(t *testing.T) {
	t.Parallel()
	registry, old, renamed := &object.MemoryStore{}, fileContents{}, fileContents{}
	for index, hashes := range [][2]string{{"CqW3xT-p", "_IWsqK-m"}, {"Dzu6KYi1", "BZ_VfK9f"}, {"xQ-zzR2k", "Lm0PwwTy"}} {
		text := archivetest.GenerateText(uint64(index), 200_000)
		old["assets/"+hashes[0]+".js.gz"] = archivetest.BuildGzip(t, text)
		renamed["assets/"+hashes[1]+".js.gz"] = archivetest.BuildGzip(t, append([]byte("import"), text...))
	}
	require.Less(t, measureDownload(t, buildRecipe(t, registry, renamed.storeImage(t, registry), old.storeImage(t, registry)), registry), 1000)
}

func TestImageWithAHashedNameGetsTheRemovedOneOfItsSize(t *testing.T) {
	t.Parallel()
	registry, expected := &object.MemoryStore{}, archivetest.GenerateNoise(1, 10_000)
	base := fileContents{"map-CqW3xT-p.png": expected, "logo-Dzu6KYi1.png": archivetest.GenerateNoise(2, 10_050)}.storeImage(t, registry)
	built := buildRecipe(t, registry, fileContents{"map-_IWsqK-m.png": archivetest.GenerateNoise(3, 10_050)}.storeImage(t, registry), base)
	require.Equal(t, object.ComputeDigest(expected), built.Bundles[0].Items[0].Base.Digest)
}
