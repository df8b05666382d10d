package protocol

import "github.com/wisp-registry/wisp/internal/object"

// MaxClaims is the limit on PlanRequest.Claims.
const MaxClaims = 64

// Claim states which bundle segments of an unfinished plan reach a site in any case. A new plan takes the files that
// those yield as inputs, and does not send them again. The inputs from a plan without a claim are assumed to be decoded.
type Claim struct {
	Plan object.Digest `cbor:"1,keyasint"`
	// Received segments have crossed the uplink or are on it. The site is going to request the Scheduled ones.
	Received  SegmentSet `cbor:"2,keyasint,omitempty"`
	Scheduled SegmentSet `cbor:"3,keyasint,omitempty"`
	// IsRecent reports that Plan may be the previous build of the requested manifest, so that its files are probably better
	// bases than those of any finished image.
	IsRecent bool `cbor:"4,keyasint,omitempty"`
}

// ListSegments returns the received and the scheduled segments.
func (c Claim) ListSegments() SegmentSet { return c.Received.Union(c.Scheduled) }

// ReviewVerdict says whether a site should replace PlanRequest.Current.
type ReviewVerdict uint8

// Nodes of release 3 ignore claims and give no verdict. A replacement would then repeat the received bytes.
const (
	VerdictNone ReviewVerdict = iota
	VerdictKeep
	VerdictReplace
)

// PlanInputs is what a plan needs of the output of other plans. The last of Plan.Bases is then the manifest that
// recipe.BuildInputManifest returns for Objects.
type PlanInputs struct {
	// Sources yield Objects, and the inputs that their own bundles need.
	Sources []InputSource `cbor:"1,keyasint,omitempty"`
	// Objects are whole files, and the objects of Prefixes.
	Objects  []InputObject `cbor:"2,keyasint,omitempty"`
	Prefixes []FilePrefix  `cbor:"3,keyasint,omitempty"`
}

// InputSource names segments of another plan, with its recipe. They may exceed the claim of that plan, to complete a
// range that cannot be decoded in part.
type InputSource struct {
	Plan     object.Digest `cbor:"1,keyasint"`
	Manifest object.Digest `cbor:"2,keyasint"`
	Segments SegmentSet    `cbor:"3,keyasint"`
}

// InputObject is an object.Info in a compact encoding.
type InputObject struct {
	_      struct{} `cbor:",toarray"`
	Digest object.Digest
	Size   int64
}

// FilePrefix is the start of a file as an object of its own.
type FilePrefix struct {
	Object object.Info `cbor:"1,keyasint"`
	File   object.Info `cbor:"2,keyasint"`
	// Plan yields File. FileIndex counts the files that precede it in the bundles of that plan.
	Plan      object.Digest `cbor:"3,keyasint"`
	FileIndex int           `cbor:"4,keyasint,omitempty"`
}

// PlanEstimate states the cost of a plan without the list of its inputs. It is not signed, and only decides whether a site
// finishes its running update first.
type PlanEstimate struct {
	// MaxSize is an upper bound of the plan's missing parts, and InputSize is the total size of its inputs.
	MaxSize   int64         `cbor:"1,keyasint,omitempty"`
	InputSize int64         `cbor:"2,keyasint,omitempty"`
	Sources   []InputSource `cbor:"3,keyasint,omitempty"`
}

// BuildEstimate returns the estimate of p, whose missing parts have at most maxSize bytes.
func (p Plan) BuildEstimate(maxSize int64) *PlanEstimate {
	estimate := &PlanEstimate{MaxSize: maxSize, Sources: p.Inputs.Sources}
	for _, input := range p.Inputs.Objects {
		estimate.InputSize += input.Size
	}
	return estimate
}

// FindSourceSegments returns the segments that sources name for planID.
func FindSourceSegments(sources []InputSource, planID object.Digest) SegmentSet {
	for _, source := range sources {
		if source.Plan == planID {
			return source.Segments
		}
	}
	return nil
}

// ListImageBases returns p.Bases without the manifest of the inputs.
func (p Plan) ListImageBases() []object.Digest {
	if len(p.Inputs.Objects) == 0 || len(p.Bases) == 0 {
		return p.Bases
	}
	return p.Bases[:len(p.Bases)-1]
}

// ListObjects returns i.Objects.
func (i PlanInputs) ListObjects() []object.Info {
	objects := make([]object.Info, len(i.Objects))
	for index, input := range i.Objects {
		objects[index] = object.Info{Digest: input.Digest, Size: input.Size}
	}
	return objects
}
