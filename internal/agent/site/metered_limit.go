package site

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// meteredState compares what a download has left, with its inputs, to UplinkPolicy.MaxMeteredBytes.
type meteredState uint8

const (
	withinMeteredLimit meteredState = iota
	// meteredSizeUnknown gets no credits until further descriptors have arrived.
	meteredSizeUnknown
	// aboveMeteredLimit also ends the admission of the plan, so that no other plan waits for its unrequested segments.
	aboveMeteredLimit
)

// missingSegments are segments of a stored plan that must cross the uplink for a download.
type missingSegments struct {
	state    PlanState
	segments protocol.SegmentSet
}

func (d *download) isAboveMeteredLimit() bool {
	return d.progress != nil && d.progress.meteredState == aboveMeteredLimit
}

// listMeteredSegments returns the missing segments of the plan of d and of its inputs, except the inputs that another download
// requests in any case. isComplete is false if this robot does not store the plan of some input.
func (l *leader) listMeteredSegments(d *download) (missing []missingSegments, isComplete bool) {
	missing, isComplete = []missingSegments{{d.progress.state, d.progress.listMissing()}}, true
	for _, source := range l.listPendingInputs(d) {
		state, isStored := l.plans[source.Plan]
		switch owner := l.findOwner(source.Plan); {
		case !isStored:
			isComplete = false
		case owner == nil || !owner.isAdmitted() || !owner.isRunning() || owner.progress.meteredState != withinMeteredLimit:
			missing = append(missing, missingSegments{state, source.Segments.Difference(state.listStoredSegments())})
		}
	}
	return missing, isComplete
}

func (l *leader) updateMeteredStates() {
	for _, d := range l.downloads {
		if d.progress != nil {
			d.progress.meteredState = l.computeMeteredState(d)
		}
	}
}

func (l *leader) computeMeteredState(d *download) meteredState {
	limit := l.policy.MaxMeteredBytes
	if limit == 0 || !d.isWhollyNeeded() {
		return withinMeteredLimit
	}

	var minBytes, maxBytes int64
	missing, isComplete := l.listMeteredSegments(d)
	for _, next := range missing {
		describedBytes, _ := next.measureDescribedParts()
		minBytes, maxBytes = minBytes+describedBytes, maxBytes+next.state.countMaxBytes(next.segments)
	}
	switch {
	case isComplete && maxBytes <= limit:
		return withinMeteredLimit
	case minBytes > limit:
		return aboveMeteredLimit
	default:
		return meteredSizeUnknown
	}
}

// measureMeteredSizes requests descriptors for each download with meteredSizeUnknown. That includes successors: robots leave a
// held update only for one that is known to be smaller.
func (l *leader) measureMeteredSizes() {
	for _, d := range l.downloads {
		if d.progress == nil || d.progress.meteredState != meteredSizeUnknown || !l.canProceed(d) {
			continue
		}
		missing, _ := l.listMeteredSegments(d)
		for _, next := range missing {
			if owner := l.findOwner(next.state.Plan.ID); owner != nil && owner.progress != nil && l.canProceed(owner) {
				_, parts := next.measureDescribedParts()
				l.fetchDescriptors(owner, parts[:min(len(parts), descriptorLookahead)])
			}
		}
	}
}

func (m missingSegments) measureDescribedParts() (describedBytes int64, undescribedParts []int) {
	for run := range m.segments.Ranges(m.state.PartSizes) {
		if partSize := m.state.PartSizes[run.Part]; partSize >= 0 {
			describedBytes += run.CountBytes(partSize)
		} else {
			undescribedParts = append(undescribedParts, run.Part)
		}
	}
	return describedBytes, undescribedParts
}

func describeMeteredHold(limit int64) string {
	return fmt.Sprintf("the update exceeds %s, and waits for a robot with an unmetered uplink", humanize.Bytes(uint64(limit)))
}
