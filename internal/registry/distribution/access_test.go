package distribution_test

import (
	"net/http"
	"testing"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestLimitedPullTokenReadsOnlyTheBlobsOfItsRepositories(t *testing.T) {
	f := newFixture(t, 1)
	own, other := f.buildSimpleImage(1), f.buildSimpleImage(2)
	f.pushImage("acme/app", "latest", own)
	f.pushImage("other/app", "latest", other)
	reader := f
	reader.token = f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePull, Repositories: []string{"acme/*"}})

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
	builder := f
	builder.token = f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopePush, Repositories: []string{"acme/*"}})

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
