package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

func requireTransfer(t *testing.T, simulated *simulation, size int, conditions link.Conditions) transferResult {
	t.Helper()
	result := simulated.runTransfer(size, conditions.Delay)
	require.NoError(t, simulated.err)
	require.True(t, result.isComplete)
	return result
}

func TestTransferStaysNearTheLimitsOfItsLink(t *testing.T) {
	t.Parallel()
	const size = 3_000_000
	for name, limits := range map[string]struct {
		byteRatio, extraSeconds float64
		addedDelay              time.Duration
	}{
		"2-600-1":       {1.07, 2.5, 150 * time.Millisecond},
		"5-800-1-short": {1.07, 4, 150 * time.Millisecond},
		"1-800-1-short": {1.07, 3.5, 150 * time.Millisecond},
		"2-600-15":      {1.28, 8, 150 * time.Millisecond},
		"policer-32":    {1.16, 3, 0},
		"reordering":    {1.07, 2.5, 150 * time.Millisecond},
		"stalls":        {1.05, 1, time.Minute},
		"long-stalls":   {1.05, 1.5, time.Minute},
	} {
		conditions := simulatedLinks[name]
		actual := requireTransfer(t, newSimulation(conditions, 1), size, conditions)
		require.LessOrEqual(t, actual.byteRatio, limits.byteRatio, name)
		require.LessOrEqual(t, (actual.duration - conditions.TransmissionTime(size)).Seconds(), limits.extraSeconds, name)
		require.LessOrEqual(t, actual.addedDelay, limits.addedDelay, name)
	}
}

func TestLongerRouteIsNotTakenForOtherTraffic(t *testing.T) {
	t.Parallel()
	const size = 15e6
	conditions := simulatedLinks["unsteady-route"]
	require.Less(t, requireTransfer(t, newSimulation(conditions, 1), size, conditions).duration, 3*conditions.TransmissionTime(size)/2)
}

func TestSmallUpdateRepeatsLittleAfterTheRateHasFallen(t *testing.T) {
	t.Parallel()
	for _, queueMilliseconds := range []int{20, 2000} {
		for _, size := range []int{50e3, 200e3, 1e6} {
			fast, slow := newConditions(5, 800, 0, queueMilliseconds), newConditions(1, 800, 0, queueMilliseconds)
			simulated := newSimulation(fast, 1)
			requireTransfer(t, simulated, 2e6, fast)
			simulated.down.model.SetConditions(slow)
			actual := requireTransfer(t, simulated, size, slow)
			require.Less(t, actual.byteRatio, 1.2, "%d bytes, queue of %d ms", size, queueMilliseconds)
			require.Less(t, actual.addedDelay, 600*time.Millisecond, "%d bytes, queue of %d ms", size, queueMilliseconds)
		}
	}
}

func TestTransferFindsTheMTUAndFollowsItsFall(t *testing.T) {
	t.Parallel()
	conditions := newConditions(5, 200, 0, 200)
	simulated := newSimulation(conditions, 1)
	for _, mtu := range []int{maxMTU, tunnelMTU, baseMTU} {
		simulated.down.mtu = mtu
		require.Less(t, requireTransfer(t, simulated, 2e6, conditions).byteRatio, 1.35)
		require.Equal(t, mtu, simulated.sender.mtu.confirmed)
	}

	simulated.down.mtu = baseMTU / 2
	simulated.runTransfer(2e6, conditions.Delay)
	require.ErrorIs(t, simulated.err, errBlackHole)
}

func TestRateLimitHoldsOnAFasterLink(t *testing.T) {
	t.Parallel()
	conditions := newConditions(5, 600, 1, 600)
	simulated := newSimulation(conditions, 1)
	simulated.sender.controller.SetRateLimit(50e3)
	actual := requireTransfer(t, simulated, 1e6, conditions)
	require.InEpsilon(t, 50e3, float64(simulated.down.byteCount)/(actual.duration-3*conditions.Delay).Seconds(), 0.03)
}

func TestDriftingClockBuildsNoQueueAndCostsNoRate(t *testing.T) {
	t.Parallel()
	const size = 15e6
	conditions := newConditions(0.25, 600, 0, 5000)
	for _, drift := range []float64{-300e-6, 300e-6} {
		simulated := newSimulation(conditions, 1)
		simulated.clockDrift = drift
		actual := requireTransfer(t, simulated, size, conditions)
		require.Less(t, actual.addedDelay, 250*time.Millisecond, drift)
		require.Less(t, actual.duration.Seconds(), 1.07*conditions.TransmissionTime(size).Seconds(), drift)
	}
}

func TestSenderStopsWhenReportsCease(t *testing.T) {
	t.Parallel()
	conditions := newConditions(2, 600, 0, 600)
	simulated := newSimulation(conditions, 1)
	requireTransfer(t, simulated, 1e6, conditions)
	initialBytes := simulated.down.byteCount
	simulated.up.mtu = 0
	for range windowSize / segmentSize {
		simulated.sender.addMessage(nil, segmentContent[:segmentSize], 0)
	}
	simulated.wakeTime = simulated.now
	simulated.runIdle(time.Hour)
	require.Less(t, simulated.down.byteCount-initialBytes, 300_000)
	require.Equal(t, never, simulated.wakeTime)
}

func TestTransferYieldsToAnotherDownloadAndStillFinishes(t *testing.T) {
	t.Parallel()
	const size = 3e6
	conditions := simulatedLinks["cubic-2000"]
	simulated := newSimulation(conditions, 1)
	simulated.competitor = &cubicFlow{delay: conditions.Delay, window: 10}
	actual := requireTransfer(t, simulated, size, conditions)
	require.Greater(t, actual.duration, 2*conditions.TransmissionTime(size))
	require.Less(t, actual.duration, 4*conditions.TransmissionTime(size))
}

func TestOnlyAFastOrLossyPathNeedsALargeWindow(t *testing.T) {
	t.Parallel()
	for name, needsLargeWindow := range map[string]bool{"2-600-1": false, "1-800-1-short": false, "2-600-15": true, "5-800-1": true} {
		conditions := simulatedLinks[name]
		for seed := range uint64(3) {
			actual := requireTransfer(t, newSimulation(conditions, seed), 5e6, conditions)
			require.Equal(t, needsLargeWindow, actual.maxWindowBytes > 512<<10, "%s needs %d bytes", name, actual.maxWindowBytes)
		}
	}
}

func TestTransferWithoutLossCostsLessThanOverTCP(t *testing.T) {
	t.Parallel()
	// TCP sends 1,448 bytes in a packet of 1,500, and acknowledges every second one with 52.
	const tcpByteRatio, pingSize = (1500 + 26) / 1448.0, ipv4HeaderSize + numberSize + packetHeaderSize + tagSize
	conditions := newConditions(2, 600, 0, 600)
	for _, size := range []int{32e3, 50e3, 64e3} {
		simulated := newSimulation(conditions, 1)
		simulated.sender.addMessage(nil, segmentContent[:size], 0)
		simulated.wakeTime = 0
		simulated.runIdle(time.Minute)
		require.Len(t, simulated.receiver.assembler.messages, 1)
		require.Less(t, float64(simulated.down.byteCount+simulated.up.byteCount)/float64(size), tcpByteRatio, size)
		require.Equal(t, pingSize, simulated.down.byteCountByKind[kindPing], "only the ping after the last of %d bytes", size)
	}
}

func TestRepairPacketsFollowTheSizeOfEachTransfer(t *testing.T) {
	t.Parallel()
	conditions := simulatedLinks["5-800-1"]
	simulated := newSimulation(conditions, 1)
	requireTransfer(t, simulated, 5e6, conditions)
	for _, size := range []int{3e3, 32e3, 200e3} {
		initialBytes := simulated.down.byteCountByKind[kindRepair]
		requireTransfer(t, simulated, size, conditions)
		repairBytes := simulated.down.byteCountByKind[kindRepair] - initialBytes
		require.Less(t, repairBytes, size/40)
		require.Equal(t, size >= 200e3, repairBytes > 0, size)
	}
}

func TestOutageBeforeALongerRouteIsNotTakenForASlowerLink(t *testing.T) {
	t.Parallel()
	const size = 10e6
	conditions := simulatedLinks["handovers"]
	for seed := range uint64(20) {
		require.Less(t, requireTransfer(t, newSimulation(conditions, seed), size, conditions).duration, conditions.TransmissionTime(size), "seed %d", seed)
	}
}

func TestPingsDuringAnOutageDoNotLowerTheCapacity(t *testing.T) {
	t.Parallel()
	const size = 10e6
	conditions := simulatedLinks["handovers"]
	for _, seed := range []uint64{119, 154, 255} {
		require.Less(t, requireTransfer(t, newSimulation(conditions, seed), size, conditions).duration, conditions.TransmissionTime(size), "seed %d", seed)
	}
}

func TestRandomLossInSmallUpdatesIsNotTakenForAPolicer(t *testing.T) {
	t.Parallel()
	const size = 3e6
	conditions := newConditions(5, 600, 3, 600)
	for seed := range uint64(100) {
		simulated := newSimulation(conditions, seed)
		for range 3 {
			requireTransfer(t, simulated, 200e3, conditions)
		}
		if simulated.sender.controller.GetStatus().IsPoliced { // The last update has ended during a test of its loss.
			require.Less(t, requireTransfer(t, simulated, size, conditions).duration, 2*conditions.TransmissionTime(size), "seed %d", seed)
		}
	}
}

func TestKnownIssueFirstDownloadRepeatsBytesBehindAPolicerWithALargeBucket(t *testing.T) {
	t.Parallel()
	const size, maxByteRatio = 5e6, 1.09
	conditions := simulatedLinks["policer-2000"]
	byteRatio := requireTransfer(t, newSimulation(conditions, 1), size, conditions).byteRatio
	testenv.ExpectFailure(t, byteRatio <= maxByteRatio, "bytes for each byte:", byteRatio)
}
