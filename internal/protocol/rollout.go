package protocol

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// Routes of staged rollouts.
var (
	// ChangeRollout is linearizable with all other writes of the tag. Pins, IgnoresWindow, and changes of a rollout
	// that IsProtected, need ScopeAdmin.
	ChangeRollout    = NewRoute[RolloutChange, TagRecord]("rollout/change", ScopePush).WithRequestLimit(maxRolloutChangeSize)
	GetRolloutStatus = NewRoute[Reference, RolloutStatus]("rollout/status", ScopeProgress)
)

// maxRolloutChangeSize allows for 100,000 sites with the longest names.
const maxRolloutChangeSize = 8 << 20

// RolloutAction is one kind of RolloutChange.
type RolloutAction string

// The values of RolloutAction are the names of the rollout subcommands.
const (
	RolloutStart    RolloutAction = "start"
	RolloutExpand   RolloutAction = "expand"
	RolloutPause    RolloutAction = "pause"
	RolloutResume   RolloutAction = "resume"
	RolloutRollBack RolloutAction = "rollback"
	RolloutPin      RolloutAction = "pin"
	RolloutUnpin    RolloutAction = "unpin"
)

// ChangesPins reports whether a is RolloutPin or RolloutUnpin.
func (a RolloutAction) ChangesPins() bool { return a == RolloutPin || a == RolloutUnpin }

// RolloutChange changes which sites get which version of a tag.
type RolloutChange struct {
	RequestID string        `cbor:"1,keyasint"`
	Action    RolloutAction `cbor:"2,keyasint"`
	Tag       Reference     `cbor:"3,keyasint"`
	// Source names the version to start or to pin. A pin without one keeps each site's current version.
	Source  Reference `cbor:"4,keyasint"`
	Sites   []string  `cbor:"5,keyasint,omitempty"`
	Percent int       `cbor:"6,keyasint,omitempty"`
	// MaxFailureCount, unless nil, replaces Rollout.MaxFailureCount.
	MaxFailureCount *int `cbor:"7,keyasint,omitempty"`
	// StagePlan, unless nil, replaces the selection of a start, so a node of release 3 refuses it. Only its Stages,
	// SoakPolicy and FailurePolicy are read.
	StagePlan *StagePlan `cbor:"90,keyasint,omitempty"`
	// MinActivePercent, unless zero, replaces that of the running StagePlan.
	MinActivePercent int `cbor:"91,keyasint,omitempty"`
	// IsForced is as in CommitRequest.
	IsForced bool `cbor:"8,keyasint,omitempty"`
	// IgnoresWindow makes a rollback set TagRecord.UrgentSequence.
	IgnoresWindow bool `cbor:"40,keyasint,omitempty"`
	// Selection replaces Sites and Percent, and so does Robots for a pin or unpin. A node of release 3 therefore refuses both.
	Selection *Selection     `cbor:"60,keyasint,omitempty"`
	Robots    []RobotRequest `cbor:"61,keyasint,omitempty"`
	// PinDuration, unless zero, is the uptime of the cluster after which the registry unpins Robots.
	PinDuration time.Duration `cbor:"62,keyasint,omitempty"`
	// Condition, unless nil, has the action, and Action is rolloutConditional. A node of release 3 therefore refuses it.
	Condition *RolloutCondition `cbor:"9,keyasint,omitempty"`
}

// CheckStagesRemain fails with CodeConflict if c has a MinActivePercent, and plan, which may be nil, has ended.
func (c RolloutChange) CheckStagesRemain(plan *StagePlan) error {
	if c.MinActivePercent != 0 && !plan.IsRunning() {
		return Errorf(CodeConflict, "the rollout of %s has no stages left to which a share of active robots could apply", c.Tag)
	}
	return nil
}

// rolloutConditional is the RolloutChange.Action of a change with a Condition.
const rolloutConditional RolloutAction = "if-sequence"

// RolloutCondition applies Action only to a tag that has Sequence. A mismatch fails with CodeConflict.
type RolloutCondition struct {
	Action   RolloutAction `cbor:"1,keyasint"`
	Sequence uint64        `cbor:"2,keyasint"`
}

// WithCondition returns c for a tag that must have sequence.
func (c RolloutChange) WithCondition(sequence uint64) RolloutChange {
	c.Action, c.Condition = rolloutConditional, &RolloutCondition{Action: c.Action, Sequence: sequence}
	return c
}

// Rollout gives some sites and single robots a version other than their tag's.
type Rollout struct {
	// Candidate, unless zero, goes to Sites. Both lists of sites are sorted.
	Candidate object.Digest `cbor:"1,keyasint,omitzero" json:"candidate,omitzero"`
	Sites     []string      `cbor:"2,keyasint,omitempty" json:"sites,omitempty"`
	// While IsPaused, Candidate goes only to ReachedSites, where it was active on all robots at the time of the pause.
	IsPaused     bool     `cbor:"3,keyasint,omitempty" json:"is_paused,omitempty"`
	ReachedSites []string `cbor:"4,keyasint,omitempty" json:"reached_sites,omitempty"`
	// Robots and ReachedRobots are as Sites and ReachedSites, with the IDs of single robots.
	Robots        []string `cbor:"60,keyasint,omitempty" json:"robots,omitempty"`
	ReachedRobots []string `cbor:"61,keyasint,omitempty" json:"reached_robots,omitempty"`
	// Pins maps scopes to versions that neither Candidate nor a move of the tag replaces. A robot's pin outranks that of its site.
	Pins map[string]object.Digest `cbor:"5,keyasint,omitempty" json:"pins,omitempty"`
	// IsProtected is set once an admin token has changed the rollout. A push token can then only pause it.
	IsProtected bool `cbor:"6,keyasint,omitempty" json:"is_protected,omitempty"`
	// The rollout pauses by itself once Candidate has failed its health check on more than MaxFailureCount robots.
	// PauseReason then describes them.
	MaxFailureCount int    `cbor:"7,keyasint,omitempty" json:"max_failure_count,omitempty"`
	PauseReason     string `cbor:"8,keyasint,omitempty" json:"pause_reason,omitempty"`
	// FailedKeys has, by scope, the robots whose failures the operator has been shown by a pause, or has accepted. A resumption
	// without a limit accepts only those.
	FailedKeys map[string][]KeyID `cbor:"10,keyasint,omitempty" json:"-"`
	// FailedReleaseSequence is the TagEvent.ReleaseSequence that FailedKeys describes. Only the format of release 3 has it.
	FailedReleaseSequence uint64 `cbor:"11,keyasint,omitempty" json:"-"`
}

// IsWithheld reports whether scope would get the candidate without the pause.
func (r Rollout) IsWithheld(scope string) bool {
	_, hasOverride := r.FindOverride(scope)
	return !hasOverride && r.IsSelected(scope)
}

// IsSelected reports whether scope, or its whole site, is selected for the candidate, even if a pin or a pause withholds that.
func (r Rollout) IsSelected(scope string) bool { return includesScope(r.Sites, r.Robots, scope) }

func includesScope(sites, robots []string, scope string) bool {
	_, hasSite := slices.BinarySearch(sites, GetScopeSite(scope))
	_, hasRobot := slices.BinarySearch(robots, scope)
	return hasSite || hasRobot
}

// HasSelection reports whether site or one of its robots is selected.
func (r Rollout) HasSelection(site string) bool {
	index, _ := slices.BinarySearch(r.Robots, site+"/")
	return r.IsSelected(site) || (index < len(r.Robots) && GetScopeSite(r.Robots[index]) == site)
}

// ListSelectedScopes returns Sites, followed by Robots.
func (r Rollout) ListSelectedScopes() []string { return slices.Concat(r.Sites, r.Robots) }

// ListSelectedSites returns the sorted sites for which HasSelection holds.
func (r Rollout) ListSelectedSites() []string {
	if len(r.Robots) == 0 {
		return r.Sites
	}
	sites := r.ListSelectedScopes()
	for index, scope := range sites {
		sites[index] = GetScopeSite(scope)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// FindPin returns the pin of scope, or else that of its site.
func (r Rollout) FindPin(scope string) (version object.Digest, found bool) {
	version = cmp.Or(r.Pins[scope], r.Pins[GetScopeSite(scope)])
	return version, !version.IsZero()
}

// FindOverride returns the version that scope gets instead of the tag's.
func (r Rollout) FindOverride(scope string) (object.Digest, bool) {
	if version, isPinned := r.FindPin(scope); isPinned {
		return version, true
	}
	if r.IsPaused {
		return r.Candidate, includesScope(r.ReachedSites, r.ReachedRobots, scope)
	}
	return r.Candidate, r.IsSelected(scope)
}

// ListVersions returns the candidate and the pinned versions.
func (r Rollout) ListVersions() []object.Digest {
	versions := slices.Collect(maps.Values(r.Pins))
	if !r.Candidate.IsZero() {
		versions = append(versions, r.Candidate)
	}
	return versions
}

// IsZero reports whether all robots get the tag's version.
func (r Rollout) IsZero() bool { return r.Candidate.IsZero() && len(r.Pins) == 0 }

// GetSiteRecord returns the record that scope sees, without its withdrawals. An override takes the sequence after e's, which no later
// event uses, so every site sees increasing sequences and the tag's own record cannot displace the override. A site has one
// signed record, so the override of one robot gives that sequence to all of them.
func (e TagEvent) GetSiteRecord(scope string) TagRecord {
	record, sequences, site := e.TagRecord, e.GetSiteSequences(scope), GetScopeSite(scope)
	record.RollbackSequence, record.RetrySequence = max(sequences.Rollback, e.CounterFloor), sequences.Retry
	version, hasOverride := e.Rollout.FindOverride(scope)
	if hasOverride {
		record.Version, record.RetrySequence = version, sequences.OverrideRetry
	}
	if hasOverride || (e.SiteRecords != nil && !e.Rollout.IsZero() && e.SiteRecords.HasRobotOverride(site)) {
		record.Sequence, record.Site = e.GetLastSequence(), site
	}
	return record
}

// GetNewestVersion returns the candidate or, without one, the tag's version.
func (e TagEvent) GetNewestVersion() object.Digest { return cmp.Or(e.Rollout.Candidate, e.Version) }

// GetLastSequence returns the highest sequence that any site sees for e.
func (e TagEvent) GetLastSequence() uint64 {
	if e.Rollout.IsZero() {
		return e.Sequence
	}
	return e.Sequence + 1
}

// ListVersions returns references by digest to the distinct versions that e gives to any site.
func (e TagEvent) ListVersions() (references []Reference) {
	versions := append(e.Rollout.ListVersions(), e.Version)
	slices.SortFunc(versions, object.Digest.Compare)
	for _, version := range slices.Compact(versions) {
		references = append(references, Reference{Repository: e.Repository, Digest: version})
	}
	return references
}

// RolloutStatus is the progress of the robots that should get the newest version of a tag.
type RolloutStatus struct {
	Tag TagEvent `cbor:"1,keyasint" json:"tag"`
	RolloutCounts
	// Behind has the first of the counted robots on which the version is not active, those that are not ready first.
	Behind []BehindRobot `cbor:"10,keyasint,omitempty" json:"behind"`
	// Soak is set while Tag has a running StagePlan.
	Soak *SoakStatus `cbor:"90,keyasint,omitempty" json:"soak,omitempty"`
	// PauseFailure states why the rollout must pause by itself, and why the answering node could not write that.
	PauseFailure string `cbor:"11,keyasint,omitempty" json:"pause_failure,omitempty"`
	// NamedRobots describes the first of the robots that Tag pins, and the first of those that it selects.
	NamedRobots []NamedRobot `cbor:"60,keyasint,omitempty" json:"named_robots,omitempty"`
}

// RolloutDetails has what the fleet page shows of a tag's event besides its TagStatus. It stays within a node.
type RolloutDetails struct {
	// Soak, PauseFailure and NamedRobots are as in RolloutStatus.
	Soak         *SoakStatus
	PauseFailure string
	NamedRobots  []NamedRobot
	// RolledBackDigest is the version that a rollback has replaced with the tag's newest one, or zero.
	RolledBackDigest object.Digest
	// RollbackTarget is the version that the tag's followers get after a rollback. If it is zero, RollbackRefusal has the reason.
	RollbackTarget  object.Digest
	RollbackRefusal string
}

// RolloutCounts counts the enrolled robots, online or not, that follow a tag and get its newest version. During a staged
// rollout, those are only selected ones.
type RolloutCounts struct {
	RobotCount int `cbor:"2,keyasint" json:"robot_count"`
	// ReadyCount counts the robots that hold the version, and ActiveCount those of them whose starts use it.
	ReadyCount  int `cbor:"3,keyasint" json:"ready_count"`
	ActiveCount int `cbor:"5,keyasint" json:"active_count"`
	// FailedCount counts the robots on which the version failed its health check. During a staged rollout, it has every failure since the start.
	FailedCount int `cbor:"4,keyasint" json:"failed_count"`
	// UncountedFailureCount is the part of FailedCount that RobotCount lacks, or that no longer reports a failure.
	UncountedFailureCount int `cbor:"6,keyasint,omitempty" json:"-"`
}

// BehindRobot is a robot that does not run the version that it should.
type BehindRobot struct {
	Name    string `cbor:"1,keyasint" json:"name"`
	Site    string `cbor:"2,keyasint" json:"site"`
	Reason  string `cbor:"3,keyasint" json:"reason"`
	IsReady bool   `cbor:"4,keyasint,omitempty" json:"is_ready"`
}
