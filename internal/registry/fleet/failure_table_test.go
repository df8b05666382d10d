package fleet

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFailedRobotKeepsItsNameWhileThePauseWithholdsTheCandidate(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "start v2 @lab @depot")
	f.reportVersion("depot", "")
	f.reportVersion("lab", "exit status 1")
	require.True(t, f.checkRollout().Tag.Rollout.IsPaused)

	for range 2 {
		f.reportVersion("lab", "") // The site has returned to v1.
		behind := f.checkRollout().Behind
		require.Len(t, behind, 1)
		require.Equal(t, "lab", behind[0].Site)
		require.Contains(t, behind[0].Reason, "failed its health check here")
		require.False(t, behind[0].IsReady)
		f.robots["lab"] = f.enrollRobot(newTestRobot("lab", behind[0].Name)) // The robot is wiped.
	}

	f.runCommands("rollback")
	for _, robot := range f.getStatus().Robots {
		require.Empty(t, robot.Tags[0].WithheldFailure)
	}
}

func TestFailureOfAPinnedRobotCountsButItsSiteIsNoShareOfTheRollout(t *testing.T) {
	f := newRolloutFleet(t, "push v1", "pin v2 @lab", "start v2 50%")
	f.reportVersion("lab", "")
	status := f.checkRollout()
	require.Equal(t, []string{"depot"}, status.Tag.Rollout.Sites)
	require.Equal(t, protocol.RolloutCounts{RobotCount: 1}, status.RolloutCounts)

	f.reportVersion("lab", "exit status 1")
	f.runCommands("pin v1 @lab")
	require.Contains(t, f.checkRollout().Tag.Rollout.PauseReason, "first on picker at lab")
}

func TestFailureDuringAPauseRollsBack(t *testing.T) {
	f := startStages(t, 0, protocol.RollBackOnFailure, "site=lab", "percent=100")
	f.reportVersion("lab", "")
	require.NoError(t, f.changeWithNewToken(protocol.RolloutChange{Action: protocol.RolloutPause}))
	f.reportVersion("lab", "too hot")
	require.ErrorContains(t, f.tryCommand("resume"), "too hot")
	require.Equal(t, protocol.StagesRolledBack, f.checkRollout().Tag.StagePlan.State)
}

func TestStageWithoutARobotNamesTheRemedy(t *testing.T) {
	f := startStages(t, 0, protocol.PauseOnFailure, "site=lab", "percent=100")
	require.NoError(t, f.store.Robots.RemoveRobot(t.Context(), protocol.RobotRequest{Site: "lab", Robot: "picker"}))
	require.Contains(t, f.stepWithoutDelay().Soak.Refusal, "wisp rollout expand")
}

// listFailureEvents runs the background work, and returns all events of failures.
func (f rolloutFleet) listFailureEvents() []protocol.Event {
	require.NoError(f, f.sites.mirror.Sync(f.Context()))
	f.storeFailures(f.Context())
	f.announceFailures(f.Context())
	f.deleteEndedFailures(f.Context())
	return slices.DeleteFunc(f.listEvents(), func(event protocol.Event) bool { return event.Type != protocol.EventRobotFailed })
}

func (f rolloutFleet) listEvents() []protocol.Event {
	page, err := f.store.Events.ListEvents(f.Context(), protocol.EventQuery{})
	require.NoError(f, err)
	return page.Events
}

func TestFirstFailureOfEachVersionIsAnnouncedOnceAndDeletedWithItsVersion(t *testing.T) {
	f := newRolloutFleet(t, "push v1")
	f.reportVersion("depot", "old failure")
	require.Len(t, f.listFailureEvents(), 1)
	f.runCommands("start v2 @lab")
	f.reportVersion("depot", "old failure")
	require.Len(t, f.listFailureEvents(), 1)

	candidate := f.reportVersion("lab", "new failure").Version
	events := f.listFailureEvents()
	require.Len(t, events, 2)
	require.Equal(t, []any{candidate, 1, "picker at lab: new failure"}, []any{events[1].FailedVersion, events[1].FailedCount, events[1].Reason})

	f.runCommands("push v3")
	require.Len(t, f.listFailureEvents(), 2)
	require.Zero(t, f.failures.mirror.CountRecords())
	require.Empty(t, f.failures.pending)
}
