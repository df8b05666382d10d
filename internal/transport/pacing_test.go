package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatePacing runs the controller for two minutes against a fluid model of a bottleneck queue.
func simulatePacing(linkRate float64, roundTrip time.Duration) (utilization float64, p95Delay time.Duration) {
	const stepCount = int(2 * time.Minute / pacingInterval)
	var controller pacingController
	var queuedBytes, deliveredBytes float64
	var delays []time.Duration
	feedback := slices.Repeat([]linkSample{{roundTripTime: roundTrip}}, int(roundTrip/pacingInterval))
	for step := range stepCount {
		sample := feedback[step]
		sample.time, sample.minRoundTripTime = time.Time{}.Add(time.Duration(step)*pacingInterval), roundTrip
		sample.inFlightBytes = deliveredBytes + queuedBytes - sample.deliveredBytes
		queuedBytes += controller.computeRate(sample) * pacingInterval.Seconds()
		sentBytes := min(queuedBytes, linkRate*pacingInterval.Seconds())
		queuedBytes, deliveredBytes = queuedBytes-sentBytes, deliveredBytes+sentBytes
		delay := time.Duration(queuedBytes / linkRate * float64(time.Second))
		feedback, delays = append(feedback, linkSample{deliveredBytes: deliveredBytes, roundTripTime: roundTrip + delay}), append(delays, delay)
	}
	slices.Sort(delays)
	return deliveredBytes / linkRate / (float64(stepCount) * pacingInterval.Seconds()), delays[stepCount*95/100]
}

func TestPacingFillsLinkWithShortQueue(t *testing.T) {
	t.Parallel()
	for _, linkRate := range []float64{120e3, 250e3, 600e3, 6e6} {
		for _, roundTrip := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
			utilization, delay := simulatePacing(linkRate, roundTrip)
			require.Greater(t, utilization, 0.85, "rate %g, round trip %s", linkRate, roundTrip)
			require.Less(t, delay, 250*time.Millisecond, "rate %g, round trip %s", linkRate, roundTrip)
		}
	}
}
