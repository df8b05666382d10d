package protocol

import "github.com/wisp-registry/wisp/internal/publisher"

// AddSignature stores a publisher's signature with a version. The registry has no publisher key, so it checks only the form.
var AddSignature = NewRoute[AddSignatureRequest, Empty]("signatures/add", ScopePush)

// AddSignatureRequest fails with CodeConflict unless Reference names Statement's version. Statement may name another
// repository, to which the version is promoted later.
type AddSignatureRequest struct {
	RequestID string              `cbor:"1,keyasint"`
	Reference Reference           `cbor:"2,keyasint"`
	Statement []byte              `cbor:"3,keyasint"`
	Signature publisher.Signature `cbor:"4,keyasint"`
}

// ListRepositories implements RepositoryRequest.
func (r AddSignatureRequest) ListRepositories() []string { return []string{r.Reference.Repository} }
