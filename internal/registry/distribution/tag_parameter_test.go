package distribution_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"
)

func TestPushByDigestMovesTheTagsOfItsQuery(t *testing.T) {
	f := newFixture(t, 1)
	image := f.buildSimpleImage(1)
	f.pushChildren("app", image)
	expected := digest.SHA512.FromBytes(image.data).String()
	putManifest := func(query string) response {
		return f.sendRequest(http.MethodPut, "/v2/app/manifests/"+expected+query, image.data, "Content-Type", image.MediaType)
	}

	putManifest("?tag=first&tag=-invalid").requireStatus(http.StatusBadRequest)
	putManifest("?" + strings.Repeat("tag=first&", 33)).requireStatus(http.StatusRequestURITooLong)
	f.sendRequest(http.MethodGet, "/v2/app/manifests/first", nil).requireStatus(http.StatusNotFound)

	require.Equal(t, "first, second", putManifest("?tag=second&tag=first").requireStatus(http.StatusCreated).header.Get("OCI-Tag"))
	for _, tag := range []string{"first", "second"} {
		actual := f.sendRequest(http.MethodGet, "/v2/app/manifests/"+tag, nil).requireStatus(http.StatusOK)
		require.Equal(t, expected, actual.header.Get("Docker-Content-Digest"))
	}
}
