package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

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
	return p.state.countMaxBytes(p.listMissing()) <= estimateBytes(current.progress.state, current.progress.listMissing())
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
