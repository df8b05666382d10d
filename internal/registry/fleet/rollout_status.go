package fleet

import (
	"cmp"
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxBehindCount limits protocol.RolloutStatus.Behind.
const maxBehindCount = 20

func (s *Service) getRolloutStatus(ctx context.Context, reference protocol.Reference) (protocol.RolloutStatus, error) {
	event, err := s.store.Tags.GetTag(ctx, reference)
	if err != nil {
		return protocol.RolloutStatus{}, err
	}
	fleet, err := s.summarizeFleet(ctx)
	if err != nil {
		return protocol.RolloutStatus{}, err
	}

	status := protocol.RolloutStatus{Tag: event}
	if tag := fleet.describeTag(reference); tag.FollowerCount > 0 && !tag.IsMissing {
		status.Tag, status.RolloutCounts = tag.Event, tag.RolloutCounts
	}
	_, robots := s.describeSites(selectBehindSites(fleet.sites, reference), fleet.assessor, true)
	for _, robot := range selectBehindRobots(robots, reference) {
		progress, _ := robot.FindTag(reference)
		status.Behind = append(status.Behind, protocol.BehindRobot{
			Name: robot.Name, Site: robot.Site, Reason: cmp.Or(progress.WithheldFailure, progress.Reason, progress.InactiveReason),
			IsReady: progress.IsCounted && progress.State == protocol.StateReady,
		})
	}
	if status.Soak, err = s.describeSoak(ctx, status.Tag); err != nil {
		return status, err
	}
	status.PauseFailure = s.getPauseFailure(status.Tag)
	status.NamedRobots, err = s.listNamedRobots(ctx, status.Tag)
	return status, cmp.Or(err, fleet.assessor.getError())
}

// selectBehindSites returns enough sites for selectBehindRobots.
func selectBehindSites(sites []*siteSummary, tag protocol.Reference) (selected []*siteSummary) {
	behindCount, inactiveCount := 0, 0
	for index := 0; index < len(sites) && behindCount < maxBehindCount; index++ {
		progress := sites[index].GetProgress(tag)
		siteBehindCount := max(progress.RobotCount-progress.ReadyCount, progress.WithheldFailureCount)
		siteInactiveCount := progress.ReadyCount - progress.ActiveCount
		isInactiveNeeded := siteInactiveCount > 0 && inactiveCount < maxBehindCount
		if siteBehindCount > 0 || isInactiveNeeded {
			selected = append(selected, sites[index])
			behindCount, inactiveCount = behindCount+siteBehindCount, inactiveCount+siteInactiveCount
		}
	}
	return selected
}

// selectBehindRobots returns the robots of protocol.RolloutStatus.Behind.
func selectBehindRobots(robots []protocol.RobotStatus, tag protocol.Reference) []protocol.RobotStatus {
	var behind, inactive []protocol.RobotStatus
	for index := 0; index < len(robots) && len(behind) < maxBehindCount; index++ {
		switch progress, _ := robots[index].FindTag(tag); {
		case progress.WithheldFailure != "":
			behind = append(behind, robots[index])
		case !progress.IsCounted:
		case progress.Reason != "":
			behind = append(behind, robots[index])
		case progress.InactiveReason != "" && len(inactive) < maxBehindCount:
			inactive = append(inactive, robots[index])
		}
	}
	behind = append(behind, inactive...)
	return behind[:min(len(behind), maxBehindCount)]
}
