package peer

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacingRateFallsOnlyWithQueueingDelay(t *testing.T) {
	t.Parallel()
	require.Equal(t, math.MaxInt32, computePacingRate(idleRoundTrip, 20_000))
	require.Equal(t, 2*queuedBytes, computePacingRate(idleRoundTrip+time.Second/2, 1000))
	require.InDelta(t, minPacingGain*10e6, computePacingRate(time.Second, 10e6), 1)
}
