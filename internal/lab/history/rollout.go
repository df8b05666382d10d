package history

import (
	"cmp"
	"slices"
	"time"
)

// Operations on a tag whose robots can have different versions. A history has at most one such tag.
const (
	// KindEnroll describes the robot Client of Site, which follows the tag.
	KindEnroll Kind = "enroll"
	// KindLimitRestarts sets the RestartLimit of Site, before its robots start.
	KindLimitRestarts Kind = "limit-restarts"
	// KindSign adds a signature of Digest that the robots accept, and KindSignInvalidly one of another key or repository.
	KindSign          Kind = "sign"
	KindSignInvalidly Kind = "sign-invalidly"
	// KindCommand is an operator's RolloutAction, with the source Digest and Command. Sequence is that of its event.
	KindCommand Kind = "command"
	// KindWatchTag is an admin's read of the Sequence of the latest event.
	KindWatchTag Kind = "watch-tag"
	// KindTagEvent is an entry of the tag's history, with the tag's own Sequence and Digest, and Event. Its interval is that
	// of the read of the history.
	KindTagEvent Kind = "tag-event"
	// KindHook is the start of a robot's activation hook for Digest and Sequence. KindHealthCheck is one attempt of its health check.
	KindHook        Kind = "hook"
	KindHealthCheck Kind = "health-check"
)

// Command holds what an Operation of KindCommand has requested.
type Command struct {
	// Stages has one element for a rollout that the registry does not advance.
	Stages           []Stage       `json:"stages,omitempty"`
	Soak             time.Duration `json:"soak_ns,omitempty"`
	MinActivePercent int           `json:"min_active_percent,omitempty"`
	AllowsUnchecked  bool          `json:"allows_unchecked,omitempty"`
	// Robot is the target of a pin or unpin.
	Robot string `json:"robot,omitempty"`
}

// Stage is the harness's own evaluation of a selection.
type Stage struct {
	Spec string `json:"spec"`
	// Robots may be selected, and at most RobotsPerSite of each site unless that is zero.
	Robots        []string `json:"robots,omitempty"`
	RobotsPerSite int      `json:"robots_per_site,omitempty"`
	// MovesTag marks the stage that completes a rollout.
	MovesTag bool `json:"moves_tag,omitempty"`
}

// Event holds the details of an Operation of KindTagEvent.
type Event struct {
	Candidate string `json:"candidate,omitempty"`
	// Selected names the robots of the rollout. Versions has the digest that each robot gets, with pins and a pause applied.
	Selected []string          `json:"selected,omitempty"`
	Versions map[string]string `json:"versions,omitempty"`
	PinCount int               `json:"pin_count,omitempty"`
	IsPaused bool              `json:"is_paused,omitempty"`
	// StageState is empty without stages, and otherwise as in "wisp rollout status --json".
	StageState string `json:"stage_state,omitempty"`
	StageIndex int    `json:"stage_index,omitempty"`
}

// tagChange is one event, with what the rest of the history proves about it.
type tagChange struct {
	Operation
	// command is zero if the registry has made the change by itself. start is the command that began the latest rollout.
	command, start Operation
	// The change took effect between earliest and latest.
	earliest, latest time.Time
}

// timeline is the history of the tag, in order of sequence.
type timeline struct {
	changes []tagChange
	// operations are the successful ones on the tag that ended before its history was read, so changes explains them all.
	operations History
}

// buildTimeline returns the zero value if the tag's history was not recorded.
func (h History) buildTimeline() (t timeline) {
	events := h.selectKinds(KindTagEvent)
	if len(events) == 0 {
		return t
	}
	slices.SortFunc(events, func(left, right Operation) int { return cmp.Compare(left.Sequence, right.Sequence) })
	t.operations = h.selectSuccessful().selectWhere(func(operation Operation) bool {
		return operation.Reference == events[0].Reference && operation.Sequence > 0 && operation.End.Before(events[0].Start)
	})

	var start Operation
	reads := t.operations.selectKinds(KindCommand, KindWatchTag)
	for _, event := range events {
		change := tagChange{Operation: event, latest: event.End}
		for _, read := range reads {
			if read.Kind == KindCommand && read.Sequence == event.Sequence {
				change.command = read
			}
			if read.Sequence < event.Sequence {
				change.earliest = read.Start // The reads are in order of their Start.
			} else if read.End.Before(change.latest) {
				change.latest = read.End
			}
		}
		if change.command.Start.After(change.earliest) {
			change.earliest = change.command.Start
		}
		if change.command.RolloutAction == "start" {
			start = change.command
		}
		change.start = start
		t.changes = append(t.changes, change)
	}
	return t
}

// findChange returns the change that produced a robot's record. That has the sequence of its event, or the next one.
func (t timeline) findChange(sequence uint64) (change tagChange, found bool) {
	index, isEqual := slices.BinarySearchFunc(t.changes, sequence, func(change tagChange, sequence uint64) int { return cmp.Compare(change.Sequence, sequence) })
	switch {
	case isEqual:
		return t.changes[index], true
	case index > 0 && t.changes[index-1].Sequence+1 == sequence:
		return t.changes[index-1], true
	default:
		return change, false
	}
}

// isGiven reports whether the robot of operation was to get its digest at its sequence, by a change that can have preceded it.
func (t timeline) isGiven(operation Operation) bool {
	change, found := t.findChange(operation.Sequence)
	return found && change.Event.Versions[operation.Client] == operation.Digest && change.earliest.Before(operation.End)
}

// mapRobotsToSites returns the site of each enrolled robot.
func (h History) mapRobotsToSites() map[string]string {
	sites := map[string]string{}
	for _, robot := range h.selectKinds(KindEnroll) {
		sites[robot.Client] = robot.Site
	}
	return sites
}
