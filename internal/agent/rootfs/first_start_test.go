package rootfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestVerifiedImageLeavesItsFirstStartNoStubToCompare(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	f := newFixtureAt(t, t.TempDir(), storetest.NewImage("file"))
	image, err := f.store.ResolveImage(reference)
	require.NoError(t, err)
	require.NoError(t, f.PrepareImage(t.Context(), image, func() error { return nil }))
	markerPaths, err := filepath.Glob(filepath.Join(f.dataDirectory, "trees", "*", "verified"))
	require.NoError(t, err)
	require.Len(t, markerPaths, 2)

	for _, path := range markerPaths {
		require.NoError(t, os.Truncate(path, 0)) // A new mount invalidates the marker too.
		f.VerifyImageLayers(t.Context(), image)
		require.True(t, f.store.IsMarkedVerified(path))
	}
}
