package server

import (
	"context"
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

func TestOnlyDownloadsWaitAndOnlyWhileSaturated(t *testing.T) {
	t.Parallel()
	const stepsPerRequest = 2
	content := testenv.GenerateContent(1, stepSize+1)
	for _, test := range []struct {
		path          string
		isSaturated   bool
		expectedDelay time.Duration
	}{
		{protocol.ReadPart.Path, true, drainTimeout + stepBurstCount*time.Second/minStepRate},
		{protocol.ReadPart.Path, false, 0},
		{protocol.Resolve.Path, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := newCPUThrottle(func() bool { return test.isSaturated }).throttleDownloads(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write(content)
			})
			startTime := time.Now()
			// The first half of the steps uses up the burst.
			for range 2 * stepBurstCount * runtime.GOMAXPROCS(0) / stepsPerRequest {
				response := httptest.NewRecorder()
				handler(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, test.path, nil))
				require.Equal(t, content, response.Body.Bytes())
			}
			require.InDelta(t, test.expectedDelay, time.Since(startTime), float64(10*time.Microsecond), test)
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
	for !isRunQueueLong() {
		require.NoError(t, ctx.Err())
	}
	cancel()
	group.Wait()
}
