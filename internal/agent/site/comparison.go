package site

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxSharedBytes is how much two plans may have in common. Avoiding less would delay a small update by round trips.
const maxSharedBytes = 64 << 10

// comparePlan updates isCompared until the first credit for a bundle. Before that, other plans and images may appear.
func (l *leader) comparePlan(d *download) {
	p := d.progress
	switch {
	case p.isComparing, p.isCompared && (!d.isWhollyNeeded() || p.isComplete || p.hasBundleCredit || !p.finalParts.IsEmpty()):
	case p.isCompared && !l.listRequiredSegments(d).IsEmpty() || l.isRecordedPlan(p.state.Plan):
		p.isCompared = true
	case !p.state.needsComparison() || p.listMissing().IsEmpty():
		p.isCompared = true
	case l.isPlanOutdated(d):
		l.replacePlan(d)
	case l.isAwaitingSwitch(d), slices.ContainsFunc(l.downloads, l.isLoadingRecordedPlan):
	default:
		request := protocol.ComparisonRequest{Epoch: l.lease.Epoch, Plan: d.planID, Others: l.listOtherPlans(d)}
		if p.isCompared = len(request.Others) == 0; p.isCompared {
			return
		}
		if l.isPlanStarted(d) {
			request.Started, request.PartialPlans = l.listRequestedSegments(p.state), l.indexPartialPlans(p, request.Others)
		}
		request.EstimatedPlans = l.listEstimatedPlans(d)
		p.isComparing, p.comparedPlans = true, append(p.comparedPlans, request.Others...)
		l.startDownloadAction(d, ComparePlans{request})
	}
}

// isRunning reports whether d is going to download all of its plan.
func (d *download) isRunning() bool {
	return d.isActive && d.isWhollyNeeded() && !d.isDormant() && !d.isDeferred && (d.progress == nil || d.progress.finalParts.IsEmpty() && !d.progress.isProvisional())
}

// isRunningPlan reports whether a running download has the given plan, or is about to resume it.
func (l *leader) isRunningPlan(manifest, planID object.Digest) bool {
	d := l.findDownload(manifest)
	return d != nil && d.isRunning() && (d.planID == planID || !d.isStarted() && d.prerequisite == nil && l.isRecordedPlan(protocol.Plan{ID: planID, Manifest: manifest}))
}

// updateRunningPlans voids the comparisons of each plan that has started or stopped running. Another plan omits all shared
// files of a running plan, but only the received ones of a stopped plan.
func (l *leader) updateRunningPlans() {
	for _, d := range l.downloads {
		p := d.progress
		if d.isDeferred = false; p == nil || p.wasRunning == d.isRunning() {
			continue
		}
		if !p.wasRunning && l.isPlanStarted(d) && !l.isRecordedPlan(p.state.Plan) && slices.ContainsFunc(l.downloads, l.isResuming) {
			d.isDeferred = true
			continue
		}
		l.forgetComparisons(d.planID)
		if p.wasRunning = d.isRunning(); !p.wasRunning {
			continue
		}

		p.isTakenOver = l.isRecordedPlan(p.state.Plan)
		p.isCompared, p.hasBundleCredit, p.comparedPlans = p.isTakenOver, false, nil
		if l.receivedBytes >= d.nextReuseOffset { // Without new bytes, two downloads could reuse each other's plans without end.
			d.nextReuseOffset = l.receivedBytes + 1
			l.forgetReuse(d.planID)
		}
	}
}

// isResuming reports whether d runs a started plan again, and its comparison has neither finished nor failed.
func (l *leader) isResuming(d *download) bool {
	p := d.progress
	return p != nil && p.wasRunning && !p.isCompared && d.isRunning() && d.failureCount == 0 && l.isPlanStarted(d)
}

// forgetReuse lets the downloads that have reused a plan do so again, because it is going to deliver more files.
func (l *leader) forgetReuse(planID object.Digest) {
	for _, d := range l.downloads {
		d.reusedPlans = slices.DeleteFunc(d.reusedPlans, func(other object.Digest) bool { return other == planID })
	}
}

// forgetComparisons makes the other plans count as not compared with planID, which a later plan may have again.
func (l *leader) forgetComparisons(planID object.Digest) {
	for _, d := range l.downloads {
		if p := d.progress; p != nil {
			p.comparedPlans = slices.DeleteFunc(p.comparedPlans, func(other object.Digest) bool { return other == planID })
		}
	}
}

func (s PlanState) needsComparison() bool {
	return s.Plan.Mode != protocol.PlanManifestOnly && s.countMaxBytes(s.getAllSegments()) > maxSharedBytes
}

// isPlanStarted reports whether replacing the plan of d could lose received bytes. The segments of a plan that this
// leader has requested are no evidence, because plans share the storage of identical bundles.
func (l *leader) isPlanStarted(d *download) bool {
	p := d.progress
	if p == nil {
		return false
	}
	hasUnknownCopy := func(member Member) bool {
		_, isUsable := l.findCopy(p, member.Name)
		return !isUsable && slices.ContainsFunc(member.Plans, func(plan Plan) bool { return plan.ID == d.planID })
	}
	isRecorded := findTransfer(l.transfers, d.target.Manifest).Plan == d.planID
	return p.state.countBundleBytes(p.credited) > 0 || d.isResumed && (isRecorded || slices.ContainsFunc(l.view, hasUnknownCopy) ||
		p.state.countBundleBytes(l.listRequestedSegments(p.state)) > maxSharedBytes && l.hasOwnSegments(p.state))
}

func (s PlanState) countBundleBytes(segments protocol.SegmentSet) int64 {
	return s.countBytes(segments.Difference(protocol.NewPartSet(0, 1)))
}

// isPlanOutdated reports whether the plan of d is not started, and the site may hold an image that its request did not
// name. The request of a resumed plan is unknown.
func (l *leader) isPlanOutdated(d *download) bool {
	return (d.isResumed || l.view.hasManifestBesides(d.knownManifests)) && !l.isPlanStarted(d) &&
		!slices.ContainsFunc(l.view, func(member Member) bool { return member.HasCompletePlan(d.planID) })
}

// replacePlan makes d request a plan for the current content of the site.
func (l *leader) replacePlan(d *download) {
	d.needsNewPlan = true
	l.discardPlan(d)
}

// isRecordedPlan reports whether a leader has started plan and not suspended it. Only absent robots may have its bytes.
func (l *leader) isRecordedPlan(plan protocol.Plan) bool {
	record := findTransfer(l.transfers, plan.Manifest)
	return record.Plan == plan.ID && !record.IsSuspended
}

// isLoadingRecordedPlan reports whether d may be about to get a plan that an earlier leader has started.
func (l *leader) isLoadingRecordedPlan(d *download) bool {
	return d.isActive && d.progress == nil && (d.hasJob || !d.planID.IsZero()) && !findTransfer(l.transfers, d.target.Manifest).Plan.IsZero()
}

// listOtherPlans returns the recorded and stored plans that precede that of d, including those of cancelled updates
// unless d is dormant. Each pair of plans is compared once.
func (l *leader) listOtherPlans(d *download) []object.Digest {
	return l.listPrecedingPlans(d, func(manifest, planID object.Digest) bool {
		other := l.findDownload(manifest)
		isKnown := slices.Contains(d.reusedPlans, planID) || slices.Contains(d.progress.comparedPlans, planID) ||
			other != nil && other.planID == planID && other.progress != nil &&
				(slices.Contains(other.progress.comparedPlans, d.planID) || l.isPlanStarted(d) && l.isReplaceable(other))
		return !isKnown && (!d.isDormant() || l.isRunningPlan(manifest, planID))
	})
}

// listPrecedingPlans returns the selected plans of other unfinished manifests than that of d, for one comparison.
func (l *leader) listPrecedingPlans(d *download, isSelected func(manifest, planID object.Digest) bool) (planIDs []object.Digest) {
	manifests := map[object.Digest]object.Digest{}
	for _, transfer := range l.transfers {
		manifests[transfer.Plan] = transfer.Manifest
	}
	delete(manifests, object.Digest{})
	maps.Copy(manifests, l.indexPeerPlans(d))
	for planID, state := range l.plans {
		if !state.needsComparison() {
			delete(manifests, planID)
		} else if l.precedesNewPlans(state) {
			manifests[planID] = state.Plan.Manifest
		}
	}

	for planID, manifest := range manifests {
		if manifest != d.target.Manifest && !l.view.HasManifest(manifest) && isSelected(manifest, planID) {
			planIDs = append(planIDs, planID)
		}
	}
	slices.SortFunc(planIDs, object.Digest.Compare) // A later comparison has those beyond the limit.
	return planIDs[:min(len(planIDs), protocol.MaxComparedPlans)]
}

// indexPeerPlans returns, by plan ID, the manifests of the cancelled plans that only peers store and that have no record. A
// record expires while its holders are switched off. It omits them if d has started its plan, or has tried to copy them.
func (l *leader) indexPeerPlans(d *download) map[object.Digest]object.Digest {
	if l.isPlanStarted(d) {
		return nil
	}
	manifests := map[object.Digest]object.Digest{}
	for _, peer := range l.view[1:] {
		for _, plan := range peer.Plans {
			if _, isStored := l.plans[plan.ID]; isStored || plan.Mode == protocol.PlanManifestOnly || !findTransfer(l.transfers, plan.Manifest).Plan.IsZero() {
				continue
			}
			if other := l.findDownload(plan.Manifest); (other == nil || !other.isWhollyNeeded()) && !slices.Contains(d.copiedPlans, plan.ID) {
				manifests[plan.ID] = plan.Manifest
			}
		}
	}
	return manifests
}

// precedesNewPlans reports whether an unrecorded plan is running, or has delivered something. A new plan whose own
// comparison is still to come does not, so that two downloads never wait for each other.
func (l *leader) precedesNewPlans(state PlanState) bool {
	if d := l.findDownload(state.Plan.Manifest); d != nil && d.isWhollyNeeded() && d.planID == state.Plan.ID {
		return l.isPlanStarted(d) || d.progress != nil && d.isRunning() && (d.progress.isCompared || d.progress.isComparing)
	}
	return l.hasOwnSegments(state)
}

// hasOwnSegments is false if all requested bundles of state belong to a plan that has more. Plans share the storage of
// identical bundles, so one that never ran may seem to have started a file.
func (l *leader) hasOwnSegments(state PlanState) bool {
	requested := l.listRequestedSegments(state)
	byteCount := state.countBundleBytes(requested)
	for _, other := range l.plans {
		if other.countBundleBytes(l.listRequestedSegments(other)) > byteCount && other.hasBundlesOf(state, requested) {
			return false
		}
	}
	return byteCount > 0
}

// hasBundlesOf reports whether s has each bundle of other that segments touch.
func (s PlanState) hasBundlesOf(other PlanState, segments protocol.SegmentSet) bool {
	for run := range segments.Ranges(other.PartSizes) {
		if run.Part > 0 && (other.PartIDs[run.Part] == 0 || !slices.Contains(s.PartIDs, other.PartIDs[run.Part])) {
			return false
		}
	}
	return true
}

// isReplaceable reports whether d runs a plan that comparePlan would still replace, which loses no byte.
func (l *leader) isReplaceable(d *download) bool {
	return d.isRunning() && !d.progress.hasBundleCredit && !l.isPlanStarted(d) && l.listRequiredSegments(d).IsEmpty()
}

// finishComparison ends the plan of d if it would send files that another plan delivers, or has delivered.
func (l *leader) finishComparison(d *download, request protocol.ComparisonRequest, result Result) {
	p := d.progress
	if p.isComparing = false; result.Outcome != Succeeded {
		p.comparedPlans = nil
		return
	}
	if !p.finalParts.IsEmpty() && slices.Equal(request.Started, p.state.getAllSegments()) {
		p.excludeSharedFiles(request, result.Shared)
		return
	}
	if d.isWhollyNeeded() && l.isPlanOutdated(d) {
		l.replacePlan(d)
		return
	}

	switch required := l.selectPrerequisite(d, request.Others, result.Shared); {
	case !d.isWhollyNeeded() || d.isDormant() && l.isPlanStarted(d):
		p.isCompared = true
	case required == nil: // comparePlan finds any plan that has appeared or changed meanwhile.
	case l.isPlanStarted(d):
		l.limitPlan(d, selectStartedFiles(p.state, required.StartedFiles, l.listRequestedSegments(p.state), required.overlap.maxBytes))
	default:
		l.replacePlan(d)
		required.knownManifests, required.isQueued = l.view.listManifests(), l.isFinishingFiles(required) && l.isFinishingOtherPlan(required)
		d.prerequisite, required.receivedBytes = required, l.receivedBytes
	}
}

// selectPrerequisite returns the best of the compared plans that d should reuse, or nil. Running plans have no file in
// common. Of several stopped plans with one file, that which has the most of it is finished.
func (l *leader) selectPrerequisite(d *download, planIDs []object.Digest, shared []protocol.SharedParts) *prerequisite {
	peerPlans := l.indexPeerPlans(d)
	for _, parts := range shared {
		if manifest, found := peerPlans[parts.Plan]; found && !parts.Parts.Union(parts.BaseParts).IsEmpty() {
			return &prerequisite{SharedParts: protocol.SharedParts{Plan: parts.Plan}, manifest: manifest, isOnlyCopied: true}
		}
	}

	var candidates []*prerequisite
	for _, planID := range planIDs {
		// The mean size of the described bundles is no estimate of a new plan, because the smallest are encoded first.
		found := overlap{protocol.SharedParts{Plan: planID}, d.progress.state.countMaxBytes(d.progress.listMissing())}
		if index := slices.IndexFunc(shared, func(parts protocol.SharedParts) bool { return parts.Plan == planID }); index >= 0 {
			found.SharedParts = shared[index]
		}
		if required := l.newPrerequisite(d, found); required != nil {
			candidates = append(candidates, required)
		}
	}
	if len(candidates) == 0 {
		return nil
	}

	best := slices.MinFunc(candidates, func(left, right *prerequisite) int {
		return cmp.Or(
			compareTrueFirst(l.isRunningPlan(left.manifest, left.Plan), l.isRunningPlan(right.manifest, right.Plan)),
			cmp.Compare(l.countLeastProgress(right), l.countLeastProgress(left)))
	})
	if p := d.progress; !slices.Contains(p.comparedPlans, best.Plan) { // That plan has changed during the comparison.
		p.comparedPlans = slices.DeleteFunc(p.comparedPlans, func(planID object.Digest) bool { return slices.Contains(planIDs, planID) })
		return nil
	}
	return best
}

// newPrerequisite returns nil if the other plan of found saves d too little.
func (l *leader) newPrerequisite(d *download, found overlap) *prerequisite {
	var record protocol.Transfer
	if index := slices.IndexFunc(l.transfers, func(transfer protocol.Transfer) bool { return transfer.Plan == found.Plan }); index >= 0 {
		record = l.transfers[index]
	}

	required := &prerequisite{SharedParts: found.SharedParts, overlap: &found, manifest: record.Manifest}
	if state, isStored := l.plans[found.Plan]; isStored {
		required.SharedParts, required.manifest = l.selectReusedParts(d, found, state), state.Plan.Manifest
		// A small delta may yield the base of a large file.
		hasBase := found.maxBytes > WindowSize && !required.BaseParts.Intersection(found.BaseParts).IsEmpty()
		if state.countBytes(required.Parts) <= maxSharedBytes && !hasBase {
			return nil
		}
	} else if required.Parts = found.Parts.Union(found.BaseParts); record.Plan.IsZero() ||
		required.Parts.IsEmpty() && (!record.IsSuspended || !l.reachesHolder(record) || !l.mayHaveBases(record, d, found)) {
		return nil
	}
	required.Parts = required.Parts.Union(protocol.NewPartSet(0, 1))
	return required
}
