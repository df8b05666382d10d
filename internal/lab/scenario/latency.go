package scenario

import (
	"context"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	latencyProbeInterval = 50 * time.Millisecond
	// controlPayloadBytes is the payload at each end of a step that does not count as part of its download.
	controlPayloadBytes = 8 << 10
)

type latencySample struct {
	queueDelay   time.Duration
	payloadBytes int64
}

// startLatencyProbe samples the delay that the queues of uplink add to a round trip of other traffic. stop
// returns the 95th percentile during the download, or zero if there was none.
func startLatencyProbe(ctx context.Context, uplink *link.Uplink) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan time.Duration, 1)
	go func() {
		var samples []latencySample
		for err := ctx.Err(); err == nil; err = notify.Sleep(ctx, latencyProbeInterval) {
			samples = append(samples, latencySample{uplink.QueueDelay(), uplink.Traffic().Down.PayloadBytes})
		}
		result <- computeAddedDelay(samples)
	}()
	return func() time.Duration {
		cancel()
		return <-result
	}
}

func computeAddedDelay(samples []latencySample) time.Duration {
	var delays []time.Duration
	for _, sample := range samples {
		if min(sample.payloadBytes-samples[0].payloadBytes, samples[len(samples)-1].payloadBytes-sample.payloadBytes) > controlPayloadBytes {
			delays = append(delays, sample.queueDelay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)*95/100]
}
