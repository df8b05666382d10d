package dashboard

import (
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

type siteRow struct {
	*protocol.SiteStatus
	// Summary counts the site's followers of the page's tag.
	Summary *protocol.SiteProgress
	// Version is the one that the site's robots should have, unless the rollout names them.
	Version            object.Digest
	IsPinned, IsStaged bool
}

func (p *page) buildSiteRows(sites []protocol.SiteStatus) []siteRow {
	rows, summaries, event := make([]siteRow, len(sites)), make([]protocol.SiteProgress, len(sites)), &p.Tag.Event
	for index := range sites {
		site := &sites[index]
		summaries[index] = site.GetProgress(p.Tag.Tag)
		_, isPinned := event.Rollout.Pins[site.Name]
		version, hasOverride := event.Rollout.FindOverride(site.Name)
		if !hasOverride {
			version = event.Version
		}
		rows[index] = siteRow{SiteStatus: site, Summary: &summaries[index], Version: version, IsPinned: isPinned, IsStaged: p.isStaged(site.Name)}
	}
	return rows
}

// isStaged reports whether the rollout gives its candidate to the whole site.
func (p *page) isStaged(site string) bool {
	_, isPinned := p.Tag.Event.Rollout.Pins[site]
	_, hasOverride := p.Tag.Event.Rollout.FindOverride(site)
	return hasOverride && !isPinned
}

func (r siteRow) countSelectedRobots() int {
	if r.IsStaged {
		return r.Summary.FollowerCount - r.Summary.PinnedCount
	}
	return r.Summary.SelectedCount
}

// getRank orders the sites that need attention first.
func (r siteRow) getRank() int {
	summary := r.Summary
	return findRank(summary.FailedFollowerCount > 0, summary.WithdrawnCount > 0, r.StallReason != "", r.IsOffline && r.RobotCount > 0, r.Download != nil,
		summary.ReadyFollowerCount < summary.FollowerCount, summary.WithheldCount > 0, r.IsStaged || summary.SelectedCount > 0, r.IsPinned || summary.PinnedCount > 0)
}

// getRobotRank returns the lowest robotRow.getRank that a robot of the site can have for the page's tag.
func (r siteRow) getRobotRank() int {
	summary := r.Summary
	isBehind := summary.BehindCount > 0
	return findRank(summary.FailedFollowerCount > 0, summary.WithdrawnCount > 0, isBehind && r.Download == nil, isBehind, summary.WaitingCount > 0)
}
