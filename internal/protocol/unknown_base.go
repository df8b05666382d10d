package protocol

// BaseDescription describes the only base of a PlanRequest, which the registry does not hold.
type BaseDescription struct {
	// Outline is for a PlanManifestOnly. It is the result of manifest.NewOutline.
	Outline []byte `cbor:"1,keyasint,omitempty"`
	// Diff is for a PlanContentOnly. It is the result of manifest.EncodeDiff of the base against the target.
	Diff []byte `cbor:"2,keyasint,omitempty"`
	// Repositories have the files that may be bases. The node that receives the request sets them to those of the token.
	Repositories RepositoryPatterns `cbor:"3,keyasint,omitempty"`
}
