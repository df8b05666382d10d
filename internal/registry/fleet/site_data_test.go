package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestStatusListsALimitedNumberOfSiteDataTags(t *testing.T) {
	application, failed := protocol.Reference{Repository: "app", Tag: "stable"}, protocol.Reference{Repository: "wisp-site/zone/maps", Tag: "current"}
	totals := tagTotals{application: {FollowerCount: 1, UpToDateCount: 1}, failed: {FollowerCount: 1, FailedFollowerCount: 1}}
	setSites := func(siteCount, upToDateCount int) {
		for index := range siteCount {
			tag := protocol.Reference{Repository: fmt.Sprintf("wisp-site/site-%d/maps", index), Tag: "current"}
			totals[tag] = protocol.TagCounts{FollowerCount: 1, UpToDateCount: upToDateCount}
		}
	}
	setSites(99, 1)
	require.Len(t, totals.selectListedTags(), 101)
	setSites(500, 1)
	require.Equal(t, []protocol.Reference{application, failed}, totals.selectListedTags())
	setSites(500, 0)
	require.Len(t, totals.selectListedTags(), 101)
	require.Contains(t, totals.selectListedTags(), failed)
}
