package server

// The Go scheduler has no priorities, and a tag read passes through its run queue dozens of times, on two nodes.
// Handshakes and downloads therefore wait outside that queue while it is long. See journal/tag-read-latency.md.

import (
	"context"
	"crypto/tls"
	"net/http"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// A step is a handshake, or a download request with up to stepSize bytes of its response, or stepSize further bytes.
const (
	stepSize               = 256 << 10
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

var downloadPaths = []string{protocol.CreatePlan.Path, protocol.GetDescriptor.Path, protocol.ReadPart.Path}

// cpuThrottle starts steps in order of arrival, and delays them while the CPUs are saturated. A step holds
// nothing once it has started, so a slow or silent client delays no other. It is safe for concurrent use.
type cpuThrottle struct {
	isSaturated func() bool
	// queue guards the fields below.
	queue        *semaphore.Weighted
	delayBudget  time.Duration
	lastStepTime time.Time
}

func newCPUThrottle(threshold float64) *cpuThrottle {
	return &cpuThrottle{isSaturated: func() bool { return measureRunQueue() > threshold }, queue: semaphore.NewWeighted(1)}
}

// measureRunQueue returns the number of goroutines that wait for a CPU, per core.
func measureRunQueue() float64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()) / float64(runtime.GOMAXPROCS(0))
}

func (t *cpuThrottle) waitForCPU(ctx context.Context) error {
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
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, t.waitForCPU(hello.Context()) }
	return config
}

// throttleDownloads delays the steps of the requests for downloadPaths.
func (t *cpuThrottle) throttleDownloads(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		waitForCPU := func() error { return t.waitForCPU(request.Context()) }
		switch {
		case !slices.Contains(downloadPaths, request.URL.Path):
			next(writer, request)
		case waitForCPU() == nil:
			next(throttledWriter{writer, waitForCPU}, request)
		default:
			panic(http.ErrAbortHandler)
		}
	}
}

// throttledWriter calls waitForCPU between the steps of a large write.
type throttledWriter struct {
	http.ResponseWriter
	waitForCPU func() error
}

// Write implements io.Writer.
func (w throttledWriter) Write(data []byte) (writtenCount int, err error) {
	for ; err == nil; err = w.waitForCPU() {
		count, err := w.ResponseWriter.Write(data[writtenCount:min(writtenCount+stepSize, len(data))])
		if writtenCount += count; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
	return writtenCount, err
}

// Unwrap supports http.ResponseController.
func (w throttledWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
