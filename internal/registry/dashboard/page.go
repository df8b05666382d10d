package dashboard

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxRowCount keeps a table usable in a fleet of any size. Rows that need attention come first.
const maxRowCount = 100

// query selects a page. Empty fields select the tag with the most followers, and all sites.
type query struct {
	Tag, Site string
	// Search selects the robots and sites whose names contain it.
	Search string
}

func (q query) isOverview() bool { return q.Site == "" && q.Search == "" }

func (q query) matchesName(name string) bool {
	return strings.Contains(strings.ToLower(name), strings.ToLower(q.Search))
}

type page struct {
	Query query
	// Failure, unless empty, replaces the status.
	Failure  string
	UnixTime int64
	// HoldReason, unless empty, is why no robot gets a tag.
	HoldReason string
	Tags       []protocol.TagStatus
	// Tag is zero if no robot follows a tag.
	Tag  protocol.TagStatus
	Plot plot

	// Robots has every robot on the page of a site or a search, and otherwise those that need attention.
	Robots table[robotRow]
	Sites  table[siteRow]

	protocol.FleetTotals
}

// table holds the first of Count rows.
type table[Row any] struct {
	Rows  []Row
	Count int
}

// newTable keeps the order of rows with equal ranks.
func newTable[Row any](rows []Row, getRank func(Row) int) table[Row] {
	rowsByRank := map[int][]Row{}
	for _, row := range rows {
		if rank := getRank(row); len(rowsByRank[rank]) < maxRowCount {
			rowsByRank[rank] = append(rowsByRank[rank], row)
		}
	}

	var first []Row
	for _, rank := range slices.Sorted(maps.Keys(rowsByRank)) {
		first = append(first, rowsByRank[rank]...)
	}
	return table[Row]{first[:min(len(first), maxRowCount)], len(rows)}
}

type robotRow struct {
	*protocol.RobotStatus
	// Progress has one element for each line, and a zero one for a robot that follows no tag.
	Progress []protocol.TagProgress
}

// getRank orders the robots that need attention first.
func (r robotRow) getRank() int {
	isBehind := slices.ContainsFunc(r.Progress, func(progress protocol.TagProgress) bool { return progress.State == protocol.StateBehind })
	return slices.Index([]bool{slices.ContainsFunc(r.Progress, protocol.TagProgress.HasFailure), isBehind && r.Download == nil, isBehind, true}, true)
}

// selectProgress returns the lines of robot, whose progress with the page's tag is given, or nil to omit it.
func (q query) selectProgress(robot *protocol.RobotStatus, progress protocol.TagProgress) []protocol.TagProgress {
	switch isOverview := q.isOverview(); {
	case isOverview && !progress.NeedsAttention() && robot.Warning == "", !isOverview && !q.matchesName(robot.Name):
		return nil
	case isOverview && progress.State != "", len(robot.Tags) == 0:
		return []protocol.TagProgress{progress}
	default:
		return robot.Tags
	}
}

type siteRow struct {
	*protocol.SiteStatus
	// Version is the one that the site should have. ReadyCount counts those of its FollowerCount robots that do.
	Version                   object.Digest
	ReadyCount, FollowerCount int
	// FailedCount counts the robots on which that version, or the candidate of a paused rollout, has failed.
	FailedCount        int
	IsPinned, IsStaged bool
	// attentionCount counts the robots that the overview lists.
	attentionCount int
}

// getRank orders the sites that need attention first.
func (r siteRow) getRank() int {
	return slices.Index([]bool{r.FailedCount > 0, r.StallReason != "", r.IsOffline && r.RobotCount > 0, r.Download != nil, r.ReadyCount < r.FollowerCount, r.IsStaged, r.IsPinned, true}, true)
}

// getRobotRank returns the lowest robotRow.getRank that the overview can list for the site.
func (r siteRow) getRobotRank() int {
	isBehind := r.ReadyCount < r.FollowerCount
	return slices.Index([]bool{r.FailedCount > 0, isBehind && r.Download == nil, isBehind, true}, true)
}

// loadPage reads every robot only for a search. The overview reads those of the sites that most need attention.
func loadPage(ctx context.Context, getStatus StatusSource, selection query) (*page, error) {
	var fleetQuery protocol.FleetQuery
	if selection.Site != "" {
		fleetQuery.Sites = []string{selection.Site}
	} else if selection.isOverview() {
		fleetQuery.Detail = protocol.DetailSites
	}
	status, err := getStatus(ctx, fleetQuery)
	if err != nil {
		return nil, err
	}
	p, err := newPage(status, selection)
	if err != nil {
		return nil, err
	}

	sites := p.buildSiteRows(status.Sites)
	p.Sites = newTable(slices.DeleteFunc(slices.Clone(sites), func(site siteRow) bool { return !selection.matchesName(site.Name) }), siteRow.getRank)
	if !selection.isOverview() {
		p.Robots = p.buildRobotTable(status.Robots)
		return p, nil
	}
	p.Robots, err = p.loadRobotsThatNeedAttention(ctx, getStatus, sites)
	return p, err
}

// newPage returns the page without its tables.
func newPage(status protocol.FleetStatus, selection query) (*page, error) {
	p := &page{Query: selection, UnixTime: status.UnixTime, Tags: status.Tags, FleetTotals: status.Totals}
	if status.IsRestoreHeld {
		p.HoldReason = protocol.RestoreHoldReason
	}
	index := slices.IndexFunc(p.Tags, func(tag protocol.TagStatus) bool { return selection.Tag == "" || tag.Tag.String() == selection.Tag })
	switch {
	case index >= 0:
		p.Tag = p.Tags[index]
	case selection.Tag != "" && selection.Site == "":
		return nil, protocol.Errorf(protocol.CodeNotFound, "no robot follows a tag %.400q", selection.Tag)
	}

	var readyTimes []int64
	for index := range status.Sites {
		for _, readyTime := range status.Sites[index].GetProgress(p.Tag.Tag).ReadyTimes {
			readyTimes = append(readyTimes, min(readyTime, status.UnixTime))
		}
	}
	p.Plot = buildPlot(readyTimes, p.Tag.RobotCount, p.Tag.Event.UnixTime, status.UnixTime)
	return p, nil
}

func (p *page) buildSiteRows(sites []protocol.SiteStatus) []siteRow {
	rows, event := make([]siteRow, len(sites)), &p.Tag.Event
	for index := range sites {
		site := &sites[index]
		progress := site.GetProgress(p.Tag.Tag)
		_, isPinned := event.Rollout.Pins[site.Name]
		_, hasOverride := event.Rollout.FindOverride(site.Name)
		rows[index] = siteRow{
			SiteStatus: site, Version: event.GetSiteRecord(site.Name).Version, IsPinned: isPinned, IsStaged: hasOverride && !isPinned,
			ReadyCount: progress.ReadyFollowerCount, FollowerCount: progress.FollowerCount, FailedCount: progress.AnyFailureCount,
			attentionCount: progress.AttentionCount + site.WarningCount,
		}
	}
	return rows
}

func (p *page) buildRobotTable(robots []protocol.RobotStatus) table[robotRow] {
	var rows []robotRow
	for index := range robots {
		progress, _ := robots[index].FindTag(p.Tag.Tag)
		if lines := p.Query.selectProgress(&robots[index], progress); lines != nil {
			rows = append(rows, robotRow{&robots[index], lines})
		}
	}
	return newTable(rows, robotRow.getRank)
}

func (p *page) loadRobotsThatNeedAttention(ctx context.Context, getStatus StatusSource, sites []siteRow) (robots table[robotRow], err error) {
	sites = slices.DeleteFunc(sites, func(site siteRow) bool { return site.attentionCount == 0 })
	var fleetQuery protocol.FleetQuery
	for _, site := range newTable(sites, siteRow.getRobotRank).Rows {
		fleetQuery.Sites = append(fleetQuery.Sites, site.Name)
	}
	if len(fleetQuery.Sites) == 0 {
		return robots, nil
	}

	status, err := getStatus(ctx, fleetQuery)
	robots = p.buildRobotTable(status.Robots)
	for _, site := range sites {
		if !slices.Contains(fleetQuery.Sites, site.Name) {
			robots.Count += site.attentionCount
		}
	}
	return robots, err
}

// FormatAge serves the template.
func (p *page) FormatAge(unixTime int64) string { return protocol.FormatAge(unixTime, p.UnixTime) }
