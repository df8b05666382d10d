package metadata

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func (r Robot) hasLocationOf(other Robot) bool {
	return r.StoreLocation == other.StoreLocation && !r.StoreLocation.IsZero()
}

// linkRemovedDisks makes successor the SuccessorKey of the removed enrollments with its StoreLocation, which a rename or
// a renewal may change later.
func (s *Store) linkRemovedDisks(transaction *Transaction, successor Robot) {
	disks := s.identities.listUnlinkedDisks(successor)
	for _, disk := range disks[:min(len(disks), maxLinkedDiskCount)] {
		transaction.If = append(transaction.If, s.robots.IfUnchanged(disk))
		disk.Value.SuccessorKey = successor.PublicKey
		transaction.Then = append(transaction.Then, s.robots.Put(disk.Key, disk.Value))
	}
}

// listUnlinkedDisks returns the removed enrollments with the StoreLocation of successor and no SuccessorKey. It omits the
// holder of the name, which displaceRobot links, and a key's former enrollments, which a write would make its latest.
func (x *identityIndex) listUnlinkedDisks(successor Robot) (disks []Record[Robot]) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	for _, key := range x.robotsByLocation[successor.StoreLocation] {
		disk := x.robots[key].Value
		isUnlinked := disk.IsRemoved && disk.SuccessorKey == nil && !disk.hasKeyOf(successor)
		if isUnlinked && key != formatRobotKey(successor.Site, successor.Name) && findLatestEnrollment(x.listByKeyLocked(disk), disk).Key == key {
			disks = append(disks, x.robots[key])
		}
	}
	return disks
}

// listSuccessorsLocked returns robot, followed by the enrollments of its later disks.
func (x *identityIndex) listSuccessorsLocked(robot Robot) []Robot {
	chain := []Robot{robot}
	for robot.IsRemoved && robot.SuccessorKey != nil {
		successor := Robot{PublicKey: robot.SuccessorKey, KeyID: protocol.ComputeKeyID(robot.SuccessorKey)}
		record := findLatestEnrollment(x.listByKeyLocked(successor), successor)
		if !record.Exists() || slices.ContainsFunc(chain, successor.hasKeyOf) {
			break
		}
		robot, chain = record.Value, append(chain, record.Value)
	}
	return chain
}

// listEarlierDisks returns the removed enrollments, at any site, that the machine of robot had with other keys.
func (x *identityIndex) listEarlierDisks(robot Robot) (disks []Robot) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	isSameMachine := func(other Robot) bool { return other.hasKeyOf(robot) || other.IsRemoved && other.hasLocationOf(robot) }
	for _, record := range x.robots {
		if disk := record.Value; disk.IsRemoved && !disk.hasKeyOf(robot) && slices.ContainsFunc(x.listSuccessorsLocked(disk), isSameMachine) {
			disks = append(disks, disk)
		}
	}
	return disks
}

// GetLatestKeyID returns the key of the latest disk of the robot that has or had the given key.
func (s *Store) GetLatestKeyID(id protocol.KeyID) protocol.KeyID {
	x := s.identities
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	for _, key := range x.robotsByKeyID[id] {
		if chain := x.listSuccessorsLocked(x.robots[key].Value); len(chain) > 1 {
			return chain[len(chain)-1].KeyID
		}
	}
	return id
}
