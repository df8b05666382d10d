package site

import (
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Action is an operation that a Machine starts. An action never implies its completion: the caller performs it, and
// passes a Result with the same ID to Machine.HandleResult.
type Action struct {
	ID uint64
	// Manifest names the download that the action belongs to. It is zero for CheckRegistry.
	Manifest object.Digest
	// Operation is a value of one of the types below.
	Operation any
}

// A download runs one of these jobs at a time. Each cancels the previous one.
type (
	// SearchSite completes Request from the files that robots hold. Its Result has Request and SearchedPeers.
	SearchSite struct {
		Request protocol.PlanRequest
		// IsDamaged reports that a robot has held the target, so that the site may have lost only some of its pages.
		IsDamaged bool
		// The bundles that this robot stores of DroppedPlans are decoded first, so that the search finds their files even if
		// the registry no longer has those plans.
		DroppedPlans []object.Digest
		// ManifestBases follow Request.Bases in a PlanManifestOnly, without a check of their pages.
		ManifestBases []object.Digest
		// PartialBases follow Request.Bases in a PlanContentOnly, if the site has their pages.
		PartialBases []object.Digest
	}
	// CreatePlan requests a plan from the registry and stores it. Its Result has Plan, InlineBytes and PushedSegmentCount,
	// or only Estimate.
	CreatePlan struct{ Request protocol.PlanRequest }
	// CopyPlan stores a plan of a peer or of the registry. This robot then copies the segments that its peers have of it.
	CopyPlan struct{ Plan object.Digest }
	// OpenPlan is CopyPlan, and also obtains the disk space for the plan's bundles and the bases that are no inputs. It may
	// wait for part 0.
	OpenPlan struct{ Plan object.Digest }
	// DecodeInputs obtains the inputs of an open plan, from where all robots can copy them. Its Result has LostInputs.
	DecodeInputs struct{ Plan object.Digest }
	// ReviewPlan asks the registry whether another plan than Request.Current is worth its cost. Its Result has ShouldReplace.
	// DeltaBases replace Request.Bases if the site must be searched, as it must before the plan is kept beside PartialBases.
	ReviewPlan struct {
		Request                  protocol.PlanRequest
		DeltaBases, PartialBases []object.Digest
	}
)

// FetchDescriptor requests a descriptor from the registry and stores it.
type FetchDescriptor struct {
	Epoch uint64
	Plan  object.Digest
	Index int
	// MaxPartSize is as in protocol.DescriptorRequest. The action succeeds without a descriptor if the part is larger.
	MaxPartSize int64
}

// Credit requests segments from the registry and stores them. It outlasts its download, so that bytes on the
// uplink are not lost.
type Credit struct {
	Epoch    uint64
	Plan     object.Digest
	Segments protocol.SegmentRange
	// Priority is as in client.Credit.
	Priority uint64
	// RemainingBytes estimates how much the site is going to receive, and UnrequestedBytes the part from this credit on. Both
	// are zero under a rate limit.
	RemainingBytes, UnrequestedBytes int64
	// IsRepeated reports that an unreachable robot may hold the segments, and that the holder timeout has ended.
	IsRepeated bool
}

// DiscardPlan deletes a stored plan. It has no Result.
type DiscardPlan struct{ Plan object.Digest }

// EndDownload cancels the actions of a download, except its credits, and releases its bases. It has no Result.
type EndDownload struct{}

// WithdrawCredit makes the Credit with the given action ID end after the segments that are already sent. It has no Result.
type WithdrawCredit struct{ ID uint64 }

// CheckRegistry tests whether this robot reaches the registry, and gets the key changes and revocations that it lacks.
type CheckRegistry struct{}

// Outcome classifies the end of an action.
type Outcome uint8

// The outcomes after NothingMissing have a Result.Failure.
const (
	Succeeded Outcome = iota
	// NothingMissing ends a SearchSite that has found every file of the target.
	NothingMissing
	// ContentMissing reports that the site lacks a file or a base, and PlanExpired that the registry lacks a part.
	ContentMissing
	PlanExpired
	// RegistryFailed is temporary, and RegistryRefused is not expected to end.
	RegistryFailed
	RegistryRefused
	EpochRefused
	DiskFull
	// RobotFailed is any other failure of this robot.
	RobotFailed
)

// Result is the end of an Action or an Installation.
type Result struct {
	ID       uint64
	Outcome  Outcome
	Failure  string
	Plan     object.Digest
	Request  protocol.PlanRequest
	Estimate *protocol.PlanEstimate
	// InlineBytes is the size of the parts that came with a plan.
	InlineBytes int64
	// PushedSegmentCount segments of part 1 are on the uplink, and wait for their credits at this robot.
	PushedSegmentCount int
	// SearchedPeers names the peers whose answers to a search are complete.
	SearchedPeers []string
	ShouldReplace bool
	// LostInputs is empty if the site has all protocol.PlanInputs.Objects, and otherwise selects those that it lacks.
	LostInputs protocol.IndexSet
	// An Installation that has failed sets these fields of Request.
	ExhaustedPlans    []object.Digest
	MissingObject     object.Digest
	HasDecoderFailure bool
}

// PlanState is what the site stores of a plan that this robot stores.
type PlanState struct {
	Plan protocol.Plan
	// PartSizes has a negative value for each part whose descriptor this robot lacks.
	PartSizes []int64
	// PartIDs has a prefix of the digest of each part, or zero without its descriptor.
	PartIDs []uint64
	// Copies has the robots that store the plan, this one included, by name.
	Copies map[string]Copy
	// UnsignedParts has segments of the stored parts for which this robot lacks a descriptor under a current key.
	UnsignedParts protocol.SegmentSet
	// HasWriteFailure reports that this robot cannot store further segments, as for lack of space.
	HasWriteFailure bool
}

// Copy is one robot's copy of a plan.
type Copy struct {
	// Synced is the part of Present that survives a power loss.
	Present, Synced protocol.SegmentSet
	HasWriteFailure bool
	// IsUnresponsive marks a peer that has recently failed to supply its segments.
	IsUnresponsive bool
}

func (s PlanState) countBytes(segments protocol.SegmentSet) int64 {
	return segments.CountBytes(s.PartSizes)
}

// countMaxBytes is countBytes with a tighter bound for parts without a descriptor.
func (s PlanState) countMaxBytes(segments protocol.SegmentSet) int64 {
	return min(s.countBytes(segments), s.Plan.OutputSize+s.countBytes(protocol.NewPartSet(0, 1)))
}

func (s PlanState) countBundleBytes(segments protocol.SegmentSet) int64 {
	return s.countBytes(segments.Difference(recipeSegments))
}

// isSmall reports whether no other plan can save more than maxSharedBytes by s.
func (s PlanState) isSmall() bool {
	return s.Plan.Mode == protocol.PlanManifestOnly || s.countMaxBytes(s.getAllSegments()) <= maxSharedBytes
}

// mayYieldBases reports whether s and its inputs together may deliver more than maxSharedBytes.
func (s PlanState) mayYieldBases() bool { return !s.isSmall() || len(s.Plan.Inputs.Sources) > 0 }

func (s PlanState) getAllSegments() protocol.SegmentSet {
	return protocol.NewPartSet(0, len(s.PartSizes))
}

// listStoredSegments returns the segments that any robot announces.
func (s PlanState) listStoredSegments() (segments protocol.SegmentSet) {
	for _, stored := range s.Copies {
		segments = segments.Union(stored.Present)
	}
	return segments
}

func (s PlanState) newSegmentSet(segments protocol.SegmentRange) protocol.SegmentSet {
	return protocol.NewSegmentSet(segments, s.PartSizes[segments.Part])
}
