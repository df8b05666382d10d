package site

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// A leader that lacks the bases of a plan copies them from its peers in an OpenPlan. The bundles are useless if those peers leave
// before that ends, so the site gets at most WindowSize of them meanwhile: what the failure of a leader may cost too.

// baseWaitReportDelay is how long a download waits for that copy before it has a Stall.
const baseWaitReportDelay = 10 * time.Second

// isCopyingBases reports whether the running job of d is an OpenPlan that needs files from peers.
func (l *leader) isCopyingBases(d *download) bool {
	isOpening := d.progress != nil && d.hasJob && !d.isReviewing && !d.isOpen && d.isRunning()
	return isOpening && len(l.view) > 1 && len(l.listLackedBases(d)) > 0
}

// listLackedBases returns the base images of the plan of d that this robot does not hold.
func (l *leader) listLackedBases(d *download) []object.Digest {
	plan := d.progress.state.Plan
	return slices.DeleteFunc(slices.Clone(plan.ListImageBases()), func(base object.Digest) bool { return base == plan.Manifest || l.view[0].HasManifest(base) })
}

// mayDownloadDuringCopy reports whether the leader copies the bases of d, and each is an image of a peer that is expected to stay.
// A transient peer exits as soon as it has decoded the plan. A paused plan waits for its review, which follows the copy.
func (l *leader) mayDownloadDuringCopy(d *download) bool {
	return l.isCopyingBases(d) && d.progress.getPauseEndTime() == 0 && !slices.ContainsFunc(l.listLackedBases(d), func(base object.Digest) bool {
		return !slices.ContainsFunc(l.view[1:], func(peer Member) bool {
			return peer.HasManifest(base) && !peer.IsTransient && !peer.IsSuspect && !peer.IsDistrusted && peer.ReadFailure == ""
		})
	})
}

// limitBytesDuringCopy returns how much of freeBytes a demand may request.
func limitBytesDuringCopy(next demand, freeBytes int64) int64 {
	p := next.download.progress
	if segments, _ := next.findCreditableRange(); next.download.isOpen || next.isInput || segments.Part == 0 {
		return freeBytes
	}
	return min(freeBytes, max(0, WindowSize-p.state.countBundleBytes(p.held.Union(p.inFlight).Union(p.withheld))))
}

// measureBaseWaits records since when each download has waited only for the copy of its bases. The leader keeps the lease: it
// cannot tell whether a peer has an uplink, and a yield would restart the copy.
func (l *leader) measureBaseWaits() {
	for _, d := range l.downloads {
		p := d.progress
		if !l.isCopyingBases(d) || !l.canProceed(d) || !p.inFlight.IsEmpty() || p.listRequestable().IsEmpty() || !recipeSegments.Difference(p.held).IsEmpty() {
			d.baseWaitTime = 0
			continue
		}
		d.baseWaitTime = cmp.Or(d.baseWaitTime, l.now)
	}
}

// describeBaseWait returns "" unless d has waited for baseWaitReportDelay.
func (l *leader) describeBaseWait(d *download) string {
	if d.baseWaitTime == 0 || !l.isDue(d.baseWaitTime+baseWaitReportDelay) {
		return ""
	}
	return fmt.Sprintf("site leader %s is copying the previous versions of this update's files from other robots", l.view[0].Name)
}
