package coordinator

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// stallReportInterval limits the uplink traffic of a stall whose reason differs at each retry.
	stallReportInterval = 10 * time.Minute
	// offlineDelay keeps a robot that briefly leaves Wi-Fi coverage from costing two reports.
	offlineDelay = 5 * time.Minute
	// missedUpdateDelay replaces it for a robot that is missing an update.
	missedUpdateDelay = 10 * time.Second
	// reportWriteTimeout is how long a node may take to write the last report of a session.
	reportWriteTimeout = 30 * time.Second
)

// RepeatStatus makes the site leader report this robot again, because the registry may only now accept it.
func (c *Coordinator) RepeatStatus() {
	c.requests.refusals.Reset()
	c.Publish(func(self *site.Member) { self.RobotStatusID = rand.Uint32() })
}

// repeatSiteStatus makes the site leader report every robot again.
func (c *Coordinator) repeatSiteStatus() {
	c.Publish(func(self *site.Member) { self.StatusID = rand.Uint32() })
}

// endReports follows a session, whose reports may have replaced those of the leader of another lease.
func (c *Coordinator) endReports(ctx context.Context) {
	c.Publish(func(self *site.Member) { self.UnlistedKeys = nil })
	c.repeatSiteStatus()
	time.AfterFunc(reportWriteTimeout, func() {
		if ctx.Err() == nil && !needsSession(c.Snapshot()) {
			c.repeatSiteStatus()
		}
	})
}

// statusReporter holds the robot states that the registry has received in one session.
type statusReporter map[string]*reportedRobot

// robotReport is what a status report says about one robot.
type robotReport struct {
	state protocol.RobotState
	agent protocol.AgentInfo
	keyID protocol.KeyID
	// statusID and robotStatusID are not sent.
	statusID, robotStatusID uint32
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
	isComplete := slices.ContainsFunc(view, func(member site.Member) bool {
		return member.StatusID != 0 && r[member.Name] != nil && r[member.Name].statusID != member.StatusID
	})
	for _, member := range view {
		if report, sent := buildRobotReport(member, isDownloadReported), r[member.Name]; sent == nil || isComplete || sent.differsFrom(report) {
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
		if !sent.state.IsOffline && (hasOtherChanges || time.Since(sent.absenceTime) >= sent.selectOfflineDelay(view)) {
			changes[name] = robotReport{protocol.RobotState{IsOffline: true}, sent.agent, sent.keyID, sent.statusID, sent.robotStatusID}
		}
	}
	return changes
}

func (r *reportedRobot) selectOfflineDelay(view site.View) time.Duration {
	for _, tag := range r.state.ListFollowedTags() {
		index, found := r.state.FindImage(tag)
		isLater := func(image site.Image) bool {
			return image.Status.Reference == tag && (!found || image.Status.Sequence > r.state.Images[index].Sequence)
		}
		isChecking := found && r.state.Images[index].IsHealthCheckPending && !r.state.Images[index].IsWaiting()
		if isChecking || slices.ContainsFunc(view, func(member site.Member) bool { return slices.ContainsFunc(member.Images, isLater) }) {
			return missedUpdateDelay
		}
	}
	return offlineDelay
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
		image.Status.HealthIntervalSeconds = getHealthIntervalSeconds(member, image.Status)
		state.Images, state.StallReason = append(state.Images, image.Status), cmp.Or(state.StallReason, image.Status.HealthFailure)
	}
	state.DamagedImages = member.DamagedImages
	state.SetFollowedTags(member.FollowedTags)
	if state.IsUpdating || state.StallReason != "" {
		for _, request := range member.Requests {
			state.PendingVersions = append(state.PendingVersions, request.Target.Version)
		}
	}

	member.Agent.Codecs = member.Codecs
	return robotReport{state.Truncate(), member.Agent, member.KeyID, member.StatusID, member.RobotStatusID}
}
