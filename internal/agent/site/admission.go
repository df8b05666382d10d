package site

import (
	"cmp"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxReviewPause limits how long an admitted plan gets no credits while the registry computes its alternative.
	maxReviewPause = 30 * time.Second
	// maxBaseReviewPause replaces it if another plan has only delivered possible bases. The credits in flight keep a slow
	// uplink busy for that long.
	maxBaseReviewPause = 2 * time.Second
	reviewRetryDelay   = time.Minute
)

// admissionState says whether the leader may request the bundles of a plan for its own target.
type admissionState uint8

const (
	// statePending is that of a new plan, and of one that no robot needs.
	statePending admissionState = iota
	// stateEstimate is that of a plan which is up to date, but only shows the cost of a successor or of a held download.
	stateEstimate
	// stateAdmitted makes all segments of the plan and of its inputs a claim.
	stateAdmitted
)

// sourceState says whether an admitted plan has been reviewed since a plan stopped that was to yield some of its inputs,
// and since the site has gained content that may replace those inputs.
type sourceState uint8

const (
	sourcesChecked sourceState = iota
	sourceStopped
	// sourcesInReview is sourceStopped while the review runs.
	sourcesInReview
)

// admission keeps this invariant:
//
//	A plan with more than maxSharedBytes to download gets credits only while the registry has computed or reviewed it
//	against every image and every claim of the site.
//
// Admitted plans therefore have no file in common. The one that is admitted later has been checked against the other.
type admission struct {
	admissionState admissionState
	sourceState    sourceState
	// needsReview requests a ReviewPlan from nextReviewTime on, although no image or claim is new.
	needsReview    bool
	nextReviewTime time.Duration
	// pauseEndTime, unless zero, postpones the credits of an admitted plan that may be outdated, and basePauseEndTime those
	// of one that may have new bases.
	pauseEndTime, basePauseEndTime time.Duration
}

func (a *admission) getPauseEndTime() time.Duration { return max(a.pauseEndTime, a.basePauseEndTime) }

func (d *download) isAdmitted() bool {
	return d.progress != nil && d.progress.admissionState == stateAdmitted
}

// isRunning reports whether d is to download all of its plan, once that is admitted.
func (d *download) isRunning() bool {
	return d.isActive && d.isWhollyNeeded() && !d.isEstimateOnly() && !d.stall.IsPermanent && !d.isAboveMeteredLimit()
}

// stepAdmissions admits, reviews or replaces the plan of each download.
func (l *leader) stepAdmissions() {
	for _, d := range l.downloads {
		if l.needsAdmissionStep(d) && d.isAdmitted() && d.progress.sourceState == sourcesChecked && l.mayDropSharedInputs(d) {
			d.progress.sourceState = sourceStopped
		}
	}
	for _, d := range l.downloads {
		if l.needsAdmissionStep(d) {
			l.stepAdmission(d)
		}
	}
}

func (l *leader) needsAdmissionStep(d *download) bool {
	return d.progress != nil && d.isWhollyNeeded() && !d.progress.isProvisional() && l.canProceed(d)
}

// mayDropSharedInputs reports whether the plan of d is due for a review against new content, and waits for segments of a stopped
// plan together with another download. Each review would otherwise take those segments for the other's claim, and so for free.
func (l *leader) mayDropSharedInputs(d *download) bool {
	p := d.progress
	isShared := func(source protocol.InputSource) bool {
		owner := l.findOwner(source.Plan)
		return (owner == nil || !owner.isAdmitted()) && slices.ContainsFunc(l.downloads, func(other *download) bool {
			return other != d && !other.listInputSegments(source.Plan).Intersection(source.Segments).Difference(recipeSegments).IsEmpty()
		})
	}
	if !slices.ContainsFunc(l.listPendingInputs(d), isShared) || !l.isWorthReviewing(d) {
		return false
	}
	return l.view.hasManifestBesides(d.knownManifests) || l.hasNewPartialBase(d) || (p.needsReview && l.isDue(p.nextReviewTime))
}

// stopPlan ends the claim of d on unrequested segments. What its plan has delivered since the other plans were computed may
// have bases for them, so those get a review with a short pause.
func (l *leader) stopPlan(d *download) {
	if !d.isAdmitted() {
		return
	}
	p := d.progress
	p.admissionState, p.sourceState = statePending, sourcesChecked
	released := claimSet{d.planID: p.state.getAllSegments()}
	for _, source := range p.state.Plan.Inputs.Sources {
		released.addSegments(source.Plan, source.Segments)
	}

	for _, other := range l.downloads {
		if !other.isAdmitted() {
			continue
		}
		if p.state.mayYieldBases() {
			other.progress.needsReview, other.progress.nextReviewTime = true, l.now
			other.progress.basePauseEndTime = l.now + maxBaseReviewPause
		}
		for _, source := range l.listPendingInputs(other) {
			owner := l.findOwner(source.Plan)
			unrequested := source.Segments.Intersection(released[source.Plan]).Difference(l.listReceivedSegments(source.Plan, other))
			if !unrequested.IsEmpty() && (owner == nil || !owner.isAdmitted()) {
				other.progress.sourceState = sourceStopped
			}
		}
	}
}

func (l *leader) stepAdmission(d *download) {
	p, claims := d.progress, l.listClaims(d)
	if d.isReviewing && !d.isAdmitted() {
		return
	}
	if !d.isAdmitted() && d.isRunning() && l.isRecordedPlan(p.state.Plan) {
		l.continuePlan(d, claims)
	}
	if !d.isAdmitted() && d.isRunning() && d.isResumed && !slices.ContainsFunc(l.downloads, l.isLoadingRecordedPlan) {
		l.continueReplacement(d, claims)
	}

	if !d.isReviewing && l.hasNewPartialBase(d) {
		p.needsReview = true
	}
	hasNewImage := l.view.hasManifestBesides(d.knownManifests)
	isOutdated := hasNewImage || p.sourceState == sourceStopped || l.hasNewClaim(d, claims) || l.hasWithdrawnClaim(d, claims)
	switch {
	case !l.isWorthReviewing(d):
		p.needsReview, p.pauseEndTime, p.basePauseEndTime, p.sourceState = false, 0, 0, sourcesChecked
		l.admitPlan(d)
	case (hasNewImage || d.isResumed) && l.isReplaceable(d):
		l.replacePlan(d)
	case isOutdated || (p.needsReview && l.isDue(p.nextReviewTime)):
		if !d.isAdmitted() {
			p.admissionState = statePending
		} else if isOutdated {
			p.pauseEndTime = cmp.Or(p.pauseEndTime, l.now+maxReviewPause)
		}
		if !d.hasJob {
			l.startReview(d, claims)
		}
	case d.isReviewing:
	case p.needsReview && !d.isAdmitted(): // The review is about to be retried.
	case d.isAdmitted() || !slices.ContainsFunc(l.downloads, l.isLoadingRecordedPlan):
		p.pauseEndTime, p.basePauseEndTime = 0, 0
		l.admitPlan(d)
	}
}

// continuePlan admits a plan that the previous leader was downloading. That leader has checked it against the images and the
// plans that the lease records, so those need only a review without a pause.
func (l *leader) continuePlan(d *download, claims []protocol.Claim) {
	p := d.progress
	p.needsReview = l.view.hasManifestBesides(d.knownManifests) || l.hasNewClaim(d, claims)
	d.knownManifests = l.view.listManifests()
	for _, claim := range claims {
		if _, isRecorded := findRecord(l.transfers, claim.Plan); isRecorded {
			d.knownClaims.addSegments(claim.Plan, claim.ListSegments())
		}
	}
	l.admitPlan(d)
}

// continueReplacement admits a resumed plan if its only new claims are those of the plans that it has replaced on this robot, against
// which the registry has computed it. Its review then pauses it for at most maxReviewPause, like that of a running plan.
func (l *leader) continueReplacement(d *download, claims []protocol.Claim) {
	self := l.view[0]
	isReplaced := func(claim protocol.Claim) bool {
		sequence := self.getPlanSequence(claim.Plan)
		return sequence != 0 && sequence < self.getPlanSequence(d.planID) && l.plans[claim.Plan].Plan.Manifest == d.target.Manifest && claim.Scheduled.IsEmpty()
	}
	hasOtherChange := l.view.hasManifestBesides(d.knownManifests) || l.hasWithdrawnClaim(d, claims) || l.hasNewPartialBase(d) || d.progress.needsReview
	if !hasOtherChange && l.hasNewClaim(d, claims) && !l.hasNewClaim(d, slices.DeleteFunc(slices.Clone(claims), isReplaced)) && l.isPlanStarted(d) {
		l.admitPlan(d)
	}
}

// admitPlan tells the other admitted plans that they have nothing in common with what d schedules.
func (l *leader) admitPlan(d *download) {
	p := d.progress
	if d.isAdmitted() {
		return
	}
	if !d.isRunning() {
		p.admissionState = stateEstimate
		return
	}

	for _, other := range l.downloads {
		if !other.isAdmitted() {
			continue
		}
		other.knownClaims.addSegments(d.planID, p.listMissing().Difference(p.withheld))
		for _, source := range l.listPendingInputs(d) {
			other.knownClaims.addSegments(source.Plan, source.Segments.Difference(l.listReceivedSegments(source.Plan, d)))
		}
	}
	p.admissionState = stateAdmitted
}

// isWorthReviewing reports whether another plan could save more than maxSharedBytes. The started plan of a successor is kept
// until a robot needs it.
func (l *leader) isWorthReviewing(d *download) bool {
	p := d.progress
	if p.state.Plan.Mode == protocol.PlanManifestOnly || (d.isEstimateOnly() && l.isPlanStarted(d)) {
		return false
	}

	byteCount := p.state.countMaxBytes(p.listMissing().Difference(p.inFlight))
	for _, source := range l.listPendingInputs(d) {
		missing := source.Segments.Difference(l.plans[source.Plan].listStoredSegments()).Difference(l.peerSegments[source.Plan])
		if state, isStored := l.plans[source.Plan]; isStored {
			byteCount += state.countMaxBytes(missing)
		} else if !missing.IsEmpty() {
			return true
		}
	}
	return byteCount > maxSharedBytes
}

// isReplaceable reports whether requesting another plan for d is cheaper than a review, because nothing depends on its plan.
// The successor of a held plan would need descriptors again.
func (l *leader) isReplaceable(d *download) bool {
	return !d.isAdmitted() && !d.isAboveMeteredLimit() && !l.isSource(d) && !l.isPlanStarted(d)
}

func (l *leader) startReview(d *download, claims []protocol.Claim) {
	var known orderedSet
	known.addDigests(slices.Concat(d.knownManifests, l.view.listManifests())...)
	d.knownManifests, d.hasJob, d.isReviewing, d.progress.needsReview = known.digests, true, true, false

	if d.progress.sourceState == sourceStopped {
		d.progress.sourceState = sourcesInReview
	}

	request := l.buildPlanRequest(d)
	d.addClaims(&request, claims)
	request.Current, request.IsReview = d.planID, true
	d.knownPartialBases = l.listReviewedPartialBases(d)
	l.startDownloadAction(d, ReviewPlan{Request: request, DeltaBases: l.listDeltaBases(d), PartialBases: d.knownPartialBases})
}

// finishReview replaces the plan of d if the registry has a better one. A plan whose review is refused continues.
func (l *leader) finishReview(d *download, result Result) {
	p := d.progress
	if d.hasJob, d.isReviewing = false, false; p.sourceState == sourcesInReview {
		p.sourceState = sourcesChecked
	}
	switch {
	case result.Outcome == RegistryFailed && d.isAdmitted():
		p.needsReview, p.nextReviewTime = true, l.now+reviewRetryDelay
	case result.Outcome == RegistryFailed:
		p.needsReview = true
		l.handleDownloadFailure(d, result)
	case result.Outcome == NothingMissing, result.Outcome == Succeeded && result.ShouldReplace:
		l.replacePlan(d)
	}
}

// noteFinishedImage keeps the image of finished from pausing the admitted plans, which have no file in common with its plan.
// A large one may have bases for them.
func (l *leader) noteFinishedImage(finished *download) {
	state, isStored := l.plans[finished.planID]
	if !isStored || !state.getAllSegments().Difference(state.listStoredSegments()).IsEmpty() {
		return
	}
	isSmall := state.Plan.Mode == protocol.PlanComplete && !state.mayYieldBases()
	for _, d := range l.downloads {
		if isSmall || (finished.isAdmitted() && d.isAdmitted()) {
			d.knownManifests = append(d.knownManifests, finished.target.Manifest)
		}
	}
}

// hasManifestBesides reports whether the site holds a manifest that is not among known.
func (v View) hasManifestBesides(known []object.Digest) bool {
	return slices.ContainsFunc(v, func(member Member) bool {
		return slices.ContainsFunc(member.Manifests, func(manifest object.Digest) bool { return !slices.Contains(known, manifest) })
	})
}

// isRecordedPlan reports whether a leader has admitted plan and not suspended it.
func (l *leader) isRecordedPlan(plan protocol.Plan) bool {
	record := findTransfer(l.transfers, plan.Manifest)
	return record.Plan == plan.ID && !record.IsSuspended
}

// isLoadingRecordedPlan reports whether d may be about to get a plan that is admitted without a review.
func (l *leader) isLoadingRecordedPlan(d *download) bool {
	isLoading := d.progress == nil && (d.hasJob || !d.planID.IsZero())
	return d.isRunning() && isLoading && isRunningRecord(findTransfer(l.transfers, d.target.Manifest))
}
