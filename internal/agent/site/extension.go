package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// extension is the state by which a limited plan continues while some of its segments are withheld. Its replacement would be
// provisional, and would request nothing until the holders return.
type extension struct {
	// unsharedFiles has the parts of each file that no image or other plan of the site makes cheaper. It is valid if
	// hasUnsharedFiles is set.
	unsharedFiles    []protocol.SegmentSet
	hasUnsharedFiles bool
	// excludedSegments has, by plan ID, the segments whose files have been removed from unsharedFiles.
	excludedSegments map[object.Digest]protocol.SegmentSet
}

// isExtensible reports whether extendPlan may add a file to finalParts.
func (p *planProgress) isExtensible() bool {
	return !p.finalParts.IsEmpty() && !p.withheld.IsEmpty() && (!p.hasUnsharedFiles || len(p.unsharedFiles) > 0) && !p.listRequestable().IsEmpty()
}

// extendPlan adds the next unshared file to the limited plan of d once its other parts are requested. It adds one at a time,
// so that the plan ends soon after its holders return.
func (l *leader) extendPlan(d *download) {
	p := d.progress
	if p == nil || !d.isWhollyNeeded() || d.isDormant() || !d.isOpen || d.hasJob || p.isComparing {
		return
	}
	if !p.withheld.IsEmpty() && l.hasStoppedPlan(p) {
		p.extension, p.needsReview = extension{}, true
	}
	if !p.isExtensible() || p.needsReview {
		return
	}

	others := l.listPrecedingPlans(d, func(_, planID object.Digest) bool {
		segments, _ := l.listUsedSegments(p, planID)
		excluded, isCompared := p.excludedSegments[planID]
		return !isCompared || !segments.Difference(excluded).IsEmpty()
	})
	if len(others) > 0 {
		p.isComparing = true
		l.startDownloadAction(d, ComparePlans{protocol.ComparisonRequest{
			Epoch: l.lease.Epoch, Plan: d.planID, Others: others, Started: p.state.getAllSegments(), PartialPlans: l.indexPartialPlans(p, others),
		}})
		return
	}

	p.hasUnsharedFiles = true
	for ; len(p.unsharedFiles) > 0 && d.listNeededParts().Intersection(p.listRequestable()).IsEmpty(); p.unsharedFiles = p.unsharedFiles[1:] {
		if file := p.unsharedFiles[0]; d.decodableParts.IsEmpty() || file.Difference(d.decodableParts).IsEmpty() {
			p.finalParts = p.finalParts.Union(file)
		}
	}
}

// hasStoppedPlan reports whether p has left all shared files to a plan that no longer delivers them all.
func (l *leader) hasStoppedPlan(p *planProgress) bool {
	for planID, excluded := range p.excludedSegments {
		if _, isPartial := l.listUsedSegments(p, planID); isPartial && slices.Equal(excluded, protocol.NewFullSegmentSet()) {
			return true
		}
	}
	return false
}

// excludeSharedFiles applies the result of a comparison of extendPlan.
func (p *planProgress) excludeSharedFiles(request protocol.ComparisonRequest, results []protocol.SharedParts) {
	if p.excludedSegments == nil {
		p.excludedSegments = map[object.Digest]protocol.SegmentSet{}
	}
	for index, planID := range request.Others {
		p.excludedSegments[planID] = p.excludedSegments[planID].Union(request.GetUsedSegments(index))
	}
	for _, shared := range results {
		p.restrictUnsharedFiles(shared.StartedFiles)
	}
}

// restrictUnsharedFiles keeps those of files that cost no more in this plan than in its replacement.
func (p *planProgress) restrictUnsharedFiles(files protocol.FileParts) {
	if !p.hasUnsharedFiles {
		p.unsharedFiles, p.hasUnsharedFiles = slices.Clone(files.Groups), true
	}

	kept := p.finalParts
	for _, file := range files.Groups {
		if added := file.Difference(p.finalParts); estimateBytes(p.state, added) <= estimateReplacementBytes(p.state, files, added) {
			kept = kept.Union(added)
		}
	}
	p.unsharedFiles = slices.DeleteFunc(p.unsharedFiles, func(file protocol.SegmentSet) bool { return !file.Difference(kept).IsEmpty() })
}
