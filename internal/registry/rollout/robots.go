package rollout

import (
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// A robot shares the state of its site until the tag first selects or pins it. It is then forked: it gets a copy of that
// state, and the rules treat it as one more site, whose assignment follows that of its own site unless it has a pin or a
// selection itself. Its record is still part of the one that is signed for its site.

// hasOwnState reports whether index is a site or a forked robot.
func (s *State) hasOwnState(index SiteIndex) bool {
	return s.directory.getParent(index) == noSite || s.getSite(index).isForked
}

// findScope returns the index whose state applies to a site or robot.
func (s *State) findScope(scope string) SiteIndex {
	if index := s.findSite(scope); index != noSite && s.hasOwnState(index) {
		return index
	}
	return s.findSite(protocol.GetScopeSite(scope))
}

// forkRobots gives each robot of scopes its own state, unless it has one.
func (s *State) forkRobots(scopes IndexSet[SiteIndex]) {
	var forked IndexSet[SiteIndex]
	for robot := range scopes.listIndexes() {
		if s.hasOwnState(robot) {
			continue
		}
		forked.addIndex(robot)
		site := s.updateSite(s.directory.getParent(robot))
		site.robots = append(slices.Clip(site.robots), robot)
		state := siteState{sequences: site.sequences, updateSequence: site.updateSequence, isForked: true}
		*s.updateSite(robot) = state
	}
	if forked.IsZero() {
		return
	}

	for index := range s.withdrawnVersions.listIndexes() {
		s.versions[index].exceptions = s.inheritMembership(s.versions[index].exceptions, forked)
	}
	for index := range s.ranks {
		s.ranks[index].sites = s.inheritMembership(s.ranks[index].sites, forked)
	}
}

// inheritMembership returns scopes with exactly those of robots whose sites it has.
func (s *State) inheritMembership(scopes, robots IndexSet[SiteIndex]) IndexSet[SiteIndex] {
	var members IndexSet[SiteIndex]
	for robot := range robots.listIndexes() {
		if scopes.hasIndex(s.directory.getParent(robot)) {
			members.addIndex(robot)
		}
	}
	if members.IsZero() && !scopes.intersects(robots) {
		return scopes
	}
	return scopes.computeDifference(robots).computeUnion(members)
}

// includeRobots returns a new set of scopes and the forked robots of its sites.
func (s *State) includeRobots(scopes IndexSet[SiteIndex]) IndexSet[SiteIndex] {
	var robots IndexSet[SiteIndex]
	for site := range scopes.listIndexes() {
		for _, robot := range s.getSite(site).robots {
			robots.addIndex(robot)
		}
	}
	return scopes.computeUnion(robots)
}

// HasRobotOverride implements protocol.SiteRecordSource.
func (s *State) HasRobotOverride(site string) bool {
	return slices.ContainsFunc(s.getSite(s.findSite(site)).robots, func(robot SiteIndex) bool { return s.getAssignment(robot).source != sourceTag })
}

// HasCandidate reports whether the rollout, and no pin, decides the version of site or of one of its robots.
func (s *State) HasCandidate(site string) bool {
	index := s.findSite(site)
	isSelected := func(scope SiteIndex) bool { return s.getAssignment(scope).source == sourceCandidate }
	return isSelected(index) || slices.ContainsFunc(s.getSite(index).robots, isSelected)
}

// findSharedWithdrawals returns the versions that are withdrawn from a robot of site, and that none of its other robots
// may start or return to. The site's own list has them, so that a failed canary leaves no entry of its own in every later record.
func (s *State) findSharedWithdrawals(site SiteIndex) (shared IndexSet[VersionIndex]) {
	robots := s.getSite(site).robots
	if len(robots) == 0 {
		return shared
	}

	scopes := append([]SiteIndex{site}, robots...)
	for index := range s.withdrawnVersions.listIndexes() {
		version := &s.versions[index]
		mayUseVersion := func(scope SiteIndex) bool { return s.getAssignment(scope).version == index || s.hasRank(scope, index) }
		if version.rank == 0 && slices.ContainsFunc(robots, version.isWithdrawnFrom) && !slices.ContainsFunc(scopes, mayUseVersion) {
			shared.addIndex(index)
		}
	}
	return shared
}

// BuildSiteRecord returns the one record for all robots of site, which may be empty. event must have its SiteRecords.
// getContent returns the encoded form of a record's version.
func BuildSiteRecord(event protocol.TagEvent, site string, getContent func(protocol.TagRecord) ([]byte, error)) (protocol.TagRecord, error) {
	record := event.GetSiteRecord(site).WithWithdrawals(event.SiteRecords.ListWithdrawals(site))
	if record.Site == "" {
		record.Recipient = site
	}
	record.IsTagVersion = record.Site != "" && record.Version == event.Version
	state, hasLog := event.SiteRecords.(*State)
	if !hasLog {
		return record, nil
	}

	var overrides protocol.RobotOverrides
	indexesByEncoding, siteIndex := map[string]int{}, state.findSite(site)
	shared := state.findSharedWithdrawals(siteIndex)
	hasSoak := event.StagePlan.IsRunning() && state.HasCandidate(site)
	for _, robot := range state.getSite(siteIndex).robots {
		robotID := state.directory.names[robot]
		own := event.GetSiteRecord(robotID).WithWithdrawals(state.listWithdrawals(robot, shared))
		// A later sequence only makes the other robots abandon an update whose version the tag has left.
		record.RollbackSequence = max(record.RollbackSequence, own.RollbackSequence)

		override := protocol.NewRobotOverride(record, own)
		override.IsPinnedToCandidate = hasSoak && state.getAssignment(robot).source == sourcePin && own.Version == event.StagePlan.Candidate
		if own.Version != record.Version {
			var err error
			if override.Version, err = getContent(own); err != nil {
				return record, err
			}
		}
		if !override.HasEffect() {
			continue
		}
		encoding := string(protocol.Marshal(override))
		if _, found := indexesByEncoding[encoding]; !found {
			indexesByEncoding[encoding], overrides = len(overrides), append(overrides, override)
		}
		_, key := protocol.ParseRobotID(robotID)
		group := &overrides[indexesByEncoding[encoding]]
		group.Keys = append(group.Keys, key)
	}
	if len(overrides) > 0 {
		record.Robots = &overrides
	}
	return record, nil
}

// ListPinExpiries returns the Pin.ExpiryUptime of each scope whose pin has one.
func (s *State) ListPinExpiries() map[string]time.Duration {
	expiries := map[string]time.Duration{}
	for index := range s.sites {
		if expiry := s.sites[index].pinExpiry; expiry != 0 {
			expiries[s.directory.names[index]] = expiry
		}
	}
	return expiries
}

// FindEarliestPinExpiry returns zero if no pin expires.
func (s *State) FindEarliestPinExpiry() (earliest time.Duration) {
	for _, expiry := range s.ListPinExpiries() {
		if earliest == 0 || expiry < earliest {
			earliest = expiry
		}
	}
	return earliest
}

// describeScope names a scope in a message.
func describeScope(scope string) string {
	if protocol.IsRobotID(scope) {
		return "robot " + scope
	}
	return fmt.Sprintf("site %q", scope)
}

// describeScope prefers the name of a robot to its ID.
func (f Fleet) describeScope(scope string) string {
	if robots := f.listRobotsIn(scope); protocol.IsRobotID(scope) && len(robots) > 0 {
		return fmt.Sprintf("robot %q of site %q", robots[0].Name, protocol.GetScopeSite(scope))
	}
	return describeScope(scope)
}
