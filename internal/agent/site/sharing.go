package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxSharedBytes is how much two plans may have in common. Avoiding less would delay a small update by round trips.
const maxSharedBytes = 64 << 10

// maxSpeculativeBytes, about one bundle, are downloaded to finish a file that may be a base.
const maxSpeculativeBytes = 4 << 20

// sharing is the state by which a download avoids the files that another plan delivers.
type sharing struct {
	// predecessor is zero unless the target is only the next version of that manifest, which robots still install.
	predecessor object.Digest
	// isAccepted reports that those robots are to switch to the target at once.
	isAccepted bool
	// prerequisite, unless nil, must be stored before the download requests another plan.
	prerequisite *prerequisite
	// reusedPlans have supplied their shared files, or cannot.
	reusedPlans []object.Digest
	// repairedPlans have had their one repairBasePlan.
	repairedPlans []object.Digest
}

// prerequisite is the part of another manifest's plan that yields files of a download.
type prerequisite struct {
	protocol.SharedParts
	manifest object.Digest
	// isPartial reports that these parts are worth decoding by themselves, instead of waiting for the whole plan.
	isPartial bool
}

// isDormant reports whether d only finds out what its target would cost.
func (d *download) isDormant() bool { return !d.predecessor.IsZero() && !d.isAccepted }

// isWhollyNeeded is false for a download that only supplies the prerequisites of others.
func (d *download) isWhollyNeeded() bool { return d.isRequested || !d.predecessor.IsZero() }

// stepSharing compares each new plan with the others, and decides whether robots switch to a later version.
func (l *leader) stepSharing() {
	for _, d := range l.downloads {
		if d.isSuperseded && !d.isRequested {
			l.withdrawCredits(d, l.listRequiredSegments(d))
			d.isSuperseded = false
		}
		if !d.isActive {
			continue
		}
		if p := d.progress; p != nil && !p.isProvisional() && l.canProceed(d) {
			l.comparePlan(d)
		}
		if d.prerequisite != nil {
			l.stepPrerequisite(d)
		}
		if d.isDormant() && l.shouldSwitch(d) {
			d.isAccepted, l.findDownload(d.predecessor).isSuperseded = true, true
		}
	}
}

// comparePlan updates isCompared until the first credit for a bundle. Before that, other plans and images may appear.
func (l *leader) comparePlan(d *download) {
	p := d.progress
	switch {
	case p.isComparing, p.isCompared && (!d.isWhollyNeeded() || p.isComplete || p.hasBundleCredit):
	case p.isCompared && !l.listRequiredSegments(d).IsEmpty() || l.isRecordedPlan(p.state.Plan):
		p.isCompared = true
	case p.state.countBytes(p.state.getAllSegments()) <= maxSharedBytes || p.state.Plan.Mode == protocol.PlanManifestOnly:
		p.isCompared = true
	case l.isPlanOutdated(d):
		l.replacePlan(d)
	case slices.ContainsFunc(l.downloads, l.isLoadingRecordedPlan):
	default:
		others := l.listOtherPlans(d)
		if p.isCompared = len(others) == 0; !p.isCompared {
			p.isComparing, p.comparedPlans = true, append(p.comparedPlans, others...)
			l.startDownloadAction(d, ComparePlans{protocol.ComparisonRequest{Epoch: l.lease.Epoch, Plan: d.planID, Others: others}})
		}
	}
}

// isPlanOutdated reports whether the site may hold an image that the request for the unrecorded plan of d did not name.
func (l *leader) isPlanOutdated(d *download) bool {
	p := d.progress
	if slices.ContainsFunc(l.view, func(member Member) bool { return member.HasCompletePlan(d.planID) }) {
		return false
	}
	if slices.ContainsFunc(l.view.listManifests(), func(manifest object.Digest) bool { return !slices.Contains(d.knownManifests, manifest) }) {
		return true
	}

	// The request of a resumed plan is unknown. Its segments do not prove that a leader has accepted it, because plans
	// share the storage of identical bundles.
	isIgnoredVersion := func(transfer protocol.Transfer) bool {
		return d.target.mayShareFiles(transfer) && l.view.HasManifest(transfer.Manifest) && !slices.Contains(p.state.Plan.Bases, transfer.Manifest)
	}
	hasUnknownCopy := func(member Member) bool {
		_, isUsable := l.findCopy(p, member.Name)
		return !isUsable && member.hasPlanFor(d.target.Manifest)
	}
	isUnstarted := p.state.countBytes(p.held) <= maxSharedBytes && !slices.ContainsFunc(l.view, hasUnknownCopy)
	return d.isResumed && (isUnstarted || slices.ContainsFunc(l.transfers, isIgnoredVersion))
}

// replacePlan makes d request a plan for the current content of the site.
func (l *leader) replacePlan(d *download) {
	d.needsNewPlan = true
	l.discardPlan(d)
}

// isRecordedPlan reports whether a leader has started plan, although only absent robots may have its bytes.
func (l *leader) isRecordedPlan(plan protocol.Plan) bool {
	return findTransfer(l.transfers, plan.Manifest).Plan == plan.ID
}

// isLoadingRecordedPlan reports whether d may be about to get a plan that an earlier leader has started.
func (l *leader) isLoadingRecordedPlan(d *download) bool {
	return d.isActive && d.progress == nil && (d.hasJob || !d.planID.IsZero()) && l.hasRunningRecord(d)
}

func (l *leader) hasRunningRecord(d *download) bool {
	return !findTransfer(l.transfers, d.target.Manifest).Plan.IsZero()
}

// listOtherPlans returns the recorded and stored plans that precede that of d, including those of cancelled updates. Each
// pair of plans is compared once.
func (l *leader) listOtherPlans(d *download) (planIDs []object.Digest) {
	manifests := map[object.Digest]object.Digest{}
	for _, transfer := range l.transfers {
		manifests[transfer.Plan] = transfer.Manifest
	}
	delete(manifests, object.Digest{})
	for planID, state := range l.plans {
		if state.Plan.Mode == protocol.PlanManifestOnly || state.countBytes(state.getAllSegments()) <= maxSharedBytes {
			delete(manifests, planID)
		} else if l.precedesNewPlans(state) {
			manifests[planID] = state.Plan.Manifest
		}
	}

	for planID, manifest := range manifests {
		other := l.findDownload(manifest)
		isKnown := slices.Contains(d.reusedPlans, planID) || slices.Contains(d.progress.comparedPlans, planID) ||
			other != nil && other.planID == planID && other.progress != nil && slices.Contains(other.progress.comparedPlans, d.planID)
		if other != d && !isKnown && !l.view.HasManifest(manifest) {
			planIDs = append(planIDs, planID)
		}
	}
	slices.SortFunc(planIDs, object.Digest.Compare)
	return planIDs[:min(len(planIDs), protocol.MaxComparedPlans)]
}

// precedesNewPlans reports whether an unrecorded plan is running, or has delivered something. A plan whose own comparison
// is still to come does not, so that two downloads never wait for each other.
func (l *leader) precedesNewPlans(state PlanState) bool {
	switch d := l.findDownload(state.Plan.Manifest); {
	case d == nil || !d.isActive:
	case d.prerequisite != nil || d.isDormant() || d.isWhollyNeeded() && d.progress == nil && d.planCount == 0:
		return false
	case d.progress != nil && d.planID == state.Plan.ID:
		return d.progress.isCompared || d.progress.isComparing
	}
	return !l.listRequestedSegments(state).Difference(protocol.NewPartSet(0, 1)).IsEmpty()
}

// finishComparison replaces the plan of d by a prerequisite if it would send shared files twice.
func (l *leader) finishComparison(d *download, result Result) {
	if d.progress.isComparing = false; result.Outcome != Succeeded {
		d.progress.comparedPlans = nil
		return
	}
	if l.isPlanOutdated(d) {
		l.replacePlan(d)
		return
	}

	for _, shared := range result.Shared {
		state, isStored := l.plans[shared.Plan]
		if index := slices.IndexFunc(l.transfers, func(transfer protocol.Transfer) bool { return transfer.Plan == shared.Plan }); !isStored {
			if shared.Parts = shared.Parts.Union(shared.BaseParts); index >= 0 && !shared.Parts.IsEmpty() {
				l.waitForParts(d, shared, l.transfers[index].Manifest)
				return
			}
			continue
		}

		// A base is not worth more than the plan that it would shorten.
		isTooLarge := func(parts protocol.SegmentSet) bool {
			missing := parts.Difference(shared.Parts).Difference(state.Copies[l.view[0].Name].Present)
			return estimateBytes(state, missing) > estimateBytes(d.progress.state, d.progress.listMissing())
		}
		if isTooLarge(shared.BaseParts) {
			shared.BaseParts = nil
		}
		if source := l.findDownload(state.Plan.Manifest); source != nil && source.target.Repository != d.target.Repository {
			shared.PossibleBases = nil
		}
		shared.PossibleBases = slices.DeleteFunc(shared.PossibleBases, isTooLarge)
		for _, parts := range shared.PossibleBases {
			if l.isWorthFinishing(state, parts) {
				shared.BaseParts = shared.BaseParts.Union(parts)
			}
		}

		if shared.Parts = shared.Parts.Union(shared.BaseParts); state.countBytes(shared.Parts) > maxSharedBytes {
			l.waitForParts(d, shared, state.Plan.Manifest)
			return
		}
	}
	d.progress.isCompared = true
}

func (l *leader) waitForParts(d *download, shared protocol.SharedParts, manifest object.Digest) {
	l.replacePlan(d)
	shared.Parts = shared.Parts.Union(protocol.NewPartSet(0, 1))
	d.prerequisite = &prerequisite{SharedParts: shared, manifest: manifest}
}

// isWorthFinishing reports whether to wait for the parts of a file of a cancelled version that may be no base at all. If
// it is one, its requested bytes would cross again. If it is not, its remaining bytes are wasted.
func (l *leader) isWorthFinishing(state PlanState, parts protocol.SegmentSet) bool {
	requested := l.listRequestedSegments(state)
	requestedBytes := state.countBytes(parts.Intersection(requested))
	return requestedBytes > maxSharedBytes && estimateBytes(state, parts.Difference(requested)) <= max(requestedBytes, maxSpeculativeBytes)
}

// listRequestedSegments returns the segments of a plan that a robot stores, or that are on their way.
func (l *leader) listRequestedSegments(state PlanState) protocol.SegmentSet {
	segments := state.listStoredSegments()
	if d := l.findDownload(state.Plan.Manifest); d != nil && d.planID == state.Plan.ID && d.progress != nil {
		return segments.Union(d.progress.inFlight)
	}
	return segments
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
	if len(l.listPlanHolders(required)) > 0 {
		return
	}
	if source != nil && (isStored || source.planCount > 0) && (source.prerequisite != nil || source.isStarted() && source.planID != required.Plan) {
		d.prerequisite, d.reusedPlans = nil, append(d.reusedPlans, required.Plan)
		return
	}
	if !isStored || l.view.HasManifest(required.manifest) {
		if source == nil || !l.isLoadingRecordedPlan(source) {
			d.prerequisite = nil
		}
		return
	}

	missing := state.getAllSegments().Difference(state.Copies[l.view[0].Name].Present)
	required.isPartial = required.isPartial || source != nil && !source.isRequested || estimateBytes(state, missing.Difference(required.Parts)) >= WindowSize
	isDraining := source != nil && !source.isRequested && source.progress != nil && !source.progress.inFlight.IsEmpty()
	if !required.isPartial || d.isDormant() || isDraining || !missing.Intersection(required.Parts).IsEmpty() {
		return
	}

	for _, parts := range required.PossibleBases { // They cost nothing if their download continues anyway.
		if source != nil && source.isRequested || l.isWorthFinishing(state, parts) {
			required.Parts = required.Parts.Union(parts)
		}
	}
	if missing.Intersection(required.Parts).IsEmpty() {
		d.prerequisite, d.reusedPlans = nil, append(d.reusedPlans, required.Plan)
		d.reusedParts = append(d.reusedParts, required.SharedParts)
	}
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
	return min(p.state.countBytes(p.listMissing()), p.state.Plan.OutputSize+p.state.PartSizes[0]) <= estimateBytes(current.progress.state, current.progress.listMissing())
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
			d.prerequisite = &prerequisite{protocol.SharedParts{Plan: plan.ID, Parts: parts}, plan.Manifest, true}
			d.repairedPlans = append(d.repairedPlans, plan.ID)
			return true
		}
	}
	return false
}

// listRequiredSegments returns the segments of the plan of source that other downloads wait for.
func (l *leader) listRequiredSegments(source *download) (required protocol.SegmentSet) {
	for _, d := range l.downloads {
		if d.isActive && !d.isDormant() && d.prerequisite != nil && d.prerequisite.Plan == source.planID {
			required = required.Union(d.prerequisite.Parts)
		}
	}
	return required
}
