package fleet

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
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
func (s *Service) listMembers(site string, counterFloor uint64) []member {
	members, _ := s.matchMembers(site, s.sites.mirror.Get(site).Value.adjustToFloor(counterFloor).Robots)
	return members
}

// matchMembers is listMembers for the given records. If one has no enrollment at site, the result depends on other sites too.
func (s *Service) matchMembers(site string, records map[string]robotRecord) (members []member, hasUnmatchedRecord bool) {
	enrolled := s.store.Robots.ListRobots(site)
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
		return members, false
	}

	for name, record := range records {
		if _, found := findRobot(enrolled, name); !found && s.isUnenrolled(record) {
			members = append(members, member{metadata.Robot{Name: name}, record})
		}
	}
	slices.SortFunc(members, func(left, right member) int { return cmp.Compare(left.enrollment.Name, right.enrollment.Name) })
	return members, true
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
		members := s.listMembers(site, counterFloor)
		for _, robot := range members {
			name, isEarlierRobot := site+"/"+robot.enrollment.Name, robot.enrollment.PatternsVersion < counterFloor
			hasUnprovenKeys := slices.ContainsFunc(nodes, func(node protocol.NodeStatus) bool { return slices.Contains(node.RobotsWithUnprovenKeys, name) })
			hasUnprovenKeys = hasUnprovenKeys || s.store.Trust.IsChainUnproven(robot.record.UnprovenChainLength)
			// A leader of release 3 reports neither the feature levels of its followers nor the key changes that they bring.
			areKeysReported := robot.record.IsReported && (robot.record.Agent.FeatureLevel > 0 || len(members) == 1)
			if hasUnprovenKeys || robot.record.IsOutdated || (isEarlierRobot && !areKeysReported) {
				return name, nil
			}
		}
	}
	return "", nil
}

// getID returns the robot's scope in rollouts, which is site if the robot has no enrollment.
func (m member) getID(site string) string {
	if m.enrollment.PublicKey == nil {
		return site
	}
	return m.enrollment.GetID()
}

// getImage returns the latest reported image of tag, or zero.
func (m member) getImage(tag protocol.Reference) protocol.ImageStatus {
	if index, found := m.record.State.FindImage(tag); found {
		return m.record.State.Images[index]
	}
	return protocol.ImageStatus{}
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
