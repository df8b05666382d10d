package distribution_test

import (
	"archive/tar"
	"bytes"
	"net/http"
	"slices"
	"testing"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// buildBombLayer returns a valid layer of about 10 MB with one file of 8 GiB of zeros.
func buildBombLayer(t *testing.T) ocitest.Layer {
	const memberSize, memberCount = 16 << 20, 512
	var header bytes.Buffer
	require.NoError(t, tar.NewWriter(&header).WriteHeader(&tar.Header{Name: "zeros", Size: memberSize * memberCount}))
	zeros := bytes.Repeat(ocitest.CompressGzip(t, make([]byte, memberSize)), memberCount+1)
	return ocitest.Layer{Blob: append(ocitest.CompressGzip(t, header.Bytes()), zeros...), MediaType: v1.MediaTypeImageLayerGzip}
}

func TestInvalidPushCommitsNothing(t *testing.T) {
	f := newFixture(t, 1)
	valid := f.buildLayer("file", 1)
	for expectedText, layer := range map[string]ocitest.Layer{
		`"a/../../b": invalid image: the path`: ocitest.BuildLayer(t, ocitest.NewFile("a/../../b", "1")),
		"hardlink target escapes":              ocitest.BuildLayer(t, ocitest.NewFile("a", "1"), ocitest.NewHardlink("b", "/../a")),
		"expanded size 8589934592 exceeds":     buildBombLayer(t),
		"expected diff ID":                     {Archive: []byte("other"), Blob: valid.Blob, MediaType: valid.MediaType},
		"truncated or corrupt":                 {Archive: valid.Archive, Blob: valid.Blob[:1000], MediaType: valid.MediaType},
	} {
		image := f.buildImage("amd64", layer)
		f.pushChildren("app", image)
		f.putManifest("app", "latest", image).requireError(ocihttp.ManifestInvalid, expectedText)
		f.sendRequest(http.MethodGet, image.getPath("app"), nil).requireError(ocihttp.ManifestUnknown, "")
	}

	image, wrongDigest := f.buildSimpleImage(2), digest.FromString("other").String()
	f.putManifest("app", "latest", image).requireError(ocihttp.ManifestBlobUnknown, "blob sha256:")
	f.putManifest("app", "latest", f.buildIndex(image)).requireError(ocihttp.ManifestBlobUnknown, image.Digest.String())
	f.sendRequest(http.MethodPut, f.startUpload("app")+"?digest="+wrongDigest, image.children[0].data).requireError(ocihttp.DigestInvalid, wrongDigest)
	f.sendRequest(http.MethodGet, "/v2/app/blobs/"+wrongDigest, nil).requireError(ocihttp.BlobUnknown, "")
	f.sendRequest(http.MethodGet, image.children[0].getPath("app"), nil).requireError(ocihttp.BlobUnknown, "")

	f.pushChildren("app", image)
	layer, config := image.children[0], image.children[1]
	f.putManifest("app", wrongDigest, image).requireError(ocihttp.DigestInvalid, wrongDigest)
	f.putManifest("app", "-tag", image).requireError(ocihttp.ManifestInvalid, "invalid tag")
	f.putManifest("app/%2e%2e/other", "latest", image).requireError(ocihttp.NameInvalid, "")
	f.putManifest("app", "latest", newContent(image.MediaType, append(bytes.Repeat([]byte(" "), 4<<20), image.data...))).requireError(ocihttp.ManifestTooLarge, "4194304")
	f.putManifest("app", "latest", newContent("text/html", []byte(`{"schemaVersion":2}`))).requireError(ocihttp.ManifestInvalid, "text/html")
	f.putManifest("app", "latest", f.buildManifest(v1.Manifest{}, config, slices.Repeat([]content{layer}, 3000)...)).requireError(ocihttp.ManifestInvalid, "limit of 2048")
	layer.Size++
	f.putManifest("app", "latest", f.buildManifest(v1.Manifest{}, config, layer)).requireError(ocihttp.ManifestInvalid, "stated size")
	require.Empty(t, callRoute(f, protocol.ListImages, protocol.ListRequest{}))
	require.Empty(t, callRoute(f, protocol.ListTags, protocol.ListRequest{}))
}

func TestEveryEndpointAgainstEveryScope(t *testing.T) {
	f := newFixture(t, 1)
	image, blob := f.buildSimpleImage(1), newContent("", []byte("blob"))
	for _, credential := range []struct {
		name, token              string
		pullRefusal, pushRefusal ocihttp.Code
	}{
		{"absent", "", ocihttp.Unauthorized, ocihttp.Unauthorized},
		{"unknown", protocol.GenerateToken(), ocihttp.Unauthorized, ocihttp.Unauthorized},
		{"site", f.CreateToken(protocol.ScopeSite, "depot"), ocihttp.Denied, ocihttp.Denied},
		{name: "pull", token: f.CreateToken(protocol.ScopePull, ""), pushRefusal: ocihttp.Denied},
		{name: "push", token: f.token},
		{name: "admin", token: f.AdminToken},
	} {
		f.runSubtest(credential.name, func(f fixture) {
			f.pushImage("app", "latest", image)
			finished, canceled := f.startUpload("app"), f.startUpload("app")
			f.token = credential.token
			pull, push := credential.pullRefusal, credential.pushRefusal
			for _, request := range []struct {
				refusal      ocihttp.Code
				method, path string
				body         []byte
			}{
				{pull, http.MethodGet, "/v2/", nil},
				{pull, http.MethodGet, "/v2/_catalog", nil},
				{pull, http.MethodGet, "/v2/app/tags/list", nil},
				{pull, http.MethodGet, "/v2/app/referrers/" + image.Digest.String(), nil},
				{pull, http.MethodGet, "/v2/app/manifests/latest", nil},
				{pull, http.MethodHead, image.getPath("app"), nil},
				{pull, http.MethodGet, image.children[0].getPath("app"), nil},
				{pull, http.MethodHead, image.children[0].getPath("app"), nil},
				{push, http.MethodPost, "/v2/app/blobs/uploads/", nil},
				{push, http.MethodPost, "/v2/app/blobs/uploads/?digest=" + blob.Digest.String(), blob.data},
				{push, http.MethodPost, "/v2/other/blobs/uploads/?from=app&mount=" + blob.Digest.String(), nil},
				{push, http.MethodGet, finished, nil},
				{push, http.MethodPatch, finished, blob.data},
				{push, http.MethodPut, finished + "?digest=" + blob.Digest.String(), nil},
				{push, http.MethodDelete, canceled, nil},
				{push, http.MethodPut, "/v2/app/manifests/other", image.data},
				{push, http.MethodDelete, "/v2/app/manifests/latest", nil},
				{push, http.MethodDelete, image.getPath("app"), nil},
				{push, http.MethodDelete, image.children[0].getPath("app"), nil},
			} {
				actual := f.sendRequest(request.method, request.path, request.body)
				if request.refusal == (ocihttp.Code{}) {
					require.Less(f.t, actual.status, http.StatusMultipleChoices, "%s %s: %s", request.method, request.path, actual.body)
				} else if actual.requireStatus(request.refusal.Status); request.method != http.MethodHead {
					actual.requireError(request.refusal, "")
				}
				require.Equal(f.t, request.refusal == ocihttp.Unauthorized, actual.header.Get("WWW-Authenticate") != "")
			}
		})
	}
}
