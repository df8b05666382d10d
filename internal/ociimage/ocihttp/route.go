// Package ocihttp has the server side of the OCI Distribution API that does not depend on storage: paths, errors
// and the responses of a pull.
package ocihttp

import (
	_ "crypto/sha256" // Registers the algorithm with package digest.
	_ "crypto/sha512" // Registers the algorithm with package digest.
	"regexp"

	"github.com/opencontainers/go-digest"
)

// Endpoint is the part of a path between the repository and the reference.
type Endpoint string

// The endpoints of the API. EndpointBase and EndpointCatalog have no repository.
const (
	EndpointBase      Endpoint = ""
	EndpointCatalog   Endpoint = "_catalog"
	EndpointTags      Endpoint = "tags/list"
	EndpointManifest  Endpoint = "manifests/"
	EndpointBlob      Endpoint = "blobs/"
	EndpointReferrers Endpoint = "referrers/"
	// EndpointUploads starts an upload, and EndpointUpload continues one.
	EndpointUploads Endpoint = "blobs/uploads"
	EndpointUpload  Endpoint = "blobs/uploads/"
)

var pathPattern = regexp.MustCompile(`^/v2(?:/?|/(_catalog)|/(.+)/(?:(tags/list|blobs/uploads)/?|(manifests/|blobs/|referrers/|blobs/uploads/)([^/]+)))$`)

// Route is a parsed path. Its fields are not validated.
type Route struct {
	Endpoint   Endpoint
	Repository string
	// Reference is a tag, a digest or the ID of an upload.
	Reference string
}

// ParseRoute parses the path of a request.
func ParseRoute(path string) (Route, error) {
	groups := pathPattern.FindStringSubmatch(path)
	if groups == nil {
		return Route{}, Errorf(EndpointUnknown, "path %q is not an endpoint of the OCI Distribution API", path)
	}
	return Route{Endpoint: Endpoint(groups[1] + groups[3] + groups[4]), Repository: groups[2], Reference: groups[5]}, nil
}

// ParseDigest parses a digest, or fails with DigestInvalid.
func ParseDigest(text string) (digest.Digest, error) {
	parsed, err := digest.Parse(text)
	if err != nil {
		return "", Errorf(DigestInvalid, "digest %q: %v", text, err)
	}
	return parsed, nil
}
