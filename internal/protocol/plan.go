package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// SegmentSize is the unit of verification, sharing and resumption of a part.
	SegmentSize = 32 << 10
	// MaxPlanBases is the limit on PlanRequest.Bases.
	MaxPlanBases = 32
	// MinSharedDecodeTime is the Descriptor.DecodeTime from which copying content from a peer can be faster than decoding.
	MinSharedDecodeTime = 100 * time.Millisecond
	// MaxInlineBytes is the limit on PlanOffer.InlineBytes and PlanRequest.InlineBytes. Such bytes are not compared with other
	// plans, so two updates can have that much in common.
	MaxInlineBytes = 64 << 10
	// MaxComparedPlans is the limit on ComparisonRequest.Others.
	MaxComparedPlans = 32
)

// Routes that transfer an update. A caller with site scope must state its site's current lease epoch, or it
// is refused with CodeStaleEpoch; other callers leave it zero. GetDescriptor and StreamSegments fail with
// CodeNotFound once a plan has expired; the client then requests a new plan.
var (
	CreatePlan = NewRoute[PlanRequest, PlanResponse]("plan", ScopePull).WithRequestLimit(8 << 20)
	// GetPlan signs a stored plan with the current key. It ignores the request's Index.
	GetPlan = NewRoute[DescriptorRequest, Signed[Plan]]("plan/get", ScopePull)
	// GetDescriptor blocks until the part is encoded and replicated.
	GetDescriptor = NewRoute[DescriptorRequest, Signed[Descriptor]]("descriptor", ScopePull)
	// ComparePlans returns the parts of other plans that yield files of one plan. It omits expired plans. Only agents of
	// release 3 call it.
	ComparePlans = NewRoute[ComparisonRequest, []SharedParts]("plan/compare", ScopePull)
	// ReadPage returns a page, or a small file, that a site has lost from one of its manifests.
	ReadPage = NewRoute[PageRequest, []byte]("page", ScopePull)
	// ReadManifestDiff returns a manifest that no reachable robot holds, such as that of a cancelled update with delta bases.
	ReadManifestDiff = NewRoute[ManifestDiffRequest, ManifestDiff]("manifest-diff", ScopePull)
)

// PlanMode states what a plan delivers.
type PlanMode uint8

// A site whose content is all described by bases that the registry knows needs one PlanComplete. A site with
// other content (a cancelled update, a deleted version, a damaged image) requests PlanManifestOnly, looks for
// the manifest's files on its robots, and requests PlanContentOnly for the rest.
const (
	PlanComplete PlanMode = iota
	PlanManifestOnly
	PlanContentOnly
)

// UplinkSpeed is how a site's uplink compares with the rate at which its robots decode modelled bundles.
type UplinkSpeed uint8

const (
	// UplinkUnmeasured gets modelled bundles, and keeps a current plan of either encoding.
	UplinkUnmeasured UplinkSpeed = iota
	// UplinkFast gets the quick encoding, also instead of a current plan with many modelled bundles left.
	UplinkFast
	// UplinkSlow gets modelled bundles, also instead of a current plan with many quick bundles left.
	UplinkSlow
)

// PlanRequest asks for the update to one manifest of a committed version.
type PlanRequest struct {
	Epoch      uint64        `cbor:"1,keyasint,omitempty"`
	Repository string        `cbor:"2,keyasint"`
	Version    object.Digest `cbor:"3,keyasint"`
	// Manifest is the root digest of one platform's manifest in Version.
	Manifest object.Digest `cbor:"4,keyasint"`
	// Bases are root digests of manifests that the site holds, most similar first. For PlanComplete it must
	// hold all their files.
	Bases []object.Digest `cbor:"5,keyasint,omitempty"`
	// Codecs are the IDs of the bundle codecs that the site can decode.
	Codecs []uint8  `cbor:"6,keyasint"`
	Mode   PlanMode `cbor:"7,keyasint,omitempty"`
	// Excluded selects, among the target's Manifest.Objects(), those that the site holds. A PlanContentOnly yields
	// all others, even if Bases list them.
	Excluded IndexSet `cbor:"8,keyasint,omitempty"`
	// Lost selects, by base and among its Manifest.Objects(), those that neither the site nor the target has. A
	// PlanContentOnly has no delta against them.
	Lost map[object.Digest]IndexSet `cbor:"9,keyasint,omitempty"`
	// Base is set if the registry has named the first of Bases in PlanResponse.UnknownBases.
	Base *BaseDescription `cbor:"16,keyasint,omitempty"`
	// InlineBytes is a credit: a plan of at most that size comes with all its parts.
	InlineBytes int64 `cbor:"20,keyasint,omitempty"`
	// Claims describe the site's unfinished plans.
	Claims []Claim `cbor:"40,keyasint,omitempty"`
	// Current, unless zero, is a plan for Manifest. It is the answer unless another plan leaves clearly fewer bytes to download.
	Current object.Digest `cbor:"41,keyasint,omitzero"`
	// IsReview asks only whether Current is the answer.
	IsReview bool `cbor:"43,keyasint,omitempty"`
	// AllowsEstimate allows a PlanResponse.Estimate. Releases 3 and 4 ignore it.
	AllowsEstimate bool `cbor:"44,keyasint,omitempty"`
	// LostInputs selects, by plan and among its PlanInputs.Objects, those that the site could not obtain.
	LostInputs map[object.Digest]IndexSet `cbor:"42,keyasint,omitempty"`
	// UplinkSpeed selects the encoding of deferred bundles. Nodes of release 3 ignore it.
	UplinkSpeed UplinkSpeed `cbor:"85,keyasint,omitempty"`
}

// ComparisonRequest names a new plan of a site, and the plans that the site already downloads or stores.
type ComparisonRequest struct {
	Epoch  uint64          `cbor:"1,keyasint,omitempty"`
	Plan   object.Digest   `cbor:"2,keyasint"`
	Others []object.Digest `cbor:"3,keyasint"`
	// Started has the segments of Plan that have crossed the site's uplink.
	Started SegmentSet `cbor:"4,keyasint,omitempty"`
	// EstimatedPlans are those of Others for which the site needs SharedParts.BaseGain.
	EstimatedPlans []object.Digest `cbor:"5,keyasint,omitempty"`
	// PartialPlans has, by index in Others, the segments that the site gets of each plan which it does not download whole.
	// SharedParts.StartedFiles ignores that plan's other files.
	PartialPlans map[int]SegmentSet `cbor:"6,keyasint,omitempty"`
}

// GetUsedSegments returns the segments that the site gets of the plan at index in Others.
func (r ComparisonRequest) GetUsedSegments(index int) SegmentSet {
	if segments, isPartial := r.PartialPlans[index]; isPartial {
		return segments
	}
	return NewFullSegmentSet()
}

// SharedParts are sets of bundles of a plan. Each set can be decoded without the other bundles.
type SharedParts struct {
	Plan object.Digest `cbor:"1,keyasint"`
	// Parts yields files that the compared plan yields too, and BaseParts files that resemble its other files.
	Parts     SegmentSet `cbor:"2,keyasint,omitempty"`
	BaseParts SegmentSet `cbor:"3,keyasint,omitempty"`
	// PossibleBases has the parts of each file that resembles one of those only in size.
	PossibleBases []SegmentSet `cbor:"4,keyasint,omitempty"`
	// Files divides Parts by file, and BaseFiles divides BaseParts.
	Files     FileParts `cbor:"5,keyasint,omitzero"`
	BaseFiles FileParts `cbor:"6,keyasint,omitzero"`
	// StartedFiles has parts of the compared plan: those of its files in ComparisonRequest.Started for which Plan has no
	// equal or similar file.
	StartedFiles FileParts `cbor:"7,keyasint,omitzero"`
	// BaseGain, unless nil, estimates the bytes that the files of Plan save as delta bases, less the cost of their manifest.
	BaseGain *int64 `cbor:"8,keyasint,omitempty"`
}

// FileParts describes the bundles that yield some files of a plan.
type FileParts struct {
	// Groups has the distinct sets of parts that decoding one of the files needs.
	Groups []SegmentSet `cbor:"1,keyasint,omitempty"`
	// Shares has, by part index, what another plan needs for the files in that part. Without an entry, it is the part's size.
	Shares map[int]PartShare `cbor:"2,keyasint,omitempty"`
}

// PartShare is a fraction of a part's size, plus DeltaBytes for the files that the other plan encodes with other bases.
type PartShare struct {
	Permille   int64 `cbor:"1,keyasint,omitempty"`
	DeltaBytes int64 `cbor:"2,keyasint,omitempty"`
}

// PageRequest names a manifest page.
type PageRequest struct {
	Epoch uint64        `cbor:"1,keyasint,omitempty"`
	Page  object.Digest `cbor:"2,keyasint"`
	// Manifest is the root digest of a manifest that has the page.
	Manifest object.Digest `cbor:"3,keyasint,omitzero"`
}

// ManifestDiffRequest names a manifest, and the manifests whose pages the site holds.
type ManifestDiffRequest struct {
	Epoch    uint64          `cbor:"1,keyasint,omitempty"`
	Manifest object.Digest   `cbor:"2,keyasint"`
	Bases    []object.Digest `cbor:"3,keyasint,omitempty"`
}

// ManifestDiff is a result of manifest.EncodeDiff, against one of the requested bases or, if Base is zero, none.
type ManifestDiff struct {
	Base object.Digest `cbor:"1,keyasint,omitzero"`
	Diff []byte        `cbor:"2,keyasint"`
}

// PlanResponse answers a PlanRequest.
type PlanResponse struct {
	// Plan has mode PlanManifestOnly if the request was for PlanComplete and UnknownBases is not empty.
	Plan Signed[Plan] `cbor:"1,keyasint"`
	// Recipe is the descriptor of part 0.
	Recipe Signed[Descriptor] `cbor:"2,keyasint"`
	// UnknownBases are the requested bases whose manifests the registry does not hold.
	UnknownBases []object.Digest `cbor:"3,keyasint,omitempty"`
	// Bundles has the descriptors of some parts from 1 on, which saves the round trip of GetDescriptor.
	Bundles []Signed[Descriptor] `cbor:"4,keyasint,omitempty"`
	// Parts has the content of some of the described parts, in any order. See PlanRequest.InlineBytes.
	Parts [][]byte `cbor:"5,keyasint,omitempty"`
	// Verdict answers a request with IsReview. Its Plan is then the one without Claims.
	Verdict ReviewVerdict `cbor:"40,keyasint,omitempty"`
	// Estimate, unless nil, is the only field. It replaces a plan with many inputs.
	Estimate *PlanEstimate `cbor:"41,keyasint,omitempty"`
	// PushedSegmentCount is set by the client, from PushedPlan.FirstSegments.
	PushedSegmentCount int `cbor:"-"`
}

// CountInlineBytes returns the size of r.Parts.
func (r PlanResponse) CountInlineBytes() (byteCount int64) {
	for _, part := range r.Parts {
		byteCount += int64(len(part))
	}
	return byteCount
}

// Plan lists what a site downloads for one update. Part 0 is the recipe; part i is its bundle i-1.
type Plan struct {
	ID       object.Digest `cbor:"1,keyasint"`
	Manifest object.Digest `cbor:"2,keyasint"`
	// Bases are the manifests that decoding the recipe needs, in the order that it expects them.
	Bases     []object.Digest `cbor:"3,keyasint,omitempty"`
	PartCount int             `cbor:"4,keyasint"`
	Mode      PlanMode        `cbor:"5,keyasint,omitempty"`
	// Codecs are the IDs of the codecs that the bundles may use.
	Codecs []uint8 `cbor:"6,keyasint,omitempty"`
	// OutputSize is the total size of the files that the bundles yield.
	OutputSize int64 `cbor:"7,keyasint,omitempty"`
	// HasDeferredParts means that a part may be smaller if its descriptor is first requested later.
	HasDeferredParts bool `cbor:"20,keyasint,omitempty"`
	// HoleSizes has, by zero-based bundle index, a lower bound on the holes of the files that start in that bundle.
	HoleSizes map[int]int64 `cbor:"21,keyasint,omitempty"`
	// Inputs is empty unless the request has Claims.
	Inputs PlanInputs `cbor:"40,keyasint,omitzero"`
}

// SignatureDomain implements Signable.
func (Plan) SignatureDomain() string { return "wisp.plan.v1" }

// DescriptorRequest names one part of a plan.
type DescriptorRequest struct {
	Epoch uint64        `cbor:"1,keyasint,omitempty"`
	Plan  object.Digest `cbor:"2,keyasint"`
	Index int           `cbor:"3,keyasint"`
	// MaxPartSize, unless zero, makes GetDescriptor return no payload for a larger bundle. Releases 3 and 4 ignore it.
	MaxPartSize int64 `cbor:"4,keyasint,omitempty"`
}

// Descriptor fixes the bytes of one part of a plan.
type Descriptor struct {
	Plan  object.Digest `cbor:"1,keyasint"`
	Index int           `cbor:"2,keyasint"`
	Part  object.Info   `cbor:"3,keyasint"`
	// Segments has the digest of each segment, or is empty if the whole part is at most one segment.
	Segments []object.Digest `cbor:"4,keyasint,omitempty"`
	// Content describes the bytes of a bundle's encoded items, and DecodeTime approximates the CPU time for them on one
	// server core. PatchSize approximates the bytes with which a robot sends that content to a peer. All are zero below
	// MinSharedDecodeTime.
	Content    object.Info   `cbor:"5,keyasint,omitzero"`
	DecodeTime time.Duration `cbor:"6,keyasint,omitempty"`
	PatchSize  int64         `cbor:"7,keyasint,omitempty"`
	// TemporarySize estimates the bytes of temporary files for a bundle's compressed streams and archived executables. Releases 3 and 4 omit it.
	TemporarySize int64 `cbor:"20,keyasint,omitempty"`
}

// NewDescriptor describes content as part index of plan.
func NewDescriptor(plan object.Digest, index int, content []byte) Descriptor {
	descriptor := Descriptor{Plan: plan, Index: index, Part: object.ComputeInfo(content)}
	if len(content) > SegmentSize {
		for segment := range slices.Chunk(content, SegmentSize) {
			descriptor.Segments = append(descriptor.Segments, object.ComputeDigest(segment))
		}
	}
	return descriptor
}

// SignatureDomain implements Signable.
func (Descriptor) SignatureDomain() string { return "wisp.descriptor.v1" }

// SegmentCount returns the number of segments of the part.
func (d Descriptor) SegmentCount() int { return int((d.Part.Size + SegmentSize - 1) / SegmentSize) }

// SegmentRange returns the position of a segment in the part.
func (d Descriptor) SegmentRange(index int) (offset, length int64) {
	offset = int64(index) * SegmentSize
	return offset, min(SegmentSize, d.Part.Size-offset)
}

// VerifySegment returns an error that wraps object.ErrCorrupt unless data is the segment at index.
func (d Descriptor) VerifySegment(index int, data []byte) error {
	digests := d.Segments
	if len(digests) == 0 {
		digests = []object.Digest{d.Part.Digest}
	}
	if index < 0 || index >= len(digests) || object.ComputeDigest(data) != digests[index] {
		return fmt.Errorf("%w: segment %d of part %s does not match its descriptor", object.ErrCorrupt, index, d.Part.Digest)
	}
	return nil
}

// ListCodecIDs converts bundle codecs to the IDs of PlanRequest.Codecs and Plan.Codecs.
func ListCodecIDs[Codec ~uint8](codecs []Codec) (ids []uint8) {
	for _, codec := range codecs {
		ids = append(ids, uint8(codec))
	}
	return ids
}
