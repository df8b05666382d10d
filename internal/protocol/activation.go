package protocol

import (
	"encoding/binary"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// Routes of activation policies. See docs/internals/activation-policy.md.
var (
	// ChangeActivationPolicy returns the site's state after the change, which may be empty.
	ChangeActivationPolicy = NewRoute[ActivationChange, SiteActivation]("activation/change", ScopeAdmin).WithRequestIDHeader()
	// ListActivationPolicies returns the sites that have a restrictive policy, in name order.
	ListActivationPolicies = NewRoute[Empty, []SiteActivation]("activation/list", ScopeAdmin)
	// GetPolicyRevisions supplies an archive, which may be loaded at a site that has not received its policy. A site token gets only
	// the entry of its site.
	GetPolicyRevisions = NewRoute[Empty, PolicyRevisions]("activation/revisions", ScopePull)
	// RequestPermit takes the token of any robot of the site, usually that of the leader. Repeating a request is harmless.
	RequestPermit = NewRoute[PermitRequest, PermitResponse]("activation/permit", ScopeSite).WithRequestLimit(1 << 10)
)

// MaxPermitBatchSize limits LeaderMessage.Permits.
const MaxPermitBatchSize = 32

// MaxSlotDuration limits PermitRequest.SlotDuration.
const MaxSlotDuration = 7 * 24 * time.Hour

// ActivationPolicy states when the robots of a site may restart their applications, and how many at once.
type ActivationPolicy struct {
	Site string `cbor:"1,keyasint" json:"site"`
	// Revision increases with each change of the site's policy. It is zero if the site never had one.
	Revision uint64 `cbor:"2,keyasint,omitempty" json:"-"`
	// Windows are periods such as "Mon-Fri 02:00-04:00", in TimeZone. Robots restart only inside one, if any is set.
	Windows []string `cbor:"3,keyasint,omitempty" json:"windows"`
	// TimeZone is an IANA name; empty means UTC.
	TimeZone string `cbor:"4,keyasint,omitempty" json:"time_zone"`
	// MaxConcurrent, unless zero, is the number of the site's restart slots.
	MaxConcurrent int `cbor:"5,keyasint,omitempty" json:"max_concurrent"`
}

// SignatureDomain implements Signable.
func (ActivationPolicy) SignatureDomain() string { return "wisp.activation-policy.v1" }

// IsRestrictive reports whether p can delay a restart.
func (p ActivationPolicy) IsRestrictive() bool { return len(p.Windows) > 0 || p.MaxConcurrent > 0 }

// PolicyRevisions has the Revision of each restrictive policy, by the HashSiteName of its site.
type PolicyRevisions map[uint64]uint64

// HashSiteName keeps PolicyRevisions from listing the names of sites.
func HashSiteName(site string) uint64 {
	digest := object.ComputeDigest([]byte(site))
	return binary.BigEndian.Uint64(digest[:])
}

// NewRelease3Refusal is the answer to an agent of release 3 at a site with a restrictive policy, which it would ignore.
func NewRelease3Refusal(site string) error {
	return Errorf(CodeForbidden, "site %q has an activation policy, so an agent of release 3 gets only its own binary, from upgraded robots with the same --self-update: upgrade it, or clear the policy", site)
}

// ActivationChange replaces those fields of a site's ActivationPolicy that are not nil.
type ActivationChange struct {
	Site          string    `cbor:"1,keyasint" json:"site"`
	Windows       *[]string `cbor:"2,keyasint,omitempty" json:"windows,omitempty"`
	TimeZone      *string   `cbor:"3,keyasint,omitempty" json:"time_zone,omitempty"`
	MaxConcurrent *int      `cbor:"4,keyasint,omitempty" json:"max_concurrent,omitempty"`
}

// SiteActivation is a site's policy and its present effect.
type SiteActivation struct {
	ActivationPolicy `cbor:"1,keyasint"`
	// IsWindowOpen is also set for a policy without windows. NextWindow is the open one or else the next.
	IsWindowOpen bool      `cbor:"2,keyasint,omitempty" json:"is_window_open"`
	NextWindow   *Interval `cbor:"3,keyasint,omitempty" json:"next_window,omitempty"`
	// RestartingRobots hold a restart slot.
	RestartingRobots []string `cbor:"4,keyasint,omitempty" json:"restarting_robots"`
	// OutdatedRobot, unless empty, is a robot whose agent may be of release 3, and then gets only its own binary.
	OutdatedRobot string `cbor:"5,keyasint,omitempty" json:"outdated_robot,omitempty"`
}

// Interval has the Unix times from Start up to, but not including, End.
type Interval struct {
	_     struct{} `cbor:",toarray"`
	Start int64    `json:"start_unix_time"`
	End   int64    `json:"end_unix_time"`
}

// PermitRequest asks for the parts of a Permit. A slot ID is random, and a robot never requests one that it has released.
type PermitRequest struct {
	Robot string `cbor:"1,keyasint"`
	// Nonce is random, and shows that the Permit was issued after the request.
	Nonce uint64 `cbor:"2,keyasint"`
	// PolicyRevision is the one that the robot has.
	PolicyRevision uint64 `cbor:"3,keyasint,omitempty"`
	NeedsSchedule  bool   `cbor:"4,keyasint,omitempty"`
	// SlotID, unless zero, is acquired or renewed, so that it lasts for SlotDuration from the request.
	SlotID       uint64        `cbor:"5,keyasint,omitempty"`
	SlotDuration time.Duration `cbor:"6,keyasint,omitempty"`
	// ReleasedSlotID, unless zero, is released first.
	ReleasedSlotID uint64 `cbor:"7,keyasint,omitempty"`
}

// PermitResponse has a Policy only if PermitRequest.PolicyRevision is not the current one.
type PermitResponse struct {
	Permit Signed[Permit]           `cbor:"1,keyasint"`
	Policy Signed[ActivationPolicy] `cbor:"2,keyasint,omitzero"`
}

// Permit answers one PermitRequest.
type Permit struct {
	// RequestHash is the request's ComputeHash, so a relay can neither alter the request nor replay another answer.
	RequestHash    []byte    `cbor:"1,keyasint"`
	PolicyRevision uint64    `cbor:"2,keyasint,omitempty"`
	Schedule       *Schedule `cbor:"3,keyasint,omitempty"`
	IsSlotGranted  bool      `cbor:"4,keyasint,omitempty"`
}

// SignatureDomain implements Signable.
func (Permit) SignatureDomain() string { return "wisp.activation-permit.v1" }

// Schedule has the next windows of a site, in chronological order. It describes the time up to the end of the last one.
type Schedule struct {
	// UnixMilliseconds is the registry's time between the request and its answer.
	UnixMilliseconds int64      `cbor:"1,keyasint"`
	Windows          []Interval `cbor:"2,keyasint,omitempty"`
}

// ComputeHash identifies r at site.
func (r PermitRequest) ComputeHash(site string) []byte {
	digest := object.ComputeDigest(append([]byte(site+"\x00"), Marshal(r)...))
	return digest[:16]
}
