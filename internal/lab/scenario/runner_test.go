package scenario

import (
	"log/slog"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/random"
	"github.com/google/go-containerregistry/pkg/v1/types"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// writeLayout writes build-0, which has one file, and incompressible, which adds one of 3 MB.
func writeLayout(t *testing.T) string {
	return writeBuilds(t, []string{"build-0", "incompressible"}, 1e6, 3e6)
}

// writeBuilds returns a layout in which each of tags adds a random file to the previous one.
func writeBuilds(t testing.TB, tags []string, fileSizes ...int64) string {
	t.Helper()
	output, err := layout.Write(t.TempDir(), empty.Index)
	require.NoError(t, err)
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: runtime.GOARCH, RootFS: v1.RootFS{Type: "layers"}})
	require.NoError(t, err)
	image = mutate.ConfigMediaType(mutate.MediaType(image, types.OCIManifestSchema1), types.OCIConfigJSON)
	for index, tag := range tags {
		layer, err := random.Layer(fileSizes[index], types.OCILayer)
		require.NoError(t, err)
		image, err = mutate.AppendLayers(image, layer)
		require.NoError(t, err)
		require.NoError(t, output.AppendImage(image, layout.WithAnnotations(map[string]string{ocispec.AnnotationRefName: tag})))
	}
	return string(output)
}

func TestSmokeScenario(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "containerd")
	scenario := loadScenario(t, filepath.Join(scenarioDirectory, "smoke.toml"))
	options := Options{
		Executable: testenv.BuildWisp(t), Layout: writeLayout(t), Directory: t.TempDir(),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}

	report, err := Run(t.Context(), scenario, options)

	require.NoError(t, err)
	require.Len(t, report.Steps, len(scenario.Steps))
	update, join := report.Steps[0], report.Steps[1]
	require.Greater(t, update.Sites[0].Down.PayloadBytes, update.ChangeBytes)
	require.Greater(t, update.Sites[0].FloorRatio, 1.0)
	require.Len(t, update.Sites[0].ReadySeconds, 2, "the killed leader is not timed")
	require.Equal(t, Verification{RobotCount: 4, MountedTreeCount: 4, PathCount: 3}, join.Verification)
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Contains(t, table.String(), "Step 1: kill-leader site1-robot")

	scenario.InitialTag = "absent"
	_, err = Run(t.Context(), scenario, options)
	require.ErrorContains(t, err, `open tag "absent"`)
}

func TestScenarioLosesAnEdgeAndAZone(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "containerd")
	options := Options{
		Executable: testenv.BuildWisp(t), Layout: writeLayout(t), Directory: t.TempDir(),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}

	report, err := Run(t.Context(), loadScenario(t, filepath.Join(scenarioDirectory, "edge-and-zone-failure.toml")), options)

	require.NoError(t, err)
	faults := report.Steps[0].Faults
	require.Equal(t, []string{"edge1", "node2,edge2"}, []string{faults[0].Target, faults[1].Target})
}
