package activation

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// monitoredImage runs simulated checks on the clock of a synctest bubble.
type monitoredImage struct {
	*Supervisor
	published atomic.Pointer[protocol.ImageHealth]
}

func newMonitoredImage(interval time.Duration) *monitoredImage {
	m := &monitoredImage{Supervisor: &Supervisor{monitors: map[string]*monitor{followedTag: {ImageHealth: protocol.ImageHealth{Interval: interval}}}}}
	m.PublishHealth = func(health []protocol.ImageHealth) { m.published.Store(&health[0]) }
	m.publishHealth()
	return m
}

func (m *monitoredImage) finishCheck(startTime time.Time, isPassed bool, soak time.Duration) (hasFailed bool) {
	defer m.publishHealth()
	m.monitors[followedTag].isRunning = false
	rules := checkRules{Options: Options{HealthFailureCount: 3}, roundDuration: m.sumCheckDurations(), recoveryDuration: soak}
	return m.monitors[followedTag].recordCheck(checkResult{startTime, time.Since(startTime), isPassed}, rules)
}

// provesSoak applies the registry's rule to the published health.
func (m *monitoredImage) provesSoak(soak time.Duration) bool {
	synctest.Wait()
	health := m.published.Load()
	return !health.IsFailing && health.HealthyDuration >= soak
}

// The model knows only when the application was last down: during a check that failed or hung, or a time without checks.
func TestPublishedHealthProvesOnlyAnUninterruptedSoak(t *testing.T) {
	const interval, soak, hangDuration = 10 * time.Second, time.Minute, 40 * time.Second
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random, image, faultPeriod := rand.New(rand.NewPCG(seed, 0)), newMonitoredImage(interval), 4+int(seed)
			recoveryTime, failureCount := time.Now(), 0
			for index := range 200 {
				startTime, outcome := time.Now(), random.IntN(faultPeriod)
				if index == 0 { // The first check shows how long one usually takes.
					outcome = math.MaxInt
				}
				isPassed, hangs, isSkipped := outcome > 1, outcome == 1 || outcome == 2, outcome == 3
				image.monitors[followedTag].isRunning = !isSkipped
				image.publishHealth()
				if time.Sleep(time.Millisecond); hangs || isSkipped {
					time.Sleep(hangDuration / 2)
					require.False(t, image.provesSoak(soak), "seed %d", seed)
					require.Equal(t, hangs || image.monitors[followedTag].IsFailing, image.published.Load().IsFailing, "seed %d", seed)
					time.Sleep(hangDuration / 2)
					recoveryTime = time.Now()
				}
				if isSkipped {
					startTime = time.Now().Add(-time.Millisecond)
				}
				if !isPassed {
					recoveryTime, failureCount = time.Now(), failureCount+1
				}

				hasFailed := image.finishCheck(startTime, isPassed, soak)
				require.Equal(t, !isPassed && failureCount >= 3, hasFailed, "seed %d", seed)
				if image.provesSoak(soak) {
					require.GreaterOrEqual(t, time.Since(recoveryTime), soak, "seed %d", seed)
					failureCount = 0
				} else {
					require.Less(t, time.Since(recoveryTime), soak+2*interval, "seed %d", seed)
				}
				time.Sleep(interval)
			}
		})
	}
}

func TestCheckThatIsAlwaysSlowerThanItsIntervalProvesASoak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := newMonitoredImage(time.Second)
		for index := range 10 {
			startTime := time.Now()
			time.Sleep(30 * time.Second)
			require.Equal(t, index > 2, image.provesSoak(time.Minute), index)
			image.finishCheck(startTime, true, time.Minute)
		}
	})
}
