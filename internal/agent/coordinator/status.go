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

// robotReport is what a status report says about one robot.
type robotReport struct {
	state protocol.RobotState
	agent protocol.AgentInfo
	keyID protocol.KeyID
}

type reportedRobot struct {
	robotReport
	reportTime time.Time
	// absenceTime is when the robot left the view, or zero.
	absenceTime time.Time
}

// listChanges returns the reports that the registry lacks, by robot name. An absence is reported after offlineDelay,
// or earlier together with another change, so that the operator learns why a robot misses an update.
func (r statusReporter) listChanges(view site.View, isDownloadReported bool) map[string]robotReport {
	changes := map[string]robotReport{}
	for _, member := range view {
		if report, sent := buildRobotReport(member, isDownloadReported), r[member.Name]; sent == nil || sent.differsFrom(report) {
			changes[member.Name] = report
		}
	}

	names, hasOtherChanges := view.ListNames(), len(changes) > 0
	for name, sent := range r {
		if slices.Contains(names, name) {
			sent.absenceTime = time.Time{}
			continue
		}
		sent.absenceTime = cmp.Or(sent.absenceTime, time.Now())
		if !sent.state.IsOffline && (hasOtherChanges || time.Since(sent.absenceTime) >= offlineDelay) {
			changes[name] = robotReport{protocol.RobotState{IsOffline: true}, sent.agent, sent.keyID}
		}
	}
	return changes
}

func (r *reportedRobot) differsFrom(report robotReport) bool {
	if r.state.StallReason != "" && report.state.StallReason != "" && time.Since(r.reportTime) < stallReportInterval {
		// Reasons that differ only in their numbers have the same cause.
		if removeDigits(report.state.StallReason) == removeDigits(r.state.StallReason) {
			report.state.StallReason = r.state.StallReason
		}
	}
	return !reflect.DeepEqual(r.robotReport, report)
}

func removeDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}

// buildGroups records changes as sent.
func (r statusReporter) buildGroups(changes map[string]robotReport) (groups []protocol.StatusGroup) {
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		added := buildGroup(name, changes[name], cmp.Or(r[name], &reportedRobot{}))
		r[name] = &reportedRobot{robotReport: changes[name], reportTime: time.Now()}

		index := slices.IndexFunc(groups, func(group protocol.StatusGroup) bool {
			return reflect.DeepEqual(group.State, added.State) && reflect.DeepEqual(group.Agent, added.Agent) &&
				(group.KeyIDs == nil) == (added.KeyIDs == nil) && group.AbsentSeconds == added.AbsentSeconds
		})
		if index < 0 {
			groups = append(groups, added)
			continue
		}
		groups[index].Robots, groups[index].KeyIDs = append(groups[index].Robots, name), append(groups[index].KeyIDs, added.KeyIDs...)
	}
	return groups
}

func buildGroup(name string, report robotReport, sent *reportedRobot) protocol.StatusGroup {
	group := protocol.StatusGroup{Robots: []string{name}, State: report.state}
	if report.keyID != sent.keyID || !reflect.DeepEqual(report.agent, sent.agent) {
		group.KeyIDs, group.Agent = []protocol.KeyID{report.keyID}, report.agent
	}
	if report.state.IsOffline {
		group.AbsentSeconds = uint32(time.Since(sent.absenceTime).Seconds())
	}
	return group
}

// buildCompleteStatus reports every member of view.
func buildCompleteStatus(view site.View) []protocol.StatusGroup {
	reporter := statusReporter{}
	return reporter.buildGroups(reporter.listChanges(view, false))
}

func buildRobotReport(member site.Member, isDownloadReported bool) robotReport {
	state := protocol.RobotState{StallReason: member.StallReason, IsUpdating: isDownloadReported && len(member.Requests) > 0, IsTransient: member.IsTransient}
	for _, image := range member.Images {
		state.Images, state.StallReason = append(state.Images, image.Status), cmp.Or(state.StallReason, image.Status.HealthFailure)
	}
	state.SetFollowedTags(member.FollowedTags)
	if state.IsUpdating || state.StallReason != "" {
		for _, request := range member.Requests {
			state.PendingVersions = append(state.PendingVersions, request.Target.Version)
		}
	}

	member.Agent.Codecs = member.Codecs
	return robotReport{state.Truncate(), member.Agent, member.KeyID}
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
