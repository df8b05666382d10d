package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreIsScrubbedDailyAndDespiteShortUptimes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		countScrubs := func(startCount int, uptime time.Duration) (scrubCount int) {
			for range startCount {
				ctx, cancel := context.WithTimeout(t.Context(), uptime)
				runScrubs(ctx, func() { scrubCount++ })
				cancel()
			}
			return scrubCount
		}
		require.Equal(t, 10, countScrubs(1, 10*scrubInterval))
		require.InEpsilon(t, 1000, countScrubs(3000, scrubInterval/3), 0.3)
	})
}
