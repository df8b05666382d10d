package server

import (
	"context"
	"math"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDownloadsWaitWhileSaturatedButKeepTheMinimumRate(t *testing.T) {
	t.Parallel()
	const stepCount = 20
	maxDelay := maxDelayBudget + (stepCount-1)*time.Second/time.Duration(minStepRate*runtime.GOMAXPROCS(0))
	for name, test := range map[string]struct {
		// The CPUs are saturated except at every idlePollPeriod-th poll.
		idlePollPeriod int
		expectedDelay  time.Duration
	}{
		"idle":                    {1, 0},
		"briefly saturated":       {2, stepCount * saturationPollInterval},
		"nearly always saturated": {100, maxDelay},
		"always saturated":        {math.MaxInt, maxDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			throttle, pollCount := newCPUThrottle(), 0
			throttle.downloads.isSaturated = func() bool { pollCount++; return pollCount%test.idlePollPeriod != 0 }
			startTime := time.Now()
			for range stepCount {
				require.NoError(t, throttle.waitForDownload(t.Context()))
			}
			require.InDelta(t, test.expectedDelay, time.Since(startTime), float64(saturationPollInterval), name)
		})
	}
}

func TestBusyGoroutinesMakeTheRunQueueLong(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var group sync.WaitGroup
	for range 4 * runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for ctx.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	for measureRunQueue() <= downloadThreshold {
		require.NoError(t, ctx.Err())
	}
	cancel()
	group.Wait()
}
