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
