package fleet

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/batch"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// refusalTimeout is how long robots that were refused a lease count as online. They repeat the request every minute.
	refusalTimeout = 3 * time.Minute
	// sitesPerChunk is the unit of concurrent work in computeStatus.
	sitesPerChunk = 64
)

// member is a robot of the fleet.
type member struct {
	// enrollment has only a name if the robot is not enrolled.
	enrollment metadata.Robot
	// record is zero until the robot has been reported.
	record robotRecord
}

// listMembers returns, sorted by name, the active robots of site and those that it reports without an enrollment.
// Reports from below counterFloor are marked as outdated.
func (s *Service) listMembers(site string, counterFloor uint64) (members []member) {
	enrolled, records := s.store.Robots.ListRobots(site), s.sites.mirror.Get(site).Value.adjustToFloor(counterFloor).Robots
	members = make([]member, 0, len(enrolled))
	describedCount := 0
	for _, enrollment := range enrolled {
		record := records[enrollment.Name]
		if record.matchesRobot(enrollment) {
			describedCount++
		} else {
			record = robotRecord{}
		}
		if enrollment.IsActive() {
			enrollment.Repositories = s.store.Sites.GetCachedRepositories(protocol.TokenInfo{Site: site, Robot: enrollment.Name, Repositories: enrollment.Repositories})
			members = append(members, member{enrollment, record})
		}
	}
	if describedCount == len(records) {
		return members
	}

	for name, record := range records {
		if _, found := findRobot(enrolled, name); !found && s.isUnenrolled(record) {
			members = append(members, member{metadata.Robot{Name: name}, record})
		}
	}
	slices.SortFunc(members, func(left, right member) int { return cmp.Compare(left.enrollment.Name, right.enrollment.Name) })
	return members
}

// syncMembers returns listMembers for the state of the reports at the call, or a later one.
func (s *Service) syncMembers(ctx context.Context) (func(site string) []member, error) {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	return func(site string) []member { return s.listMembers(site, counterFloor) }, errors.Join(err, s.store.Robots.SyncRobots(ctx), s.sites.mirror.Sync(ctx))
}

// FindAwaitedRobot returns protocol.ClusterStatus.AwaitedRobot.
func (s *Service) FindAwaitedRobot(ctx context.Context, nodes []protocol.NodeStatus) (string, error) {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err != nil || counterFloor == 0 {
		return "", err
	}
	if err := errors.Join(s.store.Robots.SyncRobots(ctx), s.sites.mirror.Sync(ctx)); err != nil {
		return "", err
	}
	for _, site := range s.store.Robots.ListSites() {
		for _, robot := range s.listMembers(site, counterFloor) {
			name, isEarlierRobot := site+"/"+robot.enrollment.Name, robot.enrollment.PatternsVersion < counterFloor
			hasUnprovenKeys := slices.ContainsFunc(nodes, func(node protocol.NodeStatus) bool { return slices.Contains(node.RobotsWithUnprovenKeys, name) })
			hasUnprovenKeys = hasUnprovenKeys || s.store.Trust.IsChainUnproven(robot.record.UnprovenChainLength)
			if hasUnprovenKeys || robot.record.IsOutdated || isEarlierRobot && !robot.record.IsReported {
				return name, nil
			}
		}
	}
	return "", nil
}

// getImage returns the reported image of tag, or zero.
func (m member) getImage(tag protocol.Reference) protocol.ImageStatus {
	if index, found := m.record.State.FindImage(tag); found && !m.record.IsOutdated {
		return m.record.State.Images[index]
	}
	return protocol.ImageStatus{}
}

// GetStatus implements protocol.GetFleetStatus.
func (s *Service) GetStatus(ctx context.Context, query protocol.FleetQuery) (protocol.FleetStatus, error) {
	status, err := s.computeStatus(ctx, query, func(robots []protocol.RobotStatus) []protocol.RobotStatus { return robots })
	if err == nil {
		status.IsRestoreHeld, err = s.store.Backups.IsHeld(ctx)
	}
	return status, err
}

// computeStatus is the one computation behind the page, the table and rollout status. The result counts all robots, but lists
// only those that selectRobots returns. That is called concurrently, for consecutive runs of robots.
func (s *Service) computeStatus(ctx context.Context, query protocol.FleetQuery, selectRobots func([]protocol.RobotStatus) []protocol.RobotStatus) (protocol.FleetStatus, error) {
	sites, err := s.listSites(ctx, query.Sites...)
	if err != nil {
		return protocol.FleetStatus{}, err
	}
	if len(query.Sites) > 0 {
		sites = slices.Compact(slices.Sorted(slices.Values(query.Sites)))
	}
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err = errors.Join(err, s.sites.mirror.Sync(ctx), s.store.Tags.SyncTags(ctx)); err != nil {
		return protocol.FleetStatus{}, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	now, getTag := s.Now(), s.memoizeTags(ctx, cancel)
	chunks, err := batch.MapChunks(sites, sitesPerChunk, func(names []string) (protocol.FleetStatus, error) {
		chunk := s.describeSites(names, newTagTally(getTag, counterFloor), now)
		chunk.Robots = selectRobots(chunk.Robots)
		return chunk, context.Cause(ctx)
	})
	return mergeChunks(chunks, now), err
}

func (s *Service) describeSites(names []string, tags *tagTally, now time.Time) (status protocol.FleetStatus) {
	tags.unixTime, tags.getLatestKeyID = now.Unix(), s.store.Robots.GetLatestKeyID
	members, robotCount := make([][]member, len(names)), 0
	for index, name := range names {
		members[index] = s.listMembers(name, tags.counterFloor)
		robotCount += len(members[index])
	}

	status.Robots = make([]protocol.RobotStatus, robotCount)
	remaining := status.Robots
	for index, name := range names {
		status.Sites = append(status.Sites, describeSite(name, members[index], remaining, s.activity.sumActivity(name, now), tags, now))
		status.Sites[index].LayerPullBytes = s.sites.mirror.Get(name).Value.sumLayerPullBytes()
		remaining = remaining[len(members[index]):]
	}
	status.Tags = tags.listTags()
	s.releases.addReleaseCosts(status)
	return status
}

func mergeChunks(chunks []protocol.FleetStatus, now time.Time) protocol.FleetStatus {
	status, tags := protocol.FleetStatus{UnixTime: now.Unix()}, newTagTally(nil, 0)
	robots := make([]protocol.RobotList, len(chunks))
	for index, chunk := range chunks {
		robots[index], status.Sites = chunk.Robots, append(status.Sites, chunk.Sites...)
		for _, tag := range chunk.Tags {
			tags.addCounts(tag)
		}
	}
	status.Robots, status.Tags = slices.Concat(robots...), tags.listTags()
	for index, tag := range status.Tags {
		for _, site := range status.Sites {
			status.Tags[index].FailedCount += tag.Event.Rollout.CountWithheldFailures(site.Name)
		}
	}
	return status
}

// describeSite stores the status of each of members in robots.
func describeSite(name string, members []member, robots []protocol.RobotStatus, activity siteActivity, tags *tagTally, now time.Time) protocol.SiteStatus {
	site := protocol.SiteStatus{
		Name: name, RobotCount: len(members), ContactTime: activity.ContactTime, IsOffline: true,
		UplinkBytes: activity.TotalBytes, MonthUplinkBytes: activity.MonthBytes,
	}
	for index, member := range members {
		session := activity.Sessions[cmp.Or(member.record.LeaseKey, name)]
		session.ContactTime = cmp.Or(session.ContactTime, activity.ContactTime) // Release 1 recorded no sessions.
		robot := &robots[index]
		*robot = describeRobot(name, member, session, now)
		tags.assessRobot(robot, member, member.listFollowedTags(members))

		site.ContactTime = max(site.ContactTime, robot.ContactTime)
		if !robot.IsOffline {
			site.IsOffline, site.StallReason = false, cmp.Or(site.StallReason, robot.StallReason)
			site.Download = cmp.Or(site.Download, describeDownload(session, robot.StallReason, now))
		}
	}
	return site
}

func describeRobot(site string, member member, session sessionActivity, now time.Time) protocol.RobotStatus {
	record := member.record
	robot := protocol.RobotStatus{
		Name: member.enrollment.Name, Site: site, RobotState: record.State, ReadyTimes: record.ReadyTimes, LayerPullBytes: record.LayerPullBytes,
		AgentVersion: record.Agent.Version, IsReported: record.IsReported, IsEnrolled: member.enrollment.KeyID != 0,
		Platform: record.Agent.Platform, Warning: describeWarning(member), ContactTime: validateTime(record.ContactTime, now),
	}
	switch {
	case record.IsOutdated:
		robot.RobotState, robot.ReadyTimes, robot.IsReported = protocol.RobotState{IsOffline: true}, nil, false
	case robot.IsOffline:
	case !record.IsReported || record.LeaseKey == refusedLeaseKey:
		robot.IsOffline = !isRecent(record.ContactTime, now, refusalTimeout)
	default:
		robot.IsOffline, robot.ContactTime = !session.isOnline(now), validateTime(session.ContactTime, now)
	}

	if robot.IsUpdating = robot.IsUpdating && !robot.IsOffline; robot.IsUpdating {
		robot.Download = describeDownload(session, robot.StallReason, now)
	}
	return robot
}

// describeDownload omits an estimate that has passed or does not apply.
func describeDownload(session sessionActivity, stallReason string, now time.Time) *protocol.DownloadStatus {
	if download := session.Download; download != nil && (stallReason != "" || download.FinishTime < now.Unix()) {
		return &protocol.DownloadStatus{Percent: download.Percent, HasQueuedUpdate: download.HasQueuedUpdate}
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

// listFollowedTags assumes the tags of the site's other robots for one of release 1 that has never been reported.
func (m member) listFollowedTags(siteMembers []member) (tags []protocol.Reference) {
	switch {
	case m.record.IsReported:
		return m.record.State.ListFollowedTags()
	case m.enrollment.FollowedTags != nil:
		return *m.enrollment.FollowedTags
	}
	for _, other := range siteMembers {
		tags = append(tags, other.record.State.ListFollowedTags()...)
	}
	return tags
}
