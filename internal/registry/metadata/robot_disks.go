package metadata

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

func (r Robot) hasLocationOf(other Robot) bool {
	return r.StoreLocation == other.StoreLocation && !r.StoreLocation.IsZero()
}

// linkRemovedDisks makes successor the SuccessorKey of the removed enrollments with location. That is its current or
// previous StoreLocation, which a rename or a renewal changes.
func (s *RobotStore) linkRemovedDisks(transaction *kv.Transaction, successor Robot, location object.Digest) {
	disks := s.identities.listUnlinkedDisks(successor, location)
	for _, disk := range disks[:min(len(disks), maxLinkedDiskCount)] {
		transaction.If = append(transaction.If, s.robots.IfUnchanged(disk))
		disk.Value.SuccessorKey = successor.PublicKey
		transaction.Then = append(transaction.Then, s.robots.Put(disk.Key, disk.Value))
	}
}

// listUnlinkedDisks returns the removed enrollments with location and no SuccessorKey. It omits the holder of the name
// of successor, which displaceRobot links, and a key's former enrollments, which a write would make its latest.
func (x *identityIndex) listUnlinkedDisks(successor Robot, location object.Digest) (disks []kv.Record[Robot]) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	for _, key := range x.robotsByLocation[location] {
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

// listEarlierDisks returns the removed enrollments, at any site, that the machine of robot had with other keys, and
// those of its site whose names it has taken. The result may have duplicates.
func (x *identityIndex) listEarlierDisks(robot Robot) (disks []Robot) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	predecessors := map[string][]Robot{} // By the public key of their successor.
	for _, record := range x.robots {
		disk := record.Value
		if !disk.IsRemoved || disk.hasKeyOf(robot) {
			continue
		}
		if disk.hasLocationOf(robot) {
			disk.SuccessorKey = robot.PublicKey
		}
		if disk.Site != robot.Site { // A spare machine takes the names of robots at many sites.
			disk.NameSuccessorKey = nil
		}
		for _, key := range []string{string(disk.SuccessorKey), string(disk.NameSuccessorKey)} {
			predecessors[key] = append(predecessors[key], disk)
		}
	}

	for keys := []string{string(robot.PublicKey)}; len(keys) > 0; keys = keys[1:] {
		for _, disk := range predecessors[keys[0]] {
			if disks = append(disks, disk); findLatestEnrollment(x.listByKeyLocked(disk), disk).Value.IsRemoved {
				keys = append(keys, string(disk.PublicKey))
			}
		}
		delete(predecessors, keys[0])
	}
	return disks
}

// GetLatestKeyID returns the key of the latest disk of the robot that has or had the given key.
func (s *RobotStore) GetLatestKeyID(id protocol.KeyID) protocol.KeyID {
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
