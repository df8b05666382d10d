package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
)

// The plot's size in SVG units. It has one point per unit of width, whatever the number of robots.
const plotWidth, plotHeight = 500, 100

type page struct {
	Tags []protocol.Reference
	Tag  protocol.TagEvent
	// Site is empty on the page of all sites, which lists no Robots.
	Site   string
	Sites  []siteRow
	Robots []protocol.RobotStatus

	Progress                    fleet.RolloutProgress
	Plot                        plot
	StalledCount, OfflineCount  int
	UplinkBytes, LayerPullBytes int64
}

type siteRow struct {
	protocol.SiteStatus
	// Version is the one that the site should have; ReadyCount counts its robots that do.
	Version    object.Digest
	ReadyCount int
	IsPinned   bool
}

// getSortRank orders the sites that need attention first.
func (r siteRow) getSortRank() int {
	return slices.Index([]bool{r.StallReason != "", r.IsOffline, r.Download != nil, r.ReadyCount < r.RobotCount, true}, true)
}

func (h Handler) buildPage(ctx context.Context, tagName, siteName string) (*page, error) {
	status, err := h.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	p := &page{Tags: listTags(status), Site: siteName}
	if siteName != "" {
		status.Sites = slices.DeleteFunc(status.Sites, func(site protocol.SiteStatus) bool { return site.Name != siteName })
		status.Robots = slices.DeleteFunc(status.Robots, func(robot protocol.RobotStatus) bool { return robot.Site != siteName })
		if p.Robots = status.Robots; len(status.Sites) == 0 {
			return nil, protocol.Errorf(protocol.CodeNotFound, "site %q not found", siteName)
		}
	}
	if len(p.Tags) > 0 {
		index := slices.IndexFunc(p.Tags, func(tag protocol.Reference) bool { return tag.String() == tagName })
		if p.Tag, err = h.GetTag(ctx, p.Tags[max(index, 0)]); err != nil && !protocol.HasCode(err, protocol.CodeNotFound) {
			return nil, err
		}
	}
	p.Progress = fleet.MeasureRollout(p.Tag, status)
	p.Plot = buildPlot(p.Progress, p.Tag.UnixTime, time.Now().Unix())
	p.addSites(status)
	return p, nil
}

// listTags returns the tags that robots hold or await, the most common first.
func listTags(status protocol.FleetStatus) []protocol.Reference {
	robotCounts := map[protocol.Reference]int{}
	for _, robot := range status.Robots {
		for _, tag := range robot.AwaitedTags {
			robotCounts[tag]++
		}
		for _, image := range robot.Images {
			if image.Reference.IsTag() {
				robotCounts[image.Reference]++
			}
		}
	}
	return slices.SortedFunc(maps.Keys(robotCounts), func(left, right protocol.Reference) int {
		return cmp.Or(robotCounts[right]-robotCounts[left], strings.Compare(left.String(), right.String()))
	})
}

func (p *page) addSites(status protocol.FleetStatus) {
	readyCounts := map[string]int{}
	for _, robot := range status.Robots {
		if index, found := robot.FindImage(p.Tag.Reference()); found && robot.Images[index].IsHealthyAt(p.Tag.GetSiteRecord(robot.Site).Version) {
			readyCounts[robot.Site]++
		}
	}
	for _, site := range status.Sites {
		_, isPinned := p.Tag.Rollout.Pins[site.Name]
		p.Sites = append(p.Sites, siteRow{site, p.Tag.GetSiteRecord(site.Name).Version, readyCounts[site.Name], isPinned})
		p.UplinkBytes += site.UplinkBytes
		p.LayerPullBytes += site.LayerPullBytes
		if site.IsOffline {
			p.OfflineCount++
		} else if site.StallReason != "" {
			p.StalledCount++
		}
	}
	slices.SortStableFunc(p.Sites, func(left, right siteRow) int { return left.getSortRank() - right.getSortRank() })
}

// plot is the share of ready robots over time.
type plot struct {
	// Points is the attribute of an SVG polyline.
	Points             string
	StartTime, EndTime int64
}

func buildPlot(progress fleet.RolloutProgress, tagTime, now int64) plot {
	times := make([]int64, len(progress.Ready))
	for index, robot := range progress.Ready {
		times[index] = robot.UnixTime
	}
	slices.Sort(times)
	result := plot{StartTime: slices.Min(append([]int64{tagTime}, times...)) - 1, EndTime: now}
	if len(times) > 0 && len(times) == progress.RobotCount {
		result.EndTime = times[len(times)-1] + 1
	}
	var points strings.Builder
	for column := range int64(plotWidth + 1) {
		readyCount, _ := slices.BinarySearch(times, result.StartTime+(result.EndTime-result.StartTime)*column/plotWidth+1)
		fmt.Fprintf(&points, "%d,%.1f ", column, plotHeight*(1-float64(readyCount)/float64(max(progress.RobotCount, 1))))
	}
	result.Points = points.String()
	return result
}
