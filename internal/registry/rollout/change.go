package rollout

import (
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The actions that are no rollout subcommand.
const (
	// ActionSet is a push or a "tag set".
	ActionSet protocol.RolloutAction = "set"
	// ActionImport marks a Change that has only an Import.
	ActionImport protocol.RolloutAction = "import"
)

// VersionIndex is the position of a version among the Change.AddedVersions of its tag, starting at 1. Zero is no version.
type VersionIndex uint32

// Scope is a set of sites and single robots.
type Scope struct {
	// Sites has the indexes of robots too.
	Sites IndexSet[SiteIndex] `cbor:"1,keyasint,omitzero"`
}

// IsZero reports whether s is empty.
func (s Scope) IsZero() bool { return s.Sites.IsZero() }

// Change is one stored entry of a tag's log.
type Change struct {
	// Sequence exceeds that of every earlier Change, except for ActionImport, which repeats it.
	Sequence uint64                 `cbor:"1,keyasint"`
	Action   protocol.RolloutAction `cbor:"2,keyasint"`
	// AddedVersions are those that no earlier Change has mentioned.
	AddedVersions []object.Digest `cbor:"3,keyasint,omitempty"`
	// Version, Candidate and IsPaused replace those of the State.
	Version   VersionIndex `cbor:"4,keyasint,omitempty"`
	Candidate VersionIndex `cbor:"5,keyasint,omitempty"`
	IsPaused  bool         `cbor:"6,keyasint,omitempty"`
	// IsRecreation is set if the tag did not exist before the change.
	IsRecreation bool `cbor:"7,keyasint,omitempty"`

	// Selected is added to the selection for Candidate, which ClearsSelection empties first. It is the evaluated result of a
	// percentage or selector, so a later change of a label or of the fleet does not alter it.
	ClearsSelection bool  `cbor:"8,keyasint,omitempty"`
	Selected        Scope `cbor:"9,keyasint,omitzero"`
	// Reached, unless nil, replaces the part of the selection that keeps Candidate during a pause.
	Reached *Scope `cbor:"10,keyasint,omitempty"`
	// Failures, unless nil, replaces protocol.Rollout.FailedKeys.
	Failures *[]SiteFailures `cbor:"11,keyasint,omitempty"`

	// Pins and Unpinned have disjoint scopes. Other pins remain.
	Pins     []Pin `cbor:"12,keyasint,omitempty"`
	Unpinned Scope `cbor:"13,keyasint,omitzero"`

	// Withdrawals starts with the one of the whole tag, if there is one.
	Withdrawals []Withdrawal `cbor:"14,keyasint,omitempty"`
	Import      *Import      `cbor:"15,keyasint,omitempty"`
}

// SiteFailures has the robots of one site on which the candidate has failed.
type SiteFailures struct {
	_    struct{} `cbor:",toarray"`
	Site SiteIndex
	Keys []protocol.KeyID
}

// Pin gives Version to Scope, whatever happens to the tag.
type Pin struct {
	Version VersionIndex `cbor:"1,keyasint"`
	Scope   Scope        `cbor:"2,keyasint"`
	// IsRelease makes robots on which Version has failed try it again.
	IsRelease bool `cbor:"3,keyasint,omitempty"`
	// Unless ExpiryUptime is zero, the registry writes an unpin once the cluster's uptime reaches it. The pin
	// applies until that Change, so no read depends on a clock.
	ExpiryUptime time.Duration `cbor:"4,keyasint,omitempty"`
}

// Withdrawal forbids robots to start Versions.
type Withdrawal struct {
	Versions IndexSet[VersionIndex] `cbor:"1,keyasint"`
	// Scope is zero for the whole tag: every site, also a future one, except those that are to have the version after the change.
	// A site includes its robots, with the same exception.
	Scope Scope `cbor:"2,keyasint,omitzero"`
}

// Import has what a record of an earlier release stated, and its history does not show.
type Import struct {
	// Default applies to the sites that are in none of Groups.
	Default ImportedGroup   `cbor:"1,keyasint"`
	Groups  []ImportedGroup `cbor:"2,keyasint,omitempty"`
}

// ImportedGroup replaces the sequences of Sites, and withdraws Withdrawn from them.
type ImportedGroup struct {
	Sites     IndexSet[SiteIndex]    `cbor:"1,keyasint,omitzero"`
	Sequences protocol.SiteSequences `cbor:"2,keyasint"`
	Withdrawn IndexSet[VersionIndex] `cbor:"3,keyasint,omitzero"`
	// IsComplete ends every other withdrawal from Sites.
	IsComplete bool `cbor:"4,keyasint,omitempty"`
}
