package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

type trustClaim struct {
	robotID
	chainLength int
}

// FindRobotWithUnprovenKeys returns protocol.NodeStatus.RobotWithUnprovenKeys.
func (s *Service) FindRobotWithUnprovenKeys() string {
	claim, store := s.trustClaim.Load(), s.config.Metadata
	if claim == nil || claim.chainLength <= max(len(store.GetTrustUpdate(claim.Site).Chain), len(store.GetRobotTrustSignatures())) {
		return ""
	}
	return claim.Site + "/" + claim.Robot
}

// endOnTrustChange ends the session once the site's trust differs from known. The leader keeps its lease, and
// receives the update when it opens the next session.
func (s *session) endOnTrustChange(ctx context.Context, known protocol.TrustVersion) error {
	if err := s.service.config.Metadata.WaitForTrustChange(ctx, s.caller.Site, known); err != nil {
		return err
	}
	return errSessionEnded
}

// raiseEpochToFloor makes a lease's next epoch higher than any that was granted before a restore.
func (s *Service) raiseEpochToFloor(ctx context.Context, key string) error {
	floor, err := s.config.Metadata.GetCounterFloor(ctx)
	if err != nil || s.mirror.Get(key).Value.Epoch >= floor {
		return err
	}
	_, err = s.updater.Update(ctx, key, func(record Record) Record {
		record.Epoch = max(record.Epoch, floor)
		return record
	})
	return err
}
