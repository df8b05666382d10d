package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestLeaderReportsEveryRobotAfterAnotherSessionOfTheSite(t *testing.T) {
	t.Parallel()
	reporter, view := statusReporter{}, site.View{{Name: "leader"}, {Name: "follower"}, {Name: "rejoined"}}
	reporter.buildGroups(reporter.listChanges(view, false))
	view[2].StatusID++
	require.Equal(t, []protocol.StatusGroup{{Robots: []string{"follower", "leader", "rejoined"}}}, reporter.buildGroups(reporter.listChanges(view, false)))
	require.Empty(t, reporter.listChanges(view, false))
}

func TestAbsenceIsReportedEarlyOnlyForARobotThatMissesAnUpdate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		buildMember := func(name string, sequence uint64) site.Member {
			return site.Member{Name: name, FollowedTags: []protocol.Reference{testTag}, Images: []site.Image{{Status: protocol.ImageStatus{Reference: testTag, Sequence: sequence}}}}
		}
		for sequence, expected := range map[uint64]bool{1: true, 2: false} {
			reporter, view := statusReporter{}, site.View{buildMember("leader", 2), buildMember("silent", sequence)}
			reporter.buildGroups(reporter.listChanges(view, false))
			require.Empty(t, reporter.listChanges(view[:1], false))
			time.Sleep(time.Minute)
			require.Equal(t, expected, reporter.listChanges(view[:1], false)["silent"].state.IsOffline)
		}
	})
}

func TestProgressCoversAllDownloadsOfTheSite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var reporter progressReporter
		first, second := object.Digest{1}, object.Digest{2}
		sizes := map[object.Digest]transfer.SizeEstimate{first: {TotalBytes: 6}, second: {TotalBytes: 16}}
		requireReport := func(percent int, remainingSeconds int64, plans ...object.Digest) {
			time.Sleep(time.Minute)
			reporter.buildReport(plans, func() bool { return false }, func(plan object.Digest) transfer.SizeEstimate { return sizes[plan] })
			require.Equal(t, protocol.DownloadProgress{IsRunning: percent > 0, Percent: percent, RemainingSeconds: remainingSeconds}, reporter.sent)
		}
		requireReport(0, 0, first, second)
		sizes[first] = transfer.SizeEstimate{HeldBytes: 6, TotalBytes: 6}
		requireReport(27, 161, first, second)
		delete(sizes, first)
		requireReport(27, 0, second)
		sizes[second] = transfer.SizeEstimate{HeldBytes: 5, TotalBytes: 16, IsUpperBound: true}
		requireReport(50, 0, second)
		sizes[second] = transfer.SizeEstimate{HeldBytes: 16, TotalBytes: 16}
		requireReport(99, 1, second)
		requireReport(0, 0)
	})
}

func TestRestartOfAFollowerReportsNoOtherRobot(t *testing.T) {
	t.Parallel()
	reporter, view := statusReporter{}, site.View{{Name: "leader"}, {Name: "removed"}, {Name: "restarted", StatusID: 1}}
	reporter.buildGroups(reporter.listChanges(view, false))
	for startCount := range uint32(2) {
		view[2] = site.Member{Name: "restarted", RobotStatusID: startCount + 1}
		require.Equal(t, []protocol.StatusGroup{{Robots: []string{"restarted"}}}, reporter.buildGroups(reporter.listChanges(view, false)))
	}
}
