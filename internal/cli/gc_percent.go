package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	// nodeGCPercent is below the default, because most of a small fleet's heap is caches without pointers, which are cheap to mark.
	nodeGCPercent = 50
	// A burst lasts for burstDuration after the node has allocated so quickly that cycles would follow each other within
	// burstCycleInterval, with at least minBurstScanBytes to mark. See journal/metadata-budgets.md.
	burstDuration, burstCycleInterval = time.Minute, 10 * time.Second
	minBurstScanBytes                 = 128 << 20
	// In a burst, garbage may reach maxBurstGCPercent of the live heap, up to maxBurstGarbageBytes. The memory limit still holds.
	maxBurstGCPercent    = 400
	maxBurstGarbageBytes = 1792 << 20
	gcSampleInterval     = 250 * time.Millisecond
)

// heapSample has the runtime's metrics. allocatedBytes counts from the start of the process.
type heapSample struct{ allocatedBytes, liveBytes, scanBytes uint64 }

// gcTuner trades memory for CPU time while a node with many sites allocates quickly.
type gcTuner struct {
	allocatedBytes        uint64
	sampleTime, burstTime time.Time
}

func (t *gcTuner) selectPercent(now time.Time, heap heapSample) int {
	bytesPerSecond := float64(heap.allocatedBytes-t.allocatedBytes) / now.Sub(t.sampleTime).Seconds()
	if heap.scanBytes >= minBurstScanBytes && bytesPerSecond*burstCycleInterval.Seconds() > float64(heap.liveBytes*nodeGCPercent/100) {
		t.burstTime = now
	}
	t.allocatedBytes, t.sampleTime = heap.allocatedBytes, now
	if now.Sub(t.burstTime) >= burstDuration {
		return nodeGCPercent
	}
	return int(min(max(100*maxBurstGarbageBytes/max(heap.liveBytes, 1), nodeGCPercent), maxBurstGCPercent))
}

// tuneGCPercent runs until ctx ends.
func tuneGCPercent(ctx context.Context) {
	var tuner gcTuner
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	for current := nodeGCPercent; notify.Sleep(ctx, gcSampleInterval) == nil; {
		metrics.Read(samples)
		heap := heapSample{allocatedBytes: samples[0].Value.Uint64(), liveBytes: samples[1].Value.Uint64(), scanBytes: samples[2].Value.Uint64()}
		if selected := tuner.selectPercent(time.Now(), heap); selected != current {
			debug.SetGCPercent(selected)
			current = selected
		}
	}
}
