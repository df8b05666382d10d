package client

// A near node wins every hedged dial against distant ones, also while it refuses all requests. So its dial is delayed, by more the
// longer it has refused. A fixed delay would prolong each election in which another node is silent.

import (
	"sync"
	"time"
)

const (
	// The delay is the duration of the refusals over refusalDelayDivisor, and at most maxRefusalDelay.
	refusalDelayDivisor, maxRefusalDelay = 4, 5 * time.Second
	// Refusals are forgotten refusalLifetime after the latest.
	refusalLifetime = 2 * time.Minute
)

type refusalPeriod struct{ startTime, latestTime time.Time }

// targetRefusals maps target.formatKey to a refusalPeriod.
var targetRefusals sync.Map

func (t target) getRefusalPeriod() refusalPeriod {
	if stored, isFound := targetRefusals.Load(t.formatKey()); isFound && time.Since(stored.(refusalPeriod).latestTime) < refusalLifetime {
		return stored.(refusalPeriod)
	}
	return refusalPeriod{}
}

// recordRefusal is recordFailure for a node that accepts connections, and has not served since startTime or earlier.
func (t target) recordRefusal(startTime time.Time) {
	if earlier := t.getRefusalPeriod().startTime; !earlier.IsZero() && earlier.Before(startTime) {
		startTime = earlier
	}
	targetRefusals.Store(t.formatKey(), refusalPeriod{startTime, time.Now()})
	t.recordFailure()
}

// getRefusalDelay returns for how long the dials of other targets precede that of t, unless they fail.
func (t target) getRefusalDelay() time.Duration {
	period := t.getRefusalPeriod()
	return min(period.latestTime.Sub(period.startTime)/refusalDelayDivisor, maxRefusalDelay)
}
