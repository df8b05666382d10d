package batch

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimiterDelaysABurstByAtMostTheHoldDuration(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const slotsPerCore = 64
		limiter, startTime := NewLimiter(slotsPerCore, time.Second), time.Now()
		for _, expectedDelay := range []time.Duration{0, time.Second, 2 * time.Second} {
			for range slotsPerCore * runtime.GOMAXPROCS(0) {
				release, err := limiter.AcquireSlot(t.Context())
				require.NoError(t, err)
				release()
				release()
				_, err = limiter.AcquireSlot(t.Context())
				require.NoError(t, err)
				require.Equal(t, expectedDelay, time.Since(startTime))
			}
		}
	})
}
