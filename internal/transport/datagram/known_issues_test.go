package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

func TestKnownIssueFilterOfLargeDatagramsCostsSeveralWindows(t *testing.T) {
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
	testenv.ExpectFailure(t, droppedBytes <= windowSize, "bytes sent after the filter has started:", droppedBytes)
}

func TestKnownIssueLossBurstSlowsLaterUpdates(t *testing.T) {
	t.Parallel()
	measureLaterUpdate := func(burstLoss float64) time.Duration {
		phases := withPhases(link.Phase{Duration: 5 * time.Second}, link.Phase{Duration: 10 * time.Second, Loss: burstLoss}, link.Phase{Duration: 24 * time.Hour})
		conditions := newConditions(5, 600, 0, 0, phases)
		simulated := newSimulation(conditions, 1)
		requireTransfer(t, simulated, 4e6, conditions)
		return requireTransfer(t, simulated, 500e3, conditions).duration
	}
	expected, actual := measureLaterUpdate(0), measureLaterUpdate(0.35)
	testenv.ExpectFailure(t, actual < 2*expected, "an update after the burst takes", actual, "instead of", expected)
}
