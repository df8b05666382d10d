package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUpdatesDelayARepairFromTheRegistryByAtMostOneMinute(t *testing.T) {
	t.Parallel()
	for updateDuration, expectedDelay := range map[time.Duration]time.Duration{0: 0, 10 * time.Second: 10 * time.Second, time.Hour: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			delayRepair(t.Context(), func() bool { return time.Since(startTime) < updateDuration })
			require.Equal(t, expectedDelay, time.Since(startTime))
		})
	}
}
