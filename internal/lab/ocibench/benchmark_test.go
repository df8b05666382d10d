package ocibench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestRunMeasuresBothRegistries(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "skopeo")
	testenv.RequireProgram(t, "docker-registry")
	layout := ocitest.NewLayout(t, t.TempDir())
	for _, tag := range []string{"build-0", "build-1"} {
		layout.AddTag(tag, layout.AddImage("amd64", ocitest.BuildLayer(t, ocitest.NewFile("file", tag))))
	}
	results, err := Run(t.Context(), Options{Executable: testenv.BuildWisp(t), Corpus: layout.Directory, LastBuild: 1, RunCount: 1, Directory: t.TempDir()})
	require.NoError(t, err)
	require.Len(t, results, 2)
	for _, result := range results {
		require.Positive(t, result.PushSeconds[1])
		require.Positive(t, result.CollectedBytes)
	}
}
