package site

import (
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxLostInputCount plans of one download may have inputs that the site cannot decode. Later requests name no claims.
const maxLostInputCount = 8

// inputHistory is what a download has learned about the claims of other plans.
type inputHistory struct {
	// lostInputs is protocol.PlanRequest.LostInputs.
	lostInputs map[object.Digest]protocol.IndexSet
	// unavailablePlans get no further segments on this robot, because of its disk or of the registry.
	unavailablePlans []object.Digest
	// exhaustedPlans are complete plans of the download that have not completed the image.
	exhaustedPlans []object.Digest
}

// addClaims completes a request for a plan of d.
func (d *download) addClaims(request *protocol.PlanRequest, claims []protocol.Claim) {
	if d.knownClaims = newClaimSet(claims); len(d.lostInputs) < maxLostInputCount {
		request.Claims, request.LostInputs = claims, maps.Clone(d.lostInputs)
	}
}

// lacksInputs reports whether the plan of d has inputs that no DecodeInputs has yielded.
func (d *download) lacksInputs() bool {
	return d.progress != nil && len(d.progress.state.Plan.Inputs.Sources) > 0 && !d.hasInputs
}

// listInputSegments returns the segments of another plan that d has yet to decode.
func (d *download) listInputSegments(planID object.Digest) protocol.SegmentSet {
	if !d.isActive || !d.isWhollyNeeded() || !d.lacksInputs() || slices.Contains(d.unavailablePlans, planID) {
		return nil
	}
	return d.progress.findSourceSegments(planID)
}

// findSourceSegments returns the segments of another plan that yield inputs of p.
func (p *planProgress) findSourceSegments(planID object.Digest) protocol.SegmentSet {
	return protocol.FindSourceSegments(p.state.Plan.Inputs.Sources, planID)
}

// listPendingInputs returns the sources of the plan of d for whose segments this robot waits. A source that the site has
// deleted is not downloaded again, because robots may still have its files.
func (l *leader) listPendingInputs(d *download) (pending []protocol.InputSource) {
	if !d.lacksInputs() {
		return nil
	}
	for _, source := range d.progress.state.Plan.Inputs.Sources {
		missing := d.listInputSegments(source.Plan).Difference(l.plans[source.Plan].Copies[l.view[0].Name].Present)
		if !missing.IsEmpty() && !l.view.HasManifest(source.Manifest) && l.isKnownPlan(source.Plan) {
			pending = append(pending, source)
		}
	}
	return pending
}

// isKnownPlan reports whether a robot stores a plan, or the lease records it.
func (l *leader) isKnownPlan(planID object.Digest) bool {
	_, isStored := l.plans[planID]
	_, isRecorded := findRecord(l.transfers, planID)
	return isStored || isRecorded || slices.ContainsFunc(l.view, func(member Member) bool { return member.hasPlan(planID) })
}

// isSource reports whether another download has yet to decode inputs from the plan of owner.
func (l *leader) isSource(owner *download) bool {
	return slices.ContainsFunc(l.downloads, func(d *download) bool { return !d.listInputSegments(owner.planID).IsEmpty() })
}

// isSourceOfRepair is isSource for the downloads of damaged images.
func (l *leader) isSourceOfRepair(owner *download) bool {
	return slices.ContainsFunc(l.downloads, func(d *download) bool {
		return l.view.isDamaged(d.target.Manifest) && !d.listInputSegments(owner.planID).IsEmpty()
	})
}

// listRequiredSegments returns the segments of the plan of owner that the admitted downloads wait for, except paused ones.
func (l *leader) listRequiredSegments(owner *download) (required protocol.SegmentSet) {
	for _, d := range l.downloads {
		segments := d.listInputSegments(owner.planID)
		if !segments.IsEmpty() && d.isAdmitted() && d.progress.meteredState == withinMeteredLimit && l.isDue(d.progress.getPauseEndTime()) {
			required = required.Union(segments)
		}
	}
	return required
}

// activateSources gives each pending input of the admitted plans an active owner. It may also be the owner's only use.
func (l *leader) activateSources() {
	for _, d := range l.downloads {
		if !d.isAdmitted() {
			continue
		}
		for _, source := range l.listPendingInputs(d) {
			owner := l.findOwner(source.Plan)
			if state := l.plans[source.Plan]; state.HasWriteFailure && (owner == nil || !owner.isRunning()) {
				// An update that fits must not wait for a cancelled one that does not.
				d.unavailablePlans = append(d.unavailablePlans, source.Plan)
				continue
			}
			if owner == nil {
				owner = l.addSource(d, source.Plan)
			}
			if !owner.isActive {
				owner.isActive = true
				l.updateProgress(owner)
			}
		}
	}
}

// addSource returns a new download for a plan that dependent needs.
func (l *leader) addSource(dependent *download, planID object.Digest) *download {
	key := planID
	if record, found := findRecord(l.transfers, planID); found && l.findDownload(record.Manifest) == nil {
		key = record.Manifest
	} else if found {
		l.renameRecord(record.Manifest, planID)
	}

	source := l.findDownload(key)
	if source == nil {
		source = &download{target: Target{Repository: dependent.target.Repository, Platform: dependent.target.Platform, Manifest: key}}
		l.downloads = append(l.downloads, source)
	}
	source.planning = planning{currentPlan: currentPlan{planID: planID}, isResumed: true}
	return source
}

// markPlanUnavailable ends every wait for the segments of a plan. The next DecodeInputs reports what they would have yielded.
func (l *leader) markPlanUnavailable(planID object.Digest) {
	for _, d := range l.downloads {
		if !d.listInputSegments(planID).IsEmpty() {
			d.unavailablePlans = append(d.unavailablePlans, planID)
		}
	}
}

// finishInputs applies the result of a DecodeInputs. The next plan sends the inputs that are lost.
func (l *leader) finishInputs(d *download, result Result) {
	if result.Outcome != Succeeded {
		return
	}
	if d.hasInputs = len(result.LostInputs) == 0; d.hasInputs {
		return
	}

	if d.lostInputs == nil {
		d.lostInputs = map[object.Digest]protocol.IndexSet{}
	}
	if _, isRepeated := d.lostInputs[d.planID]; isRepeated || len(d.lostInputs) >= maxLostInputCount {
		l.finishPlan(d) // It has a backoff.
		return
	}
	d.lostInputs[d.planID] = result.LostInputs
	for _, source := range d.progress.state.Plan.Inputs.Sources {
		d.previousBases = append(d.previousBases, source.Manifest)
	}
	l.replacePlan(d)
}

// findInputStall returns the reason why the pending inputs of d do not arrive.
func (l *leader) findInputStall(d *download) (stall Stall) {
	for _, source := range l.listPendingInputs(d) {
		owner := l.findOwner(source.Plan)
		switch {
		case owner == nil:
		case !l.isDue(owner.retryTime):
			return owner.stall
		case owner.progress != nil && !source.Segments.Intersection(owner.progress.withheld).IsEmpty():
			stall.Reason = l.describeWait(owner.progress)
		}
	}
	return stall
}

// isWaitingForHolders reports whether the site lacks only withheld segments of the plan of d and of its inputs.
func (l *leader) isWaitingForHolders(d *download) bool {
	p := d.progress
	if p == nil || !p.listMissing().Difference(p.withheld).IsEmpty() {
		return false
	}

	hasWithheld := !p.withheld.IsEmpty()
	for _, source := range l.listPendingInputs(d) {
		owner := l.findOwner(source.Plan)
		if owner == nil || owner.progress == nil {
			return false
		}
		missing := source.Segments.Intersection(owner.progress.listMissing())
		if !missing.Difference(owner.progress.withheld).IsEmpty() {
			return false
		}
		hasWithheld = hasWithheld || !missing.IsEmpty()
	}
	return hasWithheld
}
