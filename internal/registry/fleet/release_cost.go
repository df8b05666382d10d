package fleet

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// maxMeteredTagCount limits the releases for which a node keeps a counter of every site.
const maxMeteredTagCount = 32

// From minSharedBaselineSiteCount sites on, the releases of one pollInterval share a baseline. The counts are that old anyway.
const minSharedBaselineSiteCount = 1000

// releaseBaseline has each site's uplink bytes at the time of a release. It is immutable.
type releaseBaseline struct {
	releaseSequence uint64
	// totalBytes is indexed by releaseMeter.siteIndexes. It lacks the sites that were added there later.
	totalBytes []int64
}

// releaseMeter holds the baselines of the releases that this process has seen. It is safe for concurrent use.
type releaseMeter struct {
	followedTags *lru.Cache[protocol.Reference, struct{}]
	baselines    *lru.Cache[protocol.Reference, releaseBaseline]

	mutex sync.RWMutex
	// siteIndexes only grows. With it, a baseline takes 8 bytes for each site.
	siteIndexes map[string]int
}

func newReleaseMeter() *releaseMeter {
	m := &releaseMeter{siteIndexes: map[string]int{}}
	// Only a size below 1 is an error.
	m.followedTags, _ = lru.New[protocol.Reference, struct{}](maxReportedRobotCount)
	m.baselines, _ = lru.New[protocol.Reference, releaseBaseline](maxMeteredTagCount)
	return m
}

func (m *releaseMeter) observeSite(record kv.Record[siteRecord]) {
	for _, robot := range record.Value.Robots {
		for _, tag := range robot.State.ListFollowedTags() {
			if !protocol.IsSiteData(tag.Repository) { // Its baselines would displace those of releases.
				m.followedTags.Add(tag, struct{}{})
			}
		}
	}
}

// recordBaselines takes a baseline at each release of a followed tag, until waitForUpdate fails.
func (s *Service) recordBaselines(ctx context.Context, waitForUpdate func(context.Context) (protocol.TagEvent, error)) {
	var totalBytes []int64
	var sumTime time.Time
	for event, err := waitForUpdate(ctx); err == nil; event, err = waitForUpdate(ctx) {
		if event.Sequence != event.ReleaseSequence || !s.releases.followedTags.Contains(event.Reference()) {
			continue
		}

		if len(totalBytes) < minSharedBaselineSiteCount || time.Since(sumTime) >= pollInterval {
			totalBytes, sumTime = s.releases.sumTotalBytes(s.activity), time.Now()
		}
		s.releases.baselines.Add(event.Reference(), releaseBaseline{event.ReleaseSequence, totalBytes})
	}
}

// sumTotalBytes returns the TotalBytes of sumActivity for every site of table, as in releaseBaseline.
func (m *releaseMeter) sumTotalBytes(table *activityTable) []int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	table.mutex.RLock()
	defer table.mutex.RUnlock()

	totalBytes := make([]int64, len(m.siteIndexes))
	for _, node := range table.nodes {
		for site, activity := range node.sites {
			index, found := m.siteIndexes[site]
			if !found {
				index = len(totalBytes)
				m.siteIndexes[site], totalBytes = index, append(totalBytes, 0)
			}
			totalBytes[index] += activity.TotalBytes
		}
	}
	return totalBytes
}

// addReleaseCosts sets protocol.TagStatus.UplinkBytes for the tags that have a baseline. uplinkBytes has the total of each of sites.
// The time is proportional to the sites' followed tags and the rollouts' selections, not to the product of tags and sites.
func (m *releaseMeter) addReleaseCosts(tags []protocol.TagStatus, sites []*siteSummary, uplinkBytes []int64) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()

	adders := map[protocol.Reference]func(siteIndex int){}
	for tagIndex := range tags {
		tag := &tags[tagIndex]
		baseline, found := m.baselines.Peek(tag.Tag)
		if !found || tag.IsMissing || baseline.releaseSequence != tag.Event.ReleaseSequence {
			continue
		}

		tag.UplinkBytes = new(int64)
		addSite := func(siteIndex int) {
			*tag.UplinkBytes += max(0, uplinkBytes[siteIndex]-m.getBaselineBytesLocked(baseline, sites[siteIndex].name))
		}
		adders[tag.Tag] = addSite
		for _, name := range tag.Event.Rollout.Sites {
			if index, found := findSite(sites, name); found && tag.Event.Rollout.IsWithheld(name) && !hasReleaseRobots(sites[index].GetProgress(tag.Tag)) {
				addSite(index)
			}
		}
	}

	for index, site := range sites {
		for _, progress := range site.Progress {
			if addSite := adders[progress.Tag]; addSite != nil && hasReleaseRobots(progress) {
				addSite(index)
			}
		}
	}
}

// hasReleaseRobots reports whether a robot of a site gets the tag's newest version, or would without a pause.
func hasReleaseRobots(progress protocol.SiteProgress) bool {
	return progress.RobotCount > 0 || progress.WithheldCount > 0
}

func (m *releaseMeter) getBaselineBytesLocked(baseline releaseBaseline, site string) int64 {
	if index, found := m.siteIndexes[site]; found && index < len(baseline.totalBytes) {
		return baseline.totalBytes[index]
	}
	return 0
}
