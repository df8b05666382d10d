package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// simulatePacing runs the controller for two minutes against a fluid model of a bottleneck queue.
func simulatePacing(linkRate float64, roundTrip time.Duration) (utilization float64, p95Delay time.Duration) {
	const segmentSize, stepCount = 1448, int(2 * time.Minute / pacingInterval)
	var controller pacingController
	var queuedBytes, deliveredBytes float64
	var delays []time.Duration
	info := unix.TCPInfo{Rtt: uint32(roundTrip.Microseconds()), Min_rtt: uint32(roundTrip.Microseconds()), Snd_mss: segmentSize}
	feedback := slices.Repeat([]unix.TCPInfo{info}, int(roundTrip/pacingInterval))
	for step := range stepCount {
		queuedBytes += controller.computeRate(time.Time{}.Add(time.Duration(step)*pacingInterval), &feedback[step]) * pacingInterval.Seconds()
		sentBytes := min(queuedBytes, linkRate*pacingInterval.Seconds())
		queuedBytes, deliveredBytes = queuedBytes-sentBytes, deliveredBytes+sentBytes
		delay := time.Duration(queuedBytes / linkRate * float64(time.Second))
		info.Rtt, info.Delivered = uint32((roundTrip + delay).Microseconds()), uint32(deliveredBytes/segmentSize)
		feedback, delays = append(feedback, info), append(delays, delay)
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
