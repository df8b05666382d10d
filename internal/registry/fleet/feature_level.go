package fleet

import "context"

// FindOutdatedRobot returns SITE/NAME of an active robot that has not reported a protocol.AgentInfo.FeatureLevel of at
// least minFeatureLevel, or "".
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
	}
	return "", nil
}
