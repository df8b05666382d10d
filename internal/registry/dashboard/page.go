package dashboard

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxRowCount keeps a table usable in a fleet of any size. Rows that need attention come first.
const maxRowCount = 100

// query selects a page. Empty fields select the tag with the most followers, and all sites.
type query struct{ Tag, Site string }

type page struct {
	Query    query
	UnixTime int64
	Tags     []protocol.TagStatus
	// Tag is zero if no robot follows a tag.
	Tag  protocol.TagStatus
	Plot plot

	// Robots has every robot on the page of a site, and otherwise those that need attention.
	Robots table[robotRow]
	Sites  table[siteRow]

	OfflineCount                int
	UplinkBytes, LayerPullBytes int64
}

// table holds the first of Count rows.
type table[Row any] struct {
	Rows  []Row
	Count int
}

func newTable[Row any](rows []Row, getRank func(Row) int) table[Row] {
	slices.SortStableFunc(rows, func(left, right Row) int { return getRank(left) - getRank(right) })
	return table[Row]{rows[:min(len(rows), maxRowCount)], len(rows)}
}

type robotRow struct {
	*protocol.RobotStatus
	// Progress is zero if the robot does not follow the page's tag.
	Progress protocol.TagProgress
}

// getRank orders the robots that need attention first.
func (r robotRow) getRank() int {
	state := r.Progress.State
	return slices.Index([]bool{state == protocol.StateFailed, state == protocol.StateBehind && r.Download == nil, state == protocol.StateBehind, true}, true)
}

type siteRow struct {
	*protocol.SiteStatus
	// Version is the one that the site should have. ReadyCount counts those of its FollowerCount robots that do.
	Version                   object.Digest
	ReadyCount, FollowerCount int
	IsPinned, IsStaged        bool
}

// getRank orders the sites that need attention first.
func (r siteRow) getRank() int {
	return slices.Index([]bool{r.StallReason != "", r.IsOffline && r.RobotCount > 0, r.Download != nil, r.ReadyCount < r.FollowerCount, r.IsStaged, r.IsPinned, true}, true)
}

// buildPage takes the status of the sites that selection covers.
func buildPage(status protocol.FleetStatus, selection query) (*page, error) {
	p := &page{Query: selection, UnixTime: status.UnixTime, Tags: status.Tags}
	index := slices.IndexFunc(p.Tags, func(tag protocol.TagStatus) bool { return selection.Tag == "" || tag.Tag.String() == selection.Tag })
	switch {
	case index >= 0:
		p.Tag = p.Tags[index]
	case selection.Tag != "" && selection.Site == "":
		return nil, protocol.Errorf(protocol.CodeNotFound, "no robot follows a tag %q", selection.Tag)
	}

	sites := p.buildSiteRows(status.Sites)
	var robots []robotRow
	var readyTimes []int64
	siteIndex := 0
	for index := range status.Robots {
		row := robotRow{RobotStatus: &status.Robots[index]}
		for sites[siteIndex].Name != row.Site { // Both lists are sorted by site.
			siteIndex++
		}

		row.Progress, _ = row.FindTag(p.Tag.Tag)
		sites[siteIndex].countRobot(row.Progress)
		if row.Progress.IsCounted && row.Progress.State == protocol.StateReady {
			readyTimes = append(readyTimes, row.Progress.ReadyTime)
		}
		if selection.Site != "" || cmp.Or(row.Progress.Reason, row.Progress.InactiveReason, row.Warning) != "" {
			robots = append(robots, row)
		}
	}

	p.Robots, p.Sites = newTable(robots, robotRow.getRank), newTable(sites, siteRow.getRank)
	p.Plot = buildPlot(readyTimes, p.Tag.RobotCount, p.Tag.Event.UnixTime, status.UnixTime)
	return p, nil
}

func (p *page) buildSiteRows(sites []protocol.SiteStatus) []siteRow {
	rows, event := make([]siteRow, len(sites)), p.Tag.Event
	for index := range sites {
		site := &sites[index]
		_, isPinned := event.Rollout.Pins[site.Name]
		_, hasOverride := event.Rollout.FindOverride(site.Name)
		rows[index] = siteRow{SiteStatus: site, Version: event.GetSiteRecord(site.Name).Version, IsPinned: isPinned, IsStaged: hasOverride && !isPinned}

		p.UplinkBytes += site.UplinkBytes
		p.LayerPullBytes += site.LayerPullBytes
		if site.IsOffline && site.RobotCount > 0 {
			p.OfflineCount++
		}
	}
	return rows
}

func (r *siteRow) countRobot(progress protocol.TagProgress) {
	if progress.State != "" {
		r.FollowerCount++
	}
	if progress.State == protocol.StateReady {
		r.ReadyCount++
	}
}

// FormatAge serves the template.
func (p *page) FormatAge(unixTime int64) string { return protocol.FormatAge(unixTime, p.UnixTime) }
