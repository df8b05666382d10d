package site

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxReviewPause limits how long a plan gets no credits while the registry computes its alternative.
	maxReviewPause   = 30 * time.Second
	reviewRetryDelay = time.Minute
)

// review is the state by which a started plan is compared with a new plan for the same manifest. The new plan divides
// files at other offsets, so it replaces the started one only if fewer bytes remain, and only between files.
type review struct {
	// needsReview reports that the request for the plan is unknown. nextReviewTime follows a failed review.
	needsReview    bool
	nextReviewTime time.Duration
	// isTakenOver reports that the previous leader was downloading the plan, so that it is unlikely to be outdated.
	isTakenOver bool
	// pauseEndTime postpones the credits of the plan during a review.
	pauseEndTime time.Duration
	// finalParts, unless empty, are all that is downloaded of the plan before another one replaces it.
	finalParts protocol.SegmentSet
}

// hasManifestBesides reports whether the site holds a manifest that is not among known.
func (v View) hasManifestBesides(known []object.Digest) bool {
	return slices.ContainsFunc(v, func(member Member) bool {
		return slices.ContainsFunc(member.Manifests, func(manifest object.Digest) bool { return !slices.Contains(known, manifest) })
	})
}

// reviewPlan starts a ReviewPlan if the site may hold an image that the request for the plan of d did not name.
func (l *leader) reviewPlan(d *download) {
	p := d.progress
	if p == nil || !d.isWhollyNeeded() || d.isDormant() || !d.isOpen || d.hasJob || !p.isCompared || p.state.Plan.Mode == protocol.PlanManifestOnly {
		return
	}
	hasNewImage := l.view.hasManifestBesides(d.knownManifests)
	p.needsReview = p.needsReview && l.view.hasManifestBesides(p.state.Plan.Bases)
	if !hasNewImage && (!p.needsReview || !l.isDue(p.nextReviewTime)) ||
		!p.isExtensible() && p.state.countMaxBytes(d.listNeededParts().Difference(p.held.Union(p.inFlight))) <= maxSharedBytes {
		return
	}

	if hasNewImage || !p.isTakenOver && p.nextReviewTime == 0 {
		p.pauseEndTime = l.now + maxReviewPause
	}
	var known orderedSet
	known.addDigests(slices.Concat(d.knownManifests, l.view.listManifests())...)
	d.knownManifests, d.hasJob, p.needsReview = known.digests, true, false
	l.startDownloadAction(d, ReviewPlan{Plan: d.planID, Request: l.buildPlanRequest(d), DeltaBases: l.listDeltaBases(d)})
}

// noteFinishedImage keeps the image of finished from delaying other downloads. A small plan saves none of them enough.
// A larger one has been compared with the started plans, which need only a review without a pause, for delta bases.
func (l *leader) noteFinishedImage(finished *download) {
	state, isStored := l.plans[finished.planID]
	if !isStored || !state.getAllSegments().Difference(state.listStoredSegments()).IsEmpty() {
		return
	}
	isSmall := state.Plan.Mode == protocol.PlanComplete && !state.needsComparison()
	for _, d := range l.downloads {
		if p := d.progress; !isSmall && d.isRunning() && p != nil && p.hasBundleCredit {
			p.needsReview, p.nextReviewTime = true, l.now
		} else if !isSmall {
			continue
		}
		d.knownManifests = append(d.knownManifests, finished.target.Manifest)
	}
}

// finishReview ends the plan of d if a new one needs fewer bytes than its rest. A failed review does not stop the download.
func (l *leader) finishReview(d *download, result Result) {
	p := d.progress
	if p.pauseEndTime = 0; result.Outcome == RegistryFailed {
		p.needsReview, p.nextReviewTime = true, l.now+reviewRetryDelay
	} else if result.Outcome > NothingMissing {
		p.restrictUnsharedFiles(protocol.FileParts{})
	}
	if result.Outcome > NothingMissing || result.Plan == d.planID {
		return
	}

	var shared protocol.SharedParts
	if len(result.Shared) > 0 {
		shared = result.Shared[0]
	}
	requested, files := l.listRequestedSegments(p.state), completeFileParts(shared.Files, shared.Parts)
	remainingBytes := estimateBytes(p.state, p.state.getAllSegments().Difference(requested))
	started := selectStartedFiles(p.state, files, requested, remainingBytes)
	byteCount := estimateBytes(p.state, started.Difference(requested)) + estimateReplacementBytes(p.state, files, shared.Parts.Difference(started))

	// The replacement needs two recipes: those of a PlanManifestOnly and of a PlanContentOnly.
	if byteCount+2*max(p.state.PartSizes[0], 0)+maxSharedBytes < remainingBytes || !p.finalParts.IsEmpty() {
		l.limitPlan(d, started.Intersection(d.listNeededParts()))
		p.extension = extension{} // The limit omits a file that extendPlan has added, if none of it is requested.
	}
	p.restrictUnsharedFiles(files)
}

// limitPlan makes d request another plan once it has the given parts of its current one.
func (l *leader) limitPlan(d *download, parts protocol.SegmentSet) {
	p := d.progress
	p.finalParts, p.isCompared = parts.Union(protocol.NewPartSet(0, 1)), true
	l.withdrawCredits(d, p.finalParts.Union(l.listRequiredSegments(d)))
}

// hasFinalParts reports whether the site needs only some parts of the plan of d, and this robot stores them.
func (l *leader) hasFinalParts(d *download) bool {
	p := d.progress
	return !p.isComplete && p.inFlight.IsEmpty() && !p.isExtensible() &&
		d.listNeededParts().Union(l.listRequiredSegments(d)).Difference(p.state.Copies[l.view[0].Name].Present).IsEmpty()
}

// listNeededParts returns the parts of its plan that d needs for its own target.
func (d *download) listNeededParts() protocol.SegmentSet {
	parts := d.progress.state.getAllSegments()
	for _, limit := range []protocol.SegmentSet{d.progress.finalParts, d.decodableParts} {
		if !limit.IsEmpty() {
			parts = parts.Intersection(limit)
		}
	}
	return parts
}
