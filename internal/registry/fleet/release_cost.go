package fleet

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// maxMeteredTagCount limits the releases for which a node keeps a counter of every site.
const maxMeteredTagCount = 32

// releaseBaseline has each site's uplink bytes at the time of a release. It is immutable.
type releaseBaseline struct {
	releaseSequence uint64
	totalBytes      map[string]int64
}

// releaseMeter holds the baselines of the releases that this process has seen. It is safe for concurrent use.
type releaseMeter struct {
	followedTags *lru.Cache[protocol.Reference, struct{}]
	baselines    *lru.Cache[protocol.Reference, releaseBaseline]
}

func newReleaseMeter() (m releaseMeter) {
	// Only a size below 1 is an error.
	m.followedTags, _ = lru.New[protocol.Reference, struct{}](maxReportedRobotCount)
	m.baselines, _ = lru.New[protocol.Reference, releaseBaseline](maxMeteredTagCount)
	return m
}

func (m releaseMeter) observeSite(record kv.Record[siteRecord]) {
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
	for event, err := waitForUpdate(ctx); err == nil; event, err = waitForUpdate(ctx) {
		if event.Sequence != event.ReleaseSequence || !s.releases.followedTags.Contains(event.Reference()) {
			continue
		}

		s.releases.baselines.Add(event.Reference(), releaseBaseline{event.ReleaseSequence, s.activity.sumTotalBytes()})
	}
}

// sumTotalBytes returns the TotalBytes of sumActivity for every site.
func (t *activityTable) sumTotalBytes() map[string]int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	totalBytes := make(map[string]int64, len(t.self.sites))
	for _, node := range t.nodes {
		for site, activity := range node.sites {
			totalBytes[site] += activity.TotalBytes
		}
	}
	return totalBytes
}

// addReleaseCosts sets protocol.TagStatus.UplinkBytes for the tags that have a baseline.
func (m releaseMeter) addReleaseCosts(tags []protocol.TagStatus, sites []protocol.SiteStatus) {
	for tagIndex := range tags {
		tag := &tags[tagIndex]
		baseline, found := m.baselines.Peek(tag.Tag)
		if !found || tag.IsMissing || baseline.releaseSequence != tag.Event.ReleaseSequence {
			continue
		}

		tag.UplinkBytes = new(int64)
		hasSelectedSites := len(tag.Event.Rollout.Sites) > 0
		isWithheld := func(site string) bool { return hasSelectedSites && tag.Event.Rollout.IsWithheld(site) }
		for index := range sites {
			site := &sites[index]
			if progress := site.GetProgress(tag.Tag); progress.RobotCount > 0 || progress.WithheldCount > 0 || isWithheld(site.Name) {
				*tag.UplinkBytes += max(0, site.UplinkBytes-baseline.totalBytes[site.Name])
			}
		}
	}
}
