package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTimeoutEstimateExpiresWithoutAFailure(t *testing.T) {
	t.Parallel()
	var estimate idleTimeoutEstimate
	require.False(t, estimate.expireEstimate(time.Now()))
	for _, expectedHours := range []time.Duration{1, 8, 64, 512, 720, 720} {
		estimate.recordFailure(9*time.Second, 0)
		estimate.recordFailure(9*time.Second, 0)
		require.Equal(t, 6*time.Second, estimate.heartbeatInterval)
		require.False(t, estimate.expireEstimate(estimate.changeTime.Add(expectedHours*time.Hour-time.Second)))
		require.True(t, estimate.expireEstimate(estimate.changeTime.Add(expectedHours*time.Hour)))
		require.Zero(t, estimate.heartbeatInterval)
	}
}
