package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAddedDelayExcludesIdleTime(t *testing.T) {
	t.Parallel()
	samples := make([]latencySample, 10_000)
	require.Zero(t, computeAddedDelay(samples))
	for index := range int64(101) {
		samples = append(samples, latencySample{time.Duration(index) * time.Millisecond, (index + 1) << 20})
	}
	require.Equal(t, 95*time.Millisecond, computeAddedDelay(samples))
}
