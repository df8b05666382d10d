package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestPhasesAndPolicerShapeArrivals(t *testing.T) {
	t.Parallel()
	const second = time.Second
	for name, test := range map[string]struct {
		conditions Conditions
		expected   []time.Duration
	}{
		"stall":        {Conditions{Phases: []Phase{{Duration: second}, {Duration: 10 * second, IsStalled: true}}}, []time.Duration{second, 12 * second, 23 * second}},
		"slower phase": {Conditions{Phases: []Phase{{Duration: second}, {Duration: time.Minute, BitsPerSecond: 4000}}}, []time.Duration{second, 3 * second, 5 * second}},
		"longer route": {Conditions{Phases: []Phase{{Duration: second, ExtraDelay: second}}}, []time.Duration{2 * second, 3 * second, 4 * second}},
		"outage":       {Conditions{Phases: []Phase{{Duration: second, IsDown: true}, {Duration: second}}}, nil},
		"lossy phase":  {Conditions{Phases: []Phase{{Duration: second, Loss: 1}}}, nil},
		"policer":      {Conditions{PolicerBytes: 2000}, []time.Duration{0, 0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			test.conditions.BitsPerSecond, test.conditions.Queue = 8000, 2*second
			require.NoError(t, test.conditions.Validate())
			s := newShaper(test.conditions, 1, 1)
			require.Equal(t, test.expected, measureArrivals(s, 4), name)
			require.EqualValues(t, 4000, s.readCounters().IPBytes, name)
		})
	}
}

func TestTransmissionTimeUsesMeanCapacity(t *testing.T) {
	t.Parallel()
	conditions := Conditions{BitsPerSecond: 8000, Phases: []Phase{{Duration: time.Second}, {Duration: time.Second, IsDown: true}}}
	require.Equal(t, 2*time.Second, conditions.TransmissionTime(1000))
	conditions.Phases[0].IsStalled = true
	require.Error(t, conditions.Validate())
}

func TestRoamingHostsLeaveAtDifferentTimes(t *testing.T) {
	t.Parallel()
	roaming := Roaming{InRange: 3 * time.Second, OutOfRange: time.Second}
	absentCounts := map[int]int{}
	for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += 100 * time.Millisecond {
		require.False(t, roaming.isOutOfRange(1, elapsed) && roaming.isOutOfRange(2, elapsed))
		for hostNumber := range 3 {
			if roaming.isOutOfRange(hostNumber, elapsed) {
				absentCounts[hostNumber]++
			}
		}
	}
	require.Equal(t, map[int]int{0: 10, 1: 10, 2: 10}, absentCounts)
}

func TestCrossTrafficFillsQueueAndIsNotCounted(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	site := addSite(t, network, UplinkConfig{Up: Conditions{BitsPerSecond: 1e6, Queue: time.Second}}, LANConfig{})
	require.NoError(t, StartCrossTraffic(t.Context(), addHost(t, site), addHost(t, network.DataCenter()), 2, 0))
	testenv.WaitUntil(t, func() bool { return site.Uplink().QueueDelay() > time.Second/2 })
	require.Zero(t, site.Uplink().Traffic().Total().PayloadBytes)
}
