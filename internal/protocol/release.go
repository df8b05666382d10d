package protocol

import "github.com/wisp-registry/wisp/internal/object"

// BuildRelease stores the pages of a release, as UploadObjects would, and returns the digest of its version.
var BuildRelease = NewRoute[ReleaseRequest, object.Digest]("push/release", ScopePush)

// ReleaseRequest names the members of a release.
type ReleaseRequest struct {
	Members map[string]Reference `cbor:"1,keyasint"`
}

// ListRepositories implements RepositoryRequest.
func (r ReleaseRequest) ListRepositories() (repositories []string) {
	for _, source := range r.Members {
		repositories = append(repositories, source.Repository)
	}
	return repositories
}
