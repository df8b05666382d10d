package ociimage

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func listPlatforms(t *testing.T, location, platform string) (platforms []string) {
	source, err := Open(t.Context(), location, platform)
	require.NoError(t, err)
	defer source.Close()
	for _, image := range source.Images {
		platforms = append(platforms, image.Platform)
	}
	return platforms
}

func readImageManifest(t *testing.T, source *ocitest.Layout, descriptor v1.Descriptor) (document v1.Manifest) {
	content, err := os.ReadFile(source.GetBlobPath(descriptor.Digest))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &document))
	return document
}

// With the containerd image store, "docker save" writes a whole index, and a manifest.json for one platform.
func TestArchiveYieldsEveryPlatformThatItHolds(t *testing.T) {
	t.Parallel()
	source := ocitest.NewLayout(t, t.TempDir())
	amd64, arm64 := source.AddImage("amd64", ocitest.BuildLayer(t, newFile("a", "1"))), source.AddImage("arm64", ocitest.BuildLayer(t, newFile("a", "2")))
	source.AddTag("v1", source.AddIndex(amd64, arm64))
	document := readImageManifest(t, source, amd64)
	listing, err := json.Marshal([]dockerArchiveImage{{
		Config: "blobs/sha256/" + document.Config.Digest.Encoded(), RepoTags: []string{"docker.io/library/app:v1"},
		Layers: []string{"blobs/sha256/" + document.Layers[0].Digest.Encoded()},
	}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(source.Directory, "manifest.json"), listing, 0o600))
	writeArchive := func() string { return writeTemporaryFile(t, archiveDirectory(t, source.Directory)) }
	require.Equal(t, []string{"linux/amd64", "linux/arm64"}, listPlatforms(t, "docker-archive:"+writeArchive()+":app:v1", ""))

	for _, absent := range []v1.Descriptor{readImageManifest(t, source, arm64).Layers[0], arm64} {
		require.NoError(t, os.Remove(source.GetBlobPath(absent.Digest)))
		archivePath := writeArchive()
		require.Equal(t, []string{"linux/amd64"}, listPlatforms(t, "docker-archive:"+archivePath, ""))
		require.Equal(t, []string{"linux/amd64"}, listPlatforms(t, "oci-archive:"+archivePath, "linux/amd64"))
		_, err := Open(t.Context(), "oci-archive:"+archivePath, "")
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}

func TestLegacyConfigTypeIsAnImageOnlyWithDiffIDs(t *testing.T) {
	t.Parallel()
	source := ocitest.NewLayout(t, t.TempDir())
	document := readImageManifest(t, source, source.AddImage("amd64", ocitest.BuildLayer(t, newFile("a", "1"))))
	for expectedCount, config := range []v1.Descriptor{source.AddBlob("", []byte("artifact")), document.Config} {
		document.Config, document.Config.MediaType = config, "application/octet-stream"
		content, err := json.Marshal(document)
		require.NoError(t, err)
		images, err := ResolveImages(t.Context(), layout{files: os.DirFS(source.Directory)}, source.AddBlob(v1.MediaTypeImageManifest, content))
		require.NoError(t, err)
		require.Len(t, images, expectedCount)
	}
}

type failingTransport struct{}

func (failingTransport) RoundTrip(*http.Request) (*http.Response, error) { return nil, assert.AnError }

func TestCredentialsNeedTLSBeyondLoopback(t *testing.T) {
	t.Parallel()
	for url, isSent := range map[string]bool{"https://192.168.0.2/v2/": true, "http://127.0.0.1:5000/v2/": true, "http://192.168.0.2/v2/": false, "http://registry.local/v2/": false} {
		authorized := httptest.NewRequest(http.MethodGet, url, nil)
		authorized.SetBasicAuth("user", "password")
		for _, request := range []*http.Request{authorized, httptest.NewRequest(http.MethodPost, url, nil)} {
			if _, err := (plainHTTPFilter{failingTransport{}, true}).RoundTrip(request); isSent { //nolint:bodyclose // There is no response.
				require.ErrorIs(t, err, assert.AnError, url)
			} else {
				require.ErrorContains(t, err, "plain HTTP", url)
			}
		}
	}
}
