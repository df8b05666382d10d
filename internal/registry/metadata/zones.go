package metadata

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// MinZoneCount is the number of zones for three replicas, and the smallest in which a quorum outlasts any one zone.
const MinZoneCount = 3

// ValidateZones accepts a cluster without zones, and one with at least MinZoneCount zones that store new packs, of which
// none has a majority of the voters. A zone may have half of them, because a cluster grows by one node at a time.
func (t Topology) ValidateZones() error {
	if !t.HasZones() {
		return nil
	}
	for _, node := range t {
		if node.Zone == "" {
			return fmt.Errorf("node %s has no zone: either every node has one, or none has", node.Name)
		}
		if err := protocol.ValidateName("zone", node.Zone); err != nil {
			return err
		}
	}

	if zoneCount := len(t.ListStorageNodes().ListActiveNodes().GroupByFailureDomain()); zoneCount < MinZoneCount {
		return fmt.Errorf("expected at least %d zones with a node that is not draining, actual zone count %d", MinZoneCount, zoneCount)
	}
	if zone, zoneVoterCount := t.findLargestZone(); 2*zoneVoterCount > len(t.ListVoters()) {
		return fmt.Errorf("zone %s would have %d of the %d voters: no zone may have a majority", zone, zoneVoterCount, len(t.ListVoters()))
	}
	return nil
}

// ValidateZoneChange is ValidateZones for t and for its started nodes. If those of previous are invalid too, as release 4
// allowed, they do not count, so that the commands which repair that can run.
func (t Topology) ValidateZoneChange(previous Topology) error {
	if err := t.ValidateZones(); err != nil {
		return err
	}
	if err := t.ListStartedNodes().ValidateZones(); err != nil && previous.ListStartedNodes().ValidateZones() == nil {
		return fmt.Errorf("without the added nodes that have not started: %w", err)
	}
	return nil
}

// CheckFirstStart fails if the vote of the unstarted node added would give its zone a majority of the started voters.
func (t Topology) CheckFirstStart(added Node) error {
	voters := append(t.ListVoters().ListStartedNodes(), added)
	if zoneVoterCount := len(voters.GroupByFailureDomain()[added.Zone]); added.Zone != "" && 2*zoneVoterCount > len(voters) {
		return fmt.Errorf("zone %s would have %d of the %d started voters, so node %s joins once an added node of another zone has started",
			added.Zone, zoneVoterCount, len(voters), added.Name)
	}
	return nil
}

// CheckZoneTolerance fails if the loss of one zone would leave no quorum.
func (t Topology) CheckZoneTolerance() error {
	if zone, zoneVoterCount := t.findLargestZone(); t.HasZones() && 2*zoneVoterCount >= len(t.ListVoters()) {
		return fmt.Errorf("zone %s has %d of the %d voters, so its loss would leave no quorum: each zone needs less than half of them",
			zone, zoneVoterCount, len(t.ListVoters()))
	}
	return nil
}

// findLargestZone returns the first zone, by name, among those with most voters.
func (t Topology) findLargestZone() (zone string, voterCount int) {
	votersByZone := t.ListVoters().GroupByFailureDomain()
	for _, name := range slices.Sorted(maps.Keys(votersByZone)) {
		if len(votersByZone[name]) > voterCount {
			zone, voterCount = name, len(votersByZone[name])
		}
	}
	return zone, voterCount
}
