package cli

// What a node of release 3 omits from the fleet's status.

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// convertRelease3Status returns the page of query. A node of release 3 lists everything, and omits the totals and some counts of tags.
func convertRelease3Status(status protocol.FleetStatus, query protocol.FleetQuery) protocol.FleetStatus {
	for index := range status.Sites {
		status.Totals.AddSite(&status.Sites[index])
	}
	summary := protocol.SummarizeRobots(status.Robots)
	for index := range status.Tags {
		tag := &status.Tags[index]
		counts := summary.GetProgress(tag.Tag).TagCounts
		counts.RolloutCounts = tag.RolloutCounts // It includes the failures of a withheld candidate.
		tag.TagCounts = counts
	}

	status.LastSite = findLastSiteOfPage(status, query)
	isOmitted := func(site string) bool {
		return query.Detail == protocol.DetailTotals || site <= query.AfterSite || (status.LastSite != "" && site > status.LastSite)
	}
	status.Sites = slices.DeleteFunc(status.Sites, func(site protocol.SiteStatus) bool { return isOmitted(site.Name) })
	status.Robots = slices.DeleteFunc(status.Robots, func(robot protocol.RobotStatus) bool { return isOmitted(robot.Site) })
	return status
}

// findLastSiteOfPage returns protocol.FleetStatus.LastSite for a status that lists everything.
func findLastSiteOfPage(status protocol.FleetStatus, query protocol.FleetQuery) string {
	if query.PageSize == 0 || query.Detail == protocol.DetailTotals {
		return ""
	}
	robotCounts, listedCount := map[string]int{}, 0
	for _, robot := range status.Robots {
		robotCounts[robot.Site]++
	}
	for _, site := range status.Sites[:max(len(status.Sites)-1, 0)] {
		if site.Name <= query.AfterSite {
			continue
		}
		if listedCount += max(robotCounts[site.Name], 1); listedCount >= query.PageSize {
			return site.Name
		}
	}
	return ""
}
