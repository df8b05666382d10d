package site

import (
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
	case p.isComparing, p.isCompared && (!d.isWhollyNeeded() || p.isComplete || p.hasBundleCredit):
	case p.isCompared && !l.listRequiredSegments(d).IsEmpty() || l.isRecordedPlan(p.state.Plan):
		p.isCompared = true
	case !p.state.needsComparison():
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

func (s PlanState) needsComparison() bool {
	return s.Plan.Mode != protocol.PlanManifestOnly && s.countMaxBytes(s.getAllSegments()) > maxSharedBytes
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
	return d.isActive && d.progress == nil && (d.hasJob || !d.planID.IsZero()) && !findTransfer(l.transfers, d.target.Manifest).Plan.IsZero()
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
		if !state.needsComparison() {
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

// listRequestedSegments returns the segments of a plan that a robot stores, or that are on their way.
func (l *leader) listRequestedSegments(state PlanState) protocol.SegmentSet {
	segments := state.listStoredSegments()
	if d := l.findDownload(state.Plan.Manifest); d != nil && d.planID == state.Plan.ID && d.progress != nil {
		return segments.Union(d.progress.inFlight)
	}
	return segments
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

		// A base is not worth more than the plan that it would shorten. The mean size of that plan's described bundles
		// is no estimate of it, because the smallest are encoded first.
		isTooLarge := func(parts protocol.SegmentSet) bool {
			missing := parts.Difference(shared.Parts).Difference(state.Copies[l.view[0].Name].Present)
			return estimateBytes(state, missing) > d.progress.state.countMaxBytes(d.progress.listMissing())
		}
		// Fetching a base that the site has not begun, and will not download anyway, prevents no repetition.
		source := l.findDownload(state.Plan.Manifest)
		isAbandoned := (source == nil || !source.isActive) && state.countBytes(shared.BaseParts.Intersection(l.listRequestedSegments(state))) <= maxSharedBytes
		if isAbandoned || isTooLarge(shared.BaseParts) {
			shared.BaseParts = nil
		}
		if source != nil && source.target.Repository != d.target.Repository {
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
