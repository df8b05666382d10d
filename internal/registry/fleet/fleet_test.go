package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestWindowsUseTheSiteTimeZoneAndSpanMidnight(t *testing.T) {
	t.Parallel()
	settings := protocol.UplinkSettings{Windows: []string{"22:00-6:00", "12:00-13:00"}, TimeZone: "Asia/Tokyo"}
	for utcHour, expected := range map[int]bool{12: false, 13: true, 20: true, 21: false, 3: true, 4: false} {
		actual, err := isInsideWindow(settings, time.Date(2027, 1, 1, utcHour, 0, 0, 0, time.UTC))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "at %d:00 UTC", utcHour)
	}
}

func TestMonthlyUsageExcludesEarlierMonths(t *testing.T) {
	t.Parallel()
	actual := siteActivity{Month: "2027-02", MonthBytes: 1, TotalBytes: 1}
	actual.addActivity(siteActivity{Month: "2027-01", MonthBytes: 50, TotalBytes: 70}, time.Now())
	require.Equal(t, siteActivity{Month: "2027-02", MonthBytes: 1, TotalBytes: 71}, actual)
}

func TestExpansionKeepsSitesAndPauseWithholdsTheCandidate(t *testing.T) {
	t.Parallel()
	change := rolloutChange{listMembers: newMemberLister(nil)}
	for index := range 300 {
		change.allSites = append(change.allSites, fmt.Sprint("site-", index))
	}
	event, candidate := protocol.TagEvent{TagRecord: protocol.TagRecord{Version: object.Digest{1}}}, object.Digest{2}
	applyAction := func(action protocol.RolloutAction, percent int) []string {
		change.Action, change.Percent = action, percent
		require.NoError(t, change.applyChange(&event, candidate))
		return event.Rollout.Sites
	}
	first := applyAction(protocol.RolloutStart, 1)
	require.Len(t, first, 3)
	second := applyAction(protocol.RolloutExpand, 25)
	require.Len(t, second, 75)
	require.Subset(t, second, first)

	state := protocol.RobotState{Images: []protocol.ImageStatus{{Digest: candidate}}}
	change.listMembers = newMemberLister(map[string]protocol.RobotState{first[0]: state})
	applyAction(protocol.RolloutPause, 0)
	require.Equal(t, candidate, event.GetSiteRecord(first[0]).Version)
	require.Equal(t, event.Version, event.GetSiteRecord(first[1]).Version)
}

// newMemberLister gives each site one robot, with its state in states.
func newMemberLister(states map[string]protocol.RobotState) func(string) []member {
	return func(site string) []member {
		return []member{{record: robotRecord{State: states[site], IsReported: true}}}
	}
}

func TestLayerPullCostExcludesHeldLayers(t *testing.T) {
	t.Parallel()
	findLayers := func(version protocol.Reference) []object.Info {
		return []object.Info{{Size: 1000}, {Digest: version.Digest, Size: 10}}
	}
	var robot robotRecord
	// A first report, an update and a rollback: only the update needs a layer.
	for _, version := range []object.Digest{{1}, {2}, {1}} {
		robot = robot.applyState(protocol.RobotState{Images: []protocol.ImageStatus{{Digest: version}}}, 0, findLayers)
	}
	require.EqualValues(t, 10, robot.LayerPullBytes)
}

func TestPercentSelectsOnlySitesThatFollowTheTag(t *testing.T) {
	t.Parallel()
	change := rolloutChange{RolloutChange: protocol.RolloutChange{Action: protocol.RolloutStart, Percent: 5}}
	for index := range 300 {
		change.allSites = append(change.allSites, fmt.Sprint("site-", index))
	}
	change.listMembers = newMemberLister(map[string]protocol.RobotState{"site-1": {}, "site-7": {AwaitedTags: []protocol.Reference{change.Tag}}})
	var event protocol.TagEvent
	require.NoError(t, change.applyChange(&event, object.Digest{1}))
	require.Equal(t, []string{"site-7"}, event.Rollout.Sites)
}

func TestRepeatedRollbackNeverReleasesAWithdrawnVersion(t *testing.T) {
	t.Parallel()
	var history []protocol.TagEvent
	var event protocol.TagEvent
	for _, event.Version = range []object.Digest{{1}, {2}, {2}, {3}} {
		history = append(history, event)
	}
	change := rolloutChange{getHistory: func() ([]protocol.TagEvent, error) { return history, nil }}
	for _, expected := range []object.Digest{{2}, {1}} {
		require.NoError(t, change.rollBack(&event))
		require.Equal(t, expected, event.Version)
		history = append(history, event)
	}
	require.ErrorContains(t, change.rollBack(&event), "no earlier version")
}

func TestRollbackDoesNotUndoARollbackOfRelease2(t *testing.T) {
	t.Parallel()
	var history []protocol.TagEvent
	var event protocol.TagEvent
	for _, event.Version = range []object.Digest{{1}, {2}, {3}, {1}, {3}, {2}, {3}} { // Only the last is a rollback.
		history = append(history, event)
	}
	history[3].IsExplicitMove = true // Nodes of release 2 made the other changes.
	change := rolloutChange{getHistory: func() ([]protocol.TagEvent, error) { return history, nil }}
	require.ErrorContains(t, change.rollBack(&event), object.Digest{2}.String()+" was rolled back")
}
