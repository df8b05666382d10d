package cli

// What a node of release 3 omits from the fleet's status.

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// markWithdrawnVersions sets IsActiveWithdrawn in the robots of status. It reads the history of each tag of which a robot starts
// another version than its site's.
func markWithdrawnVersions(ctx context.Context, registry *client.Client, status protocol.FleetStatus) (err error) {
	histories := map[protocol.Reference]*rollout.Importer{}
	for _, robot := range status.Robots {
		for index, progress := range robot.Tags {
			if progress.ActiveDigest.IsZero() || progress.TargetDigest.IsZero() || progress.ActiveDigest == progress.TargetDigest {
				continue
			}
			if histories[progress.Tag] == nil {
				if histories[progress.Tag], err = importTagHistory(ctx, registry, progress.Tag); err != nil {
					return err
				}
			}
			robot.Tags[index].IsActiveWithdrawn = histories[progress.Tag].IsWithdrawn(robot.Site, progress.ActiveDigest)
		}
	}
	return nil
}

func importTagHistory(ctx context.Context, registry *client.Client, tag protocol.Reference) (*rollout.Importer, error) {
	events, err := client.Call(ctx, registry, protocol.GetTagHistory, tag)
	importer := rollout.NewImporter(&rollout.Directory{})
	for _, event := range events {
		importer.AddEvent(event, "")
	}
	return importer, err
}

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
