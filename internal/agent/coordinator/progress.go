package coordinator

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/agent/transfer"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Progress is reported firstProgressDelay after the plans have changed, then at intervals that double.
const firstProgressDelay, maxProgressInterval = 3 * time.Second, time.Minute

// progressReporter decides when the progress of the site's downloads is worth its uplink bytes.
type progressReporter struct {
	plans []object.Digest
	// heldBytes has an entry for each plan since the site was last idle.
	heldBytes map[object.Digest]int64
	sent      protocol.DownloadProgress
	interval  time.Duration
	startTime time.Time
	// startBytes is the sum of heldBytes at startTime.
	startBytes int64
}

// listReportedPlans returns the plans of the downloads that are not stalled.
func listReportedPlans(snapshot Snapshot) (plans []object.Digest) {
	for _, download := range snapshot.Decision.Lease.Downloads {
		if _, isStalled := snapshot.View.FindStall(download.Manifest); !isStalled && !download.Plan.IsZero() {
			plans = append(plans, download.Plan)
		}
	}
	return plans
}

// hasQueuedUpdate reports whether the site needs a version that waits for another download, and so has no plan or size.
func hasQueuedUpdate(snapshot Snapshot) bool {
	isQueued := func(target site.Target) bool {
		_, isStalled := snapshot.View.FindStall(target.Manifest)
		_, hasPlan := snapshot.View.FindDownload(target.Manifest)
		return !isStalled && !hasPlan && !snapshot.View.HasManifest(target.Manifest)
	}
	return slices.ContainsFunc(snapshot.View, func(member site.Member) bool {
		return slices.ContainsFunc(member.Successors, func(successor site.Successor) bool { return isQueued(successor.Target) }) ||
			slices.ContainsFunc(member.Requests, func(request site.Request) bool { return request.Failure == "" && isQueued(request.Target) })
	})
}

// buildReport returns the progress to send, or nil. It calls its two functions only if a report is due.
func (r *progressReporter) buildReport(plans []object.Digest, hasQueuedUpdate func() bool, estimateSize func(plan object.Digest) transfer.SizeEstimate) *protocol.DownloadProgress {
	elapsed, hasSamePlans := time.Since(r.startTime), slices.Equal(plans, r.plans)
	if hasSamePlans && (len(plans) == 0 || elapsed < r.interval) {
		return nil
	}
	if r.interval = min(2*r.interval, maxProgressInterval); !hasSamePlans {
		r.interval = firstProgressDelay
	}

	var progress protocol.DownloadProgress
	sum := r.sumSizes(plans, estimateSize)
	if len(plans) > 0 && (hasSamePlans || r.sent.IsRunning) {
		progress = protocol.DownloadProgress{IsRunning: true, Percent: int(min(99, 100*sum.HeldBytes/max(sum.TotalBytes, 1))), HasQueuedUpdate: hasQueuedUpdate()}
		if hasSamePlans && !sum.IsUpperBound && !progress.HasQueuedUpdate && sum.HeldBytes > r.startBytes {
			progress.RemainingSeconds = 1 + int64(elapsed.Seconds()*float64(sum.TotalBytes-sum.HeldBytes)/float64(sum.HeldBytes-r.startBytes))
		}
	}
	if r.plans, r.startTime, r.startBytes = plans, time.Now(), sum.HeldBytes; progress == r.sent {
		return nil
	}
	r.sent = progress
	return &progress
}

// sumSizes updates heldBytes, and counts the plans that have ended as complete.
func (r *progressReporter) sumSizes(plans []object.Digest, estimateSize func(plan object.Digest) transfer.SizeEstimate) (sum transfer.SizeEstimate) {
	if len(r.plans) == 0 {
		r.heldBytes = map[object.Digest]int64{}
	}
	for _, plan := range r.plans {
		r.heldBytes[plan] = max(r.heldBytes[plan], estimateSize(plan).HeldBytes)
	}
	for _, plan := range plans {
		size := estimateSize(plan)
		r.heldBytes[plan], sum.IsUpperBound = size.HeldBytes, sum.IsUpperBound || size.IsUpperBound
		sum.TotalBytes += size.TotalBytes - size.HeldBytes
	}
	for _, byteCount := range r.heldBytes {
		sum.HeldBytes += byteCount
	}
	sum.TotalBytes += sum.HeldBytes
	return sum
}
