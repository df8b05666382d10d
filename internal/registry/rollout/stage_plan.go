package rollout

import (
	"slices"
	"strconv"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// The limits that keep a tag's record with a protocol.StagePlan bounded.
const (
	maxStageSpecLength = 2 * MaxSelectorLength
	maxSoakSeconds     = 365 * 24 * 3600
)

// StageSpec is a parsed argument of --stage. Sites means what --site does.
type StageSpec struct {
	Stage
	Sites []string
}

// ParseStageSpec parses comma-separated settings. A selector has commas of its own, so it is the last one.
func ParseStageSpec(text string) (spec StageSpec, err error) {
	if len(text) > maxStageSpecLength {
		return spec, protocol.Errorf(protocol.CodeInvalid, "invalid stage of %d bytes: expected at most %d", len(text), maxStageSpecLength)
	}
	for remaining, hasMore := text, true; hasMore && err == nil; {
		if selector, found := strings.CutPrefix(strings.TrimSpace(remaining), "selector="); found && selector != "" {
			spec.Selector = selector
			break
		}
		var setting string
		setting, remaining, hasMore = strings.Cut(remaining, ",")
		err = spec.applySetting(strings.TrimSpace(setting))
	}
	if err == nil && spec.Stage != (Stage{}) {
		err = spec.Validate()
	}
	if err != nil {
		return spec, protocol.Errorf(protocol.CodeInvalid, "invalid stage %q: %v", text, err)
	}
	return spec, nil
}

func (s *StageSpec) applySetting(setting string) error {
	key, value, _ := strings.Cut(setting, "=")
	if key == "site" {
		s.Sites = append(s.Sites, value)
		return protocol.ValidateName("site", value)
	}
	limit := map[string]*int{"percent": &s.Percent, "robots-per-site": &s.RobotsPerSite}[key]
	if limit == nil || *limit != 0 {
		return protocol.Errorf(protocol.CodeInvalid, "unexpected %q: expected percent=N, robots-per-site=N, site=NAME or selector=SELECTOR", setting)
	}
	number, err := strconv.Atoi(value)
	if err != nil || number < 1 {
		return protocol.Errorf(protocol.CodeInvalid, "%s is %q: expected a whole number above 0", key, value)
	}
	*limit = number
	return nil
}

// ApplyTo returns change with the selection of s.
func (s StageSpec) ApplyTo(change protocol.RolloutChange) protocol.RolloutChange {
	change = s.SetSelection(change)
	if change.Selection != nil {
		change.Selection.Sites = s.Sites
	} else {
		change.Sites = s.Sites
	}
	return change
}

// ParseStagePlan validates the settings of a new plan, and returns its stages.
func ParseStagePlan(plan protocol.StagePlan) (specs []StageSpec, err error) {
	if len(plan.Stages) == 0 || len(plan.Stages) > MaxStageCount {
		return nil, protocol.Errorf(protocol.CodeInvalid, "invalid number of stages %d: expected 1 to %d", len(plan.Stages), MaxStageCount)
	}
	if !slices.Contains([]protocol.FailurePolicy{protocol.PauseOnFailure, protocol.RollBackOnFailure}, plan.FailurePolicy) {
		return nil, protocol.Errorf(protocol.CodeInvalid, "invalid failure policy %.40q: expected pause or rollback", plan.FailurePolicy)
	}
	for index, text := range plan.Stages {
		spec, err := ParseStageSpec(text)
		if err != nil {
			return nil, err
		}
		if spec.Stage == (Stage{Percent: 100}) && index < len(plan.Stages)-1 {
			return nil, protocol.Errorf(protocol.CodeInvalid, "stage %q completes the rollout, so it must be the last one", text)
		}
		specs = append(specs, spec)
	}
	return specs, ValidateSoakPolicy(plan.SoakPolicy)
}

// ValidateSoakPolicy fails with protocol.CodeInvalid if a value of policy is out of range.
func ValidateSoakPolicy(policy protocol.SoakPolicy) error {
	if policy.SoakSeconds < 0 || policy.SoakSeconds > maxSoakSeconds {
		return protocol.Errorf(protocol.CodeInvalid, "invalid soak of %d seconds: expected 0 to %d", policy.SoakSeconds, maxSoakSeconds)
	}
	if policy.MinActivePercent < 1 || policy.MinActivePercent > 100 {
		return protocol.Errorf(protocol.CodeInvalid, "invalid share of active robots %d%%: expected 1 to 100", policy.MinActivePercent)
	}
	return nil
}

// Operator is the caller of a Command.
type Operator struct {
	TokenID  string
	Identity protocol.Identity
	// CounterFloor is the cluster's at the call.
	CounterFloor uint64
}

// FollowCommand sets the StagePlan of event, to which the operator's change has been applied. event still has the sequence from
// before that. Whoever widens a rollout takes responsibility for its further stages, and its soak begins anew.
func FollowCommand(event *protocol.TagEvent, change protocol.RolloutChange, operator Operator) error {
	switch change.Action {
	case protocol.RolloutStart:
		if event.StagePlan = nil; change.StagePlan != nil {
			event.StagePlan = &protocol.StagePlan{
				Stages: change.StagePlan.Stages, SoakPolicy: change.StagePlan.SoakPolicy, FailurePolicy: change.StagePlan.FailurePolicy,
				State: protocol.StagesRunning, Candidate: event.GetNewestVersion(), IsForced: change.IsForced,
			}
		}
	case protocol.RolloutRollBack:
		event.StagePlan = nil
	case protocol.RolloutExpand, protocol.RolloutResume:
	default:
		return nil
	}
	if err := change.CheckStagesRemain(event.StagePlan); err != nil || event.StagePlan == nil {
		return err
	}

	plan := *event.StagePlan
	plan.TokenID, plan.Identity, plan.CounterFloor = operator.TokenID, operator.Identity, operator.CounterFloor
	if change.MinActivePercent != 0 {
		plan.MinActivePercent = change.MinActivePercent
	}
	BeginSoak(event, plan)
	return ValidateSoakPolicy(plan.SoakPolicy)
}

// BeginSoak gives event a copy of plan with a new soak, or a completed one if the change has moved the tag. event is as in FollowCommand.
func BeginSoak(event *protocol.TagEvent, plan protocol.StagePlan) {
	plan.SoakID = event.Sequence
	if event.Rollout.Candidate.IsZero() {
		plan.State = protocol.StagesCompleted
	}
	event.StagePlan = &plan
}
