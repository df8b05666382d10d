package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The defaults of a rollout with stages.
const (
	DefaultSoakDuration     = 10 * time.Minute
	DefaultMinActivePercent = 100
)

// maxPinSeconds keeps the conversion to a time.Duration from overflowing.
const maxPinSeconds = 100 * 365 * 24 * 3600

// RolloutRequest is a rollout command as a user states it, with flags or in JSON. Each field corresponds to a flag. A nil field is
// absent. An empty one, as from an unset variable, is an error, because ignoring it would select more robots.
type RolloutRequest struct {
	Action RolloutAction `json:"action" jsonschema:"enum=start,enum=expand,enum=pause,enum=resume,enum=rollback,enum=pin,enum=unpin"`
	Tag    Reference     `json:"tag"`
	Source Reference     `json:"source,omitzero"`

	Sites         *[]string `json:"sites,omitempty"`
	Percent       *int      `json:"percent,omitempty"`
	Selector      *string   `json:"selector,omitempty"`
	RobotsPerSite *int      `json:"robots_per_site,omitempty"`

	Robots     *[]string `json:"robots,omitempty"`
	PinSeconds *int64    `json:"expires_seconds,omitempty"`

	Stages           *[]string      `json:"stages,omitempty"`
	SoakSeconds      *int64         `json:"soak_seconds,omitempty"`
	MinActivePercent *int           `json:"min_active_percent,omitempty"`
	AllowsUnchecked  *bool          `json:"allow_unchecked,omitempty"`
	FailurePolicy    *FailurePolicy `json:"on_failure,omitempty" jsonschema:"enum=pause,enum=rollback"`

	MaxFailureCount *int `json:"max_failures,omitempty"`
	IsForced        bool `json:"force,omitempty"`
	IgnoresWindow   bool `json:"ignore_window,omitempty"`

	// IfSequence, unless nil, is the sequence that Tag must have.
	IfSequence *uint64 `json:"if_sequence,omitempty"`
}

// rolloutFlags lists the flags that each action accepts besides --if-sequence.
var rolloutFlags = map[RolloutAction][]string{
	RolloutStart:    {"site", "percent", "selector", "robots-per-site", "stage", "soak", "min-active-percent", "allow-unchecked", "on-failure", "max-failures", "force"},
	RolloutExpand:   {"site", "percent", "selector", "robots-per-site", "min-active-percent", "max-failures", "force"},
	RolloutPause:    {},
	RolloutResume:   {"min-active-percent", "max-failures"},
	RolloutRollBack: {"force", "ignore-window"},
	RolloutPin:      {"site", "robot", "expires", "force"},
	RolloutUnpin:    {"site", "robot"},
}

// AcceptsFlag reports whether the command of a has the flag with that name.
func (a RolloutAction) AcceptsFlag(name string) bool {
	return name == "if-sequence" || slices.Contains(rolloutFlags[a], name)
}

func dereference[Value any](pointer *Value, defaultValue Value) Value {
	if pointer == nil {
		return defaultValue
	}
	return *pointer
}

// checkFlags refuses what the action would ignore.
func (r RolloutRequest) checkFlags() error {
	if _, isKnown := rolloutFlags[r.Action]; !isKnown {
		return Errorf(CodeInvalid, "invalid action %.40q: expected start, expand, pause, resume, rollback, pin or unpin", r.Action)
	}
	for name, isSet := range map[string]bool{
		"site": r.Sites != nil, "percent": r.Percent != nil, "selector": r.Selector != nil, "robots-per-site": r.RobotsPerSite != nil,
		"robot": r.Robots != nil, "expires": r.PinSeconds != nil, "stage": r.Stages != nil, "soak": r.SoakSeconds != nil,
		"min-active-percent": r.MinActivePercent != nil, "allow-unchecked": r.AllowsUnchecked != nil, "on-failure": r.FailurePolicy != nil,
		"max-failures": r.MaxFailureCount != nil, "force": r.IsForced, "ignore-window": r.IgnoresWindow,
	} {
		if isSet && !r.Action.AcceptsFlag(name) {
			return Errorf(CodeInvalid, "rollout %s does not accept --%s", r.Action, name)
		}
	}
	if acceptsSource := r.Action == RolloutStart || r.Action == RolloutPin; r.Source != (Reference{}) && !acceptsSource {
		return Errorf(CodeInvalid, "rollout %s does not accept a source", r.Action)
	}
	return nil
}

func (r RolloutRequest) checkValues() error {
	switch {
	case r.Sites != nil && len(*r.Sites) == 0:
		return Errorf(CodeInvalid, "invalid --site: expected the name of a site")
	case r.Percent != nil && *r.Percent == 0:
		return Errorf(CodeInvalid, "invalid --percent 0: expected 1 to 100")
	case r.Selector != nil && *r.Selector == "":
		return Errorf(CodeInvalid, "invalid --selector: expected a requirement such as region=eu")
	case r.RobotsPerSite != nil && *r.RobotsPerSite < 1:
		return Errorf(CodeInvalid, "invalid --robots-per-site %d: expected 1 or more", *r.RobotsPerSite)
	case r.Robots != nil && (len(*r.Robots) == 0 || len(dereference(r.Sites, nil)) != 1):
		return Errorf(CodeInvalid, "invalid --robot: expected the name of a robot, and exactly one --site")
	case r.PinSeconds != nil && (*r.PinSeconds <= 0 || *r.PinSeconds > maxPinSeconds || r.Robots == nil):
		return Errorf(CodeInvalid, "invalid --expires of %d s: expected a positive duration of at most 100 years, and --robot", *r.PinSeconds)
	case r.Stages != nil && len(*r.Stages) == 0:
		return Errorf(CodeInvalid, "invalid --stage: expected at least one stage")
	case r.MinActivePercent != nil && *r.MinActivePercent == 0:
		return Errorf(CodeInvalid, "invalid --min-active-percent 0: expected 1 to 100")
	case r.SoakSeconds != nil && *r.SoakSeconds < 0:
		return Errorf(CodeInvalid, "invalid --soak of %d s: expected zero or a positive duration", *r.SoakSeconds)
	}
	return nil
}

func (r RolloutRequest) hasStages() bool {
	hasStageFlag := r.Stages != nil || r.SoakSeconds != nil || r.MinActivePercent != nil || r.AllowsUnchecked != nil || r.FailurePolicy != nil
	return r.Action == RolloutStart && hasStageFlag
}

// BuildChange returns the request of ChangeRollout. It uses the fields that a node of release 3 refuses only where it must.
func (r RolloutRequest) BuildChange(requestID string) (RolloutChange, error) {
	if err := cmp.Or(r.checkFlags(), r.checkValues()); err != nil {
		return RolloutChange{}, err
	}
	change := RolloutChange{
		RequestID: requestID, Action: r.Action, Tag: r.Tag, Source: r.Source, MaxFailureCount: r.MaxFailureCount, IsForced: r.IsForced, IgnoresWindow: r.IgnoresWindow,
	}
	if r.IfSequence != nil {
		change = change.WithCondition(*r.IfSequence)
	}
	selection := Selection{Sites: dereference(r.Sites, nil), Percent: dereference(r.Percent, 0), Selector: dereference(r.Selector, ""), RobotsPerSite: dereference(r.RobotsPerSite, 0)}
	if r.hasStages() {
		var err error
		change.StagePlan, err = r.buildStagePlan(selection)
		return change, err
	}

	change.MinActivePercent = dereference(r.MinActivePercent, 0)
	switch {
	case r.Robots != nil:
		for _, name := range *r.Robots {
			change.Robots = append(change.Robots, RobotRequest{Site: selection.Sites[0], Robot: name})
		}
		change.PinDuration = time.Duration(dereference(r.PinSeconds, 0)) * time.Second
	case r.Selector != nil || r.RobotsPerSite != nil:
		change.Selection = &selection
	default:
		change.Sites, change.Percent = selection.Sites, selection.Percent
	}
	return change, nil
}

// buildStagePlan makes selection, unless it is empty, the first stage.
func (r RolloutRequest) buildStagePlan(selection Selection) (*StagePlan, error) {
	plan := &StagePlan{Stages: dereference(r.Stages, nil), FailurePolicy: dereference(r.FailurePolicy, PauseOnFailure), SoakPolicy: SoakPolicy{
		SoakSeconds:      dereference(r.SoakSeconds, int64(DefaultSoakDuration/time.Second)),
		MinActivePercent: dereference(r.MinActivePercent, DefaultMinActivePercent),
		AllowsUnchecked:  dereference(r.AllowsUnchecked, false),
	}}
	for _, site := range selection.Sites {
		if err := ValidateName("site", site); err != nil { // A comma would start another setting of the stage.
			return nil, err
		}
	}
	if first := formatStage(selection); first != "" {
		plan.Stages = slices.Concat([]string{first}, plan.Stages)
	}
	if len(plan.Stages) == 0 {
		return nil, Errorf(CodeInvalid, "the rollout has no stage: add --stage SPEC")
	}
	return plan, nil
}

// formatStage returns selection as the argument of --stage.
func formatStage(selection Selection) string {
	var settings []string
	for _, site := range selection.Sites {
		settings = append(settings, "site="+site)
	}
	if selection.Percent != 0 {
		settings = append(settings, fmt.Sprint("percent=", selection.Percent))
	}
	if selection.RobotsPerSite != 0 {
		settings = append(settings, fmt.Sprint("robots-per-site=", selection.RobotsPerSite))
	}
	if selection.Selector != "" {
		settings = append(settings, "selector="+selection.Selector)
	}
	return strings.Join(settings, ",")
}
