package lease

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// RemoveRobot implements protocol.RemoveRobot. It asks the site, because a leader reports an absence only after minutes.
// A robot counts as absent if no leader of its site answers within healthQueryTimeout.
func (s *Service) RemoveRobot(ctx context.Context, request protocol.RobotRequest) error {
	if request.RequiresAbsence {
		results, err := callNodes(ctx, s, nil, healthRoute, healthRequest{Sites: []string{request.Site}}, healthQueryTimeout+nodeTimeout)
		if err != nil {
			return err
		}
		for result := range results {
			if slices.Contains(result[request.Site].RobotNames, request.Robot) {
				return s.config.Metadata.Robots.RefuseRemoval(ctx, request)
			}
		}
	}
	return s.config.Metadata.Robots.RemoveRobot(ctx, request)
}

// queryRobotNames returns the leader and the robots that it reaches, at a time after the call.
func (s *session) queryRobotNames(ctx context.Context) ([]string, error) {
	reply, err := s.exchangeProbe(ctx, nil)
	if err != nil {
		return nil, err
	}
	peers := truncateAnswer(slices.Concat(reply.Followers, reply.UnconfirmedPeers), func(name string) string { return name })
	return append(peers, s.caller.Robot), nil
}
