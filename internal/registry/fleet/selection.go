package fleet

import (
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// describeFleetForSelection completes fleet for request, which has a Selection. It checks the sites that this names.
func (s *Service) describeFleetForSelection(ctx context.Context, fleet rollout.Fleet, request protocol.RolloutChange) (rollout.Fleet, error) {
	listMembers, err := s.syncMembers(ctx)
	if err == nil {
		err = s.store.Labels.SyncLabels(ctx)
	}
	if err == nil {
		fleet.Sites, err = s.listSites(ctx, request.Selection.Sites...)
	}
	if err != nil {
		return fleet, err
	}

	now := s.Now()
	var release3Robots sync.Map
	fleet.ListRobots = func(site string) []rollout.Robot {
		members, siteLabels, activity := listMembers(site), s.store.Labels.GetSiteLabels(site), s.activity.sumActivity(site, now)
		robots := describeMembers(site, members, request.Tag)
		for index, robot := range members {
			robots[index].Labels = s.store.Labels.GetRobotLabels(robot.enrollment, siteLabels)
			robots[index].IsOffline, _, _ = robot.record.getContact().evaluateContact(site, activity, now)
		}
		if name := findRelease3Member(members); name != "" {
			release3Robots.Store(site, name)
		}
		return robots
	}
	// A selection lists the robots of a site before it asks this, and a second listing of every site would not be parallel.
	fleet.FindRelease3Robot = func(site string) string {
		name, _ := release3Robots.LoadOrStore(site, "")
		return name.(string)
	}
	if len(request.Selection.Sites) > 0 {
		return preloadRobots(fleet, request.Selection.Sites), nil
	}
	return preloadRobots(fleet, fleet.Sites), nil
}

// selectRobots returns the part of fleet that matches a selector: its robots, their sites, and the sites without robots
// whose own labels match.
func (s *Service) selectRobots(fleet fleetSummary, text string) (fleetSummary, error) {
	selector, err := rollout.ParseSelector(text)
	if err != nil {
		return fleet, err
	}
	chunks, _ := batch.MapChunks(fleet.sites, sitesPerChunk, func(sites []*siteSummary) (selected []*siteSummary, _ error) {
		var robots []protocol.RobotStatus
		for _, site := range sites {
			var summary *siteSummary
			summary, robots = s.describeSite(site.name, &selector, siteActivity{}, fleet.assessor, robots[:0])
			isMatchWithoutRobots := site.robotCount == 0 && selector.MatchesLabels(s.store.Labels.GetSiteLabels(site.name))
			if summary.robotCount > 0 || isMatchWithoutRobots {
				selected = append(selected, summary)
			}
		}
		return selected, nil
	})

	selected := fleetSummary{sites: slices.Concat(chunks...), totals: tagTotals{}, assessor: fleet.assessor, isPartial: true}
	for _, site := range selected.sites {
		selected.totals.addSite(site, 1)
	}
	return selected, nil
}
