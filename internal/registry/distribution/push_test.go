package distribution_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestPushCreatesFileLevelVersion(t *testing.T) {
	f := newFixture(t, 3)
	largeText := strings.Repeat(generateText(1), 120)
	base := ocitest.BuildLayer(t, ocitest.NewFile("kept", "1"), ocitest.NewFile("large", largeText), ocitest.NewFile("removed", "2"))
	top := ocitest.BuildLayer(t, ocitest.NewFile(".wh.removed", ""), ocitest.NewFile(".wh.large", ""), ocitest.NewFile("added", "3"))
	index := f.buildIndex(f.buildImage("amd64", base, top), f.buildImage("arm64", base))
	f.pushImage("app", "latest", index)
	f.StopNode(2)

	f.requireTagged("app", "latest", index)
	require.Equal(t, map[string]string{"kept": "1", "added": "3"}, f.readFiles("app:latest", "amd64"))
	require.Equal(t, map[string]string{"kept": "1", "removed": "2", "large": largeText}, f.readFiles("app:latest", "arm64"))
	tag, err := f.Nodes[0].Metadata.Tags.GetTag(t.Context(), f.parseReference("app:latest"))
	require.NoError(t, err)
	require.EqualValues(t, 1, tag.Sequence)
	version, err := f.Nodes[0].Metadata.Versions.Table().Get(t.Context(), "app@"+tag.Version.String())
	require.NoError(t, err)
	expected := metadata.Version{Layers: []object.Info{{Digest: object.ComputeDigest(top.Archive), Size: int64(len(top.Blob))}}}
	require.Equal(t, expected.ListLayers()[0], version.Value.ListLayers()[1])
}

func TestTagSetKeepsPushedBytes(t *testing.T) {
	f := newFixture(t, 1)
	// Both images have the same files and config.
	layer := f.buildLayer("file", 1)
	first := f.buildIndex(f.buildImage("amd64", layer))
	second := f.buildImage("amd64", ocitest.Layer{Archive: layer.Archive, Blob: layer.Archive, MediaType: v1.MediaTypeImageLayer})
	f.pushImage("app", "latest", first)
	f.sendRequest(http.MethodGet, first.getPath("production"), nil).requireError(ocihttp.ManifestUnknown, "")
	promoted := f.setTag("app:latest", "production:stable")
	f.pushImage("app", "latest", second)
	f.requireTagged("app", "latest", second)
	require.EqualValues(t, 3, f.setTag("app@"+promoted.Version.String(), "app:latest").Sequence)
	f.requireTagged("app", "latest", first)

	f.token = f.AdminToken // It has moved the tag.
	f.sendRequest(http.MethodDelete, first.children[0].getPath("app"), nil).requireError(ocihttp.Conflict, "delete the index first")
	f.sendRequest(http.MethodDelete, first.children[0].children[0].getPath("app"), nil).requireError(ocihttp.Unsupported, "delete the manifest first")
	for _, deleted := range []content{first, first.children[0], first.children[0].children[0]} {
		f.sendRequest(http.MethodDelete, deleted.getPath("app"), nil).requireStatus(http.StatusAccepted)
		f.sendRequest(http.MethodGet, deleted.getPath("app"), nil).requireStatus(http.StatusNotFound)
	}
	f.sendRequest(http.MethodGet, "/v2/app/manifests/latest", nil).requireError(ocihttp.ManifestUnknown, "")
	f.collectGarbage()
	f.requireTagged("production", "stable", first)
}

func TestChunkedUploadResumesOnAnyNode(t *testing.T) {
	f := newFixture(t, 3)
	image := f.buildSimpleImage(1)
	layer, location, offset := image.children[0], f.startUpload("app"), 0
	for index, chunk := range slices.Collect(slices.Chunk(layer.data, len(layer.data)/70)) {
		contentRange := fmt.Sprintf("%d-%d", offset, offset+len(chunk)-1)
		if index == 10 {
			f.sendRequest(http.MethodPatch, location, chunk[1:], "Content-Range", contentRange).requireError(ocihttp.SizeInvalid, "expected the chunk to end")
			f.sendRequest(http.MethodPatch, location, chunk, "Content-Range", "0-9").requireError(ocihttp.RangeInvalid, fmt.Sprint("offset ", offset))
			f.collectGarbage()
			f.StopNode(1)
			require.Equal(t, fmt.Sprint("0-", offset-1), f.sendRequest(http.MethodGet, location, nil).requireStatus(http.StatusNoContent).header.Get("Range"))
		}
		f.sendRequest(http.MethodPatch, location, chunk, "Content-Range", contentRange).requireStatus(http.StatusAccepted)
		offset += len(chunk)
	}
	f.sendRequest(http.MethodPut, location+"?digest="+layer.Digest.String(), nil).requireStatus(http.StatusCreated)
	f.sendRequest(http.MethodGet, location, nil).requireError(ocihttp.BlobUploadUnknown, "")
	f.pushImage("app", "latest", image)
	f.requireTagged("app", "latest", image)
	require.Equal(t, map[string]string{"file": generateText(1)}, f.readFiles("app:latest", runtime.GOARCH))
}

func TestParallelPushesSpreadOverNodes(t *testing.T) {
	f := newFixture(t, 3)
	base := f.buildLayer("base", 100)
	for seed := range uint64(12) {
		tag := fmt.Sprint("build", seed)
		f.runSubtest(tag, func(f fixture) {
			f.t.Parallel()
			image := f.buildImage("amd64", base, f.buildLayer("file", seed/2))
			f.pushImage("app", tag, image)
			f.requireTagged("app", tag, image)
			require.Equal(f.t, map[string]string{"base": generateText(100), "file": generateText(seed / 2)}, f.readFiles("app:"+tag, "amd64"))
		})
	}
}

func getNextPage(r response) string {
	return strings.TrimSuffix(strings.TrimPrefix(r.header.Get("Link"), "<"), `>; rel="next"`)
}

func TestListingsArePaginated(t *testing.T) {
	f := newFixture(t, 1)
	image := f.buildSimpleImage(1)
	for _, name := range []string{"c", "a", "b"} {
		f.pushImage("app", name, image)
		f.pushImage("app", "", f.buildReferrer(image, "application/"+name, strings.Repeat(name, 900<<10)))
	}
	f.pushImage("other", "", f.buildReferrer(image, "application/a", ""))
	first := f.sendRequest(http.MethodGet, "/v2/app/tags/list?n=2", nil)
	require.JSONEq(t, `{"name":"app","tags":["a","b"]}`, string(first.body))
	require.JSONEq(t, `{"name":"app","tags":["c"]}`, string(f.sendRequest(http.MethodGet, getNextPage(first), nil).body))
	require.JSONEq(t, `{"repositories":["app","other"]}`, string(f.sendRequest(http.MethodGet, "/v2/_catalog", nil).body))
	f.sendRequest(http.MethodGet, "/v2/absent/tags/list", nil).requireError(ocihttp.NameUnknown, "absent")

	for query, expectedLengths := range map[string][]int{"": {2, 1}, "?artifactType=application/a": {1}} {
		var actualLengths []int
		for path := "/v2/app/referrers/" + image.Digest.String() + query; path != ""; {
			var page v1.Index
			received := f.sendRequest(http.MethodGet, path, nil).requireStatus(http.StatusOK)
			require.NoError(t, json.Unmarshal(received.body, &page))
			actualLengths, path = append(actualLengths, len(page.Manifests)), getNextPage(received)
		}
		require.Equal(t, expectedLengths, actualLengths)
	}
}

func TestUnrunnableManifestsAreStoredAsArtifacts(t *testing.T) {
	f := newFixture(t, 1)
	signature := f.buildManifest(v1.Manifest{}, newContent(v1.MediaTypeImageConfig, []byte(`{"architecture":"","os":""}`)),
		newContent("application/vnd.dev.cosign.simplesigning.v1+json", []byte(`{"critical":{}}`)))
	f.pushImage("app", "sha256-0.sig", signature)
	f.requireTagged("app", "sha256-0.sig", signature)

	withoutPlatform := f.buildImage("", f.buildLayer("file", 1))
	f.pushChildren("app", withoutPlatform)
	require.Contains(t, f.putManifest("app", "latest", withoutPlatform).requireStatus(http.StatusCreated).header.Get("Warning"), "robots cannot run")
	f.requireTagged("app", "latest", withoutPlatform)
}

func (f fixture) pushNatively(location, target string) push.Result {
	source, err := ociimage.Open(f.t.Context(), location, "")
	require.NoError(f.t, err)
	defer source.Close()
	result, err := push.PublishImages(f.t.Context(), f.admin, source.Images, f.parseReference(target), push.Options{})
	require.NoError(f.t, err)
	return result
}

// pullManifest downloads a manifest and its descendants.
func (f fixture) pullManifest(repository, reference string) content {
	received := f.sendRequest(http.MethodGet, "/v2/"+repository+"/manifests/"+reference, nil).requireStatus(http.StatusOK)
	pulled := newContent(received.header.Get("Content-Type"), received.body)
	var document struct {
		Config            *v1.Descriptor
		Layers, Manifests []v1.Descriptor
	}
	require.NoError(f.t, json.Unmarshal(received.body, &document))
	for _, child := range document.Manifests {
		pulled.children = append(pulled.children, f.pullManifest(repository, child.Digest.String()))
	}
	if document.Config != nil {
		for _, descriptor := range append(document.Layers, *document.Config) {
			blob := newContent(descriptor.MediaType, f.sendRequest(http.MethodGet, content{Descriptor: descriptor}.getPath(repository), nil).body)
			require.Equal(f.t, descriptor, blob.Descriptor)
			pulled.children = append(pulled.children, blob)
		}
	}
	return pulled
}

func TestNativeVersionHasStableOCIImage(t *testing.T) {
	f := newFixture(t, 3)
	layout := ocitest.NewLayout(t, t.TempDir())
	location := layout.AddTag("latest", layout.AddIndex(
		layout.AddImage("amd64", f.buildLayer("a", 1), f.buildLayer("b", 2)), layout.AddImage("arm64", f.buildLayer("a", 3))))
	f.pushNatively(location, "app:latest")
	generated := f.pullManifest("app", "latest")
	f.collectGarbage()
	f.requireTagged("app", "latest", generated)

	f.token = f.AdminToken // It has pushed the version.
	f.sendRequest(http.MethodDelete, generated.getPath("app"), nil).requireStatus(http.StatusAccepted)
	f.collectGarbage()
	require.Zero(t, f.getStoredSize())
	version := f.pushNatively(location, "app:latest").Digest
	require.Equal(t, generated.Digest, f.pullManifest("app", "latest").Digest)

	// An image that reuses the generated blobs outlives the version that they came from.
	f.pushImage("derived", "latest", generated)
	callRoute(f, protocol.DeleteTag, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: f.parseReference("app:latest")})
	callRoute(f, protocol.DeleteImage, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: f.parseReference("app@" + version.String())})
	f.collectGarbage()
	f.requireTagged("derived", "latest", generated)
	require.Equal(t, map[string]string{"a": generateText(1), "b": generateText(2)}, f.readFiles("derived:latest", "amd64"))
}
