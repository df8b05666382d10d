package fleet

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// FindOutdatedRobot returns SITE/NAME of a robot that is not known to have a protocol.AgentInfo.FeatureLevel of at
// least minFeatureLevel, or "". It includes removed and superseded robots, which can return until they are revoked.
func (s *Service) FindOutdatedRobot(ctx context.Context, minFeatureLevel int) (string, error) {
	listMembers, err := s.syncMembers(ctx)
	if err != nil {
		return "", err
	}
	for _, site := range s.store.Robots.ListSites() {
		for _, robot := range listMembers(site) {
			if robot.record.Agent.FeatureLevel < minFeatureLevel {
				return site + "/" + robot.enrollment.Name, nil
			}
		}
		for _, robot := range s.store.Robots.ListRobots(site) {
			// These robots have no report, but only an agent after release 3 describes its machine.
			hasFeature := !robot.Machine.IsZero() && minFeatureLevel <= protocol.NodeRevocationFeatureLevel
			if !robot.IsActive() && !robot.IsRevoked && !hasFeature {
				return site + "/" + robot.Name, nil
			}
		}
	}
	return "", nil
}

// FindRelease3Robot returns the name of an active robot of site, online or not, whose agent is of release 3 or earlier, or "".
func (s *Service) FindRelease3Robot(ctx context.Context, site string) (string, error) {
	listMembers, err := s.syncMembers(ctx)
	if err != nil {
		return "", err
	}
	return findRelease3Member(listMembers(site)), nil
}

// findRelease3Member prefers a robot whose enrollment shows its release too, because a leader of release 3 drops the
// feature levels of all robots from its reports.
func findRelease3Member(members []member) (name string) {
	for _, robot := range members {
		// An upgraded agent does not enroll again, but describes its machine.
		hasLaterEnrollment := robot.enrollment.FeatureLevel > 0 || !robot.enrollment.Machine.IsZero()
		switch {
		case robot.record.Agent.FeatureLevel > 0:
		case !hasLaterEnrollment:
			return robot.enrollment.Name
		case robot.record.IsReported && name == "":
			name = robot.enrollment.Name
		}
	}
	return name
}
