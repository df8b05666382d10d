package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

func (s *simulation) useDatagrams(roundTrip time.Duration) *simulation {
	s.usesDatagrams, s.measuredRoundTrip = true, roundTrip
	return s
}

func TestSimulatedFaultsCostOneWindowEachOverDatagrams(t *testing.T) {
	t.Parallel()
	runSchedules(t, func(seed uint64) error {
		return newRandomSimulation(seed, site.DefaultHolderTimeout).useDatagrams(2 * oneWayLatency).runSchedule()
	})
}

func TestWindowFollowsThePath(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		usesDatagrams bool
		rate          int64
		roundTrip     time.Duration
		expectedBytes int
	}{
		"unknown rate":        {true, 0, 800 * time.Millisecond, site.MinWindowSize},
		"2 Mbit/s and 600 ms": {true, 240e3, 600 * time.Millisecond, site.MinWindowSize},
		"5 Mbit/s and 800 ms": {true, 600e3, 800 * time.Millisecond, 27 * segmentSize},
		"9 Mbit/s and 800 ms": {true, 1100e3, 800 * time.Millisecond, site.WindowSize},
		"TCP":                 {false, 240e3, 600 * time.Millisecond, site.WindowSize},
	} {
		m := newTestLeader(nil, newRequester("a", testTarget), site.Member{Name: "b", DownloadRate: test.rate})
		m.UsesDatagrams, m.RoundTrip = test.usesDatagrams, test.roundTrip
		require.Equal(t, test.expectedBytes, countCreditedBytes(m.supplyPlan(t, m.stepAt(0), testPlan)), name)
	}
}

// A leader that is cut off from its peers, and then fails, has received its whole window.
func TestFailureAtTwoMegabitsRepeatsAtMost512KiB(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newSimulation(seed, 3, site.DefaultHolderTimeout).useDatagrams(2 * oneWayLatency)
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
	overTCP, overUDP := startDownload(0, 3), startDownload(0, 3).useDatagrams(2*oneWayLatency)
	require.LessOrEqual(t, overUDP.advanceUntilReady(t, overUDP.robots...), overTCP.advanceUntilReady(t, overTCP.robots...)+tickDuration)
}
