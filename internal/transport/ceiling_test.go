package transport

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateCeiling sends at 1.5 times the rate of a policer for two minutes, as pacingController does without a queue.
// The rate of a link with only random loss is the sender's.
func simulateCeiling(hasPolicer bool, randomLoss float64) (utilization, dropFraction float64) {
	const linkRate, roundTrip, stepCount = 250e3, 600 * time.Millisecond, int(2 * time.Minute / pacingInterval)
	capacity := linkRate * pacingInterval.Seconds()
	var ceiling rateCeiling
	var sentBytes, passedBytes float64
	feedback := slices.Repeat([]linkSample{{}}, int(roundTrip/pacingInterval))

	for step := range stepCount {
		sample := feedback[step]
		sample.time, sample.inFlightBytes = time.Unix(1e9, 0).Add(time.Duration(step)*pacingInterval), 1
		sample.roundTripTime, sample.minRoundTripTime = roundTrip, roundTrip
		ceiling.addSample(sample)

		offeredBytes := capacity
		if hasPolicer {
			offeredBytes *= 1.5
		}
		offeredBytes = min(offeredBytes, cmp.Or(ceiling.limit, maxSocketRate)*pacingInterval.Seconds())
		sentBytes, passedBytes = sentBytes+offeredBytes, passedBytes+min(offeredBytes, capacity)
		deliveredBytes := passedBytes * (1 - randomLoss)
		feedback = append(feedback, linkSample{deliveredBytes: deliveredBytes, lostBytes: sentBytes - deliveredBytes})
	}
	return passedBytes / capacity / float64(stepCount), 1 - passedBytes/sentBytes
}

func TestCeilingEndsDropsAtPolicer(t *testing.T) {
	t.Parallel()
	for _, randomLoss := range []float64{0, 0.01, 0.03} {
		utilization, dropFraction := simulateCeiling(true, randomLoss)
		require.Greater(t, utilization, 0.95, "random loss %g", randomLoss)
		require.Less(t, dropFraction, 0.025, "random loss %g", randomLoss)
	}
}

func TestRandomLossDoesNotKeepCeiling(t *testing.T) {
	t.Parallel()
	for _, randomLoss := range []float64{0.03, 0.08, 0.15} {
		utilization, _ := simulateCeiling(false, randomLoss)
		require.Greater(t, utilization, 0.98, "random loss %g", randomLoss)
	}
}
