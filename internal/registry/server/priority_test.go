package server

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestDownloadsWaitWhileSaturatedButKeepTheMinimumRate(t *testing.T) {
	t.Parallel()
	const requestCount, stepCount = 10, 20
	content := testenv.GenerateContent(1, stepSize+1)
	maxDelay := maxDelayBudget + (stepCount-1)*time.Second/time.Duration(minStepRate*runtime.GOMAXPROCS(0))
	for name, test := range map[string]struct {
		path string
		// The CPUs are saturated except at every idlePollPeriod-th poll.
		idlePollPeriod int
		expectedDelay  time.Duration
	}{
		"idle":                    {protocol.ReadPart.Path, 1, 0},
		"briefly saturated":       {protocol.ReadPart.Path, 2, stepCount * saturationPollInterval},
		"nearly always saturated": {protocol.ReadPart.Path, 100, maxDelay},
		"always saturated":        {protocol.ReadPart.Path, math.MaxInt, maxDelay},
		"tag read":                {protocol.Resolve.Path, math.MaxInt, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			throttle, pollCount := newCPUThrottle(downloadThreshold), 0
			throttle.isSaturated = func() bool { pollCount++; return pollCount%test.idlePollPeriod != 0 }
			handler := throttle.throttleDownloads(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(content) })
			startTime := time.Now()
			for range requestCount {
				response := httptest.NewRecorder()
				handler(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, test.path, nil))
				require.Equal(t, content, response.Body.Bytes())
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
