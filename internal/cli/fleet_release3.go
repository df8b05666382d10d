package cli

// What a node of release 3 omits from the fleet's status.

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// convertRelease3Status returns the last page of query. A node of release 3 lists everything, and omits the totals and some counts of tags.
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

	isOmitted := func(site string) bool { return query.Detail == protocol.DetailTotals || site <= query.AfterSite }
	status.Sites = slices.DeleteFunc(status.Sites, func(site protocol.SiteStatus) bool { return isOmitted(site.Name) })
	status.Robots = slices.DeleteFunc(status.Robots, func(robot protocol.RobotStatus) bool { return isOmitted(robot.Site) })
	return status
}
