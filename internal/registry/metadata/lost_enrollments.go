package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// This file handles robots whose latest enrollment the cluster has lost, through a restore or a forced quorum.

// derivePatternsVersion sets the PatternsVersion of robot, an enrollment that replaces predecessors.
func (s *Store) derivePatternsVersion(ctx context.Context, robot *Robot, predecessors []Record[Robot]) error {
	for _, predecessor := range predecessors {
		if !robot.hasKeyOf(predecessor.Value) {
			continue
		}
		robot.PatternsVersion = max(robot.PatternsVersion, predecessor.Value.PatternsVersion)
		if !slices.Equal(robot.Repositories, predecessor.Value.Repositories) {
			floor, err := s.GetCounterFloor(ctx)
			if err != nil {
				return err
			}
			robot.PatternsVersion = max(robot.PatternsVersion, floor) + 1
		}
	}
	return nil
}

// hasLaterPatterns reports whether the patterns of r, which come from a trusted certificate, must replace those of
// stored. Without an order, as with certificates of release 2, they may only narrow them.
func (r Robot) hasLaterPatterns(stored Robot) bool {
	if r.PatternsVersion != stored.PatternsVersion {
		return r.PatternsVersion > stored.PatternsVersion
	}
	return !slices.Equal(r.Repositories, stored.Repositories) && stored.Repositories.Includes(r.Repositories)
}

// nameRevocation excludes every unregistered key that presents a certificate for a robot's name.
type nameRevocation struct {
	// CounterFloor is the one at which it applies. After a later loss of writes, the name may belong to a replacement.
	CounterFloor uint64 `cbor:"1,keyasint"`
}

func (nameRevocation) describeWrite() string {
	return "revoked, if it registers with an earlier certificate"
}

func (s *Store) getNameRevocationTable() *Table[nameRevocation] {
	return NewTable[nameRevocation](s, "revoked-robot-names")
}

// prepareNameRevocation adds a nameRevocation to transaction if the cluster has lost writes.
func (s *Store) prepareNameRevocation(ctx context.Context, transaction *Transaction, request protocol.RobotRequest) (isAdded bool, err error) {
	floor, err := s.GetCounterFloor(ctx)
	if err != nil || floor == 0 {
		return false, err
	}
	if err := cmp.Or(protocol.ValidateName("site", request.Site), protocol.ValidateName("robot", request.Robot)); err != nil {
		return false, err
	}
	transaction.Then = append(transaction.Then, s.getNameRevocationTable().Put(formatRobotKey(request.Site, request.Robot), nameRevocation{floor}))
	return true, nil
}

// checkNameRevocation fails if the name of robot, whose key is not registered under it, is revoked. It then revokes token
// and thereby the key, so that peers refuse it too. Otherwise it makes that a condition of transaction.
func (s *Store) checkNameRevocation(ctx context.Context, transaction *Transaction, robot Robot, token Record[tokenState]) error {
	revocation, err := getForUpdate(ctx, transaction, s.getNameRevocationTable(), formatRobotKey(robot.Site, robot.Name))
	if err != nil || !revocation.Exists() {
		return err
	}
	if floor, err := s.GetCounterFloor(ctx); err != nil || floor != revocation.Value.CounterFloor {
		return err
	}
	token.Value.Info.IsRevoked = true
	_, err = s.tokens.CompareAndPut(ctx, token.Key, token.Revision, token.Value)
	return cmp.Or(err, s.tokenMirror.Sync(ctx), newRevokedError(robot))
}
