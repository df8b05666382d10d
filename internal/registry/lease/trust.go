package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// ListRobotsWithUnprovenKeys returns protocol.NodeStatus.RobotsWithUnprovenKeys.
func (s *Service) ListRobotsWithUnprovenKeys() (names []string) {
	store := s.config.Metadata
	knownLength := max(len(store.Trust.GetTrustUpdate("").Chain), len(store.Trust.GetRobotTrustSignatures()))
	for key, value := range s.trustClaims.Range {
		robot, _ := key.(robotID)
		if chainLength, _ := value.(int); chainLength > knownLength {
			names = append(names, robot.Site+"/"+robot.Robot)
		}
	}
	return names
}

// endOnTrustChange ends the session once the site's trust differs from known. The leader keeps its lease, and
// receives the update when it opens the next session.
func (s *session) endOnTrustChange(ctx context.Context, known protocol.TrustVersion) error {
	if err := s.service.config.Metadata.Trust.WaitForTrustChange(ctx, s.caller.Site, known); err != nil {
		return err
	}
	return errSessionEnded
}

// raiseEpochToFloor makes a lease's next epoch higher than any that was granted before a restore.
func (s *Service) raiseEpochToFloor(ctx context.Context, key string) error {
	floor, err := s.config.Metadata.Counters.GetCounterFloor(ctx)
	if err != nil || s.mirror.Get(key).Value.Epoch >= floor {
		return err
	}
	_, err = s.updater.Update(ctx, key, func(record Record) Record {
		record.Epoch = max(record.Epoch, floor)
		return record
	})
	return err
}
