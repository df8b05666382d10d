// Package site makes the decisions by which the robots of one site share an uplink: which robot requests the lease
// and when, which plans the leader uses, which segments it requests, which robots are holders, and why an update
// stalls. It performs no I/O and reads no clock, so a seeded simulation can drive it. See docs/internals/site-protocol.md.
package site

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Role is a robot's relation to the site lease.
type Role uint8

// The values of Role are part of the wire format.
const (
	RoleFollower Role = iota
	// RoleChallenger has a lease request in progress.
	RoleChallenger
	RoleLeader
)

// Member is the state that a robot publishes to its peers. Its slices are replaced, never modified. Key 30 is reserved.
type Member struct {
	// Name comes from the robot's certificate.
	Name  string     `cbor:"-"`
	Lease LeaseState `cbor:"1,keyasint"`
	// IsTransient marks a process that exits once its image is ready.
	IsTransient bool `cbor:"2,keyasint,omitempty"`
	// Codecs are the IDs of the bundle codecs that the robot decodes.
	Codecs       []uint8              `cbor:"3,keyasint,omitempty"`
	FollowedTags []protocol.Reference `cbor:"4,keyasint,omitempty"`
	Images       []Image              `cbor:"5,keyasint,omitempty"`
	// DamagedImages is protocol.RobotState.DamagedImages, for the leader's status report.
	DamagedImages []protocol.ImageStatus `cbor:"110,keyasint,omitempty"`
	// Manifests lists the manifests that the robot holds with all their files, newest first.
	Manifests []object.Digest `cbor:"6,keyasint,omitempty"`
	// DamagedManifests lists the manifests of which the robot has lost a file or page, newest first.
	DamagedManifests []object.Digest `cbor:"17,keyasint,omitempty"`
	// PartialManifests lists other manifests of which the robot has the pages and may have some files, newest first.
	PartialManifests []object.Digest `cbor:"26,keyasint,omitempty"`
	// HasUnreferencedContent reports that the robot may hold files outside of Manifests.
	HasUnreferencedContent bool      `cbor:"7,keyasint,omitempty"`
	Requests               []Request `cbor:"8,keyasint,omitempty"`
	// Successors are the latest versions of the tags for which the robot is installing earlier ones.
	Successors []Successor `cbor:"19,keyasint,omitempty"`
	Plans      []Plan      `cbor:"9,keyasint,omitempty"`
	// AbandonedManifests lists the updates that the robot has given up for another version, and of which a peer stores a plan.
	AbandonedManifests []object.Digest `cbor:"25,keyasint,omitempty"`
	// IsSuspect marks a peer whose heartbeat is overdue.
	IsSuspect bool `cbor:"-"`
	// IsReplyPending marks a peer that has sent nothing since this robot, as leader, last began to download.
	IsReplyPending bool `cbor:"-"`
	// TagFailure is the reason why the robot cannot persist tag records. It does not lead until that ends.
	TagFailure string `cbor:"12,keyasint,omitempty"`
	// DiskFailure is the reason why the robot cannot store a download. It leads only if no peer can.
	DiskFailure string `cbor:"13,keyasint,omitempty"`
	// ReadFailure is the reason why the robot loses the segments that it stores. It downloads none until that ends.
	ReadFailure string `cbor:"14,keyasint,omitempty"`
	// IsDistrusted marks a peer that has repeatedly sent invalid data to this robot.
	IsDistrusted bool `cbor:"-"`
	// DistrustedPeers names the peers that have done so to the member.
	DistrustedPeers []string `cbor:"15,keyasint,omitempty"`
	// DownloadRate is the latest rate, in bytes per second, that the robot measured as leader on a metered connection.
	DownloadRate int64 `cbor:"31,keyasint,omitempty"`
	// UnmeteredDownloadRate is the same on an unmetered one, which may be many times as fast.
	UnmeteredDownloadRate int64 `cbor:"73,keyasint,omitempty"`
	// TagConflicts are those that the registry has reported to this robot.
	TagConflicts []protocol.TagConflict `cbor:"18,keyasint,omitempty"`
	// FollowFailures says, by reference, why a followed reference has no installable image.
	FollowFailures map[string]string `cbor:"-"`
	// StallReason repeats Decision.StallReason, for the leader's status report.
	StallReason string `cbor:"11,keyasint,omitempty"`
	// Agent, without its Codecs, and KeyID are for the leader's status report.
	Agent protocol.AgentInfo `cbor:"40,keyasint,omitzero"`
	KeyID protocol.KeyID     `cbor:"41,keyasint,omitempty"`
	// Health has an entry for each reference whose health check the robot repeats.
	Health []protocol.ImageHealth `cbor:"90,keyasint,omitempty"`
	// StatusID changes when the registry may no longer have what the leader has reported, which then reports every robot again.
	// It is 0 until the process ends a session.
	StatusID uint32 `cbor:"42,keyasint,omitempty"`
	// RobotStatusID changes when the leader must report only this robot again.
	RobotStatusID uint32 `cbor:"44,keyasint,omitempty"`
	// UnlistedKeys repeats protocol.RegistryMessage.UnlistedKeys for the duration of a session.
	UnlistedKeys []protocol.KeyID `cbor:"43,keyasint,omitempty"`
}

// LeaseState is the part of a Member that its Machine computes.
type LeaseState struct {
	Role Role `cbor:"1,keyasint,omitempty"`
	// Leader and Epoch identify the leader that the robot is or reaches. They show that leader that this state, and
	// the segment inventory sent with it, is newer than any that a previous leader relied on.
	Leader string `cbor:"6,keyasint,omitempty"`
	Epoch  uint64 `cbor:"2,keyasint,omitempty"`
	// IsIsolated is as in protocol.LeaseGrant, for that leader.
	IsIsolated bool `cbor:"7,keyasint,omitempty"`
	// Grant is the proof of a leader.
	Grant protocol.Signed[protocol.LeaseGrant] `cbor:"8,keyasint,omitzero"`
	// IsDisconnected reports that a leader does not reach the registry.
	IsDisconnected bool `cbor:"9,keyasint,omitempty"`
	// RegistryDelay, unless zero, is how long a follower of such a leader, or of one with RequiredBases, needed to reach the registry.
	RegistryDelay time.Duration `cbor:"10,keyasint,omitempty"`
	// FailureCount rises above that of every peer when the robot fails as leader. Robots with a lower one request the lease first.
	// It includes the missingBasePenalty.
	FailureCount int `cbor:"3,keyasint,omitempty"`
	// WasSlow reports that the robot recently yielded because its download was slow.
	WasSlow bool `cbor:"11,keyasint,omitempty"`
	// HasUnmeteredUplink ranks the robot before those without one. It is unset for a while after a failure as leader.
	HasUnmeteredUplink bool `cbor:"42,keyasint,omitempty"`
	// LastAttempt is the robot's latest unsuccessful lease request.
	LastAttempt Attempt `cbor:"4,keyasint,omitzero"`
	// Downloads lists the plans that a leader downloads.
	Downloads []Download `cbor:"12,keyasint,omitempty"`
	// UnopenedPlans are those of Downloads that have inputs, or a base which no robot lists, that the leader has not yet obtained.
	UnopenedPlans []object.Digest `cbor:"21,keyasint,omitempty"`
	// AcceptedManifests are the successors to which robots switch at once.
	AcceptedManifests []object.Digest `cbor:"13,keyasint,omitempty"`
	// ObsoleteManifests are those whose updates robots cancel if they know a later version.
	ObsoleteManifests []object.Digest `cbor:"14,keyasint,omitempty"`
	// DroppedPlans are the unfinished plans that the leader has replaced.
	DroppedPlans []Download `cbor:"15,keyasint,omitempty"`
	// FoundManifests are those of which the leader's search has found every file at the site.
	FoundManifests []object.Digest `cbor:"20,keyasint,omitempty"`
	// RequiredBases are the base images of a download that has waited for the leader's copy of them. The followers that hold them
	// test their uplinks, and report the result in RegistryDelay.
	RequiredBases []object.Digest `cbor:"120,keyasint,omitempty"`
	// DownloadBases are the base images of the plans in Downloads.
	DownloadBases []object.Digest `cbor:"121,keyasint,omitempty"`
	// Stalls lists the requested manifests that a leader does not download.
	Stalls []Stall `cbor:"5,keyasint,omitempty"`
	// TagHoldReason, unless empty, is why the registry sends a leader no tag record.
	TagHoldReason string `cbor:"30,keyasint,omitempty"`
}

// Attempt is a lease request that failed or was refused. Key 5 is reserved.
type Attempt struct {
	// Number increases with each attempt of one process.
	Number int `cbor:"1,keyasint"`
	// Failure is the error of a failed request, and Leader the robot that has kept the lease after a refused one.
	Failure string `cbor:"3,keyasint,omitempty"`
	Leader  string `cbor:"2,keyasint,omitempty"`
}

// Stall is the reason why the leader does not download a manifest.
type Stall struct {
	Manifest object.Digest `cbor:"1,keyasint"`
	Reason   string        `cbor:"2,keyasint"`
	// IsPermanent reports that a retry is not expected to succeed.
	IsPermanent bool `cbor:"3,keyasint,omitempty"`
	// IsHold reports that the site's uplink policy, or the leader's copy of the bases, postpones the download. Another version would wait too.
	IsHold bool `cbor:"4,keyasint,omitempty"`
	// IsOutage reports that the registry does not answer, which stalls any other version too.
	IsOutage bool `cbor:"10,keyasint,omitempty"`
	// RefusedRequestIDs has, by robot name, the Request.ID that a permanent stall answers.
	RefusedRequestIDs map[string]uint64 `cbor:"11,keyasint,omitempty"`
}

// Image is a ready image.
type Image struct {
	Status   protocol.ImageStatus `cbor:"1,keyasint"`
	Manifest object.Digest        `cbor:"2,keyasint"`
}

// Target identifies one platform's manifest of a version.
type Target struct {
	Repository string        `cbor:"1,keyasint"`
	Version    object.Digest `cbor:"2,keyasint"`
	Manifest   object.Digest `cbor:"3,keyasint"`
	Platform   string        `cbor:"4,keyasint"`
}

// computeSeries returns the nonzero value of protocol.Transfer.Series. A collision only prolongs a wait.
func (t Target) computeSeries() uint32 {
	return crc32.ChecksumIEEE([]byte(t.Repository+" "+t.Platform)) | 1
}

// Request states that a robot is installing a target.
type Request struct {
	Target Target `cbor:"1,keyasint"`
	// ExhaustedPlans are the plans that did not complete the image on this robot.
	ExhaustedPlans []object.Digest `cbor:"2,keyasint,omitempty"`
	// Failure is a local error, such as a full disk. The leader downloads nothing for a failed request.
	Failure string `cbor:"3,keyasint,omitempty"`
	// HasDecoderFailure reports that the robot could not decode a plan although its segments and bases were intact.
	HasDecoderFailure bool `cbor:"4,keyasint,omitempty"`
	// MissingObject is an object that no peer supplied, or zero. Each holder of the target checks that it has it.
	MissingObject object.Digest `cbor:"5,keyasint,omitzero"`
	// ID changes whenever a pull or a followed reference of the robot requests the manifest. It is zero in release 2.
	ID uint64 `cbor:"6,keyasint,omitempty"`
	// QueuedTargets have the same manifest, and are installed after Target.
	QueuedTargets []Target `cbor:"7,keyasint,omitempty"`
}

// Successor is the version that a robot installs after Predecessor, or instead of it if the leader says so.
type Successor struct {
	Reference   protocol.Reference `cbor:"-"`
	Predecessor object.Digest      `cbor:"1,keyasint"`
	Target      Target             `cbor:"2,keyasint"`
}

// Plan is a plan that a robot stores.
type Plan struct {
	ID       object.Digest     `cbor:"1,keyasint"`
	Manifest object.Digest     `cbor:"2,keyasint"`
	Mode     protocol.PlanMode `cbor:"3,keyasint,omitempty"`
	// IsComplete reports that the robot holds every segment.
	IsComplete bool `cbor:"4,keyasint,omitempty"`
	// Sequence increases in the order in which this robot has stored its plans. It is zero for a plan with too few or too old bytes to be kept.
	Sequence int64 `cbor:"-"`
}

// Download is a plan that the leader is downloading.
type Download struct {
	Manifest object.Digest `cbor:"1,keyasint"`
	Plan     object.Digest `cbor:"2,keyasint"`
}

// HasManifest reports whether m holds manifest with all its files.
func (m Member) HasManifest(manifest object.Digest) bool {
	return slices.Contains(m.Manifests, manifest)
}

// IsStalled reports whether m cannot download because of its own disk.
func (m Member) IsStalled() bool {
	return m.DiskFailure != "" || m.TagFailure != "" || m.ReadFailure != ""
}

// HasCompletePlan reports whether m stores every segment of a plan.
func (m Member) HasCompletePlan(planID object.Digest) bool {
	return slices.ContainsFunc(m.Plans, func(plan Plan) bool { return plan.ID == planID && plan.IsComplete })
}

func (m Member) hasPlan(planID object.Digest) bool {
	return slices.ContainsFunc(m.Plans, func(plan Plan) bool { return plan.ID == planID })
}

// getPlanSequence returns zero if m lacks the plan.
func (m Member) getPlanSequence(planID object.Digest) int64 {
	for _, plan := range m.Plans {
		if plan.ID == planID {
			return plan.Sequence
		}
	}
	return 0
}

func (m Member) hasPlanFor(manifest object.Digest) bool {
	return slices.ContainsFunc(m.Plans, func(plan Plan) bool { return plan.Manifest == manifest })
}

// View lists one robot, at index 0, and the peers that it reaches over the LAN.
type View []Member

// NewView returns the view of self, in which a distrusted peer holds nothing.
func NewView(self Member, peers []Member) View {
	view := append(append(make(View, 0, 1+len(peers)), self), peers...)
	for index := range view {
		if member := &view[index]; member.IsDistrusted {
			view[0].DistrustedPeers = append(view[0].DistrustedPeers, member.Name)
			member.Manifests, member.DamagedManifests, member.PartialManifests, member.Plans = nil, nil, nil, nil
		}
	}
	return view
}

// canSupplySite reports whether member can store a download, and is trusted by some peer that needs one.
func (v View) canSupplySite(member Member) bool {
	var isTrusted, isDistrusted bool
	for _, other := range v {
		if other.Name != member.Name && len(other.Requests) > 0 {
			isListed := slices.Contains(other.DistrustedPeers, member.Name)
			isTrusted, isDistrusted = isTrusted || !isListed, isDistrusted || isListed
		}
	}
	return !member.IsStalled() && (isTrusted || !isDistrusted)
}

// newSupplyCheck returns canSupplySite as a function that reads only its argument unless a member distrusts a peer.
func (v View) newSupplyCheck() func(*Member) bool {
	for index := range v {
		if len(v[index].DistrustedPeers) > 0 {
			return func(member *Member) bool { return v.canSupplySite(*member) }
		}
	}
	return func(member *Member) bool { return !member.IsStalled() }
}

// ListPeerNames returns the names of the members after the first.
func (v View) ListPeerNames() []string { return v[1:].ListNames() }

// ListNames returns the names of all members.
func (v View) ListNames() []string { return v.selectNames(func(Member) bool { return true }) }

func (v View) selectNames(isSelected func(Member) bool) []string {
	names := make([]string, 0, len(v))
	for _, member := range v {
		if isSelected(member) {
			names = append(names, member.Name)
		}
	}
	return names
}

// selectGroup returns the leader view[0] and the peers that have confirmed its lease.
func (v View) selectGroup() View {
	isOutside := func(member Member) bool {
		return member.Lease.Leader != v[0].Name || member.Lease.Epoch != v[0].Lease.Epoch
	}
	if !slices.ContainsFunc(v, isOutside) {
		return v
	}
	return slices.DeleteFunc(slices.Clone(v), isOutside)
}

func (v View) findMember(name string) (Member, bool) {
	for index := range v {
		if v[index].Name == name {
			return v[index], true
		}
	}
	return Member{}, false
}

func (v View) hasMember(name string) bool {
	_, found := v.findMember(name)
	return found
}

// FindLeader returns the member that has the site's lease with the highest epoch, or else an isolated lease.
func (v View) FindLeader() (leader Member, found bool) {
	for index := range v {
		if member := &v[index]; member.Lease.Role == RoleLeader && (!found || compareLeaders(*member, leader) < 0) {
			leader, found = *member, true
		}
	}
	return leader, found
}

func compareLeaders(left, right Member) int {
	return cmp.Or(
		compareTrueFirst(!left.Lease.IsIsolated, !right.Lease.IsIsolated),
		cmp.Compare(right.Lease.Epoch, left.Lease.Epoch),
		cmp.Compare(left.Name, right.Name))
}

// FindDownload returns the plan that the leader downloads for manifest.
func (v View) FindDownload(manifest object.Digest) (planID object.Digest, found bool) {
	leader, _ := v.FindLeader()
	for _, download := range leader.Lease.Downloads {
		if download.Manifest == manifest {
			return download.Plan, true
		}
	}
	return planID, false
}

// HasManifest reports whether a member holds manifest with all its files.
func (v View) HasManifest(manifest object.Digest) bool {
	return slices.ContainsFunc(v, func(member Member) bool { return member.HasManifest(manifest) })
}

// ListHolders returns the names of the members that hold manifest with all its files.
func (v View) ListHolders(manifest object.Digest) []string {
	return v.selectNames(func(member Member) bool { return member.HasManifest(manifest) })
}

// ListRequests returns the requests for manifest, failed ones included.
func (v View) ListRequests(manifest object.Digest) []Request {
	var requests []Request
	for _, member := range v {
		for _, request := range member.Requests {
			if request.Target.Manifest == manifest {
				requests = append(requests, request)
			}
		}
	}
	return requests
}

// ListPlans returns the distinct plans for manifest, ordered by mode and ID. A plan is complete if it is
// complete on any member.
func (v View) ListPlans(manifest object.Digest) []Plan {
	var plans []Plan
	for _, member := range v {
		for _, plan := range member.Plans {
			if index := slices.IndexFunc(plans, func(other Plan) bool { return other.ID == plan.ID }); index >= 0 {
				plans[index].IsComplete = plans[index].IsComplete || plan.IsComplete
			} else if plan.Manifest == manifest {
				plans = append(plans, plan)
			}
		}
	}
	slices.SortFunc(plans, func(left, right Plan) int {
		return cmp.Or(cmp.Compare(left.Mode, right.Mode), left.ID.Compare(right.ID))
	})
	return plans
}

// FindStall returns the leader's reason for not downloading manifest.
func (v View) FindStall(manifest object.Digest) (Stall, bool) {
	leader, _ := v.FindLeader()
	for _, stall := range leader.Lease.Stalls {
		if stall.Manifest == manifest {
			return stall, true
		}
	}
	return Stall{}, false
}

// compareTrueFirst orders true before false.
func compareTrueFirst(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return -1
	default:
		return 1
	}
}
