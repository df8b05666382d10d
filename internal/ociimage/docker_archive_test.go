package ociimage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func TestDockerArchiveWithEditedConfigIsRefusedWithRemedy(t *testing.T) {
	t.Parallel()
	configName, archivePath := object.ComputeDigest([]byte("original")).Hex()+".json", filepath.Join(t.TempDir(), "image.tar")
	archive := ocitest.BuildArchive(t,
		ocitest.NewFile("manifest.json", fmt.Sprintf(`[{"Config": %q}]`, configName)), ocitest.NewFile(configName, `{"os": "linux", "architecture": "amd64"}`))
	require.NoError(t, os.WriteFile(archivePath, archive, 0o600))
	_, err := Open(t.Context(), "docker-archive:"+archivePath, "")
	require.ErrorIs(t, err, ErrInvalid)
	require.ErrorContains(t, err, "does not have the digest in its file name")
	require.ErrorContains(t, err, "docker load")
}
