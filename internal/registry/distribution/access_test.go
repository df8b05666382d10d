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
