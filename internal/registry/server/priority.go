package server

// The Go scheduler has no priorities, and a tag read passes through its run queue dozens of times, on two nodes.
// Handshakes and downloads therefore wait outside that queue while it is long. See journal/tag-read-latency.md.

import (
	"context"
	"crypto/tls"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sync/semaphore"
)

// A step is a handshake, or 256 KiB of a download.
const (
	saturationPollInterval = 500 * time.Microsecond
	// minStepRate, per core and second, keeps other work from starving the steps.
	minStepRate = 500
	// maxDelayBudget is how far a burst of steps may fall behind minStepRate.
	maxDelayBudget = 250 * time.Millisecond
	// The budget is also refilled by the time between steps, divided by refillDivisor.
	refillDivisor = 10

	// The thresholds are runnable goroutines per core. That of handshakes is lower, because each is followed by
	// requests that are not throttled.
	handshakeThreshold = 0.25
	downloadThreshold  = 1
)

// cpuThrottle is a node's admission control for CPU time. Handshakes have their own queue, because a client cannot
// ping a node until its handshake ends.
type cpuThrottle struct{ handshakes, downloads *stepQueue }

func newCPUThrottle() *cpuThrottle {
	return &cpuThrottle{newStepQueue(handshakeThreshold), newStepQueue(downloadThreshold)}
}

// stepQueue starts steps in order of arrival, and delays them while the CPUs are saturated. A step holds
// nothing once it has started, so a slow or silent client delays no other. It is safe for concurrent use.
type stepQueue struct {
	isSaturated func() bool
	// queue guards the fields below.
	queue        *semaphore.Weighted
	delayBudget  time.Duration
	lastStepTime time.Time
}

func newStepQueue(threshold float64) *stepQueue {
	return &stepQueue{isSaturated: func() bool { return measureRunQueue() > threshold }, queue: semaphore.NewWeighted(1)}
}

// measureRunQueue returns the number of goroutines that wait for a CPU, per core.
func measureRunQueue() float64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()) / float64(runtime.GOMAXPROCS(0))
}

func (t *stepQueue) waitForCPU(ctx context.Context) error {
	if err := t.queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.queue.Release(1)
	refill := time.Second/time.Duration(minStepRate*runtime.GOMAXPROCS(0)) + time.Since(t.lastStepTime)/refillDivisor
	deadline := time.Now().Add(min(t.delayBudget+refill, maxDelayBudget))
	for time.Now().Before(deadline) && t.isSaturated() {
		time.Sleep(saturationPollInterval)
	}
	// After a late wakeup the budget is negative, and the next steps catch up.
	t.delayBudget, t.lastStepTime = max(time.Until(deadline), -maxDelayBudget), time.Now()
	return nil
}

// throttleHandshakes delays the key exchange that follows each ClientHello. It returns config.
func (t *cpuThrottle) throttleHandshakes(config *tls.Config) *tls.Config {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, t.handshakes.waitForCPU(hello.Context())
	}
	return config
}

// waitForDownload delays the next step of a download.
func (t *cpuThrottle) waitForDownload(ctx context.Context) error { return t.downloads.waitForCPU(ctx) }
