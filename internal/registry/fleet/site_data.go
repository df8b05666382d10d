package fleet

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxListedSiteDataCount limits the tags of site data in a status, and so in the metrics. Each site's status has its own.
const maxListedSiteDataCount = 100

// selectListedTags returns all tags but the excess of site data. Of that, it prefers failed tags, and omits those that all
// their followers use.
func (t tagTotals) selectListedTags() (tags []protocol.Reference) {
	var siteData []protocol.Reference
	for tag := range t {
		if protocol.IsSiteData(tag.Repository) {
			siteData = append(siteData, tag)
		} else {
			tags = append(tags, tag)
		}
	}
	if len(siteData) > maxListedSiteDataCount {
		siteData = slices.DeleteFunc(siteData, func(tag protocol.Reference) bool {
			counts := t[tag]
			return counts.UpToDateCount == counts.FollowerCount && counts.InactiveCount == 0
		})
		slices.SortFunc(siteData, func(left, right protocol.Reference) int {
			return cmp.Or(t[right].FailedFollowerCount-t[left].FailedFollowerCount, cmp.Compare(left.Repository, right.Repository), cmp.Compare(left.Tag, right.Tag))
		})
	}
	return append(tags, siteData[:min(len(siteData), maxListedSiteDataCount)]...)
}

// listFollowingSites returns the sites whose robots may follow tag.
func (s *Service) listFollowingSites(tag protocol.Reference) []string {
	if site, _, isSiteData := protocol.SplitSiteData(tag.Repository); isSiteData {
		return []string{site}
	}
	return s.store.Robots.ListSites()
}

// FindRelease3Follower returns SITE/NAME of a follower of tag whose agent is of release 3, or "".
func (s *Service) FindRelease3Follower(ctx context.Context, tag protocol.Reference) (string, error) {
	listMembers, err := s.syncMembers(ctx)
	if err != nil {
		return "", err
	}
	for _, site := range s.listFollowingSites(tag) {
		for _, robot := range listMembers(site) {
			// Only an agent after release 3 describes its machine, and a leader of release 3 drops the feature level.
			isRelease3 := robot.record.Agent.FeatureLevel == 0 && robot.enrollment.Machine.IsZero()
			if isRelease3 && slices.Contains(robot.record.State.ListFollowedTags(), tag) {
				return site + "/" + robot.enrollment.Name, nil
			}
		}
	}
	return "", nil
}
