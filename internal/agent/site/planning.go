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

// currentPlan is what a download knows about its current plan.
type currentPlan struct {
	// planID is zero without a plan.
	planID object.Digest
	// isOpen and hasInputs report that an OpenPlan and a DecodeInputs have succeeded.
	isOpen, hasInputs bool
	// baseWaitTime, unless zero, is since when the download has waited for the copy of the plan's bases.
	baseWaitTime time.Duration
	// inlineBytes is how much came with the plan.
	inlineBytes int64
	// pushedSegmentCount is Result.PushedSegmentCount.
	pushedSegmentCount int
}

// planning is the state by which a download selects its plans.
type planning struct {
	currentPlan
	// knownManifests, knownPartialBases and knownClaims are those against which the registry has computed or reviewed the plan.
	knownManifests, knownPartialBases []object.Digest
	knownClaims                       claimSet
	// isResumed reports that the plan was found on a robot, so that its request is unknown.
	isResumed bool
	// earlierPlans are those that robots stored for the manifest when the plan was requested.
	earlierPlans []Plan
	// needsNewPlan reports that a plan was outdated. Only a recorded plan is resumed after that.
	needsNewPlan bool
	// reservedBytes is the protocol.PlanRequest.InlineBytes of the running or next request.
	reservedBytes int64
	// discardedPlan is not resumed, although the view may still list it.
	discardedPlan object.Digest
	// hasJob reports a running job, which isReviewing marks as a ReviewPlan. nextJobTime postpones the next.
	hasJob, isReviewing bool
	nextJobTime         time.Duration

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
		if l.canProceed(d) && d.isStarted() && d.isWhollyNeeded() && !l.isWaitingForHolders(d) {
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

// needsJob reports whether d lacks a plan that it may request, or has one that is to be copied, opened or given its inputs.
func (l *leader) needsJob(d *download) bool {
	switch {
	case d.hasJob:
		return false
	case d.planID.IsZero():
		return d.isWhollyNeeded() && !l.hasCurrentEstimate(d)
	case d.isOpen:
		return d.isAdmitted() && d.lacksInputs() && len(l.listPendingInputs(d)) == 0
	default:
		return d.progress == nil || (d.isWhollyNeeded() && !d.isEstimateOnly())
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
	case p.isProvisional() && len(l.listAwaitedRobots(d)) == 0:
		// The site has content again that the plan ignores.
		l.discardPlan(d)
	case !p.isComplete || !d.isOpen || !d.isRequested || d.lacksInputs():
	case p.state.Plan.Mode == protocol.PlanManifestOnly && len(l.view.ListUsablePlans(manifest)) <= 1, l.view.IsPlanExhausted(manifest, d.planID):
		// Robots retry an earlier plan before they apply a PlanManifestOnly, and succeed if it lacked only restored pages.
		d.exhaustedPlans = append(d.exhaustedPlans, d.planID)
		l.finishPlan(d)
	}
}

func (l *leader) startJob(d *download) {
	if d.planID.IsZero() {
		d.awaitedHolders = l.listAwaitedRobots(d)
		if l.isHolderAboutToConfirm(d) {
			return
		}
		if planID := l.selectStoredPlan(d); !d.isStarted() && !planID.IsZero() {
			l.setPlan(d, planID)
		}
		d.knownManifests, d.knownPartialBases, d.knownClaims = l.view.listManifests(), nil, nil
		d.isResumed, d.earlierPlans = !d.planID.IsZero(), l.view.ListPlans(d.target.Manifest)
	}

	var operation any
	switch {
	case d.planID.IsZero():
		operation = l.buildPlanOperation(d)
	case !d.isWhollyNeeded() || d.isEstimateOnly():
		operation = CopyPlan{d.planID}
	case d.isOpen:
		operation = DecodeInputs{d.planID}
	default:
		operation = OpenPlan{d.planID}
	}
	if creation, isCreation := operation.(CreatePlan); isCreation {
		if !l.reserveInlineBytes(d, &creation.Request) {
			return
		}
		operation = l.completeCreation(d, creation.Request)
	}

	d.hasJob = true
	l.startDownloadAction(d, operation)
}

// isHolderAboutToConfirm reports whether a holder of a record that is related to d is reachable, but not yet in the group.
func (l *leader) isHolderAboutToConfirm(d *download) bool {
	hasUnconfirmedHolder := func(record protocol.Transfer) bool {
		return slices.ContainsFunc(l.listAbsentHolders(record), l.view.hasMember)
	}
	return slices.ContainsFunc(l.listRelatedTransfers(d, l.transfers), hasUnconfirmedHolder) && !l.isDue(l.grantTime+confirmationTimeout)
}

// completeCreation adds the current claims to request. A recorded plan that only absent robots store is preferred to a new one.
func (l *leader) completeCreation(d *download, request protocol.PlanRequest) CreatePlan {
	if request.Mode == protocol.PlanManifestOnly {
		return CreatePlan{request}
	}
	if request.AllowsEstimate = l.allowsEstimate(d); request.AllowsEstimate {
		d.estimatedPredecessor = l.findDownload(d.predecessor).planID
	}
	d.estimate = nil
	if d.addClaims(&request, l.listClaims(d)); d.planCount == 0 && !d.needsNewPlan {
		request.Current = findTransfer(l.transfers, d.target.Manifest).Plan
	}
	return CreatePlan{request}
}

// selectStoredPlan returns the plan that the lease records, or else the newest started one of this robot, or else any that a robot
// stores, or zero.
func (l *leader) selectStoredPlan(d *download) (planID object.Digest) {
	recordedPlan, plans := findTransfer(l.transfers, d.target.Manifest).Plan, l.view.ListPlans(d.target.Manifest)
	slices.SortStableFunc(plans, func(left, right Plan) int {
		return cmp.Or(cmp.Compare(left.Mode, right.Mode), cmp.Compare(l.view[0].getPlanSequence(left.ID), l.view[0].getPlanSequence(right.ID)))
	})
	for _, plan := range plans {
		if plan.ID == recordedPlan {
			return plan.ID
		} else if plan.ID != d.discardedPlan && !d.needsNewPlan {
			planID = plan.ID
		}
	}
	return planID
}

// listAwaitedRobots returns the unreachable robots whose images a new plan of d may repeat. What they have of unfinished plans
// is a claim instead. A repair does not wait, because a robot cannot start its image meanwhile.
func (l *leader) listAwaitedRobots(d *download) (names []string) {
	if l.view.isDamaged(d.target.Manifest) {
		return nil
	}
	for _, transfer := range l.listRelatedTransfers(d, l.transfers) {
		if transfer.Plan.IsZero() {
			names = append(names, l.listAbsentHolders(transfer)...)
		}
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
		Bases: bases, Codecs: view.ListCommonCodecs(), UplinkSpeed: d.uplinkSpeed,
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
	isFirstAttempt := d.planCount == 0 && d.searchCount == 0
	// The cost of a successor is judged without a search, which would download its manifest.
	if d.isEstimateOnly() || (isFirstAttempt && isExhaustive) {
		return CreatePlan{request}
	}

	request.Mode, request.Bases = protocol.PlanContentOnly, l.listDeltaBases(d)
	d.knownPartialBases = view.listPartialBases(target.Manifest)
	search := SearchSite{Request: request, IsDamaged: view.isDamaged(target.Manifest), PartialBases: d.knownPartialBases}
	for _, plan := range view[:1].ListPlans(target.Manifest) {
		if !plan.IsComplete && d.planCount > 0 {
			search.DroppedPlans = append(search.DroppedPlans, plan.ID)
		}
	}
	if d.planCount <= freePlanCount { // A later plan may follow one that has failed for a lost page.
		search.ManifestBases = slices.DeleteFunc(bases, func(base object.Digest) bool { return slices.Contains(request.Bases, base) })
	}
	return search
}

func (l *leader) finishJob(d *download, operation any, result Result) {
	switch operation.(type) {
	case SearchSite:
		l.finishSearch(d, result)
	case CreatePlan:
		if d.reservedBytes, d.estimate = 0, result.Estimate; result.Outcome == Succeeded && d.estimate == nil {
			l.setPlan(d, result.Plan)
			d.inlineBytes, d.pushedSegmentCount = result.InlineBytes, result.PushedSegmentCount
			l.chargePolicy(result.InlineBytes)
		}
	case OpenPlan:
		d.isOpen = result.Outcome == Succeeded
	case DecodeInputs:
		l.finishInputs(d, result)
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
		l.startDownloadAction(d, l.completeCreation(d, result.Request))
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
