package fleet

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// contactTimeout exceeds the longest silence of a connected site.
const contactTimeout = transport.ServerPingInterval + 2*idleSaveInterval

// GetStatus returns the state of every site and of every robot that is enrolled and not revoked.
func (s *Service) GetStatus(ctx context.Context) (protocol.FleetStatus, error) {
	status := protocol.FleetStatus{Robots: []protocol.RobotStatus{}, Sites: []protocol.SiteStatus{}}
	robotsBySite, err := s.listRobotNames(ctx)
	if err = errors.Join(err, s.sites.mirror.Sync(ctx), s.activity.mirror.Sync(ctx)); err != nil {
		return status, err
	}
	now := time.Now()
	for _, name := range slices.Sorted(maps.Keys(robotsBySite)) {
		site, robots := describeSite(name, robotsBySite[name], s.sites.mirror.Get(name).Value, s.sumActivity(name, now), now)
		status.Sites, status.Robots = append(status.Sites, site), append(status.Robots, robots...)
	}
	return status, nil
}

func describeSite(name string, robotNames []string, record siteRecord, activity siteActivity, now time.Time) (protocol.SiteStatus, []protocol.RobotStatus) {
	site := protocol.SiteStatus{
		Name: name, ContactTime: activity.ContactTime, IsOffline: now.Sub(time.Unix(activity.ContactTime, 0)) > contactTimeout,
		UplinkBytes: activity.TotalBytes, MonthUplinkBytes: activity.MonthBytes,
	}
	if progress := activity.Progress; progress.IsRunning {
		site.Download = &protocol.DownloadStatus{Percent: progress.Percent}
		if progress.RemainingSeconds > 0 {
			site.Download.FinishTime = time.UnixMilli(activity.ProgressTime).Unix() + progress.RemainingSeconds
		}
	}
	var robots []protocol.RobotStatus
	for _, robotName := range robotNames {
		if reported, found := record.Robots[robotName]; found {
			robots = append(robots, describeRobot(robotName, reported, site))
			site.LayerPullBytes += reported.LayerPullBytes
			if !reported.State.IsOffline {
				site.StallReason = cmp.Or(site.StallReason, reported.State.StallReason)
			}
		}
	}
	site.RobotCount = len(robots)
	if site.Download != nil && (site.StallReason != "" || site.IsOffline) {
		site.Download.FinishTime = 0
	}
	return site, robots
}

func describeRobot(name string, record robotRecord, site protocol.SiteStatus) protocol.RobotStatus {
	robot := protocol.RobotStatus{
		Name: name, Site: site.Name, RobotState: record.State, ReadyTimes: record.ReadyTimes,
		ContactTime: site.ContactTime, LayerPullBytes: record.LayerPullBytes,
	}
	if robot.IsOffline {
		robot.ContactTime = record.OfflineTime
	} else if robot.IsUpdating {
		robot.Download = site.Download
	}
	return robot
}

// listSites returns the sorted names of the sites that have a token, and fails unless they include required.
func (s *Service) listSites(ctx context.Context, required ...string) ([]string, error) {
	robotsBySite, err := s.listRobotNames(ctx)
	if err != nil {
		return nil, err
	}
	for _, site := range required {
		if _, found := robotsBySite[site]; !found {
			return nil, protocol.Errorf(protocol.CodeNotFound, "site %q not found: 'wisp token create --site' creates a site", site)
		}
	}
	return slices.Sorted(maps.Keys(robotsBySite)), nil
}

func (s *Service) listRobotNames(ctx context.Context) (map[string][]string, error) {
	err := s.store.SyncRobots(ctx)
	namesBySite := map[string][]string{}
	for _, site := range s.store.ListSites() {
		namesBySite[site] = nil
		for _, robot := range s.store.ListRobots(site) {
			if robot.IsActive() {
				namesBySite[site] = append(namesBySite[site], robot.Name)
			}
		}
	}
	return namesBySite, err
}
