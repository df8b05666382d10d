package notify

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProportionalBackoffLimitsTheAttemptsOfADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDelay = 10 * time.Minute
		var backoff ProportionalBackoff
		attemptCount := 0
		for startTime := time.Now(); time.Since(startTime) < 24*time.Hour; attemptCount++ {
			backoff.RecordFailure()
			delay := backoff.GetRemainingDelay(maxDelay)
			require.LessOrEqual(t, delay, min(time.Since(startTime)/failureDurationDivisor, maxDelay))
			time.Sleep(max(delay, 10*time.Second))
		}
		require.Less(t, attemptCount, 250)

		time.Sleep(maxFailureInterval)
		backoff.RecordFailure()
		require.Zero(t, backoff.GetRemainingDelay(maxDelay))
		time.Sleep(minFailureDuration)
		backoff.RecordFailure()
		require.Positive(t, backoff.GetRemainingDelay(maxDelay))
		backoff.Reset()
		require.Zero(t, backoff.GetRemainingDelay(maxDelay))
	})
}
