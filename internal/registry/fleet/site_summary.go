package fleet

// The description of one site: a summary that stays valid until a record or tag changes, and its evaluation at a given time.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// refusalTimeout is how long robots that were refused a lease count as online. They repeat the request every minute.
const refusalTimeout = 3 * time.Minute

// siteSummary is immutable. It is a function of the site's record and enrollments, the counter floor and the followed tags,
// unless isVolatile is set.
type siteSummary struct {
	name           string
	robotCount     int
	layerPullBytes int64
	protocol.RobotSummary
	// contacts has the distinct values of the site's robots, in the order of their names.
	contacts   []robotContact
	isVolatile bool
	// selector, unless nil, limits the summary to the robots that match it.
	selector *rollout.Selector
}

type contactSource uint8

const (
	// contactBySession means that the robot is in contact while the session of its lease is.
	contactBySession contactSource = iota
	// contactByRefusal means that the robot is in contact while its requests for a lease are recent.
	contactByRefusal
	contactLost
)

// robotContact is the part of a robot's record that tells whether it is in contact, and whether it stalls.
type robotContact struct {
	source                contactSource
	leaseKey, stallReason string
	// unixTime is the last contact, unless source is contactBySession.
	unixTime int64
}

func (r robotRecord) getContact() robotContact {
	contact := robotContact{leaseKey: r.LeaseKey, stallReason: r.State.StallReason, unixTime: r.ContactTime}
	switch {
	case r.IsOutdated || r.State.IsOffline:
		contact.source = contactLost
	case !r.IsReported || r.LeaseKey == refusedLeaseKey:
		contact.source = contactByRefusal
	}
	return contact
}

// evaluateContact returns the robot's state at now, and the session of its lease.
func (c robotContact) evaluateContact(site string, activity siteActivity, now time.Time) (isOffline bool, contactTime int64, session sessionActivity) {
	session = activity.Sessions.getSession(cmp.Or(c.leaseKey, site))
	switch c.source {
	case contactBySession:
		return !session.isOnline(now), validateTime(cmp.Or(session.ContactTime, activity.ContactTime), now), session // Release 1 recorded no sessions.
	case contactByRefusal:
		return !isRecent(c.unixTime, now, refusalTimeout), validateTime(c.unixTime, now), session
	default:
		return true, validateTime(c.unixTime, now), session
	}
}

// describeSite returns the summary of a site, and appends its robots to robots. selector is as in siteSummary.
// Only the robots depend on activity, so a caller that discards them passes zero.
func (s *Service) describeSite(name string, selector *rollout.Selector, activity siteActivity, assessor *tagAssessor, robots []protocol.RobotStatus) (*siteSummary, []protocol.RobotStatus) {
	record := s.sites.mirror.Get(name).Value.adjustToFloor(assessor.counterFloor)
	members, hasUnmatchedRecord := s.matchMembers(name, record.Robots)
	summary := &siteSummary{name: name, selector: selector, layerPullBytes: record.sumLayerPullBytes(), isVolatile: hasUnmatchedRecord}

	firstIndex, siteLabels := len(robots), s.store.Labels.GetSiteLabels(name)
	for _, member := range members {
		labels := s.store.Labels.GetRobotLabels(member.enrollment, siteLabels)
		if selector != nil && !selector.MatchesLabels(labels) {
			continue
		}
		robots = append(robots, describeRobot(name, member, activity, assessor.now))
		robots[len(robots)-1].Labels = labels
		assessor.assessRobot(&robots[len(robots)-1], member, member.listFollowedTags(members))
		if contact := member.record.getContact(); !slices.Contains(summary.contacts, contact) {
			summary.contacts = append(summary.contacts, contact)
		}
	}
	summary.robotCount, summary.RobotSummary = len(robots)-firstIndex, protocol.SummarizeRobots(robots[firstIndex:])
	return summary, robots
}

// buildStatus returns the site's state at now.
func (s *siteSummary) buildStatus(activity siteActivity, now time.Time) protocol.SiteStatus {
	site := protocol.SiteStatus{
		Name: s.name, RobotCount: s.robotCount, ContactTime: activity.ContactTime, IsOffline: true, RobotSummary: s.RobotSummary,
		UplinkBytes: activity.TotalBytes, MonthUplinkBytes: activity.MonthBytes, LayerPullBytes: s.layerPullBytes,
	}
	for _, contact := range s.contacts {
		isOffline, contactTime, session := contact.evaluateContact(s.name, activity, now)
		site.ContactTime = max(site.ContactTime, contactTime)
		if !isOffline {
			site.IsOffline, site.StallReason = false, cmp.Or(site.StallReason, contact.stallReason)
			if session.IsOpen {
				site.Transport = cmp.Or(site.Transport, session.Transport)
			}
			site.Download = cmp.Or(site.Download, describeDownload(session, contact.stallReason, now))
		}
	}
	return site
}

func describeRobot(site string, member member, activity siteActivity, now time.Time) protocol.RobotStatus {
	record := member.record
	robot := protocol.RobotStatus{
		Name: member.enrollment.Name, Site: site, RobotState: record.State, ReadyTimes: record.ReadyTimes, LayerPullBytes: record.LayerPullBytes,
		AgentVersion: record.Agent.Version, IsReported: record.IsReported, IsEnrolled: member.enrollment.KeyID != 0,
		Platform: record.Agent.Platform, Warning: describeWarning(member),
	}
	if record.IsOutdated {
		robot.RobotState, robot.ReadyTimes, robot.IsReported = protocol.RobotState{}, nil, false
	}

	var session sessionActivity
	robot.IsOffline, robot.ContactTime, session = record.getContact().evaluateContact(site, activity, now)
	if robot.IsUpdating = robot.IsUpdating && !robot.IsOffline; robot.IsUpdating {
		robot.Download = describeDownload(session, robot.StallReason, now)
	}
	return robot
}

// describeDownload omits an estimate that has passed or does not apply.
func describeDownload(session sessionActivity, stallReason string, now time.Time) *protocol.DownloadStatus {
	if download := session.Download; download != nil && (stallReason != "" || download.FinishTime < now.Unix()) {
		return &protocol.DownloadStatus{Percent: download.Percent, HasQueuedUpdate: download.HasQueuedUpdate, ReportTime: download.ReportTime}
	}
	return session.Download
}

func describeWarning(member member) string {
	switch agent := member.record.Agent; {
	case member.enrollment.KeyID == 0:
		return "the registry has lost this robot's enrollment, and waits for it to register again"
	case !member.record.IsReported:
		return ""
	case agent.Version == "":
		return protocol.UnsupportedAgentReason
	default:
		return joinWarnings(cmp.Or(agent.DescribeDuplicate(), bundle.DescribeMismatch(agent.Codecs)), member.record)
	}
}

// joinWarnings returns agentWarning, followed by the omitted xattrs of each image of record.
func joinWarnings(agentWarning string, record robotRecord) string {
	text := agentWarning
	for _, image := range record.State.Images {
		if image.OmittedXattrs != "" && !record.IsOutdated {
			text = strings.TrimPrefix(text+"; "+image.Reference.String()+": "+image.OmittedXattrs, "; ")
		}
	}
	return text
}
