package activation

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// healthPublisher publishes the results of the repeated checks. It marks an overdue one from a timer, because the
// supervisor is then waiting for a check or a hook. It is safe for concurrent use.
type healthPublisher struct {
	mutex     sync.Mutex
	results   []expiringHealth
	published []protocol.ImageHealth
	timer     *time.Timer
}

type expiringHealth struct {
	protocol.ImageHealth
	// expiryTime is zero before the first check.
	expiryTime time.Time
	isRunning  bool
}

func (s *Supervisor) publishHealth() {
	if s.PublishHealth == nil {
		return
	}
	var results []expiringHealth
	roundDuration := s.sumCheckDurations()
	for _, name := range slices.Sorted(maps.Keys(s.monitors)) {
		result := expiringHealth{ImageHealth: s.monitors[name].ImageHealth, isRunning: s.monitors[name].isRunning}
		if s.monitors[name].hasPassed {
			result.expiryTime = s.monitors[name].computeExpiryTime(roundDuration)
		}
		results = append(results, result)
	}

	s.health.mutex.Lock()
	defer s.health.mutex.Unlock()
	s.health.results = results
	s.health.publishLocked(s.PublishHealth)
}

// sumCheckDurations returns checkRules.roundDuration.
func (s *Supervisor) sumCheckDurations() (sum time.Duration) {
	for _, current := range s.monitors {
		sum += current.shortestCheckDuration
	}
	return sum
}

// publishLocked calls publish if the results have changed, and schedules itself for their next expiry.
func (p *healthPublisher) publishLocked(publish func([]protocol.ImageHealth)) {
	var health []protocol.ImageHealth
	var delays []time.Duration
	for _, result := range p.results {
		switch delay := time.Until(result.expiryTime); {
		case result.expiryTime.IsZero():
		case delay > 0:
			delays = append(delays, delay)
		case result.isRunning:
			result.IsFailing = true
		default: // Other work delays the check. That proves no soak, but must not stop a stage as a failure does.
			result.HealthyDuration = 0
		}
		health = append(health, result.ImageHealth)
	}
	if !slices.Equal(health, p.published) {
		publish(health)
		p.published = health
	}

	if p.timer != nil {
		p.timer.Stop()
	}
	if len(delays) > 0 {
		p.timer = time.AfterFunc(slices.Min(delays), func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.publishLocked(publish)
		})
	}
}
