package manifest_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestReleaseYieldsEachMemberUnchanged(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		members := map[string]*manifest.Manifest{}
		for _, name := range []string{"a", "a-b", "a.b", "b"} {
			members[name] = manifesttest.DrawManifest(t, &object.MemoryStore{}, nil)
			members[name].Config = []byte(`{"name": "` + name + `"}`)
		}
		release, err := manifest.NewRelease("linux/arm/v7", members)
		require.NoError(t, err)

		for name, expected := range members {
			actual, err := release.SelectMember(name)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		_, err = release.SelectMember("")
		require.ErrorContains(t, err, "a, a-b, a.b, b")
		_, err = members["a"].SelectMember("a")
		require.ErrorContains(t, err, "not a release")
		_, err = manifest.NewRelease("linux/amd64", map[string]*manifest.Manifest{"a": release})
		require.ErrorContains(t, err, "itself a release")
		_, err = manifest.NewRelease("linux/amd64", map[string]*manifest.Manifest{"..": members["a"]})
		require.ErrorContains(t, err, "invalid member name")
	})
}
