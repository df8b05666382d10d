package site

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// oldestShareDivisor gives the oldest download a quarter of the uplink, so that smaller ones cannot starve it.
const oldestShareDivisor = 4

// demand is a set of segments that the site needs next.
type demand struct {
	download *download
	segments protocol.SegmentSet
	// remainingBytes is how much is missing until a robot benefits.
	remainingBytes int64
	// isInput marks segments that another download waits for.
	isInput bool
}

// listDemands returns what the downloads need, with the fewest remaining bytes first. The segments that another
// download waits for are a demand of their own.
func (l *leader) listDemands() (demands []demand) {
	for _, d := range l.downloads {
		p := d.progress
		if p == nil || !l.canProceed(d) {
			continue
		}

		addDemand := func(segments protocol.SegmentSet, isInput bool) {
			if !segments.Intersection(p.listRequestable()).IsEmpty() {
				demands = append(demands, demand{d, segments, estimateBytes(p.state, segments.Intersection(p.listMissing())), isInput})
			}
		}
		addDemand(l.listRequiredSegments(d), true)
		if d.isWhollyNeeded() && p.meteredState == withinMeteredLimit && l.isDue(p.getPauseEndTime()) {
			addDemand(p.state.getAllSegments(), false)
		}
	}

	slices.SortStableFunc(demands, func(left, right demand) int { return cmp.Compare(left.remainingBytes, right.remainingBytes) })
	return demands
}

// issueCredits keeps the window full.
func (l *leader) issueCredits() {
	l.detectRoaming()
	l.measureRate()
	l.withdrawCreditsIfHeld()
	if l.isSlow || l.expectsChallenge() || l.needsHandover() {
		return
	}

	l.renewSignatures()
	demands := l.listDemands()
	for _, next := range demands {
		l.requestDescriptors(next)
	}
	l.measureMeteredSizes()
	var totalBytes, unrequestedBytes int64
	for _, next := range demands {
		p := next.download.progress
		totalBytes += next.remainingBytes
		unrequestedBytes += estimateBytes(p.state, next.segments.Intersection(p.listRequestable()))
	}

	for freeBytes := l.computeWindowSize() - l.countUsedBytes(); l.isAllowedByPolicy(); {
		demands = slices.DeleteFunc(demands, func(next demand) bool { return !next.hasCreditableSegment() })
		if len(demands) == 0 {
			return
		}

		// If the selected demand does not fit, no other may take the room that it needs.
		next, oldest := demands[0], l.findOldestDemand(demands)
		if l.bypassedBytes > WindowSize {
			next, next.remainingBytes = oldest, 0
		}
		allowedBytes := l.limitUnrecordedBytes(next.download, freeBytes)
		byteCount := l.issueCredit(next, allowedBytes, totalBytes, unrequestedBytes)
		if byteCount == 0 && allowedBytes == freeBytes {
			return
		}
		if byteCount == 0 {
			demands = slices.DeleteFunc(demands, func(other demand) bool { return other.download == next.download })
			continue
		}

		unrequestedBytes = max(unrequestedBytes-byteCount, 0)
		if freeBytes -= byteCount; next.download == oldest.download {
			l.bypassedBytes = max(0, l.bypassedBytes-(oldestShareDivisor-1)*byteCount)
		} else {
			l.bypassedBytes += byteCount
		}
	}
}

func (l *leader) findOldestDemand(demands []demand) demand {
	return slices.MinFunc(demands, func(left, right demand) int {
		return cmp.Compare(slices.Index(l.downloads, left.download), slices.Index(l.downloads, right.download))
	})
}

// findCreditableRange returns the next segments of a demand, if they may be requested now.
func (next demand) findCreditableRange() (protocol.SegmentRange, bool) {
	p := next.download.progress
	for segments := range next.segments.Intersection(p.listRequestable()).Ranges(p.state.PartSizes) {
		return segments, next.allowsPart(segments.Part) && p.state.PartSizes[segments.Part] >= 0
	}
	return protocol.SegmentRange{}, false
}

// allowsPart reports whether the part with the given index may be requested. Bundles are useless without their bases, which
// the recipe names, and may repeat other plans unless theirs is admitted.
func (next demand) allowsPart(index int) bool {
	d := next.download
	switch {
	case next.isInput:
		return true
	case d.isEstimateOnly():
		return false
	case index == 0:
		return d.isOpen || (d.hasJob && !d.isReviewing)
	default:
		isCheckingInputs := d.lacksInputs() && d.hasJob && !d.isReviewing && !d.progress.hasBundleCredit
		return d.isOpen && d.isAdmitted() && !isCheckingInputs
	}
}

func (next demand) hasCreditableSegment() bool {
	_, found := next.findCreditableRange()
	return found
}

// estimateBytes returns the size of segments. It takes a part without a descriptor to have the mean size of the
// described bundles or, if there is none, of the bundles' output.
func estimateBytes(state PlanState, segments protocol.SegmentSet) (byteCount int64) {
	var totalSize, bundleCount int64
	for _, size := range state.PartSizes[1:] {
		if size >= 0 {
			totalSize, bundleCount = totalSize+size, bundleCount+1
		}
	}
	if bundleCount == 0 {
		totalSize, bundleCount = state.Plan.OutputSize, int64(len(state.PartSizes)-1)
	}

	for run := range segments.Ranges(state.PartSizes) {
		if partSize := state.PartSizes[run.Part]; partSize >= 0 {
			byteCount += run.CountBytes(partSize)
		} else if run.Part > 0 {
			meanSize := totalSize / bundleCount
			byteCount += min(run.CountBytes(partSize), max(meanSize-int64(run.FirstSegment)*protocol.SegmentSize, min(meanSize, protocol.SegmentSize)))
		}
	}
	return byteCount
}
