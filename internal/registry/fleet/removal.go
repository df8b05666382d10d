package fleet

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// minAbsenceDuration is the time without contact after which a robot that was removed while it ran is listed again
// without a restart. It exceeds a change of leader or node plus the interval of an idle session's traffic.
const minAbsenceDuration = 10 * time.Minute

// removeRobot implements protocol.RemoveRobot.
func (s *Service) removeRobot(ctx context.Context, request protocol.RobotRequest) (protocol.Empty, error) {
	if err := errors.Join(s.store.SyncRobots(ctx), s.sites.mirror.Sync(ctx)); err != nil {
		return protocol.Empty{}, err
	}
	var runningInstance uint32
	if robot, found := findRobot(s.store.ListRobots(request.Site), request.Robot); found {
		if record, status := s.describeLastReport(robot); record.matchesRobot(robot) && !status.IsOffline {
			runningInstance = record.Instance
		}
	}
	return protocol.Empty{}, s.store.RemoveRobot(ctx, request, runningInstance)
}

// hasKeptRunning reports whether a report of instance describes the run during which robot was removed.
func (s *Service) hasKeptRunning(robot metadata.Robot, instance uint32) bool {
	if !robot.IsRemovedInstance(instance) {
		return false
	}
	record, status := s.describeLastReport(robot)
	isRenamed := !record.matchesRobot(robot) // A replacement has taken its name.
	return isRenamed || !status.IsOffline || isRecent(status.ContactTime, s.Now(), minAbsenceDuration)
}

// describeLastReport returns the record and the status of robot, even if it is removed.
func (s *Service) describeLastReport(robot metadata.Robot) (robotRecord, protocol.RobotStatus) {
	record, now := s.sites.mirror.Get(robot.Site).Value.Robots[robot.Name], s.Now()
	session := s.activity.sumActivity(robot.Site, now).Sessions[cmp.Or(record.LeaseKey, robot.Site)]
	return record, describeRobot(robot.Site, member{robot, record}, session, now)
}
