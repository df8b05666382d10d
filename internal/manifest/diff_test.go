package manifest_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
)

// checkDiff requires that the diff of target round-trips, and returns its size.
func checkDiff(t require.TestingT, target *manifest.Manifest, bases manifest.Bases, isOmitted func(object.Info) bool) int {
	var omitted []object.Info
	var digests []object.Digest
	var sizes []int64
	known := []object.Info{}
	for _, info := range target.Objects() {
		if isOmitted != nil && isOmitted(info) {
			omitted, digests, sizes = append(omitted, info), append(digests, info.Digest), append(sizes, info.Size)
		} else {
			known = append(known, info)
		}
	}
	data, _, err := manifest.EncodeDiff(target, bases, omitted)
	require.NoError(t, err)
	diff, err := manifest.DecodeDiff(data, bases)
	require.NoError(t, err)
	require.Equal(t, sizes, diff.OmittedSizes())
	require.Equal(t, known, diff.KnownObjects())
	root, err := target.ComputeRoot()
	require.NoError(t, err)
	actual, err := diff.Complete(root, digests)
	require.NoError(t, err)
	require.Equal(t, target, actual)
	return len(data)
}

func TestDiffRoundTrip(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		store := &object.MemoryStore{}
		history := []*manifest.Manifest{manifesttest.DrawManifest(t, store, nil)}
		for index := range 3 {
			history = append(history, manifesttest.DrawManifest(t, store, history[index]))
		}
		bases := rapid.SliceOfN(rapid.SampledFrom(history), 0, 3).Draw(t, "bases")
		checkDiff(t, history[2], bases, func(object.Info) bool { return rapid.Bool().Draw(t, "isOmitted") })
	})
}

func TestDiffSizeDependsOnChangesNotEntries(t *testing.T) {
	t.Parallel()
	base := manifesttest.GenerateImage(t, 18_000)
	buildTime := time.Unix(1_800_000_000, 123)
	for name, editEntry := range map[string]func(int, *manifest.Entry){
		"no change":     func(int, *manifest.Entry) {},
		"uniform mtime": func(_ int, entry *manifest.Entry) { entry.ModTime = buildTime },
		"shifted mtime": func(_ int, entry *manifest.Entry) { entry.ModTime = entry.ModTime.Add(1234567 * time.Millisecond) },
		"file mtimes": func(_ int, entry *manifest.Entry) {
			if entry.Type == manifest.TypeRegular {
				entry.ModTime = buildTime
			}
		},
		"renamed top directory": func(_ int, entry *manifest.Entry) { manifesttest.MoveEntry(entry, "opt", "srv") },
		"moved to earlier path": func(_ int, entry *manifest.Entry) { manifesttest.MoveEntry(entry, "opt/packages", "lib") },
		"moved to later path":   func(_ int, entry *manifest.Entry) { manifesttest.MoveEntry(entry, "opt/packages/package-3", "var") },
		"moved with uniform mtime": func(_ int, entry *manifest.Entry) {
			manifesttest.MoveEntry(entry, "opt/packages/package-50", "opt/application")
			entry.ModTime = buildTime
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			size := checkDiff(t, manifesttest.EditEntries(t, base, editEntry), manifest.Bases{base}, nil)
			t.Logf("diff size: %d bytes", size)
			require.Less(t, size, 200)
		})
	}
}

func TestDiffFindsMovedDirectoryWithChangedFiles(t *testing.T) {
	t.Parallel()
	base := manifesttest.GenerateImage(t, 2000)
	isChanged := map[object.Info]bool{}
	target := manifesttest.EditEntries(t, base, func(index int, entry *manifest.Entry) {
		manifesttest.MoveEntry(entry, "opt/packages/package-7", "lib")
		if entry.HasObject() && entry.Path != base.Entries[index].Path {
			entry.Digest[0]++
			isChanged[entry.Object()] = true
		}
	})
	size := checkDiff(t, target, manifest.Bases{base}, func(info object.Info) bool { return isChanged[info] })
	require.Less(t, size, 2*len(isChanged))
}

func TestDiffCombinesBases(t *testing.T) {
	t.Parallel()
	first := manifesttest.GenerateImage(t, 2000)
	second := manifesttest.EditEntries(t, first, func(index int, entry *manifest.Entry) {
		manifesttest.MoveEntry(entry, "opt", "lib")
		if entry.HasObject() && entry.HardlinkGroup == "" {
			entry.Digest, entry.ModTime = object.ComputeDigest(entry.Digest[:]), time.Unix(int64(index*index), 0)
		}
	})
	target := manifesttest.EditEntries(t, first, func(int, *manifest.Entry) {}, second.Entries[1:]...)
	require.Less(t, checkDiff(t, target, manifest.Bases{first, second}, nil), 200)
}

func TestDiffCompressesConfigAgainstBase(t *testing.T) {
	t.Parallel()
	base := manifesttest.GenerateImage(t, 1)
	target := &manifest.Manifest{Entries: base.Entries, Config: fmt.Appendf(bytes.Clone(base.Config), "%q", object.ComputeDigest(nil))}
	require.Greater(t, checkDiff(t, target, nil, nil), 1300)
	require.Less(t, checkDiff(t, target, manifest.Bases{base}, nil), 150)
}

func TestDiffRejectsMismatchedArguments(t *testing.T) {
	t.Parallel()
	target := manifesttest.GenerateImage(t, 2)
	objects := target.Objects()
	data, _, err := manifest.EncodeDiff(target, nil, objects)
	require.NoError(t, err)
	for length := range data {
		_, err = manifest.DecodeDiff(data[:length], nil)
		require.ErrorIs(t, err, manifest.ErrInvalid)
	}
	_, err = manifest.DecodeDiff(data, manifest.Bases{target})
	require.ErrorContains(t, err, "expected bases with 0 entries")

	diff, err := manifest.DecodeDiff(data, nil)
	require.NoError(t, err)
	root := storeManifest(t, &object.MemoryStore{}, target)
	_, err = diff.Complete(root, []object.Digest{objects[1].Digest, objects[0].Digest})
	require.ErrorIs(t, err, object.ErrCorrupt)
	_, err = diff.Complete(root, nil)
	require.ErrorContains(t, err, "expected 2 digests")

	slices.Reverse(objects)
	_, _, err = manifest.EncodeDiff(target, nil, objects)
	require.ErrorContains(t, err, "out of order")
}

func FuzzDecodeDiff(f *testing.F) {
	base := manifesttest.GenerateImage(f, 4)
	targets := rapid.Custom(func(t *rapid.T) *manifest.Manifest { return manifesttest.DrawManifest(t, &object.MemoryStore{}, base) })
	baseLists := map[bool]manifest.Bases{true: {base}, false: nil}
	for seed := range 20 {
		target, hasBase := targets.Example(seed), seed%2 == 0
		objects := target.Objects()
		data, _, err := manifest.EncodeDiff(target, baseLists[hasBase], objects[:len(objects)/2])
		require.NoError(f, err)
		f.Add(data, hasBase)
	}
	root := storeManifest(f, &object.MemoryStore{}, base)
	f.Fuzz(func(t *testing.T, data []byte, hasBase bool) {
		diff, err := manifest.DecodeDiff(data, baseLists[hasBase])
		if err != nil {
			require.ErrorIs(t, err, manifest.ErrInvalid)
			return
		}
		if actual, err := diff.Complete(root, slices.Repeat([]object.Digest{root}, len(diff.OmittedSizes()))); err == nil {
			require.Equal(t, base, actual)
		}
	})
}
