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
	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// A step is a handshake, or a download request with up to stepSize bytes of its response, or stepSize further bytes.
const (
	stepSize               = 4 * protocol.SegmentSize
	saturationPollInterval = 500 * time.Microsecond
	// Saturation that outlasts drainTimeout is caused by other work, which must not starve the steps. They then
	// start at minStepRate per core and second.
	drainTimeout = 100 * time.Millisecond
	minStepRate  = 500
	// stepBurstCount, per core, makes up for timers that fire late.
	stepBurstCount = 8
)

var downloadPaths = []string{protocol.CreatePlan.Path, protocol.GetDescriptor.Path, protocol.ReadPart.Path}

// cpuThrottle starts steps in order of arrival, and delays them while the CPUs are saturated. A step holds
// nothing once it has started, so a slow or silent client delays no other. It is safe for concurrent use.
type cpuThrottle struct {
	queue       *semaphore.Weighted
	limiter     *rate.Limiter
	isSaturated func() bool
	// saturationTime is when the current saturation was first seen, or zero. queue guards it.
	saturationTime time.Time
}

func newCPUThrottle(isSaturated func() bool) *cpuThrottle {
	coreCount := runtime.GOMAXPROCS(0)
	return &cpuThrottle{queue: semaphore.NewWeighted(1), limiter: rate.NewLimiter(rate.Limit(minStepRate*coreCount), stepBurstCount*coreCount), isSaturated: isSaturated}
}

// isRunQueueLong reports whether more goroutines wait for a CPU than there are CPUs.
func isRunQueueLong() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > samples[1].Value.Uint64()
}

func (t *cpuThrottle) waitForCPU(ctx context.Context) error {
	if err := t.queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.queue.Release(1)
	for ; t.isSaturated(); time.Sleep(saturationPollInterval) {
		if t.saturationTime.IsZero() {
			t.saturationTime = time.Now()
		} else if time.Since(t.saturationTime) >= drainTimeout {
			return t.limiter.Wait(ctx)
		}
	}
	t.saturationTime = time.Time{}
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
