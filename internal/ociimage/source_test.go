package ociimage

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	ocilayout "github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func importLocation(ctx context.Context, importer Importer, location string, pages object.Sink) (*Result, error) {
	source, err := Open(ctx, location, "")
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return importer.Import(ctx, source.Images, pages)
}

func importVersion(t *testing.T, importer Importer, location string) object.Digest {
	result, err := importLocation(t.Context(), importer, location, hashingSink{})
	require.NoError(t, err, location)
	return result.Version
}

func buildSampleLayers(t *testing.T) []ocitest.Layer {
	return []ocitest.Layer{
		ocitest.BuildLayer(t, newFile("base", "base content"), newFile("secret", "removed content")),
		ocitest.BuildLayer(t, newFile(".wh.secret", ""), newFile("app", "app content"), newFile("copy", "base content")),
	}
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	filePath := filepath.Join(t.TempDir(), "image:1.tar")
	require.NoError(t, os.WriteFile(filePath, content, 0o600))
	return filePath
}

func archiveDirectory(t *testing.T, directory string) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func corruptFile(t *testing.T, filePath string) {
	content, err := os.ReadFile(filePath)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(filePath, content, 0o600))
}

func TestOCIArchivesEqualTheirLayout(t *testing.T) {
	t.Parallel()
	layout := ocitest.NewLayout(t, filepath.Join(t.TempDir(), "a:b"))
	expected := importVersion(t, Importer{}, layout.AddTag("robot/app:1", layout.AddImage("amd64", buildSampleLayers(t)...)))
	archive := archiveDirectory(t, layout.Directory)
	pipe := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	go func() { _ = os.WriteFile(pipe, archive, 0) }() // A failure truncates the archive.
	for _, location := range []string{
		"oci-archive:" + pipe,
		"oci:" + layout.Directory,
		"oci-archive:" + writeTemporaryFile(t, archive),
		"oci-archive:" + writeTemporaryFile(t, ocitest.CompressGzip(t, archive)) + ":robot/app:1",
	} {
		require.Equal(t, expected, importVersion(t, Importer{}, location), location)
	}
	for size := 0; size < len(archive)-2048; size += 256 {
		_, err := importLocation(t.Context(), Importer{}, "oci-archive:"+writeTemporaryFile(t, archive[:size]), hashingSink{})
		require.Error(t, err, "archive truncated to %d bytes", size)
	}
}

func TestSkopeoArchivesHaveTheSameTree(t *testing.T) {
	t.Parallel()
	skopeo := testenv.RequireProgram(t, "skopeo")
	original := ocitest.BuildSource(t, buildSampleLayers(t)...)
	for _, transport := range []string{"oci-archive:", "docker-archive:"} {
		location := transport + filepath.Join(t.TempDir(), "image.tar")
		output, err := exec.CommandContext(t.Context(), skopeo, "copy", original, location).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, importManifest(t.Context(), t, original).Entries, importManifest(t.Context(), t, location).Entries)
	}
}

func TestDockerArchiveWithLinkedAndCompressedLayers(t *testing.T) {
	t.Parallel()
	layers := buildSampleLayers(t)
	config := fmt.Sprintf(`{"os":"linux","architecture":"amd64","rootfs":{"diff_ids":[%q,%q,%[2]q]}}`,
		digest.FromBytes(layers[0].Archive), digest.FromBytes(layers[1].Archive))
	configName := digest.FromString(config).Encoded() + ".json"
	buildLocation := func(config string, firstLayer []byte) string {
		return "docker-archive:" + writeTemporaryFile(t, ocitest.BuildArchive(t,
			newFile(configName, config), newFile("1/layer.tar", string(firstLayer)),
			newFile("2/layer.tar", string(layers[1].Archive)), newSymlink("3/layer.tar", "../2/layer.tar"),
			newFile("./manifest.json", fmt.Sprintf(`[{"Config":%q,"RepoTags":["app:1"],"Layers":["1/layer.tar","2/layer.tar","3/layer.tar"]},{"RepoTags":["app:2"]}]`, configName)),
		)) + ":app:1"
	}
	expected := importManifest(t.Context(), t, ocitest.BuildSource(t, layers...)).Entries
	require.Equal(t, expected, importManifest(t.Context(), t, buildLocation(config, layers[0].Blob)).Entries)
	for _, location := range []string{buildLocation(config+" ", layers[0].Blob), buildLocation(config, layers[1].Blob)} {
		_, err := importLocation(t.Context(), Importer{}, location, hashingSink{})
		require.ErrorIs(t, err, ErrInvalid)
	}
}

// serveLayout copies layout to a registry whose requests pass through intercept, and returns its location there.
func serveLayout(t *testing.T, layout *ocitest.Layout, intercept func(http.ResponseWriter, *http.Request, http.Handler)) string {
	for _, variable := range []string{"HOME", "DOCKER_CONFIG", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME", "REGISTRY_AUTH_FILE"} {
		t.Setenv(variable, t.TempDir()) // The user's credentials and credential helpers must not take part.
	}
	handler := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, handler) }))
	t.Cleanup(server.Close)
	index, err := ocilayout.ImageIndexFromPath(layout.Directory)
	require.NoError(t, err)
	reference, err := name.ParseReference(server.Listener.Addr().String() + "/robot/app:1")
	require.NoError(t, err)
	require.NoError(t, remote.WriteIndex(reference, index))
	return "docker://" + reference.String()
}

func TestRemoteSourceFetchesCachedLayersOnce(t *testing.T) {
	layers, layout := buildSampleLayers(t), ocitest.NewLayout(t, t.TempDir())
	expected := importVersion(t, Importer{}, layout.AddTag("1", layout.AddIndex(layout.AddImage("amd64", layers...), layout.AddImage("arm64", layers[0]))))
	var downloadCount atomic.Int32
	location := serveLayout(t, layout, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, digest.FromBytes(layers[0].Blob).String()) {
			downloadCount.Add(1)
		}
		next.ServeHTTP(writer, request)
	})

	cache, err := OpenDiskCache(t.TempDir(), "secret")
	require.NoError(t, err)
	for range 2 {
		require.Equal(t, expected, importVersion(t, Importer{Cache: cache}, location))
		require.EqualValues(t, 1, downloadCount.Load())
	}
	_, err = Open(t.Context(), location+"-missing", "")
	require.ErrorContains(t, err, "MANIFEST_UNKNOWN")
}

func TestStalledDownloadTimesOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		body, _ := io.Pipe()
		_, err := io.ReadAll(timeoutReader{body})
		require.ErrorContains(t, err, "sent no data for 30s")
	})
}

func TestIndexYieldsOneLinuxImagePerPlatform(t *testing.T) {
	t.Parallel()
	layout := ocitest.NewLayout(t, t.TempDir())
	variant, windows := layout.AddImage("arm64"), layout.AddImage("386")
	variant.Platform.Variant, windows.Platform.OS = "v8", "windows"
	attestation := layout.AddImage("unknown", ocitest.Layer{Blob: []byte("{}"), MediaType: "application/vnd.in-toto+json"})
	attestation.Platform.OS = "unknown"
	artifact := layout.AddBlob(v1.MediaTypeImageManifest, []byte(`{"schemaVersion":2,"config":{"mediaType":"application/vnd.oci.empty.v1+json"}}`))
	duplicate := layout.AddImage("amd64", buildSampleLayers(t)...)
	location := layout.AddTag("1", layout.AddIndex(layout.AddImage("amd64"), layout.AddIndex(variant), windows, attestation, artifact, duplicate))
	for platform, expected := range map[string][]string{"": {"linux/amd64", "linux/arm64/v8"}, "linux/arm64": {"linux/arm64/v8"}} {
		source, err := Open(t.Context(), location, platform)
		require.NoError(t, err)
		var actual []string
		for _, image := range source.Images {
			actual = append(actual, image.Platform)
			require.Empty(t, image.Layers)
		}
		require.Equal(t, expected, actual)
	}
	_, err := Open(t.Context(), location, "linux/arm")
	require.ErrorContains(t, err, `no image for platform "linux/arm"`)
}

func TestOpenNamesTheCauseOfFailure(t *testing.T) {
	t.Parallel()
	layout, layers := ocitest.NewLayout(t, t.TempDir()), buildSampleLayers(t)
	corrupt, nested := layout.AddImage("arm64"), layout.AddImage("amd64")
	for range 10 {
		nested = layout.AddIndex(nested, nested)
	}
	layout.AddTag("twice", layout.AddImage("amd64"))
	locations := map[string]string{
		"expected oci:DIRECTORY:TAG":        "robot/app:1",
		"no such file or directory":         "oci:" + layout.Directory + "/absent:1",
		"not a directory":                   "rootfs:" + writeTemporaryFile(t, nil),
		`tag "absent" not found`:            "oci:" + layout.Directory + ":absent",
		"append a colon and one of the":     "oci:" + layout.Directory,
		"several images for platform":       layout.AddTag("twice", layout.AddImage("amd64", ocitest.BuildLayer(t))),
		"no Linux container image":          layout.AddTag("empty", layout.AddIndex()),
		"truncated or corrupt blob":         layout.AddTag("truncated", layout.AddImage("amd64", layers[0])),
		"open layer sha256:":                layout.AddTag("missing", layout.AddImage("amd64", layers[1])),
		"truncated or corrupt data":         layout.AddTag("corrupt", corrupt),
		"manifests exceed the limit of 256": layout.AddTag("nested", nested),
		"size exceeds the limit":            layout.AddTag("large", layout.AddBlob(v1.MediaTypeImageIndex, make([]byte, maxDocumentSize+2))),
		"expected a SHA-256":                layout.AddTag("path", v1.Descriptor{Digest: "sha256:../../index.json"}),
	}
	require.NoError(t, os.Truncate(layout.GetBlobPath(digest.FromBytes(layers[0].Blob)), 20))
	require.NoError(t, os.Remove(layout.GetBlobPath(digest.FromBytes(layers[1].Blob))))
	corruptFile(t, layout.GetBlobPath(corrupt.Digest))
	for expected, location := range locations {
		_, err := Open(t.Context(), location, "")
		require.ErrorContains(t, err, expected)
	}
}

func TestDirectorySourceKeepsWhiteoutNamesAndSkipsSockets(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, ".wh.a"), []byte("1"), 0o600))
	require.NoError(t, os.Link(filepath.Join(directory, ".wh.a"), filepath.Join(directory, "b")))
	require.NoError(t, os.Symlink(".", filepath.Join(directory, "self")))
	require.NoError(t, syscall.Mknod(filepath.Join(directory, "socket"), syscall.S_IFSOCK, 0))
	var files object.MemoryStore
	files.Add([]byte("1"))
	actual := importManifest(t.Context(), t, "rootfs:"+filepath.Join(directory, "self"))
	require.Equal(t, ".wh.a=1@.wh.a b=1@.wh.a self->.", describeTree(t, &files, actual))
}

func TestCacheSkipsScanButDetectsDamage(t *testing.T) {
	t.Parallel()
	layout, layers, cacheDirectory := ocitest.NewLayout(t, t.TempDir()), buildSampleLayers(t), t.TempDir()
	location := layout.AddTag("1", layout.AddImage("amd64", layers...))
	cache, err := OpenDiskCache(cacheDirectory, "secret")
	require.NoError(t, err)
	expected := importVersion(t, Importer{}, location)
	isScanned := func() bool {
		var files object.MemoryStore
		require.Equal(t, expected, importVersion(t, Importer{Cache: cache, Files: &files}, location))
		_, err := files.OpenObject(t.Context(), object.ComputeDigest([]byte("app content")))
		return err == nil
	}
	require.True(t, isScanned())
	require.False(t, isScanned())

	listingPaths, err := filepath.Glob(filepath.Join(cacheDirectory, "*", "*-d"))
	require.NoError(t, err)
	for _, listingPath := range listingPaths {
		corruptFile(t, listingPath)
	}
	require.True(t, isScanned())
	require.False(t, isScanned())

	wrongDiffID := layout.AddTag("2", layout.AddImage("amd64", ocitest.Layer{Archive: layers[0].Archive, Blob: layers[1].Blob}))
	corruptFile(t, layout.GetBlobPath(digest.FromBytes(layers[0].Blob)))
	for _, damaged := range []string{location, wrongDiffID} {
		_, err = importLocation(t.Context(), Importer{Cache: cache}, damaged, hashingSink{})
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func TestReadFilesOpensOnlyLayersWithRequestedFiles(t *testing.T) {
	t.Parallel()
	layout, layers := ocitest.NewLayout(t, t.TempDir()), buildSampleLayers(t)
	result, err := importLocation(t.Context(), Importer{}, layout.AddTag("1", layout.AddImage("amd64", layers...)), hashingSink{})
	require.NoError(t, err)
	app, base := object.ComputeInfo([]byte("app content")), object.ComputeInfo([]byte("base content"))
	require.Equal(t, []object.Info{app, base}, result.Files)
	require.NoError(t, os.Remove(layout.GetBlobPath(digest.FromBytes(layers[0].Blob))))

	var actual bytes.Buffer
	visit := func(_ object.Info, content io.Reader) error {
		_, err := actual.ReadFrom(content)
		return err
	}
	require.NoError(t, result.ReadFiles(t.Context(), []object.Digest{app.Digest, app.Digest}, visit))
	require.Equal(t, "app content", actual.String())
	require.ErrorIs(t, result.ReadFiles(t.Context(), []object.Digest{base.Digest}, visit), os.ErrNotExist)
	require.ErrorIs(t, result.ReadFiles(t.Context(), []object.Digest{{1}}, visit), object.ErrNotFound)
}

// importManifest returns the manifest of the first platform at location.
func importManifest(ctx context.Context, t require.TestingT, location string) *manifest.Manifest {
	var pages object.MemoryStore
	result, err := importLocation(ctx, Importer{}, location, &pages)
	require.NoError(t, err)
	version, err := manifest.LoadVersion(ctx, &pages, result.Version)
	require.NoError(t, err)
	loaded, err := manifest.Load(ctx, &pages, version.Platforms[0].Manifest)
	require.NoError(t, err)
	return loaded
}

// netRawCapability is the xattr value of "setcap cap_net_raw+ep".
const netRawCapability = "\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
