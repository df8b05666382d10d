package recipe_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// download is a decoded recipe and its encoded bundles.
type download struct {
	*recipe.Update
	root          object.Digest
	encodedRecipe []byte
	bundles       [][]byte
	// bases holds only the objects that BaseObjects lists.
	bases object.MemoryStore
}

func newDownload(ctx context.Context, t require.TestingT, built *recipe.Recipe, registry object.Source) *download {
	root, err := built.Target.ComputeRoot()
	require.NoError(t, err)
	encodedRecipe, err := built.Encode()
	require.NoError(t, err)
	update, err := recipe.Decode(encodedRecipe, root, built.Bases)
	require.NoError(t, err)
	require.Equal(t, len(built.Bundles), update.BundleCount())
	result := &download{Update: update, root: root, encodedRecipe: encodedRecipe}
	for _, info := range update.BaseObjects() {
		if content, err := object.ReadAll(ctx, registry, info.Digest, info.Size); err == nil {
			result.bases.Add(content)
		}
	}
	for _, spec := range built.Bundles {
		var encoded bytes.Buffer
		_, err := bundle.Encode(ctx, &encoded, spec, registry, bundle.SupportedCodecs())
		require.NoError(t, err)
		result.bundles = append(result.bundles, encoded.Bytes())
	}
	return result
}

func (d *download) openBundle(_ context.Context, index int) (io.ReadCloser, error) {
	return object.NewBytesReader(d.bundles[index]), nil
}

// checkApply applies d to an empty store and returns the file contents that the store then holds.
func (d *download) checkApply(ctx context.Context, t require.TestingT, expected *manifest.Manifest) (stored []object.Info) {
	robot := &object.MemoryStore{}
	actual, err := d.Apply(ctx, d.openBundle, &d.bases, robot)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = manifest.Load(ctx, robot, d.root)
	require.NoError(t, err)
	absent := []object.Info{}
	for _, info := range expected.Objects() {
		if _, err := object.ReadAll(ctx, robot, info.Digest, info.Size); err == nil {
			stored = append(stored, info)
		} else {
			absent = append(absent, info)
		}
	}
	require.Equal(t, absent, d.ReusedObjects())
	return stored
}

func buildRecipe(t testing.TB, registry object.Source, target *manifest.Manifest, bases ...*manifest.Manifest) *recipe.Recipe {
	built, err := recipe.Build(t.Context(), registry, target, bases, nil, bundle.SupportedCodecs())
	require.NoError(t, err)
	return built
}

// buildRandomFiles returns a recipe without bases for incompressible files, and a store that holds them.
func buildRandomFiles(t testing.TB, sizes ...int) (*recipe.Recipe, *object.MemoryStore) {
	registry, random := &object.MemoryStore{}, rand.NewChaCha8([32]byte{})
	var entries []manifest.Entry
	for index, size := range sizes {
		content := make([]byte, size)
		_, _ = random.Read(content)
		entries = append(entries, manifesttest.NewFile(fmt.Sprintf("file-%05d", index), registry.Add(content)))
	}
	return buildRecipe(t, registry, manifesttest.NewManifest(t, entries...)), registry
}

func TestBundlesYieldExactlyTheMissingObjects(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		registry := &object.MemoryStore{}
		older := manifesttest.DrawManifest(t, registry, nil)
		target := manifesttest.DrawManifest(t, registry, older)
		candidates := []*manifest.Manifest{older, manifesttest.DrawManifest(t, registry, target)}
		bases := rapid.SliceOfN(rapid.SampledFrom(candidates), 0, 3).Draw(t, "bases")
		threshold := rapid.Byte().Draw(t, "exclusionThreshold")
		isExcluded := func(digest object.Digest) bool { return digest[0] < threshold }
		baseIndexes := manifest.Bases(bases).IndexObjects()
		expected := slices.DeleteFunc(target.Objects(), func(info object.Info) bool {
			_, isInBase := baseIndexes[info.Digest]
			return isInBase
		})

		isLost := map[object.Digest]bool{}
		for digest := range baseIndexes {
			isLost[digest] = isExcluded(digest)
		}
		full, err := recipe.Build(t.Context(), registry, target, bases, isLost, bundle.SupportedCodecs())
		require.NoError(t, err)
		isHeld := map[object.Digest]bool{}
		missing := slices.DeleteFunc(target.Objects(), func(info object.Info) bool {
			isHeld[info.Digest] = isExcluded(info.Digest)
			return isHeld[info.Digest]
		})
		contentOnly, err := recipe.BuildContentOnly(t.Context(), registry, target, bases, isHeld, nil, bundle.SupportedCodecs())
		require.NoError(t, err)
		require.Same(t, target, contentOnly.Bases[0])
		for built, expected := range map[*recipe.Recipe][]object.Info{full: expected, contentOnly: missing, recipe.BuildManifestOnly(target, bases): nil} {
			require.ElementsMatch(t, expected, newDownload(t.Context(), t, built, registry).checkApply(t.Context(), t, target))
		}
	})
}

func TestOneFileUpdateUsesOneBaseAndFewBytes(t *testing.T) {
	t.Parallel()
	registry := &object.MemoryStore{}
	content := registry.Add([]byte("new content"))
	base := manifesttest.GenerateImage(t, 18_000)
	target := manifesttest.EditEntries(t, base, func(index int, entry *manifest.Entry) {
		if index == 5000 {
			*entry = manifesttest.NewFile(entry.Path, content)
		}
	})
	target.Config = fmt.Appendf(bytes.Clone(base.Config), "%q", content.Digest)
	built := buildRecipe(t, registry, target, manifesttest.NewManifest(t), manifesttest.GenerateImage(t, 9000), base)
	require.Len(t, built.Bases, 1)
	require.Same(t, base, built.Bases[0])
	download := newDownload(t.Context(), t, built, registry)
	t.Logf("recipe size: %d bytes", len(download.encodedRecipe))
	require.Less(t, len(download.encodedRecipe), 200)
	require.Equal(t, []object.Info{content}, download.checkApply(t.Context(), t, target))
}

func TestLargeFilesSpanBundles(t *testing.T) {
	t.Parallel()
	built, registry := buildRandomFiles(t, 1<<19, 22<<20, 1<<20, 15<<20)
	var actualSizes []int64
	for _, spec := range built.Bundles {
		actualSizes = append(actualSizes, spec.DecodedSize())
	}
	require.Equal(t, []int64{1 << 19, 2 << 20, 4 << 20, 8 << 20, 9 << 20, 15 << 20}, actualSizes)
	require.Len(t, newDownload(t.Context(), t, built, registry).checkApply(t.Context(), t, built.Target), 4)
}

func TestSmallFilesRespectItemLimit(t *testing.T) {
	t.Parallel()
	built, _ := buildRandomFiles(t, slices.Repeat([]int{8}, bundle.MaxItemCount+1)...)
	require.Len(t, built.Bundles[0].Items, 512)
	for _, spec := range built.Bundles {
		require.NoError(t, spec.Validate())
	}
}

// buildWithBaseRange returns a recipe whose items are in reverse order and reference one base object.
func buildWithBaseRange(t testing.TB) (*recipe.Recipe, *object.MemoryStore) {
	built, registry := buildRandomFiles(t, 10, 20, 30)
	base := registry.Add([]byte("base content"))
	built.Bases = []*manifest.Manifest{manifesttest.NewManifest(t), manifesttest.NewManifest(t, manifesttest.NewFile("base", base))}
	items := built.Bundles[0].Items
	slices.Reverse(items)
	items[0].Base = bundle.Base{Digest: base.Digest, Extents: []bundle.Extent{{Offset: 2, Length: 10}, {Length: 1}}}
	items[2].Base = bundle.Base{Digest: base.Digest, Extents: []bundle.Extent{{Length: base.Size}}}
	return built, registry
}

func TestBaseRangesAndItemOrderRoundTrip(t *testing.T) {
	t.Parallel()
	built, registry := buildWithBaseRange(t)
	download := newDownload(t.Context(), t, built, registry)
	require.Equal(t, built.Bases[1].Objects(), download.BaseObjects())
	require.Len(t, download.checkApply(t.Context(), t, built.Target), 3)
}

func TestInconsistentRecipesAreRejected(t *testing.T) {
	t.Parallel()
	for expectedMessage, editItems := range map[string]func(items []bundle.Item){
		"absent from the target": func(items []bundle.Item) { items[0].Target.Digest[0]++ },
		"in no base manifest":    func(items []bundle.Item) { items[0].Base.Digest[0]++ },
		"outside the range":      func(items []bundle.Item) { items[0].Base.Extents[0].Offset++ },
		"bundled twice":          func(items []bundle.Item) { items[1] = items[0] },
		"2 complete objects":     func(items []bundle.Item) { items[2].Target.Length-- },
	} {
		built, _ := buildWithBaseRange(t)
		editItems(built.Bundles[0].Items)
		data, err := built.Encode()
		if err == nil {
			_, err = recipe.Decode(data, object.Digest{}, built.Bases)
		}
		require.ErrorContains(t, err, expectedMessage)
	}
}

var errDiskFull = errors.New("disk full")

type failingSink struct{}

func (failingSink) PutObject(context.Context, io.Reader) (object.Info, error) {
	return object.Info{}, errDiskFull
}

func TestFailedApplyStoresNoManifestAndCanBeRetried(t *testing.T) {
	t.Parallel()
	built, registry := buildRandomFiles(t, 100, 2<<20)
	download := newDownload(t.Context(), t, built, registry)
	valid := download.bundles[1]
	corrupt := bytes.Clone(valid)
	corrupt[1000]++
	for expected, encoded := range map[error][]byte{object.ErrCorrupt: corrupt, io.ErrUnexpectedEOF: valid[:1000]} {
		download.bundles[1] = encoded
		robot := &object.MemoryStore{}
		_, err := download.Apply(t.Context(), download.openBundle, robot, robot)
		require.ErrorIs(t, err, expected)
		_, err = robot.OpenObject(t.Context(), download.root)
		require.ErrorIs(t, err, object.ErrNotFound)
	}
	download.bundles[1] = valid
	_, err := download.Apply(t.Context(), download.openBundle, registry, failingSink{})
	require.ErrorIs(t, err, errDiskFull)
	require.Len(t, download.checkApply(t.Context(), t, built.Target), 2)
}

func TestApplyStoresFilesAsTheyArriveAndStopsOnCancellation(t *testing.T) {
	t.Parallel()
	built, registry := buildRandomFiles(t, 100, 1<<18, 1<<20)
	download := newDownload(t.Context(), t, built, registry)
	synctest.Test(t, func(t *testing.T) {
		openPrefix := func(ctx context.Context, index int) (io.ReadCloser, error) {
			blocked, writer := io.Pipe()
			context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
			return io.NopCloser(io.MultiReader(bytes.NewReader(download.bundles[index][:200]), blocked)), nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		robot, result := &object.MemoryStore{}, make(chan error, 1)
		go func() {
			_, err := download.Apply(ctx, openPrefix, robot, robot)
			result <- err
		}()
		synctest.Wait()
		_, err := robot.OpenObject(ctx, built.Target.Objects()[0].Digest)
		require.NoError(t, err)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
	})
}

func FuzzDecode(f *testing.F) {
	built, registry := buildWithBaseRange(f)
	download := newDownload(f.Context(), f, built, registry)
	f.Add(download.encodedRecipe)
	f.Fuzz(func(t *testing.T, data []byte) {
		update, err := recipe.Decode(data, download.root, built.Bases)
		if err != nil || update.BundleCount() > len(download.bundles) {
			return
		}
		if actual, err := update.Apply(t.Context(), download.openBundle, registry, &object.MemoryStore{}); err == nil {
			require.Equal(t, built.Target, actual)
		}
	})
}

// BenchmarkBuildAndEncode plans updates of a 180,000-file image that change one entry in each interval.
func BenchmarkBuildAndEncode(b *testing.B) {
	base := manifesttest.GenerateImage(b, 180_000)
	for _, interval := range []int{len(base.Entries), 1000, 34} {
		target := manifesttest.EditEntries(b, base, func(index int, entry *manifest.Entry) {
			if index%interval == 7 && entry.HasObject() && entry.HardlinkGroup == "" {
				entry.Digest = object.ComputeDigest(entry.Digest[:])
				entry.Size += int64(entry.Digest[0])
				entry.ModTime = base.Entries[0].ModTime
			}
		})
		b.Run(fmt.Sprintf("interval=%d", interval), func(b *testing.B) {
			for b.Loop() {
				data, err := buildRecipe(b, &object.MemoryStore{}, target, base).Encode()
				require.NoError(b, err)
				b.ReportMetric(float64(len(data)), "recipe-bytes")
			}
		})
	}
}
