package notify

import (
	"sync"
	"time"
)

const (
	// Failures cause no delay until they have lasted for minFailureDuration, and then one of their duration over failureDurationDivisor.
	minFailureDuration     = time.Minute
	failureDurationDivisor = 20
	// A failure starts a new sequence if it follows the previous one by more than maxFailureInterval.
	maxFailureInterval = time.Hour
)

// ProportionalBackoff spaces attempts by how long they have been failing, however often callers make them. It prolongs an outage by
// at most 5%. The zero value has no failure. It is safe for concurrent use.
type ProportionalBackoff struct {
	mutex                 sync.Mutex
	firstTime, latestTime time.Time
}

// RecordFailure starts or extends the sequence of failures.
func (b *ProportionalBackoff) RecordFailure() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.latestTime) > maxFailureInterval {
		b.firstTime = now
	}
	b.latestTime = now
}

// Reset ends the sequence of failures.
func (b *ProportionalBackoff) Reset() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.firstTime, b.latestTime = time.Time{}, time.Time{}
}

// GetRemainingDelay returns the time until the next attempt, which is due at most maxDelay after the latest failure.
func (b *ProportionalBackoff) GetRemainingDelay(maxDelay time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	duration := b.latestTime.Sub(b.firstTime)
	if duration < minFailureDuration {
		return 0
	}
	return max(min(duration/failureDurationDivisor, maxDelay)-time.Since(b.latestTime), 0)
}
