package recipe_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// transferByOutline returns the bytes in both directions with which a holder of base obtains the manifest target.
func transferByOutline(t *testing.T, target, base *manifest.Manifest) int {
	robot := &object.MemoryStore{}
	baseRoot, err := manifest.Store(t.Context(), robot, base)
	require.NoError(t, err)
	root, err := target.ComputeRoot()
	require.NoError(t, err)

	for attempt := 0; ; attempt++ { // A hash collision needs another salt.
		outline := manifest.NewOutline(base)
		encoded, err := recipe.EncodeForOutline(target, outline)
		require.NoError(t, err)
		update, err := recipe.Load(t.Context(), encoded, root, manifest.Loader{Source: robot}, []object.Digest{baseRoot})
		if err == nil {
			_, err = update.Apply(t.Context(), nil, robot, robot)
		}
		if err == nil || attempt == 1 {
			require.NoError(t, err)
			return len(outline) + len(encoded)
		}
	}
}

func TestOutlineYieldsAnyTarget(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(draw *rapid.T) {
		registry := &object.MemoryStore{}
		base := manifesttest.DrawManifest(draw, registry, nil)
		transferByOutline(t, manifesttest.DrawManifest(draw, registry, base), base)
	})
}

func TestOutlineOfALargeImageCostsAboutAMegabyte(t *testing.T) {
	t.Parallel()
	base := manifesttest.GenerateImage(t, 180_000)
	for name, test := range map[string]struct{ isRebuilt bool }{"equal mtimes": {}, "new mtimes": {true}} {
		target := manifesttest.EditEntries(t, base, func(index int, entry *manifest.Entry) {
			if isChanged := index%33 == 0 && entry.HasObject(); entry.HardlinkGroup == "" && (isChanged || test.isRebuilt) {
				if entry.ModTime = time.Unix(1_800_000_000+int64(index/100), 0); isChanged {
					entry.Digest = object.ComputeDigest(entry.Digest[:])
				}
			}
		})
		byteCount := transferByOutline(t, target, base)
		t.Log(name, byteCount, "bytes")
		require.Less(t, byteCount, 1_200_000, name)
	}
}

func FuzzMatchOutline(f *testing.F) {
	target := manifesttest.GenerateImage(f, 30)
	f.Add(manifest.NewOutline(target))
	f.Fuzz(func(t *testing.T, data []byte) {
		if base, _, err := manifest.MatchOutline(target, data); err == nil {
			require.LessOrEqual(t, len(base.Entries), len(target.Entries))
		}
		if base, err := manifest.SelectOutlined(target, data); err == nil {
			require.LessOrEqual(t, len(base.Entries), len(target.Entries))
		}
	})
}
