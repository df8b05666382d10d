package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestCounterFloorAboveATagLeavesItsRobotsReady(t *testing.T) {
	t.Parallel()
	event := protocol.TagEvent{TagRecord: protocol.TagRecord{Sequence: 6, Version: object.Digest{5}}, ReleaseSequence: 5}
	tags, state := newStableTagAssessor(event, 100), buildState(5)
	robots := []protocol.RobotStatus{{RobotState: state, ReadyTimes: []int64{1}}}
	tags.assessRobot(&robots[0], member{record: robotRecord{State: state, IsReported: true}}, state.ListFollowedTags())
	require.Equal(t, 1, protocol.SummarizeRobots(robots).GetProgress(stableTag).ReadyCount)
}

func TestPauseLowersNeitherTheFailuresNorTheCostOfARelease(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "start v2 @lab @depot")
	f.releases.baselines.Add(stableTag, releaseBaseline{releaseSequence: f.getStatus().Tags[0].Event.ReleaseSequence})
	f.activity.updateSite("lab", func(activity *siteActivity) { activity.TotalBytes = 1000 })
	f.reportVersion("depot", "")
	f.reportVersion("lab", "exit status 1")
	require.True(t, f.checkRollout().Tag.Rollout.IsPaused)

	tag := f.getStatus().Tags[0]
	require.Equal(t, []int64{1, 1000}, []int64{int64(tag.FailedCount), *tag.UplinkBytes})
}

func TestReportOfANamesakeKeepsTheRecordOfTheEnrolledRobot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, robot := f.addRobot("leader"), f.addRobot("picker")
	session := f.openSession(leader, 1)
	session.HandleMessage(buildReport(buildState(2), leader, robot))
	f.flushReports()
	session.HandleMessage(buildReport(buildState(1), newTestRobot("depot", "picker")))
	require.Equal(t, buildState(2).Images, f.getRobots()["picker"].Images)
}

func TestLayerPullsOfASiteOutlastItsRobots(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, moved, wiped := f.addRobot("leader"), f.addRobot("moved"), f.addRobot("wiped")
	session := f.openSession(leader, 1)
	for version := range byte(2) {
		session.HandleMessage(buildReport(buildState(version+1), leader, moved, wiped))
		clear(f.reports.nextWriteTimes)
		findLayers := func(version protocol.Reference) []object.Info {
			return []object.Info{{Digest: version.Digest, Size: 100}}
		}
		_, err := f.saveTransaction(t.Context(), f.reports.takeReports(), maxBatchSize, findLayers, f.newRecordLookup())
		require.NoError(t, err)
	}

	moved.Site = "harbor"
	f.openSession(f.enrollRobot(moved), 1).HandleMessage(buildReport(buildState(2), moved))
	require.EqualValues(t, 300, f.getStatus().Sites[0].LayerPullBytes)
	session.HandleMessage(buildReport(buildState(2), f.addRobot("wiped")))
	require.EqualValues(t, 300, f.getStatus().Sites[0].LayerPullBytes)
	usage, err := f.listUplinkUsage(t.Context(), protocol.UsageQuery{})
	require.NoError(t, err)
	require.Equal(t, []protocol.SiteUsage{{Month: formatMonth(f.Now()), Site: "depot", LayerPullBytes: 300}}, usage)
}
