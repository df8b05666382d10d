package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreIsScrubbedDailyAfterTheBootDespiteRestarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		countScrubs := func(startCount int, agentDuration time.Duration) (scrubCount int) {
			bootTime := time.Now()
			for range startCount {
				ctx, cancel := context.WithTimeout(t.Context(), agentDuration)
				scheduleScrubs(ctx, func() time.Duration { return time.Since(bootTime) }, func() { scrubCount++ })
				cancel()
			}
			return scrubCount
		}
		require.Equal(t, 10, countScrubs(1, 10*scrubInterval+time.Hour))
		require.Equal(t, 10, countScrubs(19, 13*time.Hour))
		require.Zero(t, countScrubs(1, scrubInterval-time.Hour))
	})
}
