//go:build !robot

package cli

import (
	"context"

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
