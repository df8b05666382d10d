package distribution_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestRefusedManifestDeletionChangesNothing(t *testing.T) {
	f := newFixture(t, 1)
	for _, tagCount := range []int{2, kv.MaxTransactionSize} {
		repository, image := fmt.Sprint("app", tagCount), f.buildSimpleImage(1)
		f.pushImage(repository, "build", image)
		builder := f.NewClient(f.token)
		for index := range tagCount {
			servertest.CallRoute(t, builder, protocol.SetTag, protocol.SetTagRequest{
				RequestID: protocol.GenerateRequestID(), Source: f.parseReference(repository + ":build"), Target: f.parseReference(fmt.Sprint(repository, ":build", index)),
			})
		}
		f.setTag(repository+":build", repository+":v1")
		f.requireAtomicDeletion(repository, image)
	}
}

func TestRefusedDeletionOfGeneratedManifestKeepsAllItsVersions(t *testing.T) {
	f := newFixture(t, 1)
	builder, layer := f, f.buildLayer("file", 1)
	builder.admin = f.NewClient(f.token)
	builder.pushNatively(ocitest.BuildSource(t, layer), "app:first")
	f.pushNatively(ocitest.BuildSource(t, layer, layer), "app:second")
	generated := f.pullManifest("app", "first")
	require.Equal(t, generated.Digest, f.pullManifest("app", "second").Digest)
	f.requireAtomicDeletion("app", generated)
}

// requireAtomicDeletion checks that the push token deletes nothing of image, and the admin token all of repository.
func (f fixture) requireAtomicDeletion(repository string, image content) {
	f.t.Helper()
	request := protocol.ListRequest{Repository: repository}
	expected := callRoute(f, protocol.ListImages, request)
	f.sendRequest(http.MethodDelete, image.getPath(repository), nil).requireError(ocihttp.Denied, "needs scope admin")
	require.Equal(f.t, expected, callRoute(f, protocol.ListImages, request))

	f.token = f.AdminToken
	f.sendRequest(http.MethodDelete, image.getPath(repository), nil).requireStatus(http.StatusAccepted)
	require.Empty(f.t, callRoute(f, protocol.ListImages, request))
	require.Empty(f.t, callRoute(f, protocol.ListTags, request))
}

func TestDeletedGeneratedManifestDoesNotReturnThroughAnEqualVersion(t *testing.T) {
	f := newFixture(t, 1)
	f.token = f.AdminToken
	layer := f.buildLayer("file", 1)
	f.pushNatively(ocitest.BuildSource(t, layer), "app:first")
	f.pushNatively(ocitest.BuildSource(t, layer, layer), "app:equal")
	f.pushNatively(ocitest.BuildSource(t, f.buildLayer("file", 2)), "app:other")

	f.sendRequest(http.MethodDelete, f.pullManifest("app", "first").getPath("app"), nil).requireStatus(http.StatusAccepted)
	f.sendRequest(http.MethodGet, "/v2/app/manifests/equal", nil).requireError(ocihttp.ManifestUnknown, "")
	f.pullManifest("app", "other")
}
