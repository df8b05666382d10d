package dashboard

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// robotFilter selects the rows of the table of robots. countRobots returns how many robots of a site matchesRobot accepts.
type robotFilter struct {
	Name, Title  string
	countRobots  func(siteRow) int
	matchesRobot func(robot *protocol.RobotStatus, progress protocol.TagProgress) bool
}

var allRobotsFilter = robotFilter{
	"all", "All", func(site siteRow) int { return site.RobotCount }, func(*protocol.RobotStatus, protocol.TagProgress) bool { return true },
}

var robotFilters = []robotFilter{
	{
		"attention", "Need attention", func(site siteRow) int { return site.Summary.AttentionCount + site.WarningCount },
		func(robot *protocol.RobotStatus, progress protocol.TagProgress) bool {
			return progress.NeedsAttention() || robot.Warning != ""
		},
	},
	{
		"failed", "Failed", func(site siteRow) int { return site.Summary.FailedFollowerCount },
		func(_ *protocol.RobotStatus, progress protocol.TagProgress) bool { return progress.HasFailure() },
	},
	{
		"withdrawn", "On a withdrawn version", func(site siteRow) int { return site.Summary.WithdrawnCount },
		func(_ *protocol.RobotStatus, progress protocol.TagProgress) bool { return progress.IsActiveWithdrawn },
	},
	{
		"waiting", "Waiting", func(site siteRow) int { return site.Summary.WaitingCount },
		func(_ *protocol.RobotStatus, progress protocol.TagProgress) bool {
			return progress.State == protocol.StateWaiting
		},
	},
	{
		"withheld", "Held back", func(site siteRow) int { return site.Summary.WithheldCount },
		func(_ *protocol.RobotStatus, progress protocol.TagProgress) bool { return progress.IsWithheld },
	},
	{
		"selected", "Selected", siteRow.countSelectedRobots,
		func(_ *protocol.RobotStatus, progress protocol.TagProgress) bool { return progress.IsSelected },
	},
	{
		"pinned", "Pinned", func(site siteRow) int { return site.Summary.PinnedCount },
		func(_ *protocol.RobotStatus, progress protocol.TagProgress) bool { return progress.IsPinned },
	},
	allRobotsFilter,
}

// filterLink is a filter that is current, or that has robots.
type filterLink struct {
	robotFilter
	Count int
}

// selectFilter sets p.Filters and p.Query.Filter. The default for the whole fleet is the first filter that has robots, if
// that omits the ordinary ones.
func (p *page) selectFilter(sites []siteRow) (robotFilter, error) {
	if p.Query.Filter == "" && !p.Query.CoversFleet() {
		p.Query.Filter = allRobotsFilter.Name
	}
	for _, filter := range robotFilters {
		link := filterLink{robotFilter: filter}
		for _, site := range sites {
			link.Count += filter.countRobots(site)
		}
		if link.Count > 0 || filter.Name == p.Query.Filter {
			p.Filters = append(p.Filters, link)
		}
	}
	if p.Query.Filter == "" && len(p.Filters) > 1 {
		p.Query.Filter = p.Filters[0].Name
	} else if p.Query.Filter == "" {
		p.Query.Filter, p.Filters = robotFilters[0].Name, slices.Insert(p.Filters, 0, filterLink{robotFilter: robotFilters[0]})
	}

	index := slices.IndexFunc(robotFilters, func(filter robotFilter) bool { return filter.Name == p.Query.Filter })
	if index < 0 {
		return robotFilter{}, protocol.Errorf(protocol.CodeInvalid, "unknown filter of robots %.40q", p.Query.Filter)
	}
	return robotFilters[index], nil
}

type robotRow struct {
	*protocol.RobotStatus
	// Progress has one element for each line, and a zero one for a robot that follows no tag.
	Progress []protocol.TagProgress
}

// getRank orders the robots that need attention first.
func (r robotRow) getRank() int {
	var hasFailure, isWithdrawn, isBehind, isWaiting bool
	for _, progress := range r.Progress {
		hasFailure, isWithdrawn = hasFailure || progress.HasFailure(), isWithdrawn || progress.IsActiveWithdrawn
		isBehind, isWaiting = isBehind || progress.State == protocol.StateBehind, isWaiting || progress.State == protocol.StateWaiting
	}
	return findRank(hasFailure, isWithdrawn, isBehind && r.Download == nil, isBehind, isWaiting)
}

// buildRobotTable gives a robot a line for each of its tags, unless filter has selected it for the page's tag.
func (p *page) buildRobotTable(robots []protocol.RobotStatus, filter robotFilter) table[robotRow] {
	var rows []robotRow
	for index := range robots {
		robot := &robots[index]
		progress, followsTag := robot.FindTag(p.Tag.Tag)
		matched := progress
		matched.IsSelected = progress.IsSelected || (followsTag && !progress.IsPinned && p.isStaged(robot.Site))
		if !filter.matchesRobot(robot, matched) || !p.Query.matchesName(robot.Name) {
			continue
		}
		if isSelectedForTag := followsTag && filter.Name != allRobotsFilter.Name; isSelectedForTag || len(robot.Tags) == 0 {
			rows = append(rows, robotRow{robot, []protocol.TagProgress{progress}})
		} else {
			rows = append(rows, robotRow{robot, robot.Tags})
		}
	}
	return newTable(rows, robotRow.getRank)
}

// loadRobotTable reads the robots of at most maxRowCount sites, and only counts those of the others.
func (p *page) loadRobotTable(ctx context.Context, source Source, sites []siteRow, filter robotFilter) (robots table[robotRow], err error) {
	sites = slices.DeleteFunc(slices.Clone(sites), func(site siteRow) bool { return filter.countRobots(site) == 0 })
	fleetQuery, unreadCount := protocol.FleetQuery{Selector: p.Query.Selector}, 0
	for _, site := range sites {
		unreadCount += filter.countRobots(site)
	}
	for _, site := range newTable(sites, siteRow.getRobotRank).Rows {
		fleetQuery.Sites, unreadCount = append(fleetQuery.Sites, site.Name), unreadCount-filter.countRobots(site)
	}
	if len(fleetQuery.Sites) == 0 {
		return robots, nil
	}

	status, err := source.GetVisibleStatus(ctx, fleetQuery)
	robots = p.buildRobotTable(status.Robots, filter)
	robots.Count += unreadCount
	return robots, err
}

// FormatPinExpiry returns the remaining time of the pin of robot for tag, or "" if it has none or that is unknown.
func (p *page) FormatPinExpiry(robot robotRow, tag protocol.Reference) string {
	for _, named := range p.NamedRobots {
		if tag == p.Tag.Tag && named.Name == robot.Name && named.Site == robot.Site && named.PinSeconds != nil {
			return formatDuration(*named.PinSeconds)
		}
	}
	return ""
}
