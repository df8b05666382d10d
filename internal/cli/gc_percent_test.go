package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentRisesOnlyWhileCyclesAreFrequentAndExpensive(t *testing.T) {
	t.Parallel()
	var tuner gcTuner
	now := time.Now()
	for index, step := range []struct {
		delay                 time.Duration
		cycleCount, scanBytes uint64
		expected              int
	}{
		{time.Second, 1, 1 << 20, nodeGCPercent},
		{time.Second, 2, 1 << 20, nodeGCPercent},
		{time.Minute, 3, minBurstScanBytes, nodeGCPercent},
		{time.Second, 4, minBurstScanBytes, burstGCPercent},
		{burstDuration / 2, 5, minBurstScanBytes, burstGCPercent},
		{burstDuration / 2, 5, minBurstScanBytes, nodeGCPercent},
	} {
		now = now.Add(step.delay)
		require.Equal(t, step.expected, tuner.selectPercent(now, step.cycleCount, step.scanBytes), "step %d", index)
	}
}
