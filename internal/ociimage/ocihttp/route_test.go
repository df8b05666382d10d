package ocihttp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseRoute(t *testing.T) {
	t.Parallel()
	for path, expected := range map[string]Route{
		"/v2/":                           {},
		"/v2/_catalog":                   {Endpoint: EndpointCatalog},
		"/v2/a/b/tags/list":              {EndpointTags, "a/b", ""},
		"/v2/a/blobs/uploads/":           {EndpointUploads, "a", ""},
		"/v2/a/blobs/uploads/ID":         {EndpointUpload, "a", "ID"},
		"/v2/a/blobs/manifests/uploads":  {EndpointManifest, "a/blobs", "uploads"},
		"/v2/a/manifests/blobs/sha256:0": {EndpointBlob, "a/manifests", "sha256:0"},
	} {
		actual, err := ParseRoute(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual, path)
	}
}

func FuzzParseRoute(f *testing.F) {
	f.Add("/v2/a/manifests/latest")
	f.Add("/v2//manifests/latest")
	f.Fuzz(func(t *testing.T, path string) {
		route, err := ParseRoute(path)
		if err != nil {
			require.Equal(t, EndpointUnknown, GetCode(err))
		} else if route.Endpoint != EndpointBase && route.Endpoint != EndpointCatalog {
			require.NotEmpty(t, route.Repository)
			require.Contains(t, path, "/v2/"+route.Repository+"/"+string(route.Endpoint)+route.Reference)
		}
	})
}
