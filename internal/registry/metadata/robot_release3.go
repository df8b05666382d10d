package metadata

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// This file is needed only while nodes of release 3 can be in the cluster. They find a robot under its site and name, and
// list every record that is not removed, so an enrollment must also rewrite the records that it supersedes.

// maxDisplacedCount keeps such an enrollment within kv.MaxTransactionSize.
const maxDisplacedCount = 24

// prepareRelease3Records is prepareRecord in the format of release 3.
func (s *RobotStore) prepareRelease3Records(ctx context.Context, e *enrollment) error {
	e.robot.Machine, e.robot.FeatureLevel = protocol.Machine{}, 0 // Release 3 would keep the unknown fields when it gives the name to another key.
	holder, err := kv.GetForUpdate(ctx, &e.transaction, s.robots, formatRobotName(e.robot.Site, e.robot.Name))
	if err != nil {
		return err
	}
	if holder.Revision > e.indexRevision {
		return kv.ErrConflict
	}

	disks := s.listRelease3Disks(e)
	if holder.Exists() && !holder.Value.hasKeyOf(e.robot) {
		isSameStore := slices.ContainsFunc(disks, func(disk kv.Record[Robot]) bool { return disk.Key == holder.Key })
		if err := s.displaceNameHolder(ctx, e, holder.Value, isSameStore); err != nil {
			return err
		}
	}
	for _, disk := range disks {
		if disk.Key == holder.Key {
			continue
		}
		disk.Value.SuccessorKey = e.robot.PublicKey
		e.transaction.If = append(e.transaction.If, s.robots.IfUnchanged(disk))
		if err := s.displaceRobot(ctx, e, disk.Value); err != nil {
			return err
		}
	}
	s.prepareReplacement(&e.transaction, e.records, holder.Key, e.robot)
	return nil
}

// listRelease3Disks returns the records that get the key of e as their SuccessorKey: those whose store it replaces, and the
// removed ones at the store location that it leaves.
func (s *RobotStore) listRelease3Disks(e *enrollment) (disks []kv.Record[Robot]) {
	if e.replacesStore {
		disks = s.identities.listRecordsAtStore(e.robot)
	}
	if e.previous.Value.StoreLocation != e.robot.StoreLocation {
		isPresent := func(disk kv.Record[Robot]) bool { return !disk.Value.IsRemoved }
		disks = append(disks, slices.DeleteFunc(s.identities.listRecordsAtStore(e.previous.Value), isPresent)...)
	}
	disks = slices.DeleteFunc(disks, func(disk kv.Record[Robot]) bool { return disk.Value.IsRevoked || disk.Value.SuccessorKey != nil })
	return disks[:min(len(disks), maxDisplacedCount)]
}

// displaceNameHolder moves holder, whose name e takes, to a suffixed name.
func (s *RobotStore) displaceNameHolder(ctx context.Context, e *enrollment, holder Robot, isSameStore bool) error {
	isOutdated := s.identities.findRecord(holder.PublicKey).Key != formatRobotName(holder.Site, holder.Name)
	if isOutdated { // A write would make it the current record of its key.
		_, err := s.retireToken(ctx, &e.transaction, holder.TokenID)
		return err
	}
	if isSameStore {
		holder.SuccessorKey = e.robot.PublicKey
	}
	holder.IsRemoved, holder.IsDisplaced, holder.NameSuccessorKey = true, true, e.robot.PublicKey
	holder.Name = holder.findSuffixedName(func(name string) bool { return !s.robotMirror.Get(formatRobotName(holder.Site, name)).Exists() })
	e.transaction.If = append(e.transaction.If, s.robots.IfRevision(formatRobotName(holder.Site, holder.Name), 0))
	return s.displaceRobot(ctx, e, holder)
}

// displaceRobot keeps robot as a removed one, so that it can return without a site token.
func (s *RobotStore) displaceRobot(ctx context.Context, e *enrollment, robot Robot) error {
	if !robot.IsRemoved {
		robot.IsRemoved, robot.IsDisplaced = true, true
	}
	e.transaction.Then = append(e.transaction.Then, s.robots.Put(formatRobotName(robot.Site, robot.Name), robot))
	_, err := s.retireToken(ctx, &e.transaction, robot.TokenID)
	return err
}
