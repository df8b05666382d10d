package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modelLink is a fluid model of a bottleneck queue.
type modelLink struct {
	rate      float64
	roundTrip time.Duration
	// From 20 s on, the round trip is longer by extraDelay.
	extraDelay time.Duration
}

// simulatePacing runs the controller for two minutes.
func (l modelLink) simulatePacing() (utilization float64, p95Delay time.Duration) {
	const stepCount, changeStep = int(2 * time.Minute / pacingInterval), int(20 * time.Second / pacingInterval)
	var controller pacingController
	var queuedBytes, deliveredBytes float64
	var delays []time.Duration
	roundTrip := l.roundTrip
	feedback := slices.Repeat([]linkSample{{roundTripTime: roundTrip}}, int(roundTrip/pacingInterval))

	for step := range stepCount {
		if step == changeStep {
			roundTrip += l.extraDelay
			feedback = append(feedback, slices.Repeat(feedback[len(feedback)-1:], int(l.extraDelay/pacingInterval))...)
		}
		sample := feedback[step]
		sample.time, sample.minRoundTripTime = time.Time{}.Add(time.Duration(step)*pacingInterval), l.roundTrip
		sample.inFlightBytes = deliveredBytes + queuedBytes - sample.deliveredBytes

		queuedBytes += controller.computeRate(sample) * pacingInterval.Seconds()
		sentBytes := min(queuedBytes, l.rate*pacingInterval.Seconds())
		queuedBytes, deliveredBytes = queuedBytes-sentBytes, deliveredBytes+sentBytes
		delay := time.Duration(queuedBytes / l.rate * float64(time.Second))
		feedback, delays = append(feedback, linkSample{deliveredBytes: deliveredBytes, roundTripTime: roundTrip + delay}), append(delays, delay)
	}
	slices.Sort(delays)
	return deliveredBytes / l.rate / (float64(stepCount) * pacingInterval.Seconds()), delays[stepCount*95/100]
}

func TestPacingFillsLinkWithLittleDelay(t *testing.T) {
	t.Parallel()
	links := []modelLink{{rate: 600e3, roundTrip: 300 * time.Millisecond, extraDelay: 400 * time.Millisecond}}
	for _, rate := range []float64{120e3, 250e3, 600e3, 6e6} {
		links = append(links, modelLink{rate: rate, roundTrip: 300 * time.Millisecond}, modelLink{rate: rate, roundTrip: 800 * time.Millisecond})
	}
	for _, link := range links {
		utilization, delay := link.simulatePacing()
		require.Greater(t, utilization, 0.85, "%+v", link)
		require.Less(t, delay, 250*time.Millisecond, "%+v", link)
	}
}
