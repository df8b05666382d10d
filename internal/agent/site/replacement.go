package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A manifest has one download and one record. A plan that another one has replaced is still a claim, so it gets a download
// and a record whose Manifest is the plan's own ID.

// isPlanStarted reports whether the site may have received bundle bytes for the plan of d. The segments of a plan that this
// leader has requested are no evidence, because plans share the storage of identical bundles.
func (l *leader) isPlanStarted(d *download) bool {
	p := d.progress
	if p.hasBundleCredit || p.state.countBundleBytes(p.credited) > 0 {
		return true
	}
	if _, isRecorded := findRecord(l.transfers, d.planID); isRecorded {
		return true
	}

	hasUnknownCopy := slices.ContainsFunc(l.view, func(member Member) bool {
		_, isUsable := l.findCopy(p, member.Name)
		return !isUsable && member.hasPlan(d.planID)
	})
	isEarlier := d.isResumed || slices.ContainsFunc(d.earlierPlans, func(plan Plan) bool { return plan.ID == d.planID })
	return isEarlier && (hasUnknownCopy || p.state.countBundleBytes(p.state.listStoredSegments()) > 0)
}

// replacePlan makes d request a plan for the current images and claims of the site, without a backoff.
func (l *leader) replacePlan(d *download) {
	d.needsNewPlan = true
	l.discardPlan(d)
}

// discardPlan restarts the planning of d. It deletes the current plan unless the site has a use for that.
func (l *leader) discardPlan(d *download) {
	l.abandonActions(d)
	l.stopPlan(d)
	restarted := planning{previousBases: d.previousBases, needsNewPlan: d.needsNewPlan, discardedPlan: d.planID}
	if l.isPlanStarted(d) || l.mayHaveDependentPlan(d.planID) {
		l.retirePlan(d)
	} else {
		l.startAction(d.target.Manifest, DiscardPlan{d.planID})
	}
	d.planning, d.progress = restarted, nil
}

// finishPlan makes d search the site, and request a plan for what is still missing.
func (l *leader) finishPlan(d *download) {
	l.abandonActions(d)
	l.stopPlan(d)
	if p := d.progress; p != nil {
		var bases orderedSet
		bases.addDigests(slices.Concat(d.previousBases, p.state.Plan.Bases)...)
		if d.previousBases = bases.digests; !p.isComplete {
			l.retirePlan(d)
		}
	}

	if d.planCount++; d.planCount > freePlanCount {
		d.nextJobTime = l.now + l.computeBackoff(d.planCount-freePlanCount, maxPlanInterval)
	}
	d.currentPlan, d.progress, d.searchCount = currentPlan{}, nil, 0
}

// retirePlan moves the plan of d, with its running credits and its record, to an inactive download.
func (l *leader) retirePlan(d *download) {
	if !slices.Contains(d.droppedPlans, d.planID) {
		d.droppedPlans = append(d.droppedPlans, d.planID)
	}
	retired := &download{target: Target{Repository: d.target.Repository, Platform: d.target.Platform, Manifest: d.planID}, endTime: l.now}
	retired.planID, retired.isResumed = d.planID, true
	l.downloads = append(l.downloads, retired)
	if p := d.progress; p.ignoresHolders { // Only d has waited for those robots.
		l.releaseWithheld(p)
		p.ignoresHolders = false
	}
	l.moveProgress(d, retired)
	if findTransfer(l.transfers, d.target.Manifest).Plan == d.planID {
		l.renameRecord(d.target.Manifest, d.planID)
	}
}

func (l *leader) moveProgress(from, to *download) {
	if to.progress, from.progress = from.progress, nil; to.progress != nil {
		to.progress.admission = admission{}
	}
	for id, action := range l.pending {
		if action.download == from && action.isCredit() {
			action.download = to
			l.pending[id] = action
		}
	}
}

// setPlan makes d the owner of a plan, and of its record.
func (l *leader) setPlan(d *download, planID object.Digest) {
	if owner := l.findOwner(planID); owner != nil {
		l.abandonActions(owner)
		l.moveProgress(owner, d)
		l.downloads = slices.DeleteFunc(slices.Clone(l.downloads), func(other *download) bool { return other == owner })
		l.startAction(owner.target.Manifest, EndDownload{})
		owner.isActive = false
	}
	d.planID = planID

	isClaimed := func(claim protocol.Claim) bool {
		return claim.Plan == findTransfer(l.transfers, d.target.Manifest).Plan
	}
	if previous := findTransfer(l.transfers, d.target.Manifest).Plan; previous != planID && slices.ContainsFunc(l.listClaims(d), isClaimed) {
		l.renameRecord(d.target.Manifest, previous)
	}
	if record, found := findRecord(l.transfers, planID); found {
		l.renameRecord(record.Manifest, d.target.Manifest)
	}
}

// renameRecord changes the Manifest of a record, and keeps its holder timeout running.
func (l *leader) renameRecord(from, to object.Digest) {
	if from == to {
		return
	}
	record := findTransfer(l.transfers, from)
	l.transfers = slices.DeleteFunc(l.transfers, func(transfer protocol.Transfer) bool { return transfer.Manifest == from })
	record.Manifest, record.IsSuspended = to, true
	l.setTransfer(record)

	if startTime, found := l.waitStartTimes[from]; found {
		l.waitStartTimes[to] = startTime
		delete(l.waitStartTimes, from)
	}
}
