package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// ListRobotsWithUnprovenKeys returns protocol.NodeStatus.RobotsWithUnprovenKeys.
func (s *Service) ListRobotsWithUnprovenKeys() (names []string) {
	store := s.config.Metadata
	for key, value := range s.trustClaims.Range {
		robot, _ := key.(robotID)
		claim, _ := value.(trustClaim)
		if store.Trust.IsChainUnproven(claim.chainLength) && s.findKeyID(robot) == claim.keyID {
			names = append(names, robot.Site+"/"+robot.Robot)
		}
	}
	return names
}

// trustClaim is a robot's report of key changes that this node lacked. It covers the time until the robot's status report,
// with which the fleet service stores chainLength.
type trustClaim struct {
	// keyID distinguishes the robot from a later one with its name.
	keyID       protocol.KeyID
	chainLength int
}

// findKeyID returns the key that is enrolled under the name of id, or 0.
func (s *Service) findKeyID(id robotID) protocol.KeyID {
	for _, robot := range s.config.Metadata.Robots.ListRobots(id.Site) {
		if robot.Name == id.Robot {
			return robot.KeyID
		}
	}
	return 0
}

// checkTrust ends the session once the site's trust has changed. The leader keeps its lease, and
// receives the update when it opens the next session.
func (s *session) checkTrust(_ context.Context, watcher *notify.Watcher) error {
	if s.service.config.Metadata.Trust.WatchTrustVersion(watcher, s.caller.Site) != s.trustVersion {
		return errSessionEnded
	}
	return nil
}

// raiseEpochToFloor makes a lease's next epoch higher than any that was granted before a restore.
func (s *Service) raiseEpochToFloor(ctx context.Context, key string, floor uint64) error {
	if s.mirror.Get(key).Value.Epoch >= floor {
		return nil
	}
	_, err := s.updater.Update(ctx, key, func(record Record) Record {
		record.Epoch = max(record.Epoch, floor)
		return record
	})
	return err
}
