package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func buildUpdatingState(version byte) protocol.RobotState {
	state := buildState(version)
	state.IsUpdating, state.PendingVersions = true, []object.Digest{{version + 1}}
	return state
}

// startLargeRelease returns the session of a robot with version 1, on a node that has used up its immediate writes of progress.
func startLargeRelease(t *testing.T) (*testFleet, testRobot, *Reporter) {
	f := newTestFleet(t)
	robot := f.addRobot("robot")
	session := f.openSession(robot, 1)
	session.HandleMessage(buildReport(buildState(1), robot))
	f.flushReports()
	f.reports.progressWrites = rate.NewLimiter(0, 0)
	return f, robot, session
}

func TestResultReplacesADeferredReportOfProgress(t *testing.T) {
	t.Parallel()
	f, robot, session := startLargeRelease(t)
	session.HandleMessage(buildReport(buildUpdatingState(1), robot))
	require.False(t, f.getRobots()["robot"].IsUpdating)

	session.HandleMessage(buildReport(buildState(2), robot))
	require.Equal(t, buildState(2).Images, f.getRobots()["robot"].Images)
	require.Empty(t, f.reports.deferred)
	require.Empty(t, f.reports.progressDeadlines)
}

func TestDeferredReportOfProgressIsWrittenAtItsDeadline(t *testing.T) {
	t.Parallel()
	f, robot, session := startLargeRelease(t)
	session.HandleMessage(buildReport(buildUpdatingState(1), robot))
	f.flushReports()
	deadline := time.Now().Add(time.Hour)
	f.reports.progressDeadlines["depot"] = deadline
	session.HandleMessage(buildReport(buildUpdatingState(1), robot))
	require.False(t, f.getRobots()["robot"].IsUpdating)
	require.Equal(t, deadline, f.reports.progressDeadlines["depot"])

	f.reports.progressDeadlines["depot"] = time.Now()
	require.True(t, f.getRobots()["robot"].IsUpdating)
}

func TestReportWithMoreThanProgressIsNotDeferred(t *testing.T) {
	t.Parallel()
	f, robot, session := startLargeRelease(t)
	for name, modify := range map[string]func(*protocol.StatusGroup){
		"failure": func(group *protocol.StatusGroup) { group.State.Images[0].HealthFailure = "exit status 1" },
		"stall":   func(group *protocol.StatusGroup) { group.State.StallReason = "no space" },
		"version": func(group *protocol.StatusGroup) { group.State = buildUpdatingState(2) },
		"agent":   func(group *protocol.StatusGroup) { group.Agent.Version = "3.0" },
		"session": func(*protocol.StatusGroup) { session = f.openSession(robot, 1) },
	} {
		session.HandleMessage(buildReport(buildState(1), robot))
		require.False(t, f.getRobots()["robot"].IsUpdating, name)
		report := buildReport(buildUpdatingState(1), robot)
		modify(&report.Status[0])
		session.HandleMessage(report)
		require.True(t, f.getRobots()["robot"].IsUpdating, name)
	}
}
