package coordinator

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// stallReportInterval limits the uplink traffic of a stall whose reason differs at each retry.
	stallReportInterval = 10 * time.Minute
	// offlineDelay keeps a robot that briefly leaves Wi-Fi coverage from costing two reports.
	offlineDelay = 5 * time.Minute
	// The progress of a download is reported after firstProgressDelay, then at intervals that double.
	firstProgressDelay  = 3 * time.Second
	maxProgressInterval = time.Minute
)

// statusReporter holds the robot states that the registry has received in one session.
type statusReporter map[string]*reportedRobot

type reportedRobot struct {
	state      protocol.RobotState
	reportTime time.Time
	// absenceTime is when the robot left the view, or zero.
	absenceTime time.Time
}

// listChanges returns the states that the registry lacks, by robot name.
func (r statusReporter) listChanges(view site.View, isDownloadReported bool) map[string]protocol.RobotState {
	changes := map[string]protocol.RobotState{}
	for _, member := range view {
		state, sent := buildRobotState(member, isDownloadReported), r[member.Name]
		if sent == nil || sent.differsFrom(state) {
			changes[member.Name] = state
		}
	}
	names := view.ListNames()
	for name, sent := range r {
		switch {
		case slices.Contains(names, name):
			sent.absenceTime = time.Time{}
		case sent.absenceTime.IsZero():
			sent.absenceTime = time.Now()
		case !sent.state.IsOffline && time.Since(sent.absenceTime) >= offlineDelay:
			state := sent.state
			state.IsOffline = true
			changes[name] = state
		}
	}
	return changes
}

func (r *reportedRobot) differsFrom(state protocol.RobotState) bool {
	if r.state.StallReason != "" && state.StallReason != "" && time.Since(r.reportTime) < stallReportInterval {
		// Reasons that differ only in their numbers have the same cause.
		if removeDigits(state.StallReason) == removeDigits(r.state.StallReason) {
			state.StallReason = r.state.StallReason
		}
	}
	return !reflect.DeepEqual(r.state, state)
}

func removeDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}

// buildGroups records changes as sent.
func (r statusReporter) buildGroups(changes map[string]protocol.RobotState) (groups []protocol.StatusGroup) {
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		state := changes[name]
		r[name] = &reportedRobot{state: state, reportTime: time.Now()}
		index := slices.IndexFunc(groups, func(group protocol.StatusGroup) bool { return reflect.DeepEqual(group.State, state) })
		if index < 0 {
			index, groups = len(groups), append(groups, protocol.StatusGroup{State: state})
		}
		groups[index].Robots = append(groups[index].Robots, name)
	}
	return groups
}

func buildRobotState(member site.Member, isDownloadReported bool) protocol.RobotState {
	state := protocol.RobotState{StallReason: member.StallReason, IsUpdating: isDownloadReported && len(member.Requests) > 0}
	for _, image := range member.Images {
		state.Images, state.StallReason = append(state.Images, image.Status), cmp.Or(state.StallReason, image.Status.HealthFailure)
		if reference := image.Status.Reference; reference.IsTag() && !slices.Contains(member.FollowedTags, reference) {
			state.UnfollowedTags = append(state.UnfollowedTags, reference)
		}
	}
	for _, tag := range member.FollowedTags {
		if _, found := state.FindImage(tag); !found {
			state.AwaitedTags = append(state.AwaitedTags, tag)
		}
	}
	return state
}

// progressReporter decides when a download's progress is worth its uplink bytes.
type progressReporter struct {
	plan          object.Digest
	sent          protocol.DownloadProgress
	interval      time.Duration
	startTime     time.Time
	startFraction float64
}

// buildReport returns the progress to send, or nil. plan is zero if no download runs.
func (r *progressReporter) buildReport(plan object.Digest, estimateFraction func(plan object.Digest) float64) *protocol.DownloadProgress {
	var progress protocol.DownloadProgress
	elapsed := time.Since(r.startTime)
	if plan == r.plan && (plan.IsZero() || elapsed < r.interval) {
		return nil
	}
	fraction := estimateFraction(plan)
	if plan != r.plan {
		r.plan, r.interval = plan, firstProgressDelay
	} else {
		progress, r.interval = protocol.DownloadProgress{IsRunning: true, Percent: int(100 * fraction)}, min(2*r.interval, maxProgressInterval)
		if fraction > r.startFraction {
			progress.RemainingSeconds = 1 + int64(elapsed.Seconds()*(1-fraction)/(fraction-r.startFraction))
		}
	}
	if r.startTime, r.startFraction = time.Now(), fraction; progress == r.sent {
		return nil
	}
	r.sent = progress
	return &progress
}
