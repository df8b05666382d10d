package distribution_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/types"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestLimitedPullTokenReadsOnlyTheBlobsOfItsRepositories(t *testing.T) {
	f := newFixture(t, 1)
	own, other := f.buildSimpleImage(1), f.buildSimpleImage(2)
	f.pushImage("acme/app", "latest", own)
	f.pushImage("other/app", "latest", other)
	reader := f.limitToken(protocol.ScopePull, "acme/*")

	reader.requirePullable("acme/app", own)
	for _, blob := range other.children {
		reader.sendRequest(http.MethodGet, blob.getPath("acme/app"), nil).requireError(ocihttp.BlobUnknown, "")
	}

	f.setTag("other/app:latest", "acme/app:copy")
	reader.requirePullable("acme/app", other)
}

func TestLimitedPushTokenMustUploadTheBlobsOfOtherRepositories(t *testing.T) {
	f := newFixture(t, 1)
	other := f.buildSimpleImage(2)
	f.pushImage("other/app", "latest", other)
	builder := f.limitToken(protocol.ScopePush, "acme/*")

	for _, blob := range other.children {
		builder.sendRequest(http.MethodHead, blob.getPath("acme/app"), nil).requireStatus(http.StatusNotFound)
		builder.sendRequest(http.MethodPost, "/v2/acme/app/blobs/uploads/?from=other/app&mount="+blob.Digest.String(), nil).requireStatus(http.StatusAccepted)
		builder.sendRequest(http.MethodGet, blob.getPath("acme/app"), nil).requireError(ocihttp.BlobUnknown, "")
		builder.sendRequest(http.MethodDelete, blob.getPath("acme/app"), nil).requireError(ocihttp.BlobUnknown, "")
	}
	builder.putManifest("acme/app", "copy", other).requireError(ocihttp.ManifestBlobUnknown, "")
	builder.putManifest("acme/app", "copy", f.buildIndex(other)).requireError(ocihttp.ManifestBlobUnknown, "")

	builder.pushImage("acme/app", "latest", f.buildIndex(other))
	for _, blob := range other.children {
		builder.sendRequest(http.MethodHead, blob.getPath("acme/second"), nil).requireStatus(http.StatusOK)
	}
	builder.putManifest("acme/second", "latest", other).requireStatus(http.StatusCreated)
	builder.requirePullable("acme/second", other)
}

func (f fixture) limitToken(scope protocol.Scope, patterns ...string) fixture {
	f.token = f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: scope, Repositories: patterns})
	return f
}

// buildExternalImage returns an image whose only layer has a URL.
func (f fixture) buildExternalImage(seed uint64) content {
	blobs := f.buildImage("amd64", f.buildLayer("file", seed)).children
	blobs[0].URLs = []string{"https://layers.invalid/layer"}
	return f.buildManifest(v1.Manifest{}, blobs[1], blobs[0])
}

func TestUploadedExternalLayerStaysReadable(t *testing.T) {
	f := newFixture(t, 1)
	image := f.buildIndex(f.buildExternalImage(1))
	artifact := f.buildManifest(v1.Manifest{}, newContent(v1.MediaTypeEmptyJSON, []byte("{}")), f.buildExternalImage(2).children[0])
	f.pushImage("other/app", "image", image)
	f.setTag("other/app:image", "acme/app:image")
	for _, repository := range []string{"other/app", "acme/app"} {
		f.pushImage(repository, "artifact", artifact)
	}
	metadatatest.AdvanceUptime(t, f.Nodes[0].Metadata, 25*time.Hour)
	f.collectGarbage()

	reader := f.limitToken(protocol.ScopePull, "acme/*")
	reader.requireTagged("acme/app", "image", image)
	reader.requireTagged("acme/app", "artifact", artifact)
}

func (f fixture) mountBlob(repository string, blob content) {
	f.t.Helper()
	f.sendRequest(http.MethodPost, "/v2/"+repository+"/blobs/uploads/?mount="+blob.Digest.String(), nil).requireStatus(http.StatusCreated)
}

func TestMountWithoutManifestEndsWithDeletionOrAfterADay(t *testing.T) {
	f := newFixture(t, 1)
	image, reader := f.buildSimpleImage(1), f.limitToken(protocol.ScopePull, "acme/*")
	f.pushImage("other/app", "latest", image)
	for _, blob := range image.children {
		f.mountBlob("acme/app", blob)
	}
	f.sendRequest(http.MethodDelete, image.children[0].getPath("acme/app"), nil).requireStatus(http.StatusAccepted)
	reader.sendRequest(http.MethodGet, image.children[0].getPath("acme/second"), nil).requireError(ocihttp.BlobUnknown, "")

	for _, expected := range []int{http.StatusOK, http.StatusOK, http.StatusNotFound} {
		f.pushImage("other/app", "latest", image) // Its pins must not prolong the mount.
		f.collectGarbage()
		reader.sendRequest(http.MethodGet, image.children[1].getPath("acme/app"), nil).requireStatus(expected)
		metadatatest.AdvanceUptime(t, f.Nodes[0].Metadata, 13*time.Hour)
	}
}

func TestLimitedTokenCannotFailThePushOfAnotherRepository(t *testing.T) {
	f := newFixture(t, 1)
	builder, other := f.limitToken(protocol.ScopePush, "acme/*"), f.limitToken(protocol.ScopePush, "other/*")
	image := f.buildSimpleImage(1)
	image = newContent(image.MediaType, bytes.Replace(image.data, []byte(`"mediaType": "`+image.MediaType+`",`), nil, 1), image.children...)
	builder.pushChildren("acme/app", image)

	other.pushChildren("other/app", image)
	other.sendRequest(http.MethodPut, "/v2/other/app/manifests/latest", image.data, "Content-Type", string(types.DockerManifestSchema2)).
		requireError(ocihttp.ManifestInvalid, "must state it")
	for index := range 70 {
		other.mountBlob(fmt.Sprint("other/mount", index), image.children[0])
	}
	for index := range 3 {
		other.sendRequest(http.MethodDelete, image.children[1].getPath(fmt.Sprint("other/deletion", index)), nil).requireStatus(http.StatusAccepted)
	}
	f.collectGarbage()

	builder.putManifest("acme/app", "latest", image).requireStatus(http.StatusCreated)
	builder.requireTagged("acme/app", "latest", image)
}
