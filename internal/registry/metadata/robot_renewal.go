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

// renewal is an enrollment that a robot's key authorizes. Its robot starts with the site, name and patterns of the certificate.
type renewal struct {
	enrollment
	request protocol.RenewalRequest
	// lossFloor is the counter floor if the cluster has lost writes and the certificate is trusted, and otherwise 0.
	lossFloor uint64
}

// isRegistered reports whether the robot's token belongs to the current record of its key: as its latest token, or as an
// earlier one for the same site and name.
func (r *renewal) isRegistered() bool {
	if !r.token.Exists() || !r.previous.Exists() {
		return false
	}
	stored, token := r.previous.Value, r.token.Value.Info
	hasSameName := stored.Site == r.robot.Site && stored.Name == r.robot.Name && token.Robot == r.robot.Name
	return stored.TokenID == token.ID || hasSameName
}

// ConfirmRobot makes robot and the token of request the only enrollment of its key, and returns that. The token must be
// enrolled already, unless the cluster has lost writes and isCertified, meaning that a trusted robot CA has certified robot.
func (s *RobotStore) ConfirmRobot(ctx context.Context, robot Robot, request protocol.RenewalRequest, isCertified bool) (Robot, error) {
	confirmed, err := kv.RetryOnConflict(func() (Robot, error) {
		r := &renewal{enrollment: enrollment{robot: robot}, request: request}
		if err := s.loadRenewal(ctx, r, isCertified); err != nil {
			return Robot{}, err
		}
		if err := s.authorizeRenewal(ctx, r); err != nil {
			return Robot{}, err
		}
		return s.commitRenewal(ctx, r)
	})
	if err == nil {
		err = s.takeOverScopes(ctx, confirmed)
	}
	return confirmed, err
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
	if err := s.beginEnrollment(ctx, &r.enrollment); err != nil {
		return err
	}
	r.token, err = s.getRobotToken(ctx, &r.transaction, r.robot, r.request.TokenHash)
	return err
}

func (s *RobotStore) authorizeRenewal(ctx context.Context, r *renewal) error {
	refusal := fmt.Sprintf("robot %s of site %s is not enrolled in this registry", r.robot.Name, r.robot.Site)
	switch {
	case r.isRegistered():
		return nil
	case r.token.Revision > r.indexRevision:
		return kv.ErrConflict // The index may lack the record that was written with the token.
	case r.token.Exists() && r.previous.Exists() && r.request.ConfirmedFloor >= r.lossFloor:
		return fmt.Errorf("%s: %w", refusal, ErrEnrolledElsewhere)
	case r.lossFloor == 0:
		return protocol.Errorf(protocol.CodeUnauthenticated, "%s", refusal)
	}
	return s.checkNameRevocation(ctx, &r.transaction, r.robot, r.token)
}

func (s *RobotStore) commitRenewal(ctx context.Context, r *renewal) (Robot, error) {
	stored, isRegistered := r.previous.Value, r.isRegistered()
	hasLaterPatterns := r.lossFloor != 0 && r.robot.hasLaterPatterns(stored)
	isSameSite := r.previous.Exists() && stored.Site == r.robot.Site
	if isSameSite && !hasLaterPatterns { // An earlier certificate must not widen the patterns.
		r.robot.Repositories, r.robot.PatternsVersion = stored.Repositories, stored.PatternsVersion
	}

	isListed := isRegistered && stored.IsActive()
	if !isListed {
		// The robot has its earlier disk again, or was wiped after the backup.
		holder := s.identities.findNameHolder(r.robot.Site, r.robot.Name).Value
		isOtherDisk := holder.hasStoreOf(r.robot) && !holder.hasKeyOf(r.robot) && !s.isLocationShared(r.robot)
		r.replacesStore = isOtherDisk && (r.request.IsFirstOfProcess || !isRegistered)
	}
	if isRegistered {
		r.robot.Address, r.robot.StoreLocation = stored.Address, cmp.Or(r.robot.StoreLocation, stored.StoreLocation)
		r.robot.FeatureLevel = stored.FeatureLevel
	}
	if isListed {
		r.robot.Name = stored.Name
	} else {
		r.robot.Name = s.chooseRobotName(&r.enrollment)
	}

	isCurrent := isListed && !hasLaterPatterns && !r.token.Value.IsRetired && len(r.records) == 1
	if isCurrent && r.robot.StoreLocation == stored.StoreLocation && r.robot.Machine.Equal(stored.Machine) {
		r.transaction.If, r.transaction.IgnoresRestore = append(r.transaction.If, s.robots.IfUnchanged(r.previous)), true
		_, err := s.commitRobotRequest(ctx, r.transaction, stored)
		return stored, err
	}
	_, err := s.commitEnrollment(ctx, &r.enrollment)
	return r.robot, err
}
