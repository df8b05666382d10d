package ociimage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestExclusionFollowsDockerignore(t *testing.T) {
	t.Parallel()
	location := ocitest.BuildSource(t, ocitest.BuildLayer(t,
		newFile("a.pyc", "1"), newFile("app/a.py", "2"), newFile("app/a.pyc", "3"), ocitest.NewHardlink("app/link", "app/a.pyc"),
		newFile("doc/x/copyright", "4"), newFile("doc/x/manual", "5"), newFile("doc/y/manual", "6")))
	for _, test := range []struct{ patterns, expected []string }{
		{[]string{"*.pyc", "/doc/"}, []string{".", "app", "app/a.py", "app/a.pyc", "app/link"}},
		{[]string{"**/*.pyc", "doc", "!doc/*/copyright"}, []string{".", "app", "app/a.py", "app/link", "doc", "doc/x", "doc/x/copyright"}},
		{[]string{"**"}, []string{"."}},
		// These directory patterns do not change the result for the directory itself.
		{[]string{"doc", "**/*.pyc", "!app"}, []string{".", "app", "app/a.py", "app/a.pyc", "app/link"}},
		{[]string{"*", "!doc/*/manual", "doc/y"}, []string{".", "doc", "doc/x", "doc/x/manual"}},
	} {
		exclusion, err := ParseExclusion(test.patterns)
		require.NoError(t, err)
		var pages object.MemoryStore
		result, err := importLocation(t.Context(), Importer{Exclusion: exclusion}, location, &pages)
		require.NoError(t, err)
		version, err := manifest.LoadVersion(t.Context(), &pages, result.Version)
		require.NoError(t, err)
		image, err := manifest.Load(t.Context(), &pages, version.Platforms[0].Manifest)
		require.NoError(t, err)

		var actual []string
		for _, entry := range image.Entries {
			actual = append(actual, entry.Path)
		}
		require.Equal(t, test.expected, actual)
		require.ElementsMatch(t, image.Objects(), result.Files, "excluded files must not be uploaded")
	}

	for _, invalid := range []string{"[", "!", "a/[b-a]"} {
		_, err := ParseExclusion([]string{invalid})
		require.Error(t, err, invalid)
	}
}
