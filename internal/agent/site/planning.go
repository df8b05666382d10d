package site

import (
	"cmp"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxSearchInterval bounds how long the loss of a file's last holder goes unnoticed.
	maxSearchInterval = 30 * time.Second
	// maxPlanInterval limits the traffic of plans that do not complete the image.
	maxPlanInterval = 5 * time.Minute
	// freePlanCount plans follow each other at once: a manifest, and then the content.
	freePlanCount = 1
)

// planning is the state by which a download selects its plans.
type planning struct {
	// planID is the current plan, or zero. isOpen reports that an OpenPlan for it has succeeded.
	planID object.Digest
	isOpen bool
	// knownManifests are those that the site held when the plan was requested or, if isResumed, found on a robot.
	knownManifests []object.Digest
	isResumed      bool
	// earlierPlans are those that robots stored for the manifest at that time.
	earlierPlans []Plan
	// decodableParts, unless empty, are the parts of the plan that need none of the bases which the site has lost.
	decodableParts protocol.SegmentSet
	// needsNewPlan reports that a plan was outdated. Only a recorded plan is resumed after that.
	needsNewPlan bool
	// reusedParts yield files that the next search must find.
	reusedParts []protocol.SharedParts
	// reservedBytes is the protocol.PlanRequest.InlineBytes of the running or next request. inlineBytes is how much
	// came with the current plan.
	reservedBytes, inlineBytes int64
	// discardedPlan is not resumed, although the view may still list it.
	discardedPlan object.Digest
	// hasJob reports a running SearchSite, CreatePlan, OpenPlan or ReviewPlan, and nextJobTime postpones the next.
	hasJob      bool
	nextJobTime time.Duration

	// planCount counts the earlier plans, and previousBases has their bases.
	planCount     int
	previousBases []object.Digest
	// searchCount counts the searches since the last plan. searchDeadline, unless zero, ends the wait for a holder
	// that does not answer them.
	searchCount    int
	searchDeadline time.Duration
	// isFoundAtSite reports that the latest search has ended with NothingMissing.
	isFoundAtSite bool
	// awaitedHolders names the robots that were absent when the request for the next plan was made.
	awaitedHolders []string
}

// stepPlanning starts the next step towards a usable plan of each download.
func (l *leader) stepPlanning() {
	runningCount := 0
	for _, d := range l.downloads {
		l.checkPlan(d)
		if l.canProceed(d) && d.isStarted() && !l.isBlocked(d) {
			runningCount++
		}
	}

	for _, d := range l.downloads {
		if !d.hasJob {
			d.reservedBytes = 0
		}
		if !l.canProceed(d) || !l.needsJob(d) || !l.isDue(d.nextJobTime) {
			continue
		}
		if !d.isStarted() {
			if runningCount++; runningCount > maxConcurrentDownloads {
				continue
			}
		}
		l.startJob(d)
	}
}

// needsJob reports whether d lacks a plan that it may request, or has one that is to be opened.
func (l *leader) needsJob(d *download) bool {
	switch {
	case d.hasJob || d.isOpen || d.prerequisite != nil:
		return false
	case d.planID.IsZero():
		return d.isWhollyNeeded()
	default:
		return d.isWhollyNeeded() && !d.isDormant() || d.progress == nil || !l.listRequiredSegments(d).IsEmpty()
	}
}

func (d *download) isStarted() bool {
	return d.hasJob || !d.planID.IsZero() || d.planCount > 0 || d.searchCount > 0
}

// checkPlan ends the current plan of d if it has nothing more to contribute.
func (l *leader) checkPlan(d *download) {
	p := d.progress
	if !d.isActive || p == nil {
		return
	}

	manifest := d.target.Manifest
	switch {
	case p.isProvisional() && (len(l.listAwaitedRobots(d)) == 0 || l.canResumeRecordedPlan(d)):
		// The site has content again that the plan ignores, perhaps an earlier plan.
		l.discardPlan(d)
	case d.isWhollyNeeded() && l.hasFinalParts(d):
		if !p.finalParts.IsEmpty() {
			d.planCount = 0 // The plan has not failed, so the next needs no backoff.
		}
		l.finishPlan(d)
	case !p.isComplete || !d.isOpen || !d.isRequested:
	case p.state.Plan.Mode == protocol.PlanManifestOnly && len(l.view.ListUsablePlans(manifest)) <= 1, l.view.IsPlanExhausted(manifest, d.planID):
		// Robots retry an earlier plan before they apply a PlanManifestOnly, and succeed if it lacked only restored pages.
		l.finishPlan(d)
	}
}

// canResumeRecordedPlan reports whether startJob would select the recorded plan, whose unsent segments need no holder.
func (l *leader) canResumeRecordedPlan(d *download) bool {
	recordedPlan := findTransfer(l.transfers, d.target.Manifest).Plan
	// Once the other download has finished, a review of a dropped plan names its unshared files.
	mayContinue := d.planCount == 0 || slices.Contains(d.droppedPlans, recordedPlan) && l.view.hasManifestBesides(d.knownManifests)
	return !recordedPlan.IsZero() && recordedPlan != d.planID && mayContinue && len(d.reusedPlans) == 0 && l.selectStoredPlan(d) == recordedPlan
}

// finishPlan makes d request a plan for what is still missing.
func (l *leader) finishPlan(d *download) {
	l.abandonActions(d)
	if d.progress != nil {
		var bases orderedSet
		bases.addDigests(slices.Concat(d.previousBases, d.progress.state.Plan.Bases)...)
		d.previousBases = bases.digests
		if !d.progress.isComplete && !slices.Contains(d.droppedPlans, d.planID) {
			d.droppedPlans = append(d.droppedPlans, d.planID)
		}
	}

	if d.planCount++; d.planCount > freePlanCount {
		d.nextJobTime = l.now + l.computeBackoff(d.planCount-freePlanCount, maxPlanInterval)
	}
	d.planID, d.progress, d.isOpen, d.searchCount, d.inlineBytes, d.decodableParts = object.Digest{}, nil, false, 0, 0, nil
}

// isPlanUnused reports whether d has created its plan and requested no bundle. Any stored bundle then belongs to another
// plan too.
func (l *leader) isPlanUnused(d *download) bool {
	p := d.progress
	isEarlier := d.isResumed || slices.ContainsFunc(d.earlierPlans, func(plan Plan) bool { return plan.ID == d.planID })
	return !isEarlier && !p.isComplete && len(p.state.Copies) == 1 && p.state.countBundleBytes(p.credited) == 0 &&
		findTransfer(l.transfers, d.target.Manifest).Plan != d.planID
}

// discardPlan deletes a plan for which the site has received no bundle bytes, and restarts the planning of d.
func (l *leader) discardPlan(d *download) {
	l.abandonActions(d)
	l.forgetComparisons(d.planID)
	restarted := planning{previousBases: d.previousBases, reusedParts: d.reusedParts, needsNewPlan: d.needsNewPlan}
	if p := d.progress; p.state.countBundleBytes(p.held.Union(p.credited)) == 0 || l.isPlanUnused(d) {
		l.startAction(d.target.Manifest, DiscardPlan{d.planID})
		restarted.discardedPlan = d.planID
	}
	d.planning, d.progress = restarted, nil
}

func (l *leader) startJob(d *download) {
	if d.planID.IsZero() {
		d.awaitedHolders = l.listAwaitedRobots(d)
		if slices.ContainsFunc(d.awaitedHolders, l.view.hasMember) && !l.isDue(l.grantTime+confirmationTimeout) {
			return // That holder is about to confirm the lease.
		}
		if !d.isStarted() && len(d.reusedPlans) == 0 {
			d.planID = l.selectStoredPlan(d)
		}
		d.knownManifests, d.isResumed, d.earlierPlans = l.view.listManifests(), !d.planID.IsZero(), l.view.ListPlans(d.target.Manifest)
	}

	var operation any = OpenPlan{d.planID}
	if d.planID.IsZero() {
		operation = l.buildPlanOperation(d)
	}
	if creation, isCreation := operation.(CreatePlan); isCreation {
		if !l.reserveInlineBytes(d, &creation.Request) {
			return
		}
		operation = creation
	}

	d.hasJob = true
	l.startDownloadAction(d, operation)
}

// selectStoredPlan returns the plan that the lease records, or else the last one that a robot stores, or zero.
func (l *leader) selectStoredPlan(d *download) (planID object.Digest) {
	recordedPlan := findTransfer(l.transfers, d.target.Manifest).Plan
	for _, plan := range l.view.ListPlans(d.target.Manifest) {
		if plan.ID == recordedPlan {
			return plan.ID
		} else if plan.ID != d.discardedPlan && !d.needsNewPlan {
			planID = plan.ID
		}
	}
	return planID
}

// listAwaitedRobots returns the unreachable robots whose bytes a new plan of d may repeat. A repair does not wait,
// because a robot cannot start its image meanwhile.
func (l *leader) listAwaitedRobots(d *download) (names []string) {
	if l.view.isDamaged(d.target.Manifest) {
		return nil
	}
	for _, transfer := range l.listRelatedTransfers(d, l.transfers) {
		names = append(names, l.listAbsentHolders(transfer)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// buildPlanRequest returns the request that describes the site's content by its manifests.
func (l *leader) buildPlanRequest(d *download) protocol.PlanRequest {
	view, target := l.view, d.target
	bases, _ := view.ListBases(target.Repository)
	request := protocol.PlanRequest{
		Epoch: l.lease.Epoch, Repository: target.Repository, Version: target.Version, Manifest: target.Manifest,
		Bases: bases, Codecs: view.ListCommonCodecs(),
	}
	if slices.ContainsFunc(view.ListRequests(target.Manifest), func(request Request) bool { return request.HasDecoderFailure }) {
		// A defect in a codec costs bytes, not availability.
		request.Codecs = slices.DeleteFunc(request.Codecs, func(codec uint8) bool { return bundle.Codec(codec) > bundle.CodecZstd })
	}
	return request
}

// listDeltaBases prefers the images that the registry has selected for earlier plans of d. Only
// it knows which images resemble the target.
func (l *leader) listDeltaBases(d *download) []object.Digest {
	var bases orderedSet
	plans := l.view[:1].ListPlans(d.target.Manifest)
	slices.SortStableFunc(plans, func(left, right Plan) int {
		return compareTrueFirst(left.Mode == protocol.PlanManifestOnly, right.Mode == protocol.PlanManifestOnly)
	})
	for _, plan := range plans {
		bases.addDigests(l.plans[plan.ID].Plan.Bases...)
	}
	bases.addDigests(d.previousBases...)
	return l.view.ListDeltaBases(d.target, slices.DeleteFunc(bases.digests, func(base object.Digest) bool { return !l.view.HasManifest(base) }))
}

// buildPlanOperation describes the site's content by its manifests where that is exact. Otherwise the site must be
// searched for each file.
func (l *leader) buildPlanOperation(d *download) any {
	view, target, request := l.view, d.target, l.buildPlanRequest(d)
	bases, isExhaustive := view.ListBases(target.Repository)

	// An earlier plan may have delivered files, and an identical request may yield that plan again.
	isReplacement := len(d.droppedPlans) > 0
	// The cost of a successor is judged by the site's images alone, because a search would download its manifest.
	if d.isDormant() || d.planCount == 0 && d.searchCount == 0 && isExhaustive && !isReplacement && len(d.reusedParts) == 0 {
		return CreatePlan{request}
	}

	request.Mode, request.Bases = protocol.PlanContentOnly, l.listDeltaBases(d)
	var reused, cancelled orderedSet
	for _, plan := range view[0].Plans {
		isDropped := plan.Manifest == target.Manifest && !plan.IsComplete
		if isDropped || l.isReusedAsBase(d, plan) || slices.ContainsFunc(d.reusedParts, func(shared protocol.SharedParts) bool { return shared.Plan == plan.ID }) {
			reused.addDigests(plan.ID)
		}
		if l.isReusedAsBase(d, plan) && !view.HasManifest(plan.Manifest) && !slices.Contains(request.Bases, plan.Manifest) {
			cancelled.addDigests(plan.Manifest)
		}
	}
	search := SearchSite{
		Request: request, IsDamaged: view.isDamaged(target.Manifest), ReusedPlans: reused.digests, Comparisons: d.reusedParts, CancelledBases: cancelled.digests,
	}
	if d.planCount <= freePlanCount { // A later plan may follow one that has failed for a lost page.
		search.ManifestBases = slices.DeleteFunc(bases, func(base object.Digest) bool { return slices.Contains(request.Bases, base) })
	}
	return search
}

// isReusedAsBase reports whether the files that plan has delivered are delta bases for d. Naming an unfinished image
// costs the diff of its manifest, so that of another repository needs a file that is known to be similar.
func (l *leader) isReusedAsBase(d *download, plan Plan) bool {
	source := l.findDownload(plan.Manifest)
	isRelated := source == nil || source.target.Repository == d.target.Repository
	return source != d && (slices.Contains(d.previousBases, plan.Manifest) || slices.ContainsFunc(d.reusedParts, func(shared protocol.SharedParts) bool {
		return shared.Plan == plan.ID && (isRelated || !shared.BaseParts.IsEmpty())
	}))
}

func (l *leader) finishJob(d *download, operation any, result Result) {
	switch operation.(type) {
	case SearchSite:
		l.finishSearch(d, result)
	case CreatePlan:
		if d.reservedBytes = 0; result.Outcome == Succeeded {
			d.planID, d.inlineBytes = result.Plan, result.InlineBytes
			l.chargePolicy(result.InlineBytes)
		}
	case OpenPlan:
		d.isOpen = result.Outcome == Succeeded
	}
}

// finishSearch requests the plan, or repeats the search while nothing is missing or a holder has not answered.
func (l *leader) finishSearch(d *download, result Result) {
	if d.isFoundAtSite = result.Outcome == NothingMissing; result.Outcome > NothingMissing {
		return
	}
	if result.Outcome == Succeeded && l.isSearchComplete(d, result.SearchedPeers) {
		d.hasJob, d.awaitedHolders = true, slices.Concat(d.awaitedHolders, l.listAwaitedRobots(d))
		if !l.reserveInlineBytes(d, &result.Request) {
			d.reservedBytes, result.Request.InlineBytes = 0, 0
		}
		l.startDownloadAction(d, CreatePlan{result.Request})
		return
	}

	d.searchCount++
	d.nextJobTime = l.now + l.computeBackoff(d.searchCount, maxSearchInterval)
}

// isSearchComplete reports whether the search covered a holder of each related record that has one in the group, or
// the holder timeout has ended. A failed peer stays in the group until its heartbeat times out.
func (l *leader) isSearchComplete(d *download, searchedPeers []string) bool {
	isSearched := func(name string) bool { return name == l.view[0].Name || slices.Contains(searchedPeers, name) }
	isComplete := !slices.ContainsFunc(l.listRelatedTransfers(d, l.transfers), func(transfer protocol.Transfer) bool {
		holders := slices.Concat(transfer.Holders, l.view.ListHolders(transfer.Manifest))
		return slices.ContainsFunc(holders, l.view.hasMember) && !slices.ContainsFunc(holders, isSearched)
	})
	if isComplete || l.view.isDamaged(d.target.Manifest) {
		d.searchDeadline = 0
		return true
	}

	d.searchDeadline = cmp.Or(d.searchDeadline, l.now+l.config.HolderTimeout)
	return l.now >= d.searchDeadline
}

// isDamaged reports whether a member has held manifest and lost some of it.
func (v View) isDamaged(manifest object.Digest) bool {
	return slices.ContainsFunc(v, func(member Member) bool { return slices.Contains(member.DamagedManifests, manifest) })
}
