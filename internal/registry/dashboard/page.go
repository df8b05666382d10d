package dashboard

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// page is the input of the templates.
type page struct {
	Query query
	// Failure, unless empty, replaces the status.
	Failure  string
	UnixTime int64
	// HoldReason, unless empty, is why no robot gets a tag.
	HoldReason string
	Tags       []protocol.TagStatus
	// Tag is zero if no robot follows a tag.
	Tag protocol.TagStatus
	protocol.RolloutDetails
	// HasActions is set for an admin. An action changes the tag for all robots, so a page that shows only some has none.
	HasActions bool
	Plot       plot

	// Filters is empty for a search.
	Filters []filterLink
	Robots  table[robotRow]
	Sites   table[siteRow]

	protocol.FleetTotals
}

// loadPage reads every robot only for a search. Other pages read those of the sites that their table needs.
func loadPage(ctx context.Context, source Source, selection query) (*page, error) {
	fleetQuery := protocol.FleetQuery{Selector: selection.Selector}
	if selection.Site != "" {
		fleetQuery.Sites = []string{selection.Site}
	}
	if selection.Search == "" {
		fleetQuery.Detail = protocol.DetailSites
	}
	status, err := source.GetVisibleStatus(ctx, fleetQuery)
	if err != nil {
		return nil, err
	}
	p, err := newPage(status, selection)
	if err != nil {
		return nil, err
	}

	sites := p.buildSiteRows(status.Sites)
	if selection.Search != "" {
		p.Sites = newTable(slices.DeleteFunc(sites, func(site siteRow) bool { return !selection.matchesName(site.Name) }), siteRow.getRank)
		p.Robots = p.buildRobotTable(status.Robots, allRobotsFilter)
		return p, nil
	}

	if p.Tag.Event.Sequence != 0 {
		if p.RolloutDetails, err = source.DescribeRollout(ctx, p.Tag.Event); err != nil {
			return nil, err
		}
		p.HasActions = selection.CoversFleet() && access.GetPrincipal(ctx).CheckScope(protocol.ScopeAdmin) == nil
	}
	p.Sites, p.Plot = newTable(sites, siteRow.getRank), p.buildPlot(sites)
	filter, err := p.selectFilter(sites)
	if err != nil {
		return nil, err
	}
	p.Robots, err = p.loadRobotTable(ctx, source, sites, filter)
	return p, err
}

// newPage returns the page without its tables.
func newPage(status protocol.FleetStatus, selection query) (*page, error) {
	p := &page{Query: selection, UnixTime: status.UnixTime, Tags: status.Tags, FleetTotals: status.Totals}
	if status.IsRestoreHeld {
		p.HoldReason = protocol.RestoreHoldReason
	}
	index := slices.IndexFunc(p.Tags, func(tag protocol.TagStatus) bool { return tag.Tag.String() == selection.Tag })
	if index < 0 && selection.Tag != "" && selection.CoversFleet() {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no robot follows a tag %.400q", selection.Tag)
	}
	if len(p.Tags) > 0 {
		p.Tag = p.Tags[max(index, 0)]
		p.Query.Tag = p.Tag.Tag.String()
	}
	return p, nil
}

func (p *page) buildPlot(sites []siteRow) plot {
	readyTimes := make([]int64, 0, p.Tag.ReadyCount)
	for index := range sites {
		for _, readyTime := range sites[index].Summary.ReadyTimes {
			readyTimes = append(readyTimes, min(readyTime, p.UnixTime))
		}
	}
	return buildPlot(readyTimes, p.Tag.RobotCount, p.GetReleaseTime(), p.UnixTime)
}

// GetReleaseTime returns the time at which the tag's newest version last changed.
func (p *page) GetReleaseTime() int64 { return cmp.Or(p.Tag.Event.ReleaseTime, p.Tag.Event.UnixTime) }

// FormatAge serves the template.
func (p *page) FormatAge(unixTime int64) string { return protocol.FormatAge(unixTime, p.UnixTime) }
