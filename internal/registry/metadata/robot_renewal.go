package metadata

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// ErrEnrolledElsewhere refuses the renewal of an enrollment that a later one of the same key has replaced.
var ErrEnrolledElsewhere = protocol.Errorf(protocol.CodeUnauthenticated, "its key has another name or site")

// renewal is what ConfirmRobot has read.
type renewal struct {
	protocol.RenewalRequest
	transaction kv.Transaction
	// robot has the site, name and patterns of the certificate.
	robot Robot
	token kv.Record[tokenState]
	// holder has the name of robot. latest is the last written of predecessors, which have its key.
	holder, latest kv.Record[Robot]
	predecessors   []kv.Record[Robot]
	// lossFloor is the counter floor if the cluster has lost writes and the certificate is trusted, and otherwise 0.
	lossFloor uint64
}

// findEnrollment returns the record that the robot's token belongs to. A displaced robot has another name in it.
func (r *renewal) findEnrollment() (_ Robot, isRegistered bool) {
	if r.token.Exists() && r.latest.Value.TokenID == r.token.Value.Info.ID {
		return r.latest.Value, true
	}
	return r.holder.Value, r.token.Exists() && r.holder.Value.hasKeyOf(r.robot) && r.token.Value.Info.Robot == r.robot.Name
}

// ConfirmRobot makes robot and the token of request the only enrollment of its key, and returns that. The token must be
// enrolled already, unless the cluster has lost writes and isCertified, meaning that a trusted robot CA has certified robot.
func (s *RobotStore) ConfirmRobot(ctx context.Context, robot Robot, request protocol.RenewalRequest, isCertified bool) (Robot, error) {
	return kv.RetryOnConflict(func() (Robot, error) {
		r := &renewal{RenewalRequest: request, robot: robot}
		if err := s.loadRenewal(ctx, r, isCertified); err != nil {
			return Robot{}, err
		}
		if err := s.authorizeRenewal(ctx, r); err != nil {
			return Robot{}, err
		}
		return s.commitRenewal(ctx, r)
	})
}

func (s *RobotStore) loadRenewal(ctx context.Context, r *renewal, isCertified bool) error {
	// This read comes first, so that the following ones see all restored revocations.
	hasLostWrites, err := s.store.Backups.hasLostWrites(ctx)
	if err == nil && hasLostWrites && isCertified {
		r.lossFloor, err = s.store.Counters.GetCounterFloor(ctx)
	}
	if err != nil {
		return err
	}
	if r.predecessors, err = s.listPredecessors(ctx, r.robot, false); err != nil {
		return err
	}
	if r.token, err = s.getRobotToken(ctx, &r.transaction, r.robot, r.TokenHash); err != nil {
		return err
	}
	r.latest = findLatestEnrollment(r.predecessors, r.robot)
	r.holder, err = kv.GetForUpdate(ctx, &r.transaction, s.robots, formatRobotKey(r.robot.Site, r.robot.Name))
	return err
}

func (s *RobotStore) authorizeRenewal(ctx context.Context, r *renewal) error {
	refusal := fmt.Sprintf("robot %s of site %s is not enrolled in this registry", r.robot.Name, r.robot.Site)
	switch _, isRegistered := r.findEnrollment(); {
	case isRegistered:
		return nil
	case r.token.Exists() && r.latest.Exists() && r.ConfirmedFloor >= r.lossFloor:
		return fmt.Errorf("%s: %w", refusal, ErrEnrolledElsewhere)
	case r.lossFloor == 0:
		return protocol.Errorf(protocol.CodeUnauthenticated, "%s", refusal)
	}
	return s.checkNameRevocation(ctx, &r.transaction, r.robot, r.token)
}

func (s *RobotStore) commitRenewal(ctx context.Context, r *renewal) (confirmed Robot, err error) {
	confirmed = r.robot
	stored, isRegistered := r.findEnrollment()
	hasLaterPatterns := r.lossFloor != 0 && r.robot.hasLaterPatterns(stored)
	if stored.hasKeyOf(r.robot) && !hasLaterPatterns { // An earlier certificate must not widen the patterns.
		confirmed.Repositories, confirmed.PatternsVersion = stored.Repositories, stored.PatternsVersion
	}
	if isRegistered {
		confirmed.Address, confirmed.StoreLocation = stored.Address, cmp.Or(confirmed.StoreLocation, stored.StoreLocation)
	}
	if confirmed.Name, err = s.chooseRenewedName(ctx, r); err != nil {
		return confirmed, err
	}
	if confirmed.Name != r.robot.Name && !r.AcceptsChanges {
		return confirmed, protocol.Errorf(protocol.CodeConflict, "another robot of site %s has the name %s", r.robot.Site, r.robot.Name)
	}

	if isRegistered && !hasLaterPatterns && !r.token.Value.IsRetired && !stored.IsRemoved && len(r.predecessors) == 1 && confirmed.StoreLocation == stored.StoreLocation {
		r.transaction.IgnoresRestore = true
		_, err = s.commitRobotRequest(ctx, r.transaction, stored)
		return stored, err
	}
	_, err = s.commitEnrollment(ctx, r.transaction, &confirmed, r.token.Value, r.predecessors)
	return confirmed, err
}

func (s *RobotStore) chooseRenewedName(ctx context.Context, r *renewal) (string, error) {
	stored, isRegistered := r.findEnrollment()
	isSameMachine := r.holder.Value.StoreLocation == r.robot.StoreLocation && !r.robot.StoreLocation.IsZero()
	switch {
	case isRegistered && !stored.IsRemoved:
		return stored.Name, nil
	// The robot has its earlier disk again, or was wiped after the backup.
	case isSameMachine && (r.IsFirstOfProcess || !isRegistered):
		return r.robot.Name, nil
	}
	return s.chooseRobotName(ctx, &r.transaction, r.robot, r.predecessors)
}
