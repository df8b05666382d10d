package dashboard

import (
	"cmp"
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

	OfflineCount                int
	UplinkBytes, LayerPullBytes int64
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

func hasFailed(progress protocol.TagProgress) bool {
	return progress.State == protocol.StateFailed || progress.WithheldFailure != ""
}

// getRank orders the robots that need attention first.
func (r robotRow) getRank() int {
	isBehind := slices.ContainsFunc(r.Progress, func(progress protocol.TagProgress) bool { return progress.State == protocol.StateBehind })
	return slices.Index([]bool{slices.ContainsFunc(r.Progress, hasFailed), isBehind && r.Download == nil, isBehind, true}, true)
}

// selectProgress returns the lines of robot, whose progress with the page's tag is given, or nil to omit it.
func (q query) selectProgress(robot *protocol.RobotStatus, progress protocol.TagProgress) []protocol.TagProgress {
	switch isOverview := q.Site == "" && q.Search == ""; {
	case isOverview && cmp.Or(progress.Reason, progress.InactiveReason, progress.WithheldFailure, robot.Warning) == "", !isOverview && !q.matchesName(robot.Name):
		return nil
	case isOverview && progress.State != "" || len(robot.Tags) == 0:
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
}

// getRank orders the sites that need attention first.
func (r siteRow) getRank() int {
	return slices.Index([]bool{r.FailedCount > 0, r.StallReason != "", r.IsOffline && r.RobotCount > 0, r.Download != nil, r.ReadyCount < r.FollowerCount, r.IsStaged, r.IsPinned, true}, true)
}

// buildPage takes the status of the sites that selection covers.
func buildPage(status protocol.FleetStatus, selection query) (*page, error) {
	p := &page{Query: selection, UnixTime: status.UnixTime, Tags: status.Tags}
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

	sites := p.buildSiteRows(status.Sites)
	var robots []robotRow
	var readyTimes []int64
	siteIndex := 0
	for index := range status.Robots {
		robot := &status.Robots[index]
		for sites[siteIndex].Name != robot.Site { // Both lists are sorted by site.
			siteIndex++
		}

		progress, _ := robot.FindTag(p.Tag.Tag)
		sites[siteIndex].countRobot(progress)
		if progress.IsCounted && progress.State == protocol.StateReady {
			readyTimes = append(readyTimes, min(progress.ReadyTime, status.UnixTime))
		}
		if lines := selection.selectProgress(robot, progress); lines != nil {
			robots = append(robots, robotRow{robot, lines})
		}
	}

	sites = slices.DeleteFunc(sites, func(site siteRow) bool { return !selection.matchesName(site.Name) })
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
	if hasFailed(progress) {
		r.FailedCount++
	}
}

// FormatAge serves the template.
func (p *page) FormatAge(unixTime int64) string { return protocol.FormatAge(unixTime, p.UnixTime) }
