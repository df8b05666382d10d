package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentRisesWithinItsBudgetWhileCyclesWouldBeFrequentAndExpensive(t *testing.T) {
	t.Parallel()
	var tuner gcTuner
	var allocatedBytes uint64
	now := time.Now()
	for index, step := range []struct {
		delay                            time.Duration
		addedBytes, liveBytes, scanBytes uint64
		expected                         int
	}{
		{time.Second, 1 << 30, 1 << 30, 1 << 20, nodeGCPercent},
		{time.Second, 1 << 30, 1 << 30, 1 << 20, nodeGCPercent},
		{time.Second, 10 << 20, 1 << 30, minBurstScanBytes, nodeGCPercent},
		{time.Second, 100 << 20, 1 << 30, minBurstScanBytes, 175},
		{time.Second, 0, 200 << 20, minBurstScanBytes, maxBurstGCPercent},
		{time.Second, 0, 8 << 30, minBurstScanBytes, nodeGCPercent},
		{burstDuration / 2, 0, 1 << 30, minBurstScanBytes, 175},
		{burstDuration / 2, 0, 1 << 30, minBurstScanBytes, nodeGCPercent},
	} {
		now, allocatedBytes = now.Add(step.delay), allocatedBytes+step.addedBytes
		require.Equal(t, step.expected, tuner.selectPercent(now, heapSample{allocatedBytes, step.liveBytes, step.scanBytes}), "step %d", index)
	}
}
