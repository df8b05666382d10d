package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

func TestFilterOfLargeDatagramsCostsAtMostOneWindow(t *testing.T) {
	t.Parallel()
	const size = 12_000_000
	simulated := newSimulation(newConditions(5, 600, 0, 0), 1)
	transfer := &simulatedTransfer{size: size, segmentCount: divideRoundingUp(size, segmentSize)}
	transfer.isReceived = make([]bool, transfer.segmentCount)
	runUntil := func(endTime time.Duration) {
		for simulated.err == nil && simulated.now < endTime {
			simulated.issueCredits(transfer)
			simulated.queueSegments(transfer)
			simulated.runEvent(simulated.now + 10*time.Millisecond)
			simulated.takeSegments(transfer)
		}
	}
	runUntil(10 * time.Second)
	require.NoError(t, simulated.err)
	require.Positive(t, transfer.receivedCount)

	initialBytes := simulated.down.byteCount
	simulated.down.mtu = 1100
	runUntil(time.Minute)
	require.Less(t, transfer.receivedCount, transfer.segmentCount)
	droppedBytes := simulated.down.byteCount - initialBytes
	require.LessOrEqual(t, droppedBytes, windowSize)
	require.ErrorIs(t, simulated.err, errBlackHole)
}

func TestLossBurstDoesNotSlowLaterUpdates(t *testing.T) {
	t.Parallel()
	measureLaterUpdate := func(burstLoss float64) time.Duration {
		phases := withPhases(link.Phase{Duration: 5 * time.Second}, link.Phase{Duration: 10 * time.Second, Loss: burstLoss}, link.Phase{Duration: 24 * time.Hour})
		conditions := newConditions(5, 600, 0, 0, phases)
		simulated := newSimulation(conditions, 1)
		requireTransfer(t, simulated, 4e6, conditions)
		return requireTransfer(t, simulated, 500e3, conditions).duration
	}
	expected, actual := measureLaterUpdate(0), measureLaterUpdate(0.35)
	require.Less(t, actual, 2*expected)
}

func TestPauseDuringALossTestDoesNotLowerTheRateBehindAPolicer(t *testing.T) {
	t.Parallel()
	const size = 3e6
	for _, conditions := range []link.Conditions{newConditions(5, 400, 0, 0, withPolicer(256e3)), newConditions(2, 400, 0, 0, withPolicer(16e3))} {
		for firstSize := 200_000; firstSize <= 1_200_000; firstSize += 50_000 {
			simulated := newSimulation(conditions, 1)
			requireTransfer(t, simulated, firstSize, conditions)
			require.Less(t, requireTransfer(t, simulated, size, conditions).duration, 3*conditions.TransmissionTime(size)/2, firstSize)
		}
	}
}

func TestRetryIsEstablishedOnlyIfThePathCarriesLargeDatagrams(t *testing.T) {
	t.Parallel()
	for mtu, expected := range map[int]bool{baseMTU: true, baseMTU - 1: false} {
		simulated := newSimulation(newConditions(5, 600, 0, 0), 1)
		simulated.down.mtu, simulated.receiver.flags = mtu, flagPadding
		simulated.receiver.setWaiting(true, simulated.readReceiverClock())
		simulated.runIdle(1500 * time.Millisecond)
		require.NoError(t, simulated.err)
		require.Equal(t, expected, simulated.receiver.recent.endPacket > 0)
		require.Equal(t, expected, simulated.receiver.flags == 0)
		require.Less(t, simulated.down.byteCount, 12_000)
	}
}

func TestNodeFallsSilentSoonAfterReportsAreDropped(t *testing.T) {
	t.Parallel()
	simulated := newSimulation(newConditions(5, 400, 0, 0), 1)
	run := startEndlessTransfer(t, simulated)
	run(10*time.Second, time.Millisecond)
	simulated.up.mtu = 0
	dropTime := simulated.now
	run(time.Minute, time.Millisecond)
	require.Less(t, simulated.sender.packetTime-dropTime, 2*time.Second)
}
