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
	// burstGCPercent applies for burstDuration after a cycle has followed another within burstCycleInterval, with at least
	// minBurstScanBytes to mark. The memory limit still holds. See journal/overload.md.
	burstGCPercent                    = 200
	burstDuration, burstCycleInterval = time.Minute, 10 * time.Second
	minBurstScanBytes                 = 512 << 20
	gcSampleInterval                  = time.Second
)

// gcTuner trades memory for CPU time while a node with many sites allocates quickly.
type gcTuner struct {
	cycleCount           uint64
	cycleTime, burstTime time.Time
}

func (t *gcTuner) selectPercent(now time.Time, cycleCount, scanBytes uint64) int {
	if cycleCount != t.cycleCount {
		if scanBytes >= minBurstScanBytes && now.Sub(t.cycleTime) < burstCycleInterval {
			t.burstTime = now
		}
		t.cycleCount, t.cycleTime = cycleCount, now
	}
	if now.Sub(t.burstTime) < burstDuration {
		return burstGCPercent
	}
	return nodeGCPercent
}

// tuneGCPercent runs until ctx ends.
func tuneGCPercent(ctx context.Context) {
	var tuner gcTuner
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/scan/total:bytes"}}
	for current := nodeGCPercent; notify.Sleep(ctx, gcSampleInterval) == nil; {
		metrics.Read(samples)
		if selected := tuner.selectPercent(time.Now(), samples[0].Value.Uint64(), samples[1].Value.Uint64()); selected != current {
			debug.SetGCPercent(selected)
			current = selected
		}
	}
}
