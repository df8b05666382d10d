package fleet

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// RolloutProgress is how far the newest version of a tag has spread among the robots that should get it.
type RolloutProgress struct {
	RobotCount, FailedCount int
	// Ready is in the order of the fleet status.
	Ready []ReadyRobot
}

// ReadyRobot is a robot that reported the version at UnixTime.
type ReadyRobot struct {
	Site     string
	UnixTime int64
}

// MeasureRollout counts the robots that follow tag, at the sites that get its candidate or, without
// one, its version.
func MeasureRollout(tag protocol.TagEvent, status protocol.FleetStatus) (progress RolloutProgress) {
	version, reference := tag.GetNewestVersion(), tag.Reference()
	for _, robot := range status.Robots {
		if !robot.IsFollowing(reference) || tag.GetSiteRecord(robot.Site).Version != version {
			continue
		}
		progress.RobotCount++
		// After a rollback, a report from before ReleaseSequence names the version although the robot may have left it.
		switch index, found := robot.FindImage(reference); {
		case !found || robot.Images[index].Digest != version || robot.Images[index].Sequence < tag.ReleaseSequence:
		case robot.Images[index].IsHealthyAt(version):
			progress.Ready = append(progress.Ready, ReadyRobot{robot.Site, robot.ReadyTimes[index]})
		case robot.Images[index].HealthFailure != "":
			progress.FailedCount++
		}
	}
	return progress
}

func (s *Service) getRolloutStatus(ctx context.Context, reference protocol.Reference) (protocol.RolloutStatus, error) {
	tag, err := s.store.GetTag(ctx, reference)
	if err != nil {
		return protocol.RolloutStatus{}, err
	}
	status, err := s.GetStatus(ctx)
	progress := MeasureRollout(tag, status)
	return protocol.RolloutStatus{Tag: tag, RobotCount: progress.RobotCount, ReadyCount: len(progress.Ready), FailedCount: progress.FailedCount}, err
}
