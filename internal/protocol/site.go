package protocol

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// OpenSession is the site leader's control channel: a stream of LeaderMessage frames up and RegistryMessage
// frames down. It takes a robot's token. The first frames are a LeaseRequest and its LeaseDecision; a refusal
// ends the stream.
//
// The lease outlives the stream and has no expiry. It changes owner, with a higher epoch, when the leader has
// yielded, or when a challenger arrives and the leader does not answer a probe or ranks lower. Robots rank by not
// being stalled, then by the size of their groups, then by reaching holders for which the leader waits.
var OpenSession = NewRoute[Stream, Stream]("session", ScopeSite)

// CheckLeaseService succeeds if the registry could answer a LeaseRequest. It stores nothing, and returns what a robot at
// the given version lacks.
var CheckLeaseService = NewRoute[LeaseCheckRequest, TrustUpdate]("lease/check", ScopeSite)

// LeaseCheckRequest states which rotations and revocations a robot knows.
type LeaseCheckRequest struct {
	TrustVersion
	// Chain answers LeaseDecision.MissingTrustNumber. Its earlier elements are empty.
	Chain TrustChain `cbor:"10,keyasint,omitempty"`
}

// LeaderMessage is one frame from a robot. Any combination of fields may be set.
type LeaderMessage struct {
	Lease *LeaseRequest `cbor:"1,keyasint,omitempty"`
	// Watch adds tags to the session. The registry sends each tag's record whenever its sequence is higher
	// than the last one known or sent; it may skip sequences. A missing or deleted tag sends nothing.
	Watch      []TagWatch  `cbor:"2,keyasint,omitempty"`
	ProbeReply *ProbeReply `cbor:"3,keyasint,omitempty"`
	// Transfers replaces the lease's transfer records.
	Transfers *TransferUpdate `cbor:"4,keyasint,omitempty"`
	// Status replaces the status of the robots that it names. Send only robots whose status changed.
	Status []StatusGroup `cbor:"5,keyasint,omitempty"`
	// Yield releases the lease, so that the next challenger needs no probe, and ends the stream.
	Yield bool `cbor:"6,keyasint,omitempty"`
	// Progress replaces the progress of the site's download.
	Progress *DownloadProgress `cbor:"16,keyasint,omitempty"`
	// Version is SessionVersion. It comes with Lease.
	Version int `cbor:"23,keyasint,omitempty"`
	// Heartbeats, unless zero, replaces the session's mode.
	Heartbeats HeartbeatMode `cbor:"17,keyasint,omitempty"`
	// Transport, unless zero, replaces that of the site's downloads.
	Transport Transport `cbor:"42,keyasint,omitzero"`
	// Permits are up to MaxPermitBatchSize calls of RequestPermit, which the registry applies in order.
	Permits []PermitRequest `cbor:"45,keyasint,omitempty"`
}

// HeartbeatMode states which heartbeats a leader accepts. A leader that states none ignores UplinkPolicy.HeartbeatInterval.
type HeartbeatMode uint8

const (
	// HeartbeatsOverTCP are empty RegistryMessage frames.
	HeartbeatsOverTCP HeartbeatMode = iota + 1
	// HeartbeatsOverUDP may use the connection's datagram channel instead.
	HeartbeatsOverUDP
)

// RegistryMessage is one frame from the registry. Any combination of fields may be set.
type RegistryMessage struct {
	// Decision answers the LeaseRequest. A later one that is not granted revokes the lease and ends the stream.
	Decision *LeaseDecision `cbor:"1,keyasint,omitempty"`
	Tag      *Resolution    `cbor:"2,keyasint,omitempty"`
	// Probe, if not zero, must be answered at once with a ProbeReply of that ID.
	Probe uint64 `cbor:"3,keyasint,omitempty"`
	// TransfersSaved is the ID of a TransferUpdate that is now committed.
	TransfersSaved uint64 `cbor:"4,keyasint,omitempty"`
	// Challengers comes with Probe. It names the robot that requests the lease, and its peers.
	Challengers []string `cbor:"10,keyasint,omitempty"`
	// HealthQuery, unless nil, comes with Probe.
	HealthQuery *HealthQuery `cbor:"90,keyasint,omitempty"`
	// PeerAddresses relays the LAN addresses of challengers.
	PeerAddresses []string     `cbor:"5,keyasint,omitempty"`
	TagConflict   *TagConflict `cbor:"7,keyasint,omitempty"`
	// PromisedManifests comes with Tag. A PushedPlan follows for each, so that the tag does not wait for encoding.
	PromisedManifests []object.Digest `cbor:"8,keyasint,omitempty"`
	Plan              *PushedPlan     `cbor:"9,keyasint,omitempty"`
	// Uplink comes with a granted Decision, and again whenever it changes.
	Uplink *UplinkPolicy `cbor:"16,keyasint,omitempty"`
	// Activation is the site's policy whenever its revision is not LeaseRequest.PolicyRevision, or the one last sent.
	Activation Signed[ActivationPolicy] `cbor:"40,keyasint,omitzero"`
	// Permits answers each of a LeaderMessage.Permits. That of a failed request is zero.
	Permits []PermitResponse `cbor:"45,keyasint,omitempty"`
	// UnlistedKeys, unless nil, replaces the keys of the reported robots that must renew their identities to be listed.
	UnlistedKeys *[]KeyID `cbor:"30,keyasint,omitempty"`
	// Version is SessionVersion. It comes with the first Decision.
	Version int `cbor:"23,keyasint,omitempty"`
}

// NeedsFollowUp reports whether the loss of m would delay an update, and no later message of that update would reveal it.
func (m RegistryMessage) NeedsFollowUp() bool {
	if m.Plan == nil {
		return m.Tag != nil && len(m.PromisedManifests) == 0
	}
	hasParts := len(m.Plan.EarlyParts) > 0 || m.Plan.ChannelParts != nil
	return m.Plan.Response != nil || !hasParts
}

// MaxLeaseAddresses is the limit on LeaseRequest.Addresses.
const MaxLeaseAddresses = 8

// LeaseRequest asks for the site lease. Key 8 is reserved.
type LeaseRequest struct {
	// Addresses are the robot's LAN addresses, as host:port.
	Addresses []string `cbor:"5,keyasint,omitempty"`
	// Peers names the other robots that this one reaches over the LAN.
	Peers []string `cbor:"2,keyasint,omitempty"`
	// Epoch is that of a leader that reconnects, or zero. Such a leader keeps its epoch, and states Transfers.
	Epoch     uint64         `cbor:"6,keyasint,omitempty"`
	Transfers TransferUpdate `cbor:"7,keyasint,omitzero"`
	// IsStalled is as in ProbeReply.
	IsStalled bool `cbor:"3,keyasint,omitempty"`
	// IsIsolated requests a lease that is separate from that of the site.
	IsIsolated bool `cbor:"4,keyasint,omitempty"`
	// TrustVersion states which rotations and revocations the robot knows.
	TrustVersion TrustVersion `cbor:"20,keyasint,omitzero"`
	// PolicyRevision is that of the robot's ActivationPolicy.
	PolicyRevision uint64 `cbor:"40,keyasint,omitempty"`
	// FeatureLevel is as in AgentInfo. A site with a restrictive ActivationPolicy gives no lease to an agent of release 3.
	FeatureLevel int `cbor:"44,keyasint,omitempty"`
	// Status reports the robot and its Peers after a refusal, because no leader reports them.
	Status []StatusGroup `cbor:"21,keyasint,omitempty"`
	// ProcessNonce is random for each process. The request fails with CodeConflict if a later process with the same key
	// and a lower ProcessNonce has had the lease, unless IsDuplicate states that the robot knows of its copy.
	ProcessNonce uint32 `cbor:"22,keyasint,omitempty"`
	IsDuplicate  bool   `cbor:"23,keyasint,omitempty"`
	// Number increases with each request that has ProcessNonce. A request cannot replace the grant of a later one.
	Number uint64 `cbor:"19,keyasint,omitempty"`
	// IsUnmetered reports that the session's connection has UnmeteredHeader.
	IsUnmetered bool `cbor:"42,keyasint,omitempty"`
}

// KnownCopyReason is part of the conflict of LeaseRequest.ProcessNonce if the other process has stated IsDuplicate.
const KnownCopyReason = "and has no site token to enroll separately"

// LeaseGrant proves to the robots of a site that one of them has obtained the lease.
type LeaseGrant struct {
	Site   string `cbor:"1,keyasint"`
	Leader string `cbor:"2,keyasint"`
	Epoch  uint64 `cbor:"3,keyasint"`
	// IsIsolated is as in LeaseRequest. The epochs of different leases are not comparable.
	IsIsolated bool `cbor:"4,keyasint,omitempty"`
}

// SignatureDomain implements Signable.
func (LeaseGrant) SignatureDomain() string { return "wisp.lease.v1" }

// LeaseDecision states who holds the site lease.
type LeaseDecision struct {
	IsGranted       bool     `cbor:"1,keyasint,omitempty"`
	Epoch           uint64   `cbor:"2,keyasint"`
	Leader          string   `cbor:"3,keyasint,omitempty"`
	LeaderAddresses []string `cbor:"6,keyasint,omitempty"`
	// IsContinued reports that the robot has kept LeaseRequest.Epoch, and that its Transfers are committed.
	IsContinued bool `cbor:"7,keyasint,omitempty"`
	// IsIsolated is as in LeaseRequest.
	IsIsolated bool `cbor:"8,keyasint,omitempty"`
	// Grant and Transfers are set if the lease is granted and not continued.
	Grant     Signed[LeaseGrant] `cbor:"9,keyasint,omitzero"`
	Transfers []Transfer         `cbor:"5,keyasint,omitempty"`
	// TrustUpdate has what LeaseRequest.TrustVersion lacks, whether or not the lease is granted.
	TrustUpdate *TrustUpdate `cbor:"20,keyasint,omitempty"`
	// MissingTrustNumber, unless 0, is the first Trust.Number of LeaseRequest.TrustVersion that the node lacks.
	MissingTrustNumber int `cbor:"25,keyasint,omitempty"`
}

// ProbeReply shows that the leader is alive.
type ProbeReply struct {
	ID uint64 `cbor:"1,keyasint"`
	// IsStalled reports that the robot cannot download because of its own disk.
	IsStalled bool `cbor:"2,keyasint,omitempty"`
	// Followers names the robots that the leader reaches over the LAN, and that reach it.
	Followers []string `cbor:"3,keyasint,omitempty"`
	// UnconfirmedPeers names the other robots that it reaches.
	UnconfirmedPeers []string `cbor:"8,keyasint,omitempty"`
	// Health answers RegistryMessage.HealthQuery. A leader of release 3 omits it.
	Health *[]RobotHealth `cbor:"90,keyasint,omitempty"`
	// AwaitedHolders names the unreachable robots for whose bytes the leader waits, if it downloads nothing.
	AwaitedHolders []string `cbor:"5,keyasint,omitempty"`
}

// TagWatch subscribes to a tag.
type TagWatch struct {
	Reference Reference `cbor:"1,keyasint"`
	// Known is the latest record that the site has, or zero. Its signature proves that the registry has issued it.
	Known Signed[TagRecord] `cbor:"3,keyasint,omitzero"`
}

// TagConflict reports that the registry's record of a tag fails TagRecord.CheckFollows.
type TagConflict struct {
	Reference Reference `cbor:"1,keyasint"`
	// Sequence is that of TagWatch.Known. A record with a higher one ends the conflict.
	Sequence uint64 `cbor:"2,keyasint"`
	Reason   string `cbor:"3,keyasint"`
}

// MaxTransfers is the limit on TransferUpdate.Transfers.
const MaxTransfers = 64

// TransferUpdate records which robots hold the bytes that crossed the uplink. Send one when the plan or
// the holders change, not for progress: each is a metadata write.
type TransferUpdate struct {
	// ID increases with each update of one epoch. RegistryMessage.TransfersSaved repeats it.
	ID        uint64     `cbor:"1,keyasint"`
	Transfers []Transfer `cbor:"2,keyasint,omitempty"`
	// Offer, unless nil, replaces the session's offer. It is not stored.
	Offer *PlanOffer `cbor:"3,keyasint,omitempty"`
}

// MaxOfferedTargets is the limit on PlanOffer.Targets.
const MaxOfferedTargets = 32

// PlanOffer is a standing PlanRequest. When one of its tags moves, the registry sends the plan unasked, so that a small
// update takes half a round trip. The zero value offers nothing.
type PlanOffer struct {
	Targets []OfferedTarget `cbor:"1,keyasint,omitempty"`
	Bases   []object.Digest `cbor:"2,keyasint,omitempty"`
	Codecs  []uint8         `cbor:"3,keyasint,omitempty"`
	// InlineBytes is a credit for the parts of all those plans together.
	InlineBytes int64 `cbor:"4,keyasint,omitempty"`
	// PredictedTargets get no unasked plan, but the registry precomputes theirs too. Releases 3 and 4 ignore them.
	PredictedTargets []OfferedTarget `cbor:"5,keyasint,omitempty"`
	// FollowerCounts has, for each of Targets, about how many robots follow its tag. A record that gives as many robots their own
	// versions comes without a plan. Releases 3 and 4 omit and ignore it.
	FollowerCounts []int `cbor:"6,keyasint,omitempty"`
}

// OfferedTarget is a tag that robots of one platform follow. It yields one plan.
type OfferedTarget struct {
	_         struct{} `cbor:",toarray"`
	Reference Reference
	Platform  string
}

// PushedPlan answers a PlanOffer.
type PushedPlan struct {
	Manifest object.Digest `cbor:"1,keyasint"`
	// Response is nil if the leader must request the plan itself.
	Response *PlanResponse `cbor:"2,keyasint,omitempty"`
	// BasesHash identifies the bases of the offer that was used.
	BasesHash uint64 `cbor:"3,keyasint,omitempty"`
	// EarlyParts, unless empty, belong to the Response.Parts of a later message, which waits for other parts.
	EarlyParts [][]byte `cbor:"4,keyasint,omitempty"`
	// ChannelParts, unless nil, replaces Response.Parts or, without a Response, EarlyParts.
	ChannelParts *ChannelParts `cbor:"5,keyasint,omitempty"`
	// FirstSegments may come with a Response that has no parts.
	FirstSegments *FirstSegments `cbor:"6,keyasint,omitempty"`
	// PartReferences replaces Response.Parts between a core node and an edge that reads them from its cache.
	PartReferences []PartRequest `cbor:"7,keyasint,omitempty"`
}

// HashBases returns the value of PushedPlan.BasesHash, which does not depend on the order of bases.
func HashBases(bases []object.Digest) (hash uint64) {
	for _, base := range bases {
		hash += binary.LittleEndian.Uint64(base[:])
	}
	return hash
}

// Transfer is a running or finished download of one manifest.
type Transfer struct {
	Manifest object.Digest `cbor:"1,keyasint"`
	// Plan pins the plan's parts in the registry. It is zero once the download is finished.
	Plan object.Digest `cbor:"2,keyasint,omitzero"`
	// Holders names robots that have each synced all requested bytes of Plan, except Withheld and the download
	// window. For a finished download, they are some of the robots that have the image.
	Holders []string `cbor:"3,keyasint,omitempty"`
	// Series identifies the manifest's repository and platform. A finished download loses it to the next one for them.
	Series uint32 `cbor:"4,keyasint,omitempty"`
	// Sent includes every segment of Plan that crossed the uplink before the current session. The registry extends
	// it when the lease changes owner: to all segments, if a node that has sent some does not answer.
	Sent SegmentSet `cbor:"6,keyasint,omitempty"`
	// Withheld has the segments that the site does not request, because unreachable robots may hold them.
	// AbsentHolders names those robots.
	Withheld      SegmentSet `cbor:"7,keyasint,omitempty"`
	AbsentHolders []string   `cbor:"8,keyasint,omitempty"`
	// WaitDuration is how much of the holder timeout has passed. It lets leaders with short uptimes reach the timeout.
	WaitDuration time.Duration `cbor:"9,keyasint,omitempty"`
	// IsSuspended reports that the site has stopped downloading Plan, so that later plans may have the same files.
	IsSuspended bool `cbor:"10,keyasint,omitempty"`
	// IsStale reports that the site has finished another download of Series since then.
	IsStale bool `cbor:"11,keyasint,omitempty"`
}

// Equal reports whether t and other differ at most in Sent, which the registry tracks itself.
func (t Transfer) Equal(other Transfer) bool {
	return t.Manifest == other.Manifest && t.Plan == other.Plan && t.Series == other.Series && t.WaitDuration == other.WaitDuration &&
		t.IsSuspended == other.IsSuspended && t.IsStale == other.IsStale &&
		slices.Equal(t.Holders, other.Holders) && slices.Equal(t.Withheld, other.Withheld) && slices.Equal(t.AbsentHolders, other.AbsentHolders)
}
