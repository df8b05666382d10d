package corpus

import (
	"math/rand/v2"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"github.com/stretchr/testify/require"
)

func TestSelectPackagesApproachesBothTargets(t *testing.T) {
	t.Parallel()
	required, library := debianPackage{name: "required", size: 10, fileCount: 10}, debianPackage{name: "library", size: 85, fileCount: 95}
	packages := []debianPackage{required, {name: "headers", size: 5, fileCount: 400}, library, {name: "compiler", size: 300, fileCount: 2}}
	require.Equal(t, []debianPackage{required, library}, selectPackages(packages, []string{"required"}, 100, 100))
	require.Equal(t, []debianPackage{required}, selectPackages(packages, []string{"required"}, 1, 1))
}

func TestSeedDeterminesValidLayout(t *testing.T) {
	t.Parallel()
	generateDigest := func(seed uint64) string {
		g := &generator{
			options: Options{OutputDirectory: t.TempDir()}, profile: profiles["small"], random: rand.New(rand.NewPCG(seed, 0)),
			buildTime: firstBuildTime, storedLayers: map[string]storedLayer{}, image: image{files: map[string]applicationFile{}},
		}
		require.NoError(t, g.writeBuild(t.Context(), "first", variants["incompressible"]))
		index, err := layout.ImageIndexFromPath(g.options.OutputDirectory)
		require.NoError(t, err)
		require.NoError(t, validate.Index(index))
		return g.manifests[0].Digest.String()
	}
	expected := generateDigest(1)
	require.Equal(t, expected, generateDigest(1))
	require.NotEqual(t, expected, generateDigest(2))
}
