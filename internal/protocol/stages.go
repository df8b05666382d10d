package protocol

import (
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// CheckSoak assesses the robots that should get the newest version of a tag. It changes nothing.
var CheckSoak = NewRoute[SoakQuery, SoakAssessment]("rollout/check-soak", ScopePush)

// StagePlan makes the registry advance a rollout. Each step is an ordinary change of the tag that is conditional on its
// sequence, so no stage begins twice. An ended plan stays in the tag's record until the next release or rollback.
type StagePlan struct {
	// Stages has the arguments of --stage.
	Stages []string `cbor:"1,keyasint" json:"stages"`
	// StageIndex is that of the latest stage whose selection is stored.
	StageIndex int `cbor:"2,keyasint,omitempty" json:"stage_index"`
	SoakPolicy
	FailurePolicy FailurePolicy `cbor:"3,keyasint,omitempty" json:"on_failure"`
	State         StageState    `cbor:"4,keyasint,omitempty" json:"state"`
	// Candidate is that of the rollout.
	Candidate object.Digest `cbor:"5,keyasint,omitzero" json:"candidate,omitzero"`
	// RollbackReason describes the failures if State is StagesRolledBack.
	RollbackReason string `cbor:"6,keyasint,omitempty" json:"rollback_reason,omitempty"`
	// TokenID names the token that last started, expanded or resumed the rollout. Each step has its rights.
	TokenID string `cbor:"7,keyasint,omitempty" json:"token_id,omitempty"`
	// Identity is that of the token, if it is from a login. The steps then have the identity's rights, also after the token has expired.
	Identity Identity `cbor:"110,keyasint,omitzero" json:"identity,omitzero"`
	// SoakID identifies the current soak. It is the tag's sequence before the latest start, expansion or resumption.
	SoakID uint64 `cbor:"8,keyasint,omitempty" json:"-"`
	// CounterFloor is the cluster's at that change. A higher one means that later changes may have been lost.
	CounterFloor uint64 `cbor:"9,keyasint,omitempty" json:"-"`
	// IsForced is that of the start.
	IsForced bool `cbor:"10,keyasint,omitempty" json:"-"`
}

// SoakPolicy states what proves that a version is healthy.
type SoakPolicy struct {
	// SoakSeconds is how long MinActivePercent of the robots must be active, healthy and in contact.
	SoakSeconds      int64 `cbor:"20,keyasint,omitempty" json:"soak_seconds"`
	MinActivePercent int   `cbor:"21,keyasint,omitempty" json:"min_active_percent"`
	// AllowsUnchecked counts a robot that repeats no health check as healthy while it is active.
	AllowsUnchecked bool `cbor:"22,keyasint,omitempty" json:"allows_unchecked"`
}

// GetDuration returns SoakSeconds.
func (p SoakPolicy) GetDuration() time.Duration { return time.Duration(p.SoakSeconds) * time.Second }

// FailurePolicy is what the registry does once a candidate has failed on more robots than its rollout allows.
type FailurePolicy string

// The values of FailurePolicy.
const (
	PauseOnFailure    FailurePolicy = "pause"
	RollBackOnFailure FailurePolicy = "rollback"
)

// StageState is how far a StagePlan is.
type StageState string

// The values of StageState.
const (
	// StagesRunning includes a paused rollout.
	StagesRunning StageState = "running"
	// StagesExhausted means that the last stage has passed its soak, and the rollout continues as a manual one.
	StagesExhausted StageState = "exhausted"
	// StagesCompleted means that the tag has moved to the candidate.
	StagesCompleted StageState = "completed"
	// StagesRolledBack means that the registry has applied RollBackOnFailure.
	StagesRolledBack StageState = "rolled_back"
)

// IsRunning reports whether p, which may be nil, has not ended.
func (p *StagePlan) IsRunning() bool { return p != nil && p.State == StagesRunning }

// DescribeStage returns the state of one of the stages of e.StagePlan.
func (e TagEvent) DescribeStage(index int) string {
	switch plan := e.StagePlan; {
	case index < plan.StageIndex, index == plan.StageIndex && plan.State == StagesExhausted:
		return "passed"
	case index > plan.StageIndex && plan.IsRunning():
		return "pending"
	case index > plan.StageIndex:
		return "not run"
	case plan.State == StagesRolledBack:
		return "failed"
	case plan.State == StagesCompleted:
		return "completed"
	case e.Rollout.IsPaused:
		return "paused"
	default:
		return "soaking"
	}
}

// SoakQuery is the request of CheckSoak.
type SoakQuery struct {
	Tag Reference `cbor:"1,keyasint"`
	SoakPolicy
	// AsksSites replaces the stored reports with an answer from each site, which costs a round trip on its uplink.
	AsksSites bool `cbor:"2,keyasint,omitempty"`
}

// ListRepositories implements RepositoryRequest.
func (q SoakQuery) ListRepositories() []string { return []string{q.Tag.Repository} }

// SoakAssessment counts the robots that should get Version.
type SoakAssessment struct {
	Version    object.Digest `cbor:"1,keyasint" json:"-"`
	RobotCount int           `cbor:"2,keyasint" json:"robot_count"`
	// HealthyCount counts the robots that are active, healthy and in contact. RequiredCount is at least 1.
	HealthyCount  int `cbor:"3,keyasint" json:"healthy_count"`
	RequiredCount int `cbor:"4,keyasint" json:"required_count"`
	// UncheckedCount counts the active robots that do not count because they repeat no health check.
	UncheckedCount int `cbor:"5,keyasint,omitempty" json:"unchecked_count"`
	// Blockers has the first of the robots that do not count.
	Blockers []BehindRobot `cbor:"6,keyasint,omitempty" json:"blockers,omitempty"`
	// CheckInterval is how long after the end of a soak RequiredCount robots have had another check.
	CheckInterval time.Duration `cbor:"7,keyasint,omitempty" json:"-"`
	// MissingDuration is set if the answers of the sites do not prove the soak. It is the time that must count again.
	MissingDuration time.Duration `cbor:"8,keyasint,omitempty" json:"-"`
}

// IsMet reports whether enough robots count.
func (a SoakAssessment) IsMet() bool {
	return a.HealthyCount >= a.RequiredCount && a.MissingDuration == 0
}

// SoakStatus is the progress of the current stage of a running StagePlan.
type SoakStatus struct {
	SoakAssessment `cbor:"1,keyasint"`
	// ElapsedSeconds is the soak time that has counted, at most SoakPolicy.SoakSeconds.
	ElapsedSeconds int64 `cbor:"2,keyasint,omitempty" json:"elapsed_seconds"`
	// Refusal states why the latest answers of the sites did not allow the next stage, or is empty.
	Refusal string `cbor:"3,keyasint,omitempty" json:"refusal,omitempty"`
}

// ImageHealth is the result of the repeated health checks of a robot's active image. It crosses the uplink only in a ProbeReply.
type ImageHealth struct {
	Reference Reference     `cbor:"1,keyasint"`
	Version   object.Digest `cbor:"2,keyasint"`
	Interval  time.Duration `cbor:"3,keyasint"`
	// HealthyDuration is the time from the first to the latest of an uninterrupted series of passed checks, by the robot's monotonic
	// clock. It restarts with the agent, with an activation, and with each failed or overdue check.
	HealthyDuration time.Duration `cbor:"4,keyasint,omitempty"`
	// IsFailing reports that the latest check has failed, or that the running one is overdue.
	IsFailing bool `cbor:"5,keyasint,omitempty"`
}

// RobotHealth is the state of a robot on which the version of a health query is active or has failed.
type RobotHealth struct {
	Name string `cbor:"1,keyasint"`
	// HealthySeconds and IsFailing are as in ImageHealth.
	HealthySeconds int64 `cbor:"2,keyasint,omitempty"`
	IsFailing      bool  `cbor:"3,keyasint,omitempty"`
}

// HealthQuery asks a site leader for the RobotHealth of one version of a tag.
type HealthQuery struct {
	Tag     Reference     `cbor:"1,keyasint"`
	Version object.Digest `cbor:"2,keyasint"`
}
