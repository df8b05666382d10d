package fleet

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// failureModel runs a rollout of v2 that selects "lab" and "depot", but not "harbor". Robots keep their names across wipes and moves.
type failureModel struct {
	rolloutFleet
	random            *rand.Rand
	stable, candidate protocol.Reference

	// hasFailed has the robots on which the candidate has failed, and wasSelected those of them that were selected then.
	hasFailed, wasSelected map[string]bool
	// shownCount is the number of failures that a resumption may accept.
	maxFailureCount, shownCount int
	isPaused                    bool
}

func newFailureModel(t *testing.T, seed uint64) *failureModel {
	m := &failureModel{rolloutFleet: rolloutFleet{newTestFleet(t), map[string]testRobot{}}, random: rand.New(rand.NewPCG(seed, 0))}
	m.stable, m.candidate = m.pushVersion("v1", stableTag.Tag), m.pushVersion("v2", "")
	for index := range 12 {
		name := fmt.Sprint("robot-", index)
		m.robots[name] = m.enrollRobot(newTestRobot([]string{"lab", "depot", "harbor"}[index%3], name))
		m.reportRobot(name, "")
	}
	m.hasFailed, m.wasSelected, m.maxFailureCount = map[string]bool{}, map[string]bool{}, m.random.IntN(3)
	require.NoError(m, m.tryChange(protocol.RolloutChange{Action: protocol.RolloutStart, Source: m.candidate, Sites: []string{"lab", "depot"}, MaxFailureCount: &m.maxFailureCount}))
	return m
}

func (m *failureModel) reportRobot(name, healthFailure string) {
	record, robot := m.resolveOwnRecord(name), m.robots[name]
	image := protocol.ImageStatus{Reference: stableTag, Digest: record.Version, Sequence: record.Sequence, HealthFailure: healthFailure}
	report := buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, robot)
	report.Status[0].Agent.FeatureLevel = protocol.CurrentFeatureLevel
	m.openSession(robot, 1).HandleMessage(report)
	m.flushReports()
}

func (m *failureModel) applyRandomStep() {
	names := slices.Sorted(maps.Keys(m.robots))
	name := names[m.random.IntN(len(names))]
	robot := m.robots[name]
	request := protocol.RobotRequest{Site: robot.Site, Robot: name}
	switch choice := m.random.IntN(20); choice {
	case 0, 1, 2, 3, 4:
		if m.resolveOwnRecord(name).Version == m.candidate.Digest {
			m.reportRobot(name, "exit status 1")
			if !m.hasFailed[name] {
				m.hasFailed[name], m.wasSelected[name] = true, robot.Site != "harbor"
			}
		}
	case 5, 6, 7:
		m.reportRobot(name, "")
	case 8, 9, 10:
		source := []protocol.Reference{m.stable, m.candidate}[choice%2]
		require.NoError(m, m.tryChange(protocol.RolloutChange{Action: protocol.RolloutPin, Source: source, Robots: []protocol.RobotRequest{request}}))
	case 11:
		_ = m.tryChange(protocol.RolloutChange{Action: protocol.RolloutUnpin, Robots: []protocol.RobotRequest{request}})
	case 12:
		m.storeFailures(m.Context()) // A robot's failure outlasts its enrollment once it is stored, which takes a fraction of a second.
		robot.Site = []string{"lab", "depot", "harbor"}[m.random.IntN(3)]
		m.robots[name] = m.enrollRobot(robot)
		m.reportRobot(name, "")
	case 13:
		m.robots[name] = m.enrollRobot(newTestRobot(robot.Site, name))
		m.reportRobot(name, "")
	case 14:
		if len(m.robots) > 8 {
			require.NoError(m, m.store.Robots.RemoveRobot(m.Context(), request))
			delete(m.robots, name)
		}
	case 15:
		m.runCommands("pause")
		m.isPaused = true
	case 16, 17, 18:
		m.resumeRollout()
	default: // Another node takes over, and has only what is stored.
		m.storeFailures(m.Context())
		m.Service = openTestFleet(m.TB, m.store, "node").Service
	}
}

func (m *failureModel) resumeRollout() {
	change, limit := protocol.RolloutChange{Action: protocol.RolloutResume}, max(m.maxFailureCount, m.shownCount)
	if m.random.IntN(2) == 0 {
		limit = max(0, len(m.hasFailed)-1+m.random.IntN(3))
		change.MaxFailureCount = &limit
	}
	if err := m.tryChange(change); len(m.hasFailed) > limit {
		require.ErrorContains(m, err, fmt.Sprint("--max-failures ", len(m.hasFailed)))
	} else {
		require.NoError(m, err)
		m.maxFailureCount, m.shownCount, m.isPaused = limit, 0, false
	}
}

func (m *failureModel) checkCounts() {
	if !m.isPaused && len(m.hasFailed) > m.maxFailureCount {
		require.ErrorContains(m, m.tryCommand("expand 100%"), "has failed its health check")
		m.isPaused, m.shownCount = true, len(m.hasFailed)
	}
	status, fleet := m.checkRollout(), m.getStatus()
	require.Equal(m, m.isPaused, status.Tag.Rollout.IsPaused)
	require.Equal(m, m.maxFailureCount, status.Tag.Rollout.MaxFailureCount)
	require.Equal(m, len(m.hasFailed), status.FailedCount)
	require.Equal(m, len(m.hasFailed), fleet.Tags[0].FailedFollowerCount)

	expectedSoak := maps.Clone(m.wasSelected)
	for _, robot := range fleet.Robots {
		require.Equal(m, m.hasFailed[robot.Name], robot.Tags[0].HasFailure(), robot.Name)
		if robot.Site != "harbor" && m.resolveOwnRecord(robot.Name).Version == m.candidate.Digest {
			expectedSoak[robot.Name] = true
		}
	}
	maps.DeleteFunc(expectedSoak, func(_ string, isCounted bool) bool { return !isCounted })
	soak, err := m.readSoak(m.Context(), stableTag)
	require.NoError(m, err)
	var soakNames []string
	for _, robot := range soak.Robots {
		soakNames = append(soakNames, robot.Name)
	}
	require.ElementsMatch(m, slices.Collect(maps.Keys(expectedSoak)), soakNames)
}

func TestLimitsResumptionsSoaksAndTheStatusAgreeWithTheFailureModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newFailureModel(t, seed)
			for range 100 {
				m.applyRandomStep()
				m.checkCounts()
			}
		})
	}
}
