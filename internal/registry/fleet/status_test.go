package fleet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func newStableTagAssessor(event protocol.TagEvent, counterFloor uint64) *tagAssessor {
	readTag := func(tag protocol.Reference) (protocol.TagEvent, bool, error) { return event, tag == stableTag, nil }
	return &tagAssessor{readTag: readTag, counterFloor: counterFloor}
}

func TestEveryRobotThatIsNotReadyHasAReason(t *testing.T) {
	t.Parallel()
	const counterFloor = 2
	event := protocol.TagEvent{TagRecord: protocol.TagRecord{Sequence: 5, Version: object.Digest{5}}, ReleaseSequence: 4}
	tags, robots := newStableTagAssessor(event, counterFloor), []protocol.RobotStatus{}
	for expected, modify := range map[string]func(*robotRecord, *protocol.ImageStatus){
		"ready: ":                              func(*robotRecord, *protocol.ImageStatus) {},
		"ready: the version awaits activation": func(_ *robotRecord, image *protocol.ImageStatus) { image.ActiveDigest = object.Digest{1} },
		"waiting: an application holds": func(_ *robotRecord, image *protocol.ImageStatus) {
			image.ActiveDigest, image.IsUpdateLocked = object.Digest{1}, true
		},
		"waiting: outside the window": func(_ *robotRecord, image *protocol.ImageStatus) {
			image.IsHealthCheckPending, image.IsDeferred, image.WaitReason = true, true, "outside the window"
		},
		"behind: offline: the site leader does": func(record *robotRecord, image *protocol.ImageStatus) {
			record.State.IsOffline, image.ActiveDigest, image.IsDeferred = true, object.Digest{1}, true
		},
		"behind: the robot has not yet":    func(_ *robotRecord, image *protocol.ImageStatus) { image.Sequence = 3 },
		"behind: the health check has not": func(_ *robotRecord, image *protocol.ImageStatus) { image.IsHealthCheckPending = true },
		"failed: exit code 1":              func(_ *robotRecord, image *protocol.ImageStatus) { image.HealthFailure = "exit code 1" },
		"behind: disk full": func(record *robotRecord, image *protocol.ImageStatus) {
			record.State.StallReason, image.Digest = "disk full", object.Digest{1}
		},
		"behind: offline: the site leader": func(record *robotRecord, image *protocol.ImageStatus) {
			record.State.IsOffline, image.Digest = true, object.Digest{1}
		},
		"behind: duplicate identity":            func(record *robotRecord, _ *protocol.ImageStatus) { record.Agent.IsDuplicate = true },
		"behind: tag app:deleted does not exis": func(_ *robotRecord, image *protocol.ImageStatus) { image.Reference.Tag = "deleted" },
	} {
		record := robotRecord{State: buildState(5), IsReported: true}
		modify(&record, &record.State.Images[0])
		robot := protocol.RobotStatus{RobotState: record.State, ReadyTimes: []int64{1}}
		tags.assessRobot(&robot, member{record: record}, record.State.ListFollowedTags())
		require.Contains(t, fmt.Sprint(robot.Tags[0].State, ": ", robot.Tags[0].Reason, robot.Tags[0].InactiveReason), expected)
		if robot.Tags[0].State == protocol.StateWaiting {
			require.Empty(t, robot.BehindReason)
		} else {
			require.Equal(t, robot.Tags[0].Reason, robot.BehindReason)
		}
		robots = append(robots, robot)
	}
	counts := protocol.SummarizeRobots(robots).GetProgress(stableTag)
	require.Equal(t, protocol.RolloutCounts{RobotCount: 11, ReadyCount: 2, ActiveCount: 1, FailedCount: 1}, counts.RolloutCounts)
	require.Equal(t, []int{2, 2, 7}, []int{counts.UpToDateCount, counts.WaitingCount, counts.BehindCount})
}

func TestCountsCoverOnlyFollowersWithReportsSinceTheRestore(t *testing.T) {
	t.Parallel()
	event := protocol.TagEvent{TagRecord: protocol.TagRecord{Sequence: 101, Version: object.Digest{5}}, ReleaseSequence: 5}
	event.Rollout.Pins = map[string]object.Digest{"pinned": {1}}
	tags, robots := newStableTagAssessor(event, 100), []protocol.RobotStatus{}
	assess := func(site string, version byte, sequence uint64, unfollowed ...protocol.Reference) {
		state := buildState(version)
		state.Images[0].Sequence, state.UnfollowedTags = sequence, unfollowed
		robots = append(robots, protocol.RobotStatus{Site: site, RobotState: state, ReadyTimes: []int64{1}})
		tags.assessRobot(&robots[len(robots)-1], member{record: robotRecord{State: state, IsReported: true}}, state.ListFollowedTags())
	}
	assess("depot", 5, 101)
	assess("depot", 5, 5)
	assess("depot", 5, 101, stableTag)
	assess("pinned", 1, 102)

	actual := protocol.SummarizeRobots(robots).GetProgress(stableTag)
	require.Equal(t, protocol.RolloutCounts{RobotCount: 2, ReadyCount: 1, ActiveCount: 1}, actual.RolloutCounts)
	require.Equal(t, []int{3, 2}, []int{actual.FollowerCount, actual.UpToDateCount})
}

func TestEnrolledRobotsAreListedWhoeverReachesThem(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, secondLAN := f.addRobot("leader"), f.addRobot("second-lan")
	f.openSession(leader, 1).HandleMessage(buildReport(buildState(1), leader))
	unreported := f.getRobots()["second-lan"]
	require.True(t, unreported.IsOffline && !unreported.IsReported)
	require.Equal(t, stableTag, unreported.Tags[0].Tag)

	f.ReportRefusal(secondLAN.Principal, protocol.LeaseRequest{Status: buildReport(buildState(2), secondLAN, leader).Status})
	robots := f.getRobots()
	require.False(t, robots["second-lan"].IsOffline)
	require.Equal(t, "2.0", robots["second-lan"].AgentVersion)
	require.Equal(t, buildState(1).Images, robots["leader"].Images, "a refused robot does not overrule the leader")
}

func TestWipedRobotDoesNotInheritTheReportOfItsPredecessor(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, wiped := f.addRobot("leader"), f.addRobot("wiped")
	session := f.openSession(leader, 1)
	session.HandleMessage(buildReport(buildState(1), leader, wiped))
	require.Len(t, f.getRobots()["wiped"].Images, 1)

	f.addRobot("wiped")
	robots := f.getRobots()
	require.Len(t, robots, 2)
	require.Empty(t, robots["wiped"].Images)
}

func TestRemovedRobotIsListedAgainWhenItReturns(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, removed := f.addRobot("leader"), f.addRobot("removed")
	session := f.openSession(leader, 1)
	session.HandleMessage(buildReport(buildState(1), leader, removed))
	require.NoError(t, f.store.Robots.RemoveRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "removed"}))
	require.Len(t, f.getRobots(), 1)
	session.HandleMessage(buildReport(protocol.RobotState{IsOffline: true}, removed))
	require.Len(t, f.getRobots(), 1)

	session.HandleMessage(buildReport(buildState(1), removed))
	require.False(t, session.queryReturns(t.Context(), answerWith("leader", "removed")))
	require.Len(t, f.getRobots(), 2)
}

func TestDelayedReportOfAnEarlierSessionIsDropped(t *testing.T) {
	t.Parallel()
	paused := newTestFleet(t)
	current, leader := openTestFleet(t, paused.store, "other"), paused.addRobot("leader")
	paused.openSession(leader, 1).HandleMessage(buildReport(buildState(1), leader))
	current.sessionCount = paused.sessionCount
	current.openSession(leader, 1).HandleMessage(buildReport(buildState(2), leader))
	current.flushReports()
	require.Equal(t, buildState(2).Images, paused.getRobots()["leader"].Images)
}

func TestProcessThatReturnsAfterItsSuccessorIsACopy(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	robot, other := f.addRobot("robot"), f.addRobot("other")
	checkNonce := func(request protocol.LeaseRequest) error {
		f.flushReports()
		return f.CheckProcessNonce(t.Context(), robot.Principal, request)
	}
	f.openSession(robot, 5)
	f.openSession(other, 2)
	require.NoError(t, checkNonce(protocol.LeaseRequest{ProcessNonce: 5}))
	require.NoError(t, checkNonce(protocol.LeaseRequest{ProcessNonce: 9}))

	f.openSession(robot, 9)
	require.NoError(t, checkNonce(protocol.LeaseRequest{ProcessNonce: 9}))
	require.NoError(t, checkNonce(protocol.LeaseRequest{ProcessNonce: 5}), "one of the copies keeps the key")

	f.openSession(robot, 5)
	require.ErrorContains(t, checkNonce(protocol.LeaseRequest{ProcessNonce: 9}), "duplicate identity")
	require.NoError(t, checkNonce(protocol.LeaseRequest{ProcessNonce: 9, IsDuplicate: true}))

	f.OpenReporter(t.Context(), robot.Principal, Grant{Key: "depot", Epoch: 2}, protocol.LeaseRequest{ProcessNonce: 9, IsDuplicate: true})
	require.ErrorContains(t, checkNonce(protocol.LeaseRequest{ProcessNonce: 5}), "duplicate identity", "the other copy has no site token")
}

func TestOfflineRobotKeepsItsLastContactAndShowsNoProgress(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, absent, successor := f.addRobot("leader"), f.addRobot("absent"), f.addRobot("successor")
	session, updating := f.openSession(leader, 1), buildState(1)
	updating.IsUpdating = true
	session.HandleMessage(buildReport(updating, leader, absent, successor))
	absence := buildReport(protocol.RobotState{IsOffline: true}, absent)
	absence.Status[0].AbsentSeconds, absence.Progress = 300, &protocol.DownloadProgress{IsRunning: true, Percent: 11, RemainingSeconds: 60}
	session.HandleMessage(absence)
	robots := f.getRobots()
	require.InDelta(t, time.Now().Unix()-300, robots["absent"].ContactTime, 60)
	require.Equal(t, buildState(1).Images, robots["absent"].Images)
	require.Nil(t, robots["absent"].Download)
	require.Equal(t, 11, robots["leader"].Download.Percent)

	yesterday := time.Now().Unix() - 86400
	f.activity.updateSite("depot", func(activity *siteActivity) {
		activity.setSession("depot", sessionActivity{Order: session.session.Order, ContactTime: yesterday, CloseTime: yesterday})
	})
	site := f.getStatus().Sites[0]
	require.True(t, site.IsOffline)
	require.Nil(t, site.Download)

	f.openSession(successor, 2).HandleMessage(buildReport(buildState(1), successor))
	robots = f.getRobots()
	require.True(t, robots["leader"].IsOffline && !robots["successor"].IsOffline)
	require.Equal(t, yesterday, robots["leader"].ContactTime)
}

func TestOneWrongClockChangesNoContactTime(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.addRobot("robot")
	f.activity.setNodes([]metadata.Node{{Name: "ahead", Endpoint: "ahead"}, {Name: "behind", Endpoint: "behind"}})
	now := time.Now()
	for name, clock := range map[string]time.Time{"ahead": now.AddDate(0, 0, 40), "behind": now.AddDate(0, 0, -2)} {
		f.activity.finishPoll(f.activity.nodes[name], activityChanges{UnixMilli: clock.UnixMilli(), Sites: map[string]siteActivity{"depot": {ContactTime: clock.Unix()}}}, nil)
	}
	f.activity.updateSite("depot", func(activity *siteActivity) { activity.ContactTime = now.Unix() - 30 })

	require.WithinDuration(t, now, f.Now(), time.Minute)
	require.Equal(t, now.Unix()-30, f.getStatus().Sites[0].ContactTime)
}

func TestByteCountsSurviveARestart(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader := f.addRobot("leader")
	f.openSession(leader, 1).HandleMessage(buildReport(buildState(1), leader))
	f.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(1000, formatMonth(time.Now())) })
	f.flushReports()
	f.saveCheckpoint(t.Context())

	for _, nodeName := range []string{"node", "other"} {
		site := openTestFleet(t, f.store, nodeName).getStatus().Sites[0]
		require.EqualValues(t, 1000, site.UplinkBytes)
		require.True(t, site.IsOffline, "a checkpoint does not show that a session is open")
	}
}

func TestReportsHaveBoundedSizeAndWriteRate(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader := f.addRobot("leader")
	session, state := f.openSession(leader, 1), protocol.RobotState{StallReason: strings.Repeat("x", 1<<20)}
	for index := range 2000 {
		state.Images = append(state.Images, protocol.ImageStatus{Reference: protocol.Reference{Repository: "app", Tag: fmt.Sprint(index)}, HealthFailure: "failed"})
	}
	robots := []testRobot{leader, newTestRobot("depot", strings.Repeat("n", 1000))}
	for index := range 2000 {
		robots = append(robots, newTestRobot("depot", fmt.Sprint("unknown-", index)))
	}
	session.HandleMessage(buildReport(state, robots...))
	require.Len(t, f.getRobots(), 1+maxUnenrolledCount)
	stored := f.sites.mirror.Get("depot")
	require.Less(t, len(protocol.Marshal(stored.Value)), 256<<10)

	f.reports.delaySite("depot", 3600*siteWriteRate)
	session.HandleMessage(buildReport(buildState(1), leader))
	f.saveReports(t.Context())
	require.NoError(t, f.sites.mirror.Sync(t.Context()))
	require.Equal(t, stored.Revision, f.sites.mirror.Get("depot").Revision)
	require.Equal(t, buildState(1).Images, f.getRobots()["leader"].Images, "a delayed report is not lost")
}

func TestReportsOfManySitesShareAWrite(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	for index := range 100 {
		leader := f.enrollRobot(newTestRobot(fmt.Sprint("site-", index), "leader"))
		f.openSession(leader, 1).HandleMessage(buildReport(buildState(1), leader))
	}
	require.Equal(t, 100, f.getStatus().Tags[0].FollowerCount)

	records := f.sites.mirror.List()
	require.Len(t, records, 100)
	for _, record := range records {
		require.Equal(t, records[0].Revision, record.Revision)
	}
}

func TestRetentionKeepsTheRollbackTargetOfEachRepository(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	robot := f.addRobot("picker")
	session := f.openSession(robot, 1)
	for _, versions := range [][2]byte{{1, 7}, {2, 7}, {3, 7}, {3, 8}} {
		state := buildState(versions[0])
		state.Images = append(state.Images, protocol.ImageStatus{Reference: protocol.Reference{Repository: "maps", Tag: "stable"}, Digest: object.Digest{versions[1]}})
		session.HandleMessage(buildReport(state, robot))
		f.flushReports()
	}
	require.ElementsMatch(t, []object.Digest{{2}, {3}, {7}, {8}}, f.listProtectedVersions())
}

func TestRetentionKeepsActiveAndPendingVersionsOfUnrevokedRobots(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	robot, revoked, state := f.addRobot("robot"), f.addRobot("revoked"), buildState(2)
	state.Images[0].ActiveDigest, state.PendingVersions = object.Digest{1}, []object.Digest{{3}}
	session := f.openSession(robot, 1)
	session.HandleMessage(buildReport(state, robot))
	session.HandleMessage(buildReport(buildState(9), revoked))
	require.ElementsMatch(t, []object.Digest{{1}, {2}, {3}, {9}}, f.listProtectedVersions())

	_, err := f.store.Robots.RevokeRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "revoked"})
	require.NoError(t, err)
	robot.Site = "harbor"
	f.enrollRobot(robot)
	require.ElementsMatch(t, []object.Digest{{1}, {2}, {3}}, f.listProtectedVersions())
}

func TestFormatMismatchIsAWarning(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	current, outdated := f.addRobot("current"), f.addRobot("outdated")
	session := f.openSession(current, 1)
	for robot, codecs := range map[*testRobot][]bundle.Codec{&current: bundle.SupportedCodecs(), &outdated: {bundle.CodecStored, bundle.CodecZstd}} {
		report := buildReport(buildState(1), *robot)
		report.Status[0].Agent.Codecs = protocol.ListCodecIDs(codecs)
		session.HandleMessage(report)
	}

	robots := f.getRobots()
	require.Empty(t, robots["current"].Warning)
	require.Contains(t, robots["outdated"].Warning, "install the registry's release")
}

func TestReportsFromBeforeARestoreAreUnknownButProtectVersions(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader, poweredOff := f.addRobot("leader"), f.addRobot("off")
	f.openSession(leader, 1).HandleMessage(buildReport(buildState(1), leader, poweredOff))
	f.flushReports()
	require.NoError(t, f.store.Counters.AdvanceCounters(t.Context(), 1000))
	require.Empty(t, f.getRobots()["leader"].Images)

	f.openSession(leader, 1).HandleMessage(buildReport(buildState(2), leader))
	robots := f.getRobots()
	require.Equal(t, buildState(2).Images, robots["leader"].Images)
	require.Empty(t, robots["off"].Images)
	require.Len(t, robots["off"].Tags, 1)
	require.Contains(t, f.listProtectedVersions(), object.Digest{1})
}

func TestReportOfRelease1AsksForAnUpgrade(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	leader := f.addRobot("leader")
	f.openSession(leader, 0).HandleMessage(protocol.LeaderMessage{Status: []protocol.StatusGroup{{Robots: []string{"leader"}, State: buildState(1)}}})
	robot := f.getRobots()["leader"]
	require.Equal(t, buildState(1).Images, robot.Images)
	require.Contains(t, robot.Warning, "install the current package")
}
