package site

import (
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// planProgress is what a leader knows about the segments of one plan. Each segment is held by the group, in flight,
// withheld because an absent robot may hold it, or else to be requested.
type planProgress struct {
	state PlanState
	// held has the segments that responsive members store. isComplete reports that this robot stores all.
	held       protocol.SegmentSet
	isComplete bool
	// credited has the segments that this leader has requested, and inFlight those whose Credit is running.
	credited, inFlight    protocol.SegmentSet
	isDescriptorRequested map[int]bool
	// unlogged has the segments that were pushed, or in flight at a reconnection, after which a takeover does not ask their senders.
	unlogged protocol.SegmentSet
	// meteredState is the result of computeMeteredState in this step.
	meteredState meteredState
	// priorityBytes is the Credit.Priority of the latest credit.
	priorityBytes int64

	// possibleCopies has, by robot, the segments that it may store: what it last announced, or what the lease's
	// records imply. formerHolders are the recorded holders until one of them has confirmed the lease.
	possibleCopies map[string]protocol.SegmentSet
	formerHolders  []string
	// withheld has the segments that only absentHolders may store.
	withheld      protocol.SegmentSet
	absentHolders []string
	// ignoresHolders reports that the plan was made without the content of absent robots, so that any of its
	// segments may repeat their bytes.
	ignoresHolders bool
	// expiredNames has the robots for which the holder timeout has ended, and isRepeated reports that there is one.
	expiredNames []string
	isRepeated   bool

	// hasBundleCredit reports that this leader has requested more than the recipe.
	hasBundleCredit bool
	// hasPrefetched reports that prefetchDescriptors has run.
	hasPrefetched bool
	admission

	// isRecorded reports that this leader maintains the record of the plan.
	isRecorded bool
	// synced has what each robot has last announced as synced.
	synced map[string]protocol.SegmentSet
	// replicatedBytes is the most that a peer has synced, and replicationTime is when it was last complete or changed.
	replicatedBytes int64
	replicationTime time.Duration
}

// isProvisional reports whether the plan only shows how large the download would be without the absent robots.
func (p *planProgress) isProvisional() bool { return p.ignoresHolders && !p.withheld.IsEmpty() }

// listMissing returns the segments that no responsive member stores.
func (p *planProgress) listMissing() protocol.SegmentSet {
	return p.state.getAllSegments().Difference(p.held)
}

// listRequestable returns the segments that must cross the uplink and are not requested yet.
func (p *planProgress) listRequestable() protocol.SegmentSet {
	return p.listMissing().Difference(p.inFlight).Difference(p.withheld)
}

// updateProgress applies the current copies of the plan of d.
func (l *leader) updateProgress(d *download) {
	state, isStored := l.plans[d.planID]
	if _, found := l.unrecordedSizes[d.target.Manifest]; found && isStored {
		l.unrecordedSizes[d.target.Manifest] = estimateBytes(state, state.getAllSegments())
	}
	switch {
	case !isStored && !d.isActive && l.view.HasManifest(d.target.Manifest):
		return
	case !isStored && (d.progress != nil || d.isOpen):
		l.abandonActions(d)
		d.planning, d.progress = planning{}, nil
		return
	case !isStored:
		return
	case d.progress == nil:
		d.progress = l.newPlanProgress(d, state)
	}

	p := d.progress
	if d.knownClaims == nil {
		d.assumeRequest(state.Plan)
	}
	p.state = state
	p.isComplete = state.getAllSegments().Difference(state.Copies[l.view[0].Name].Present).IsEmpty()
	l.readCopies(p)
	l.updateWithheld(p)
	if d.isActive {
		l.runHolderTimeout(d)
	}
	p.credited = p.credited.Intersection(p.held.Union(p.inFlight).Union(p.withheld))
}

// assumeRequest takes the request of a resumed plan to have named only what the plan uses.
func (d *download) assumeRequest(plan protocol.Plan) {
	if d.knownClaims = (claimSet{}); d.isResumed {
		d.knownManifests = slices.Clone(plan.Bases)
	}
	for _, source := range plan.Inputs.Sources {
		d.knownClaims[source.Plan] = source.Segments.Difference(recipeSegments)
	}
}

// newPlanProgress derives from the lease's records which segments absent robots may hold.
func (l *leader) newPlanProgress(d *download, state PlanState) *planProgress {
	p := &planProgress{
		isDescriptorRequested: map[int]bool{}, possibleCopies: map[string]protocol.SegmentSet{}, synced: map[string]protocol.SegmentSet{},
		replicationTime: l.now, isRepeated: len(l.listRelatedTransfers(d, l.expiredTransfers)) > 0,
	}

	if d.inlineBytes > 0 {
		p.credited = state.Copies[l.view[0].Name].Present
	}
	if d.pushedSegmentCount > 0 && len(state.PartSizes) > 1 {
		p.unlogged = state.newSegmentSet(protocol.SegmentRange{Part: 1, SegmentCount: d.pushedSegmentCount})
	}

	record := findTransfer(l.transfers, d.target.Manifest)
	switch {
	case l.view.isDamaged(d.target.Manifest):
	case record.Plan == state.Plan.ID:
		p.formerHolders = record.Holders
		for _, name := range record.AbsentHolders {
			p.possibleCopies[name] = record.Withheld
		}
		for _, name := range record.Holders {
			p.possibleCopies[name] = record.Sent
		}
	case d.isWhollyNeeded():
		for _, name := range slices.Concat(d.awaitedHolders, l.listAwaitedRobots(d)) {
			p.possibleCopies[name], p.ignoresHolders = protocol.NewFullSegmentSet(), true
		}
	}
	if !d.isWhollyNeeded() && !l.isSourceOfRepair(d) {
		l.addImageHolders(p, state.Plan.Manifest)
	}
	return p
}

// addImageHolders withholds the missing segments of a source if only absent robots have finished its manifest. The record
// of a finished download names no plan, but all its files have crossed the uplink.
func (l *leader) addImageHolders(p *planProgress, manifest object.Digest) {
	finished := findTransfer(l.transfers, manifest)
	if !finished.Plan.IsZero() {
		return
	}
	for _, name := range l.listAbsentHolders(finished) {
		p.possibleCopies[name] = protocol.NewFullSegmentSet()
	}
}

// inheritHolderTimeout makes a source continue the holder timeout of its finished manifest, so that the waits do not add up.
func (l *leader) inheritHolderTimeout(source *download) {
	manifest := source.progress.state.Plan.Manifest
	_, hasOwnTimeout := l.waitStartTimes[source.target.Manifest]
	if startTime, found := l.waitStartTimes[manifest]; found && !hasOwnTimeout && findTransfer(l.transfers, manifest).Plan.IsZero() {
		l.waitStartTimes[source.target.Manifest] = startTime
	}
}

// findCopy returns the copy of a robot that this leader can use.
func (l *leader) findCopy(p *planProgress, name string) (stored Copy, isUsable bool) {
	stored, found := p.state.Copies[name]
	member, isMember := l.view.findMember(name)
	return stored, found && isMember && !member.IsDistrusted && !stored.IsUnresponsive && !slices.Contains(p.expiredNames, name)
}

func (l *leader) readCopies(p *planProgress) {
	p.held = nil
	for name := range p.state.Copies {
		if stored, isUsable := l.findCopy(p, name); isUsable {
			p.held, p.synced[name] = p.held.Union(stored.Present), stored.Synced
			p.possibleCopies[name] = p.possibleCopies[name].Union(stored.Present)
		}
	}
	if p.ignoresHolders {
		return
	}

	// Only a state from this epoch is complete: a previous leader may have relied on a later one than an older state.
	for _, name := range l.groupNames {
		stored, isUsable := l.findCopy(p, name)
		switch {
		case stored.IsUnresponsive:
		case !isUsable:
			delete(p.possibleCopies, name)
			delete(p.synced, name)
		case slices.Contains(p.formerHolders, name) && l.isCopyRecreated(p, stored):
			p.formerHolders = slices.DeleteFunc(slices.Clone(p.formerHolders), func(holder string) bool { return holder == name })
			p.possibleCopies[name] = stored.Present
		case slices.Contains(p.formerHolders, name):
			l.continueFromHolder(p)
			fallthrough
		default:
			p.possibleCopies[name] = stored.Present
		}
	}
}

// isCopyRecreated reports whether a holder has no bundle bytes although more than a window is known to have been sent. It
// has then deleted the plan and stored it again, and proves nothing about the other holders.
func (l *leader) isCopyRecreated(p *planProgress, stored Copy) bool {
	record, _ := findRecord(l.transfers, p.state.Plan.ID)
	isSentKnown := record.Sent.Difference(p.state.getAllSegments()).IsEmpty()
	return isSentKnown && p.state.countBundleBytes(stored.Present) == 0 && p.state.countBundleBytes(record.Sent.Difference(record.Withheld)) > WindowSize
}

// continueFromHolder stops waiting for the other former holders. By the invariant of window, they have at most one
// window more than the one that this leader has reached. That lag is deducted from repeatableBytes.
func (l *leader) continueFromHolder(p *planProgress) {
	var repeated protocol.SegmentSet
	record, _ := findRecord(l.transfers, p.state.Plan.ID)
	for _, name := range p.formerHolders {
		if !p.state.Copies[name].IsUnresponsive {
			repeated = repeated.Union(p.possibleCopies[name])
			if delete(p.possibleCopies, name); slices.Contains(record.AbsentHolders, name) { // No holder need have the withheld segments.
				p.possibleCopies[name] = record.Withheld
			}
		}
	}
	for _, segments := range p.possibleCopies {
		repeated = repeated.Difference(segments)
	}
	p.formerHolders, l.repeatableBytes = nil, max(0, l.repeatableBytes-p.state.countBytes(repeated.Difference(p.held)))
}

func (l *leader) updateWithheld(p *planProgress) {
	p.withheld, p.absentHolders = nil, nil
	missing := p.listMissing().Difference(p.inFlight)
	for name, segments := range p.possibleCopies {
		if segments = segments.Intersection(missing); !segments.IsEmpty() {
			p.withheld, p.absentHolders = p.withheld.Union(segments), append(p.absentHolders, name)
		}
	}
	slices.Sort(p.absentHolders)
}

// releaseWithheld allows the withheld segments to cross the uplink again.
func (l *leader) releaseWithheld(p *planProgress) {
	for name, segments := range p.possibleCopies {
		p.possibleCopies[name] = segments.Difference(p.withheld)
	}
	if p.ignoresHolders {
		maps.DeleteFunc(p.possibleCopies, func(name string, _ protocol.SegmentSet) bool { return slices.Contains(p.absentHolders, name) })
	}
	p.withheld, p.absentHolders = nil, nil
}

// releaseSmallGaps downloads withheld segments again if they fit into what the latest change of the group may cost.
// The gaps of all records count, also of those that no download needs now: a returning holder may lack all of a gap.
func (l *leader) releaseSmallGaps() {
	var gaps []*download
	var byteCount int64
	for _, d := range l.downloads {
		if p := d.progress; d.isActive && !d.isEstimateOnly() && p != nil && !p.withheld.IsEmpty() && !l.isAwaitingConfirmation(p) {
			gaps, byteCount = append(gaps, d), byteCount+p.state.countBytes(p.withheld)
		}
	}
	if len(gaps) == 0 {
		return
	}

	totalBytes := byteCount + l.countUnrecordedBytes(gaps)
	for _, transfer := range l.transfers {
		if !slices.ContainsFunc(gaps, func(d *download) bool { return d.planID == transfer.Plan }) {
			totalBytes += l.countGapBytes(transfer)
		}
	}

	isRepeatable := totalBytes <= l.repeatableBytes
	if isRepeatable {
		l.repeatableBytes -= byteCount
	}
	for _, d := range gaps {
		if isRepeatable {
			l.releaseWithheld(d.progress)
		} else if l.canProceed(d) {
			l.measureWithheld(d)
		}
	}
}

// countUnrecordedBytes returns how much the previous leader may have requested, without a record, of the downloads
// that are not among gaps.
func (l *leader) countUnrecordedBytes(gaps []*download) (byteCount int64) {
	for manifest, size := range l.unrecordedSizes {
		switch d := l.findDownload(manifest); {
		case slices.Contains(gaps, d):
		case size >= 0:
			byteCount += min(size, l.maxUnrecordedSize)
		case d != nil && d.isActive:
			byteCount += l.maxUnrecordedSize
		}
	}
	return max(0, byteCount-maxUnrecordedBytes)
}

// removeEndedUnrecordedSizes keeps the downloads that have ended since the takeover from counting against the window of a later failure.
func (l *leader) removeEndedUnrecordedSizes() {
	maps.DeleteFunc(l.unrecordedSizes, func(manifest object.Digest, _ int64) bool { return l.findDownload(manifest) == nil })
}

// countGapBytes returns an upper bound of the bytes of a record that have crossed the uplink, and that the group lacks.
func (l *leader) countGapBytes(transfer protocol.Transfer) int64 {
	state, isStored := l.plans[transfer.Plan]
	switch d := l.findDownload(transfer.Manifest); {
	case transfer.Plan.IsZero(), l.isStaleRecord(transfer) && len(l.listAbsentHolders(transfer)) == 0:
		return 0
	case !isStored:
		return WindowSize
	case d != nil && d.planID == transfer.Plan && d.progress != nil:
		return state.countBytes(d.progress.withheld)
	default:
		return state.countBytes(transfer.Sent.Difference(state.listStoredSegments()))
	}
}

// isAwaitingConfirmation reports whether an absent holder is reachable, and about to confirm the lease.
func (l *leader) isAwaitingConfirmation(p *planProgress) bool {
	return slices.ContainsFunc(p.absentHolders, func(name string) bool { return l.view.hasMember(name) && !slices.Contains(l.groupNames, name) }) &&
		!l.isDue(l.grantTime+stallReportDelay)
}

// runHolderTimeout releases the withheld segments of d once their holders have been absent for the holder timeout.
func (l *leader) runHolderTimeout(d *download) {
	p, record := d.progress, findTransfer(l.transfers, d.target.Manifest)
	if p.ignoresHolders {
		return // The records of the absent robots expire, and checkPlan then replaces the plan.
	}
	if p.withheld.IsEmpty() {
		// A peer that fails intermittently does not restart the timeout.
		if p.isRecorded && p.held.Difference(p.state.Copies[l.view[0].Name].Present).IsEmpty() {
			delete(l.waitStartTimes, record.Manifest)
			record.WaitDuration = 0
			l.setTransfer(record)
		}
		return
	}

	if !p.isRecorded {
		if !l.isPlanInUse(d) {
			return
		}
		l.inheritHolderTimeout(d)
		l.takeOverRecord(d)
		record = findTransfer(l.transfers, d.target.Manifest)
	}
	if !l.waitForHolders(&record) {
		l.addExpiredTransfer(record)
		record.WaitDuration, p.isRepeated = 0, true
		p.expiredNames = append(p.expiredNames, slices.DeleteFunc(slices.Clone(p.absentHolders), func(name string) bool { return !l.view.hasMember(name) })...)
		l.releaseWithheld(p)
	}
	l.setTransfer(record)
}
