package fleet

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// FindVerifyingFollower returns SITE/NAME of a robot that follows tag and has publisher keys, or "". Each push calls it, so it
// reads only this node's mirrors, and does not wait for them.
func (s *Service) FindVerifyingFollower(tag protocol.Reference) string {
	return s.findVerifyingFollowerAtSites(tag, s.listFollowingSites(tag))
}

func (s *Service) findVerifyingFollowerAtSites(tag protocol.Reference, scopes []string) string {
	for _, scope := range scopes {
		site := protocol.GetScopeSite(scope)
		for name, record := range s.sites.mirror.Get(site).Value.Robots {
			if !record.Agent.RequiresSignatures || !slices.Contains(record.State.ListFollowedTags(), tag) {
				continue
			}
			if enrollment, found := findRobot(s.store.Robots.ListRobots(site), name); found && enrollment.IsActive() && record.matchesRobot(enrollment) {
				if scope == site || scope == enrollment.GetID() {
					return site + "/" + name
				}
			}
		}
	}
	return ""
}
