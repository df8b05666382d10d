package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

// useDatagrams states what a node does at 2 Mbit/s and 600 ms.
func (s *simulation) useDatagrams() *simulation {
	s.pathBytes = 9 * segmentSize
	return s
}

func TestSimulatedFaultsCostOneWindowEachOverDatagrams(t *testing.T) {
	t.Parallel()
	runSchedules(t, func(seed uint64) error {
		return newRandomSimulation(seed, site.DefaultHolderTimeout).useDatagrams().runSchedule()
	})
}

func TestWindowFollowsThePath(t *testing.T) {
	t.Parallel()
	for pathBytes, expectedBytes := range map[int64]int{0: site.WindowSize, 1: site.MinWindowSize, 20 * segmentSize: 20 * segmentSize, 8 << 20: site.WindowSize} {
		m := newTestLeader(nil, newRequester("a", testTarget))
		m.PathBytes = pathBytes
		require.Equal(t, expectedBytes, countCreditedBytes(m.supplyPlan(t, m.stepAt(0), testPlan)), "PathBytes %d", pathBytes)
	}
}

func TestRobotThatEntersTheLANDuringADownloadOpensTheWholeWindow(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget), site.Member{Name: "b"})
	m.PathBytes = 1
	require.Equal(t, site.MinWindowSize, countCreditedBytes(m.supplyPlan(t, m.stepAt(0), testPlan)))
	members := m.View
	m.View = members[:1]
	require.Zero(t, countCreditedBytes(m.stepAt(time.Second)))
	m.View = members
	require.Equal(t, site.WindowSize-site.MinWindowSize, countCreditedBytes(m.stepAt(2*time.Second)))
}

// A leader that is cut off from its peers, and then fails, has received its whole window.
func TestFailureAtTwoMegabitsRepeatsAtMost512KiB(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newSimulation(seed, 3, site.DefaultHolderTimeout).useDatagrams()
		s.registry.hasLargeBuffers, s.releaseTimes[firstImage] = true, 0
		for s.crossed.countSegments() < 5+int(seed) {
			s.advanceTime()
		}
		leader := s.findLeader()
		survivors := slices.DeleteFunc(slices.Clone(s.robots), func(r *robot) bool { return r == leader })
		s.injectFault([]faultKind{pause, split}[seed%2], []*robot{leader}, forever)
		s.advanceBy(4 * time.Second)
		s.injectFault(powerLoss, []*robot{leader}, forever)

		s.advanceUntilReady(t, survivors...)
		require.LessOrEqual(t, s.repeatedCount*segmentSize, 512<<10, "seed %d", seed)
	}
}

func TestSmallerWindowKeepsTheUplinkBusy(t *testing.T) {
	t.Parallel()
	overTCP, overUDP := startDownload(0, 3), startDownload(0, 3).useDatagrams()
	require.LessOrEqual(t, overUDP.advanceUntilReady(t, overUDP.robots...), overTCP.advanceUntilReady(t, overTCP.robots...)+tickDuration)
}
