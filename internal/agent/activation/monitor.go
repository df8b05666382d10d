package activation

import (
	"cmp"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxCheckLateness is how long a result may be late before the robot stops confirming a soak.
const maxCheckLateness = 5 * time.Second

// monitor is the state of the repeated health checks of one activation. It performs no I/O.
type monitor struct {
	protocol.ImageHealth
	activationNumber uint64
	// firstCheckTime and lastCheckTime are the starts of checks, or zero before the first.
	firstCheckTime, lastCheckTime time.Time
	// hasPassed is set by the first success. Until then the application may still be starting, as after a boot.
	hasPassed bool
	// isRunning is set during a check.
	isRunning bool
	// shortestCheckDuration is that of the passed checks, or zero.
	shortestCheckDuration time.Duration
	// failureCount counts the failures since HealthyDuration last reached checkRules.recoveryDuration.
	failureCount int
	// storedDuration is the part of HealthyDuration that store.Activation.SoakedDuration includes.
	storedDuration time.Duration
	// isSoakConfirmed is set once the tag has been read since the latest passed check.
	isSoakConfirmed bool
}

// checkResult describes one finished health check.
type checkResult struct {
	startTime time.Time
	duration  time.Duration
	isPassed  bool
}

// checkRules has the limits that apply to one result.
type checkRules struct {
	Options
	// roundDuration is how long the checks of all references usually take, before this result. They run one at a time.
	roundDuration time.Duration
	// recoveryDuration is the uninterrupted healthy time that ends a series of failures. With zero, each passed check does.
	recoveryDuration time.Duration
}

// computeMaxGap returns the longest time from the start of a passed check to the end of the next that does not restart HealthyDuration.
func (m *monitor) computeMaxGap(roundDuration time.Duration) time.Duration {
	return 2 * (m.Interval + pollInterval + 2*roundDuration)
}

// computeExpiryTime returns the time from which the latest check no longer describes the image.
func (m *monitor) computeExpiryTime(roundDuration time.Duration) time.Time {
	return m.lastCheckTime.Add(min(m.Interval+maxCheckLateness+4*roundDuration, m.computeMaxGap(roundDuration)))
}

// recordCheck applies result, and reports whether the image has failed.
func (m *monitor) recordCheck(result checkResult, rules checkRules) (hasFailed bool) {
	m.firstCheckTime = cmp.Or(m.firstCheckTime, result.startTime)
	if previous := m.shortestCheckDuration; result.isPassed {
		m.shortestCheckDuration = min(cmp.Or(previous, result.duration), result.duration)
		rules.roundDuration += m.shortestCheckDuration - previous
	}
	gap := result.startTime.Sub(m.lastCheckTime)
	// After a longer gap, as with a hung check, a stopped process or a hook, the image may have been down in between.
	if result.isPassed && m.hasPassed && !m.IsFailing && gap+result.duration <= m.computeMaxGap(rules.roundDuration) {
		m.HealthyDuration += gap
	} else {
		m.HealthyDuration, m.storedDuration = 0, 0
	}
	m.lastCheckTime, m.IsFailing = result.startTime, !result.isPassed

	if result.isPassed {
		m.hasPassed, m.isSoakConfirmed = true, false
		if m.HealthyDuration >= rules.recoveryDuration {
			m.failureCount = 0
		}
		return false
	}
	if m.hasPassed || result.startTime.Sub(m.firstCheckTime) >= rules.Timeout {
		m.failureCount++
	}
	return m.failureCount >= max(rules.HealthFailureCount, 1)
}
