package site

import (
	"math"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// switchTimeout is how long robots may need to cancel an update whose successor is accepted.
const switchTimeout = 2 * time.Second

// sharing is the state by which a download avoids the files that another plan delivers.
type sharing struct {
	// predecessor is zero unless the target is only the next version of that manifest, which robots still install.
	predecessor object.Digest
	// isAccepted reports that those robots are to switch to the target at once.
	isAccepted bool
	acceptTime time.Duration
	// isDeferred keeps a started plan stopped while another one resumes. If both ran, one would leave its started files to
	// the other, which would send them from their beginning.
	isDeferred bool
	// prerequisite, unless nil, must be stored before the download requests another plan.
	prerequisite *prerequisite
	// reusedPlans have supplied their shared files, or cannot.
	reusedPlans []object.Digest
	// copiedPlans have been copied from peers, or cannot be.
	copiedPlans []object.Digest
	// repairedPlans have had their one repairBasePlan.
	repairedPlans []object.Digest
	// nextReuseOffset is the value of credits.receivedBytes from which other downloads may reuse a plan of this one again.
	nextReuseOffset int64
	// droppedPlans are the unfinished plans of the download that others have replaced.
	droppedPlans []object.Digest
}

// prerequisite is the part of another manifest's plan that yields files of a download.
type prerequisite struct {
	protocol.SharedParts
	manifest object.Digest
	// overlap, unless nil, is the comparison from which SharedParts is selected.
	overlap *overlap
	// isPartial reports that these parts are worth decoding by themselves, instead of waiting for the whole plan.
	isPartial bool
	// isQueued reports that the download only waits until another stopped plan has finished its files, which may be the same.
	isQueued bool
	// isOnlyCopied reports that it only waits until this robot stores a peer's plan, and so knows what the site has of it.
	isOnlyCopied bool
	// receivedBytes is credits.receivedBytes at the comparison.
	receivedBytes int64
	// knownManifests are those that the site held at the comparison.
	knownManifests []object.Digest
}

// isDormant reports whether d only finds out what its target would cost.
func (d *download) isDormant() bool { return !d.predecessor.IsZero() && !d.isAccepted }

// isWhollyNeeded is false for a download that only supplies the prerequisites of others.
func (d *download) isWhollyNeeded() bool { return d.isRequested || !d.predecessor.IsZero() }

// stepSharing compares each new plan with the others, and decides whether robots switch to a later version.
func (l *leader) stepSharing() {
	l.updateRunningPlans()
	for _, d := range l.downloads {
		if !d.isActive {
			continue
		}
		if p := d.progress; p != nil && !p.isProvisional() && l.canProceed(d) {
			l.comparePlan(d)
			l.reviewPlan(d)
			l.extendPlan(d)
		}
		if d.prerequisite != nil {
			l.stepPrerequisite(d)
		}
		if d.isDormant() && l.shouldSwitch(d) {
			d.isAccepted, d.acceptTime, l.findDownload(d.predecessor).isSuperseded = true, l.now, true
			l.updateRunningPlans()
			l.isDue(d.acceptTime + switchTimeout)
		}
	}

	for _, d := range l.downloads {
		if d.isDeferred && !slices.ContainsFunc(l.downloads, l.isResuming) {
			l.isDue(l.now + time.Millisecond) // The next step resumes it.
		}
		if d.isSuperseded = d.isSuperseded || l.isObsolete(d); d.isSuperseded && !d.isRequested {
			l.withdrawCredits(d, l.listRequiredSegments(d))
			d.isSuperseded = false
		}
	}
}

// isAwaitingSwitch reports whether the predecessor of d is about to be cancelled, which changes what d reuses of it.
func (l *leader) isAwaitingSwitch(d *download) bool {
	return d.isAccepted && slices.ContainsFunc(l.downloads, func(other *download) bool { return other.isSuperseded && other.isRequested }) &&
		!l.isDue(d.acceptTime+switchTimeout)
}

// isObsolete reports whether the site was already on its way to a later version of the tag when a robot requested d,
// as one does that was switched off during an update.
func (l *leader) isObsolete(d *download) bool {
	successors := l.view.listSuccessors(d.target.Manifest)
	return d.isRequested && len(successors) > 0 && slices.ContainsFunc(l.downloads, func(other *download) bool {
		return other.isRequested && other.requestTime < d.requestTime &&
			slices.ContainsFunc(append(l.view.listSuccessors(other.target.Manifest), other.target.Manifest), func(manifest object.Digest) bool {
				return slices.Contains(successors, manifest)
			})
	})
}

// listSuccessors returns the manifests that members install after predecessor.
func (v View) listSuccessors(predecessor object.Digest) (manifests []object.Digest) {
	for index := range v {
		for _, successor := range v[index].Successors {
			if manifest := successor.Target.Manifest; successor.Predecessor == predecessor && manifest != predecessor && !slices.Contains(manifests, manifest) {
				manifests = append(manifests, manifest)
			}
		}
	}
	return manifests
}

// listPlanHolders returns the absent robots for which a prerequisite waits, because this robot lacks its plan.
func (l *leader) listPlanHolders(required *prerequisite) []string {
	record := findTransfer(l.transfers, required.manifest)
	if _, isStored := l.plans[required.Plan]; isStored || record.Plan != required.Plan {
		return nil
	}
	return l.listAbsentHolders(record)
}

// stepPrerequisite ends the prerequisite of d once the site has its files, or cannot get them from that plan.
func (l *leader) stepPrerequisite(d *download) {
	required, source := d.prerequisite, l.findDownload(d.prerequisite.manifest)
	state, isStored := l.plans[required.Plan]
	if required.isQueued && required.receivedBytes == l.receivedBytes && !l.hasRunningCredit() { // The comparison still holds.
		required.isQueued = l.isFinishingOtherPlan(required)
	}

	switch {
	case len(l.listPlanHolders(required)) > 0:
	case required.isOnlyCopied:
		if isStored || source == nil || !source.isActive || source.planID != required.Plan || source.failureCount > 0 {
			d.prerequisite, d.copiedPlans = nil, append(d.copiedPlans, required.Plan)
		}
	case source != nil && (isStored || source.planCount > 0) && (source.prerequisite != nil || source.isStarted() && source.planID != required.Plan):
		d.finishPrerequisite()
	case l.view.HasManifest(required.manifest):
		d.prerequisite, d.previousBases = nil, append(d.previousBases, required.manifest)
	case !isStored:
		if source == nil || !l.isLoadingRecordedPlan(source) {
			d.prerequisite = nil
		}
	case l.isPrerequisiteOutdated(d):
		d.prerequisite = nil
	case required.isQueued:
	case l.updateRequiredParts(d, source, state):
		d.finishPrerequisite()
	}
}

// isPrerequisiteOutdated reports whether d needs a new comparison before it takes files from a stopped plan.
func (l *leader) isPrerequisiteOutdated(d *download) bool {
	required := d.prerequisite
	if required.isQueued {
		return !l.isFinishingOtherPlan(required)
	}
	return !l.isRunningPlan(required.manifest, required.Plan) && (d.isDormant() || required.overlap != nil && l.view.hasManifestBesides(required.knownManifests))
}

// estimateMissingBytes returns how much of required the site has not requested.
func (l *leader) estimateMissingBytes(required *prerequisite) int64 {
	state, isStored := l.plans[required.Plan]
	if !isStored {
		return math.MaxInt64
	}
	return estimateBytes(state, required.Parts.Difference(l.listRequestedSegments(state)))
}

// isFinishingFiles reports whether required makes the site download more of a stopped plan.
func (l *leader) isFinishingFiles(required *prerequisite) bool {
	return !l.isRunningPlan(required.manifest, required.Plan) && l.estimateMissingBytes(required) > 0
}

// isFinishingOtherPlan reports whether the site is downloading files of another stopped plan than that of required.
func (l *leader) isFinishingOtherPlan(required *prerequisite) bool {
	return slices.ContainsFunc(l.downloads, func(d *download) bool {
		other := d.prerequisite
		isLimited := d.isWhollyNeeded() && !d.isDormant() && !d.isRunning() && d.planID != required.Plan
		return (isLimited || other != nil && !other.isQueued && other.Plan != required.Plan && l.isFinishingFiles(other)) && l.findStall(d).Reason == ""
	})
}

// finishPrerequisite makes the next search of d decode what the site stores of the required plan.
func (d *download) finishPrerequisite() {
	d.reusedPlans, d.reusedParts = append(d.reusedPlans, d.prerequisite.Plan), append(d.reusedParts, d.prerequisite.SharedParts)
	d.prerequisite = nil
}

// updateRequiredParts selects the parts of the prerequisite of d again, because their plan may have stopped or resumed.
// It reports whether they are ready to be decoded.
func (l *leader) updateRequiredParts(d, source *download, state PlanState) (isReady bool) {
	required, isRunning := d.prerequisite, l.isRunningPlan(state.Plan.Manifest, state.Plan.ID)
	if required.overlap != nil {
		required.SharedParts = l.selectReusedParts(d, *required.overlap, state)
		required.Parts = required.Parts.Union(protocol.NewPartSet(0, 1))
	}

	missing := state.getAllSegments().Difference(state.Copies[l.view[0].Name].Present)
	if state.HasWriteFailure && !isRunning { // An update that fits must not wait for a cancelled one that does not.
		missing = nil
	}
	required.isPartial = required.isPartial || !isRunning || estimateBytes(state, missing.Difference(required.Parts)) >= WindowSize
	isDraining := source != nil && !isRunning && source.progress != nil && !source.progress.inFlight.IsEmpty()
	if !required.isPartial || d.isDormant() || isDraining || !missing.Intersection(required.Parts).IsEmpty() {
		return false
	}

	for _, parts := range required.PossibleBases {
		if isRunning { // They cost nothing, because their download continues anyway.
			required.Parts = required.Parts.Union(parts)
		}
	}
	return missing.Intersection(required.Parts).IsEmpty()
}

// shouldSwitch reports whether the robots that install the predecessor of d should cancel that. Switching to every
// new version would never finish if builds arrive faster than the uplink carries them.
func (l *leader) shouldSwitch(d *download) bool {
	if required := d.prerequisite; required != nil {
		// The cost of the target is unknown until the shared files are at the site. One such switch is allowed for
		// each completed version.
		series := d.target.computeSeries()
		if !required.isPartial || required.manifest != d.predecessor || l.switchedSeries[series] {
			return false
		}
		l.switchedSeries[series] = true
		return true
	}

	p, current := d.progress, l.findDownload(d.predecessor)
	if p == nil || !p.isCompared || p.state.Plan.Mode == protocol.PlanManifestOnly || current == nil || current.progress == nil {
		return false
	}
	return current.failureCount >= maxVersionFailureCount || p.state.countMaxBytes(p.listMissing()) <= estimateBytes(current.progress.state, current.progress.listMissing())
}

// repairBasePlan makes d wait for the parts of a cancelled plan that yielded its bases, and that have since lost some
// segments. It reports whether there are any. Dropping the plan of d instead would repeat its bundles.
func (l *leader) repairBasePlan(d *download) bool {
	for _, plan := range l.view[0].Plans {
		state, isStored := l.plans[plan.ID]
		if !isStored || d.progress == nil || plan.Manifest == d.target.Manifest || slices.Contains(d.repairedPlans, plan.ID) ||
			!slices.Contains(d.progress.state.Plan.Bases, plan.Manifest) || l.view.HasManifest(plan.Manifest) {
			continue
		}

		parts, stored := protocol.NewPartSet(0, 1), state.listStoredSegments()
		for index, size := range state.PartSizes {
			if part := protocol.NewPartSet(index, index+1); size >= 0 && state.countBytes(part.Difference(stored)) <= max(size/2, maxSharedBytes) {
				parts = parts.Union(part)
			}
		}
		if !parts.Difference(state.Copies[l.view[0].Name].Present).IsEmpty() {
			d.prerequisite = &prerequisite{SharedParts: protocol.SharedParts{Plan: plan.ID, Parts: parts}, manifest: plan.Manifest, isPartial: true}
			d.repairedPlans = append(d.repairedPlans, plan.ID)
			return true
		}
	}
	return false
}

// listRequiredSegments returns the segments of the plan of source that other downloads wait for.
func (l *leader) listRequiredSegments(source *download) (required protocol.SegmentSet) {
	for _, d := range l.downloads {
		if d.requiresPlan(source.planID) {
			required = required.Union(d.prerequisite.Parts)
		}
	}
	return required
}

func (d *download) requiresPlan(planID object.Digest) bool {
	return d.isActive && !d.isDormant() && d.prerequisite != nil && !d.prerequisite.isQueued && d.prerequisite.Plan == planID
}

// listScheduledParts returns the parts of a stopped plan that the site downloads for its own target, or for other downloads.
// Once dependent has a prerequisite, only earlier downloads count, so that two cannot keep each other's from shrinking.
func (l *leader) listScheduledParts(planID object.Digest, dependent *download) (parts protocol.SegmentSet) {
	for index, d := range l.downloads {
		switch {
		case d.requiresPlan(planID) && (dependent.prerequisite == nil || index < slices.Index(l.downloads, dependent)):
			parts = parts.Union(d.prerequisite.Parts)
		case d.planID == planID && d.progress != nil && d.isWhollyNeeded() && !d.isDormant():
			parts = parts.Union(d.progress.finalParts)
		}
	}
	return parts
}
