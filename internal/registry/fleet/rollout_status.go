package fleet

import (
	"cmp"
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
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
	if tag := fleet.describeTag(reference); tag.FollowerCount+tag.FailedCount > 0 && !tag.IsMissing {
		status.Tag, status.RolloutCounts = tag.Event, tag.RolloutCounts
	}
	_, robots := s.describeSites(selectBehindSites(fleet.sites, reference), fleet.assessor, true)
	for _, robot := range selectBehindRobots(robots, reference) {
		progress, _ := robot.FindTag(reference)
		status.Behind = append(status.Behind, protocol.BehindRobot{
			Name: robot.Name, Site: robot.Site, Reason: hideOtherRepositories(ctx, &robot, cmp.Or(progress.WithheldFailure, progress.Reason, progress.InactiveReason)),
			IsReady: progress.IsCounted && progress.State == protocol.StateReady,
		})
	}
	details, err := s.DescribeRollout(ctx, status.Tag)
	status.Soak, status.PauseFailure, status.NamedRobots = details.Soak, details.PauseFailure, details.NamedRobots
	return status, cmp.Or(err, fleet.assessor.getError())
}

// DescribeRollout describes event, which is from a status that the caller of ctx has received.
func (s *Service) DescribeRollout(ctx context.Context, event protocol.TagEvent) (details protocol.RolloutDetails, err error) {
	state, err := s.store.Tags.GetRolloutState(ctx, event)
	if err != nil {
		return details, err
	}
	details.RolledBackDigest = state.GetRolledBackVersion()
	if access.GetPrincipal(ctx).VisibleSite != "" { // The other details cover all sites.
		return details, nil
	}
	if !event.Rollout.Candidate.IsZero() {
		details.RollbackTarget = event.Version
	} else if details.RollbackTarget, err = state.FindRollbackTarget(event.Reference()); err != nil {
		details.RollbackRefusal = err.Error()
	}

	details.PauseFailure = s.getPauseFailure(event)
	if details.Soak, err = s.describeSoak(ctx, event); err != nil {
		return details, err
	}
	details.NamedRobots, err = s.listNamedRobots(ctx, event)
	return details, err
}

// selectBehindSites returns enough sites for selectBehindRobots.
func selectBehindSites(sites []*siteSummary, tag protocol.Reference) (selected []*siteSummary) {
	behindCount, inactiveCount := 0, 0
	for index := 0; index < len(sites) && behindCount < maxBehindCount; index++ {
		progress := sites[index].GetProgress(tag)
		siteBehindCount := max(progress.RobotCount-progress.ReadyCount, progress.FailedCount)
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
		case progress.FailedKeyID != 0:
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
