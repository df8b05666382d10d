package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestReleaseCostCountsEachFollowingOrWithheldSiteOnce(t *testing.T) {
	t.Parallel()
	meter, table := newReleaseMeter(), newActivityTable("node")
	recordBaseline := func(tag protocol.Reference, siteNames ...string) {
		for _, name := range siteNames {
			table.updateSite(name, func(activity *siteActivity) { activity.TotalBytes = 5 })
		}
		meter.baselines.Add(tag, releaseBaseline{totalBytes: meter.sumTotalBytes(table)})
	}
	otherTag := protocol.Reference{Repository: "app", Tag: "other"}
	recordBaseline(stableTag, "both", "follower", "unrelated", "withheld")
	recordBaseline(otherTag, "later")

	buildSite := func(name string, tags ...protocol.Reference) *siteSummary {
		site := &siteSummary{name: name}
		for _, tag := range tags {
			progress := protocol.SiteProgress{Tag: tag}
			progress.RobotCount = 1
			site.Progress = append(site.Progress, progress)
		}
		return site
	}
	sites := []*siteSummary{buildSite("both", stableTag), buildSite("follower", stableTag), buildSite("later", stableTag, otherTag), buildSite("unrelated"), buildSite("withheld")}
	tags := []protocol.TagStatus{{Tag: stableTag}, {Tag: otherTag}}
	tags[0].Event.Rollout = protocol.Rollout{IsPaused: true, Sites: []string{"both", "removed", "withheld"}}
	meter.addReleaseCosts(tags, sites, []int64{6, 15, 100, 1005, 10_005})
	require.Equal(t, []int64{10_111, 95}, []int64{*tags[0].UplinkBytes, *tags[1].UplinkBytes})
}
