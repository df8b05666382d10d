package site

import (
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxSpeculativeBytes, about one bundle, are downloaded to finish a file that may be a base.
const maxSpeculativeBytes = 4 << 20

// overlap is what the plan of a download has in common with another plan.
type overlap struct {
	protocol.SharedParts
	// maxBytes is an upper bound of what the download costs without the other plan.
	maxBytes int64
}

// listRequestedSegments returns the segments of a plan that a robot stores, that are on their way, or that the lease
// records as sent.
func (l *leader) listRequestedSegments(state PlanState) protocol.SegmentSet {
	segments := state.listStoredSegments()
	if record := findTransfer(l.transfers, state.Plan.Manifest); record.Plan == state.Plan.ID && len(l.listAbsentHolders(record)) > 0 {
		segments = segments.Union(record.Sent.Intersection(state.getAllSegments()))
	}
	if d := l.findDownload(state.Plan.Manifest); d != nil && d.planID == state.Plan.ID && d.progress != nil {
		return segments.Union(d.progress.inFlight)
	}
	return segments
}

// listUsedSegments returns what the site has requested or scheduled of another plan than p, except the requested segments
// of their common bundles. isPartial is false if the site may get any segment of that plan without a further comparison.
func (l *leader) listUsedSegments(p *planProgress, planID object.Digest) (segments protocol.SegmentSet, isPartial bool) {
	state, isStored := l.plans[planID]
	if !isStored || l.isRunningPlan(state.Plan.Manifest, planID) || l.isRecordedPlan(state.Plan) {
		return protocol.NewFullSegmentSet(), false
	}
	segments = l.listRequestedSegments(state)
	for index, partID := range state.PartIDs {
		if partID != 0 && slices.Contains(p.state.PartIDs, partID) {
			segments = segments.Difference(protocol.NewPartSet(index, index+1))
		}
	}
	return segments.Union(l.listScheduledParts(planID, &download{})), true
}

// indexPartialPlans returns protocol.ComparisonRequest.PartialPlans for a comparison of p with planIDs.
func (l *leader) indexPartialPlans(p *planProgress, planIDs []object.Digest) map[int]protocol.SegmentSet {
	partialPlans := map[int]protocol.SegmentSet{}
	for index, planID := range planIDs {
		if segments, isPartial := l.listUsedSegments(p, planID); isPartial {
			partialPlans[index] = segments
		}
	}
	return partialPlans
}

// estimateReplacementBytes returns what the compared plan needs for those of files that parts yield.
func estimateReplacementBytes(state PlanState, files protocol.FileParts, parts protocol.SegmentSet) (byteCount int64) {
	for run := range parts.Ranges(state.PartSizes) {
		partBytes := estimateBytes(state, protocol.NewPartSet(run.Part, run.Part+1))
		if share, isPartial := files.Shares[run.Part]; isPartial {
			partBytes = partBytes*share.Permille/1000 + share.DeltaBytes
		}
		byteCount += partBytes
	}
	return byteCount
}

// selectStartedFiles returns the parts of those files that have arrived, or whose rest costs less than the compared plan
// needs for them. A file of which nothing is requested costs the same in either plan, without the other files of its bundles.
func selectStartedFiles(state PlanState, files protocol.FileParts, requested protocol.SegmentSet, maxBytes int64) (selected protocol.SegmentSet) {
	for _, group := range files.Groups {
		if group.Difference(requested).IsEmpty() {
			selected = selected.Union(group)
		}
	}
	for _, group := range files.Groups {
		isStarted := state.countBundleBytes(group.Intersection(requested)) > 0 // Possibly in the bundle of a selected file.
		if group = group.Difference(selected); isStarted &&
			estimateBytes(state, group.Difference(requested)) <= min(maxBytes, estimateReplacementBytes(state, files, group)) {
			selected = selected.Union(group)
		}
	}
	return selected
}

// countLeastProgress returns the fewest requested bytes of a file that the site would finish for required, or
// math.MaxInt64 if there is none. Unlike the missing bytes, they are exact without further descriptors.
func (l *leader) countLeastProgress(required *prerequisite) int64 {
	state, isStored := l.plans[required.Plan]
	if !isStored {
		return 0
	}

	byteCount, requested := int64(math.MaxInt64), l.listRequestedSegments(state)
	files := protocol.FileParts{Groups: slices.Concat(required.Files.Groups, required.BaseFiles.Groups, required.PossibleBases)}
	for _, group := range completeFileParts(files, required.Parts).Groups {
		if group.Difference(required.Parts).IsEmpty() && !group.Difference(requested).IsEmpty() {
			byteCount = min(byteCount, state.countBundleBytes(group.Intersection(requested)))
		}
	}
	return byteCount
}

// completeFileParts makes parts one group if the registry node has not divided them into files.
func completeFileParts(files protocol.FileParts, parts protocol.SegmentSet) protocol.FileParts {
	if len(files.Groups) == 0 {
		files.Groups = []protocol.SegmentSet{parts}
	}
	return files
}

// selectReusedParts returns what d takes from the plan of state. The Parts of the result include its BaseParts.
func (l *leader) selectReusedParts(d *download, found overlap, state PlanState) protocol.SharedParts {
	reused, requested := found.SharedParts, l.listRequestedSegments(state)
	isRunning, isRelated := l.isRunningPlan(state.Plan.Manifest, state.Plan.ID), l.isRelatedBuild(d, state.Plan.Manifest)
	if !isRunning {
		scheduled := requested.Union(l.listScheduledParts(state.Plan.ID, d))
		reused.Parts = selectStartedFiles(state, completeFileParts(found.Files, found.Parts), scheduled, found.maxBytes).
			Union(state.selectMixedPrefixes(found.Files, requested))
		reused.BaseParts = selectStartedFiles(state, completeFileParts(found.BaseFiles, found.BaseParts), scheduled, found.maxBytes)
	}

	// A possible base is not worth more than the plan that it may shorten.
	isTooLarge := func(parts protocol.SegmentSet) bool {
		return estimateBytes(state, parts.Difference(reused.Parts).Difference(state.Copies[l.view[0].Name].Present)) > found.maxBytes
	}
	reused.PossibleBases = slices.DeleteFunc(slices.Clone(found.PossibleBases), func(parts protocol.SegmentSet) bool { return !isRelated || isTooLarge(parts) })
	for _, parts := range reused.PossibleBases {
		if l.isWorthFinishing(state, parts) {
			reused.BaseParts = reused.BaseParts.Union(parts)
		}
	}

	if !isRunning && l.mayHaveBases(findTransfer(l.transfers, state.Plan.Manifest), d, found) {
		reused.BaseParts = reused.BaseParts.Union(state.selectBundlePrefixes(requested))
	}
	reused.Parts = reused.Parts.Union(reused.BaseParts)
	return reused
}

// mayHaveBases reports whether d takes all received files of the stopped plan of record as bases. Without an estimate,
// only a large plan is worth the manifest's diff after another build, or a copy from peers.
func (l *leader) mayHaveBases(record protocol.Transfer, d *download, found overlap) bool {
	switch {
	case l.isPlanStarted(d) || record.Series != d.target.computeSeries():
		return false
	case l.isLikelyBase(record, found.maxBytes):
		return true
	case found.BaseGain != nil:
		return *found.BaseGain > maxSharedBytes
	default:
		return found.maxBytes > WindowSize
	}
}

// isLikelyBase reports whether record is the latest build of its series, and a plan of maxBytes is worth copying it.
func (l *leader) isLikelyBase(record protocol.Transfer, maxBytes int64) bool {
	state, isStored := l.plans[record.Plan]
	isLocal := isStored && state.countBytes(state.listStoredSegments().Difference(state.Copies[l.view[0].Name].Present)) <= WindowSize
	return !record.IsStale && (isLocal || maxBytes > WindowSize)
}

// listEstimatedPlans returns the plans for which mayHaveBases needs an estimate.
func (l *leader) listEstimatedPlans(d *download) (planIDs []object.Digest) {
	maxBytes := d.progress.state.countMaxBytes(d.progress.listMissing())
	for _, record := range l.transfers {
		if record.IsSuspended && record.Series == d.target.computeSeries() && !l.isLikelyBase(record, maxBytes) {
			planIDs = append(planIDs, record.Plan)
		}
	}
	return planIDs
}

// isRelatedBuild reports whether manifest may be the previous build of the target of d.
func (l *leader) isRelatedBuild(d *download, manifest object.Digest) bool {
	if source := l.findDownload(manifest); source != nil && source.isWhollyNeeded() {
		return source.target.Repository == d.target.Repository
	}
	record := findTransfer(l.transfers, manifest)
	return record.Plan.IsZero() || d.target.mayShareFiles(record)
}

// selectBundlePrefixes returns the runs of segments that start a bundle. They yield the files that end within them.
func (s PlanState) selectBundlePrefixes(segments protocol.SegmentSet) (prefixes protocol.SegmentSet) {
	for run := range segments.Ranges(s.PartSizes) {
		if run.Part > 0 && run.FirstSegment == 0 {
			prefixes = prefixes.Union(s.newSegmentSet(run))
		}
	}
	return prefixes.Intersection(segments)
}

// selectMixedPrefixes is selectBundlePrefixes for the bundles that have some of files, and other content too.
func (s PlanState) selectMixedPrefixes(files protocol.FileParts, segments protocol.SegmentSet) protocol.SegmentSet {
	var mixed protocol.SegmentSet
	for part, share := range files.Shares {
		if share.Permille > 0 {
			mixed = mixed.Union(protocol.NewPartSet(part, part+1))
		}
	}
	return s.selectBundlePrefixes(segments.Intersection(mixed))
}

// isWorthFinishing reports whether to wait for the parts of a file of a cancelled version that may be no base at all. If
// it is one, its requested bytes would cross again. If it is not, its remaining bytes are wasted.
func (l *leader) isWorthFinishing(state PlanState, parts protocol.SegmentSet) bool {
	requested := l.listRequestedSegments(state)
	requestedBytes := state.countBytes(parts.Intersection(requested))
	return requestedBytes > maxSharedBytes && estimateBytes(state, parts.Difference(requested)) <= max(requestedBytes, maxSpeculativeBytes)
}
