package protocol

import "github.com/wisp-registry/wisp/internal/object"

// MaxDescribedRequestBases is the limit on PlanRequest.Bases if Base is set for a PlanContentOnly. A PlanManifestOnly has one.
const MaxDescribedRequestBases = 12

// BaseDescription describes the first base of a PlanRequest, which the registry does not hold.
type BaseDescription struct {
	// Outline is for a PlanManifestOnly. It is the result of manifest.NewOutline.
	Outline []byte `cbor:"1,keyasint,omitempty"`
	// Diff is for a PlanContentOnly. It is the result of manifest.EncodeDiff of the base against the target.
	Diff []byte `cbor:"2,keyasint,omitempty"`
	// Repositories have the files that may be bases. The node that receives the request sets them to those of the token.
	Repositories RepositoryPatterns `cbor:"3,keyasint,omitempty"`
	// OtherDiffs has the Diff of each later base that the registry does not hold.
	OtherDiffs map[object.Digest][]byte `cbor:"4,keyasint,omitempty"`
}

// FindBaseDiff reports whether r describes the base root, and returns its diff. That is nil for an outline.
func (r PlanRequest) FindBaseDiff(root object.Digest) (diff []byte, isDescribed bool) {
	switch {
	case r.Base == nil:
		return nil, false
	case root == r.Bases[0]:
		return r.Base.Diff, true
	}
	diff, isDescribed = r.Base.OtherDiffs[root]
	return diff, isDescribed
}
