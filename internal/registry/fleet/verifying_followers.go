package fleet

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// FindVerifyingFollower returns SITE/NAME of a robot that follows tag and has publisher keys, or "". Each push calls it, so it
// reads only this node's mirrors, and does not wait for them.
func (s *Service) FindVerifyingFollower(tag protocol.Reference) string {
	if protocol.IsSiteData(tag.Repository) {
		return s.findVerifyingFollowerAtSites(tag, s.listFollowingSites(tag))
	}
	for site := range s.verifyingSites.Range {
		if robot := s.findVerifyingFollowerAtSites(tag, []string{site.(string)}); robot != "" {
			return robot
		}
	}
	return ""
}

func (s *Service) observeVerifyingRobots(site kv.Record[siteRecord]) {
	for _, record := range site.Value.Robots {
		if record.Agent.RequiresSignatures || len(record.Agent.VerifiedTags) > 0 {
			s.verifyingSites.Store(site.Key, true)
			return
		}
	}
	s.verifyingSites.Delete(site.Key)
}

func (s *Service) findVerifyingFollowerAtSites(tag protocol.Reference, scopes []string) string {
	for _, scope := range scopes {
		site := protocol.GetScopeSite(scope)
		for name, record := range s.sites.mirror.Get(site).Value.Robots {
			hasKeys := record.Agent.RequiresSignatures || slices.Contains(record.Agent.VerifiedTags, tag)
			if !hasKeys || !slices.Contains(record.State.ListFollowedTags(), tag) {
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
