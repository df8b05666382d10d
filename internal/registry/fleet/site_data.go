package fleet

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxListedSiteDataCount limits the tags of site data in a status, and so in the metrics. Each site's status has its own.
const maxListedSiteDataCount = 100

// limitSiteData removes, from a long list, the site data that all its followers use, and then the excess.
func limitSiteData(tags []protocol.TagStatus) []protocol.TagStatus {
	isSiteData := func(tag protocol.TagStatus) bool { return protocol.IsSiteData(tag.Tag.Repository) }
	var siteData []protocol.TagStatus
	for _, tag := range tags {
		if isSiteData(tag) {
			siteData = append(siteData, tag)
		}
	}
	if len(siteData) > maxListedSiteDataCount {
		siteData = slices.DeleteFunc(siteData, func(tag protocol.TagStatus) bool {
			return tag.UpToDateCount == tag.FollowerCount && tag.InactiveCount == 0
		})
		slices.SortStableFunc(siteData, func(left, right protocol.TagStatus) int { return right.FailedFollowerCount - left.FailedFollowerCount })
	}
	return append(slices.DeleteFunc(tags, isSiteData), siteData[:min(len(siteData), maxListedSiteDataCount)]...)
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
