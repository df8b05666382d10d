package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// succession is the state by which a download takes the place of that of an earlier version.
type succession struct {
	// predecessor is zero unless the target is only the next version of that manifest, which robots still install.
	predecessor object.Digest
	// isAccepted reports that those robots are to switch to the target at once.
	isAccepted bool
	// estimate, unless nil, has answered the latest plan request, during which the predecessor had the plan estimatedPredecessor.
	estimate             *protocol.PlanEstimate
	estimatedPredecessor object.Digest
}

// allowsEstimate reports whether d needs only the cost of its plan. The successor of a held download needs exact sizes.
func (l *leader) allowsEstimate(d *download) bool {
	current := l.findDownload(d.predecessor)
	return d.isEstimateOnly() && current != nil && !current.isAboveMeteredLimit()
}

// hasCurrentEstimate reports whether d needs no plan, because its estimate still applies.
func (l *leader) hasCurrentEstimate(d *download) bool {
	return d.estimate != nil && l.allowsEstimate(d) && d.estimatedPredecessor == l.findDownload(d.predecessor).planID && !l.view.hasManifestBesides(d.knownManifests)
}

// findEstimate returns the cost of the successor d, or nil if that is unknown or outdated.
func (l *leader) findEstimate(d *download) *protocol.PlanEstimate {
	switch p := d.progress; {
	case d.planID.IsZero() && l.hasCurrentEstimate(d):
		return d.estimate
	case p == nil || p.admissionState != stateEstimate || p.state.Plan.Mode == protocol.PlanManifestOnly:
		return nil
	default:
		return p.state.Plan.BuildEstimate(p.state.countMaxBytes(p.listMissing()))
	}
}

// isEstimateOnly reports whether d only finds out what its target would cost.
func (d *download) isEstimateOnly() bool { return !d.predecessor.IsZero() && !d.isAccepted }

// isWhollyNeeded is false for a download that only supplies the inputs of others.
func (d *download) isWhollyNeeded() bool { return d.isRequested || !d.predecessor.IsZero() }

// stepSuccessors decides whether robots switch to a later version, and withdraws the credits of the earlier one.
func (l *leader) stepSuccessors() {
	for _, d := range l.downloads {
		if d.isActive && d.isEstimateOnly() && l.shouldSwitch(d) {
			d.isAccepted, l.findDownload(d.predecessor).isSuperseded = true, true
			if d.progress != nil {
				l.stepAdmission(d)
			}
		}
	}

	for _, d := range l.downloads {
		if d.isSuperseded = d.isSuperseded || l.isObsolete(d); d.isSuperseded && !d.isRequested {
			var required protocol.SegmentSet
			for _, other := range l.downloads {
				required = required.Union(other.listInputSegments(d.planID))
			}
			l.withdrawCredits(d, required)
			d.isSuperseded = false
		}
	}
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

// shouldSwitch reports whether the robots that install the predecessor of d should cancel that. Switching to every
// new version would never finish if builds arrive faster than the uplink carries them.
func (l *leader) shouldSwitch(d *download) bool {
	estimate, current := l.findEstimate(d), l.findDownload(d.predecessor)
	if estimate == nil || current == nil || current.progress == nil {
		return false
	}

	remaining := current.progress.listMissing()
	shared := protocol.FindSourceSegments(estimate.Sources, current.planID).Difference(recipeSegments)
	skippedBytes := estimateBytes(current.progress.state, remaining.Difference(shared))
	if current.failureCount >= maxVersionFailureCount || estimate.MaxSize <= skippedBytes {
		return true
	}
	// Few files can need most segments of the running plan. Once that has stopped, a review has those files sent directly.
	if remainingBytes := estimateBytes(current.progress.state, remaining); remainingBytes >= WindowSize && estimate.MaxSize+estimate.InputSize <= remainingBytes/2 {
		return true
	}

	// The successor needs only a part of the running plan. One such switch is allowed for each completed version.
	series := d.target.computeSeries()
	if shared.IsEmpty() || skippedBytes < WindowSize || l.switchedSeries[series] {
		return false
	}
	l.switchedSeries[series] = true
	return true
}
