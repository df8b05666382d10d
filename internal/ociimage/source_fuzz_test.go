package ociimage

import (
	"archive/tar"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func FuzzOpenArchive(f *testing.F) {
	layer, layout := ocitest.BuildLayer(f, ocitest.NewFile("file", "content")), ocitest.NewLayout(f, f.TempDir())
	layout.AddTag("latest", layout.AddIndex(layout.AddImage("amd64", layer)))
	var ociArchive bytes.Buffer
	writer := tar.NewWriter(&ociArchive)
	require.NoError(f, writer.AddFS(os.DirFS(layout.Directory)))
	require.NoError(f, writer.Close())
	f.Add(ociArchive.Bytes())
	config := fmt.Sprintf(`{"os":"linux","architecture":"amd64","rootfs":{"type":"layers","diff_ids":[%q]}}`, object.ComputeDigest(layer.Archive))
	f.Add(ocitest.BuildArchive(f, ocitest.NewFile("manifest.json", `[{"Config":"config","RepoTags":["a:b"],"Layers":["link"]}]`),
		ocitest.NewFile("config", config), ocitest.NewFile("layer", string(layer.Blob)), ocitest.NewSymlink("link", "layer")))
	f.Fuzz(func(t *testing.T, archive []byte) {
		path := filepath.Join(t.TempDir(), "archive")
		require.NoError(t, os.WriteFile(path, archive, 0o600))
		for _, transport := range []string{"oci-archive:", "docker-archive:"} {
			if source, err := Open(t.Context(), transport+path, ""); err == nil {
				require.NotEmpty(t, source.Images)
				_, _ = Importer{}.Import(t.Context(), source.Images, &object.MemoryStore{}) // It must not panic.
				require.NoError(t, source.Close())
			}
		}
	})
}

func FuzzParsePlatform(f *testing.F) {
	f.Add("linux/arm64/v8")
	f.Fuzz(func(t *testing.T, text string) {
		if platform, err := parsePlatform(text); err == nil {
			require.Equal(t, text, formatPlatform(platform))
		}
	})
}
