package fleet

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// sitesPerChunk is the unit of concurrent work on sites.
const sitesPerChunk = 256

// GetStatus is the one computation behind the page, the table and the metrics.
func (s *Service) GetStatus(ctx context.Context, query protocol.FleetQuery) (status protocol.FleetStatus, err error) {
	if query.PageSize < 0 || query.Detail > protocol.DetailTotals {
		return status, protocol.Errorf(protocol.CodeInvalid, "invalid page size %d or detail %d", query.PageSize, query.Detail)
	}
	fleet, err := s.summarizeFleet(ctx)
	err = cmp.Or(err, s.store.Labels.SyncLabels(ctx))
	if err == nil && len(query.Sites) > 0 {
		fleet, err = fleet.selectSites(query.Sites)
	}
	if status.Selector = query.Selector; err == nil && query.Selector != "" {
		fleet, err = s.selectRobots(fleet, query.Selector)
	}
	if err != nil {
		return status, err
	}

	start, end := selectPage(fleet.sites, query)
	if end > start && end < len(fleet.sites) {
		status.LastSite = fleet.sites[end-1].name
	}
	if query.Detail == protocol.DetailRobots {
		var listed []*siteSummary
		listed, status.Robots = s.describeSites(fleet.sites[start:end], fleet.assessor, true)
		fleet = fleet.replaceSites(start, listed) // Reports may have arrived since, and the totals must agree with the robots.
	}

	status.Tags, status.UnixTime = fleet.listTags(), fleet.assessor.now.Unix()
	status.Sites = make([]protocol.SiteStatus, 0, end-start)
	uplinkBytes := make([]int64, len(fleet.sites))
	s.visitSiteStatuses(fleet, func(index int, site protocol.SiteStatus) {
		status.Totals.AddSite(&site)
		uplinkBytes[index] = site.UplinkBytes
		if index >= start && index < end {
			site.Labels = s.store.Labels.GetSiteLabels(site.Name)
			status.Sites = append(status.Sites, site)
		}
	})
	s.releases.addReleaseCosts(status.Tags, fleet.sites, uplinkBytes)
	if err := fleet.assessor.getError(); err != nil {
		return protocol.FleetStatus{}, err
	}
	status.IsRestoreHeld, err = s.store.Backups.IsHeld(ctx)
	return status, err
}

// selectPage returns the range of sites that query lists.
func selectPage(sites []*siteSummary, query protocol.FleetQuery) (start, end int) {
	if query.Detail == protocol.DetailTotals {
		return 0, 0
	}
	start, found := findSite(sites, query.AfterSite)
	if found {
		start++
	}
	if query.PageSize == 0 {
		return start, len(sites)
	}

	robotCount := 0
	for end = start; end < len(sites) && robotCount < query.PageSize; end++ {
		robotCount += max(1, sites[end].robotCount)
	}
	return start, end
}

// describeSites describes the current state of sites, of which it uses only the names, selectors and expected robot counts.
func (s *Service) describeSites(sites []*siteSummary, assessor *tagAssessor, listsRobots bool) ([]*siteSummary, []protocol.RobotStatus) {
	type description struct {
		summaries []*siteSummary
		robots    []protocol.RobotStatus
	}
	chunks, _ := batch.MapChunks(sites, sitesPerChunk, func(chunk []*siteSummary) (described description, _ error) {
		activities := make([]siteActivity, len(chunk))
		if listsRobots {
			activities = s.activity.appendSums(activities[:0], chunk, assessor.now)
			robotCount := 0
			for _, site := range chunk {
				robotCount += site.robotCount
			}
			described.robots = make([]protocol.RobotStatus, 0, robotCount)
		}
		described.summaries = make([]*siteSummary, len(chunk))
		for index, site := range chunk {
			if described.summaries[index], described.robots = s.describeSite(site.name, site.selector, activities[index], assessor, described.robots); !listsRobots {
				described.robots = described.robots[:0]
			}
		}
		return described, nil
	})

	summaries, robots := make([]*siteSummary, 0, len(sites)), make([][]protocol.RobotStatus, len(chunks))
	for index, chunk := range chunks {
		summaries, robots[index] = append(summaries, chunk.summaries...), chunk.robots
	}
	return summaries, slices.Concat(robots...)
}

// visitSiteStatuses calls visit with each site of fleet, in order and without labels.
func (s *Service) visitSiteStatuses(fleet fleetSummary, visit func(index int, site protocol.SiteStatus)) {
	var sums []siteActivity
	for start := 0; start < len(fleet.sites); start += sitesPerChunk {
		chunk := fleet.sites[start:min(start+sitesPerChunk, len(fleet.sites))]
		sums = s.activity.appendSums(sums[:0], chunk, fleet.assessor.now)
		for offset, site := range chunk {
			visit(start+offset, site.buildStatus(sums[offset], fleet.assessor.now))
		}
	}
}
