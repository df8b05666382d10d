package site

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// minCreditSegments keeps the requests under 1% of the bytes, and maxCreditSegments limits what one delays.
	minCreditSegments, maxCreditSegments = 2, 8
	// descriptorLookahead is the number of parts whose descriptors are requested ahead of their segments, so a
	// part boundary costs no round trip.
	descriptorLookahead = 8
	// overheadPercent converts payload to the IP bytes that an uplink policy limits.
	overheadPercent = 10

	// slowWindowDuration is the time that a window needs at 400 kbit/s. Another robot tries a slower download,
	// because the cause may be this robot's radio, CPU or disk.
	slowWindowDuration = 20 * time.Second
	// maxArrivalGap separates a slow uplink from an interrupted one.
	maxArrivalGap = 10 * time.Second
	// maxSlowLeaderCount is the number of slow leaders in slowLeaderPeriod after which the uplink is taken to be slow.
	maxSlowLeaderCount = 2
	slowLeaderPeriod   = time.Hour
)

// credits is the state by which a leader spaces and measures its requests.
type credits struct {
	// inFlightBytes are requested and not stored, and receivedBytes have been stored in this epoch.
	inFlightBytes, receivedBytes int64
	// creditTime and creditBytes describe the latest credit, for the site's rate limit.
	creditTime  time.Duration
	creditBytes int64

	// The current measurement of the rate began at measurementTime, when receivedBytes was measurementBytes.
	measurementTime, arrivalTime time.Duration
	measurementBytes             int64
	// isSlow stops further credits, so that the change of leader repeats no byte.
	isSlow bool
}

// issueCredits keeps the window full.
func (l *leader) issueCredits() {
	l.measureRate()
	if l.isSlow || l.expectsChallenge() {
		return
	}

	freeBytes := WindowSize - l.countUsedBytes()
	for _, d := range l.downloads {
		if d.progress == nil || !l.canProceed(d) {
			continue
		}
		l.requestDescriptors(d)
		for byteCount := int64(1); byteCount > 0; freeBytes -= byteCount {
			byteCount = l.issueCredit(d, freeBytes)
		}
	}
}

// requestDescriptors requests the descriptors of the next parts, and the one that is needed next to tell whether
// the withheld segments are few.
func (l *leader) requestDescriptors(d *download) {
	p := d.progress
	var parts []int
	for segments := range p.listRequestable().Ranges(p.state.PartSizes) {
		if parts = slices.Compact(append(parts, segments.Part)); len(parts) == descriptorLookahead {
			break
		}
	}

	var withheldBytes int64
	for segments := range p.withheld.Ranges(p.state.PartSizes) {
		partSize := p.state.PartSizes[segments.Part]
		if partSize < 0 {
			parts = append(parts, segments.Part)
		}
		if withheldBytes += segments.CountBytes(partSize); withheldBytes > l.repeatableBytes {
			break
		}
	}

	for _, index := range parts {
		if p.state.PartSizes[index] < 0 && !p.isDescriptorRequested[index] {
			p.isDescriptorRequested[index] = true
			l.startDownloadAction(d, FetchDescriptor{Epoch: l.lease.Epoch, Plan: d.planID, Index: index})
		}
	}
}

// issueCredit requests the next segments of d if freeBytes and the uplink policy allow it, and returns their size.
func (l *leader) issueCredit(d *download, freeBytes int64) (byteCount int64) {
	p := d.progress
	requestable := p.listRequestable()
	segments, found := selectCredit(p.state, requestable, freeBytes, l.policy.BitsPerSecond > 0)
	// Bundles are useless without their bases, which the recipe names.
	if !found || segments.Part > 0 && !d.isOpen || !d.isOpen && !d.hasJob || !l.isAllowedByPolicy() {
		return 0
	}

	credit := Credit{Epoch: l.lease.Epoch, Plan: d.planID, Segments: segments, IsRepeated: p.isRepeated}
	if l.policy.BitsPerSecond == 0 { // A limited download needs no additional connections.
		credit.RemainingBytes = estimateBytes(p.state, requestable)
	}
	l.startDownloadAction(d, credit)

	added := p.state.newSegmentSet(segments)
	p.credited, p.inFlight = p.credited.Union(added), p.inFlight.Union(added)
	byteCount = p.state.countBytes(added)
	l.inFlightBytes += byteCount
	l.chargePolicy(byteCount)
	return byteCount
}

// selectCredit returns the first segments of requestable that fit in freeBytes and are worth a request.
func selectCredit(state PlanState, requestable protocol.SegmentSet, freeBytes int64, isRateLimited bool) (protocol.SegmentRange, bool) {
	for segments := range requestable.Ranges(state.PartSizes) {
		partSize := state.PartSizes[segments.Part]
		if partSize < 0 {
			break
		}

		minCount, maxCount := minCreditSegments, maxCreditSegments
		if isRateLimited { // Each response is a burst at the link's rate.
			minCount, maxCount = 1, 1
		}
		if segments.SegmentCount <= maxCount && segments.CountBytes(partSize) <= freeBytes {
			return segments, true
		}
		segments.SegmentCount = min(maxCount, int(freeBytes/protocol.SegmentSize))
		return segments, segments.SegmentCount >= minCount
	}
	return protocol.SegmentRange{}, false
}

// estimateBytes returns the size of segments. It takes a part without a descriptor to be as large as the bundle before it.
func estimateBytes(state PlanState, segments protocol.SegmentSet) (byteCount int64) {
	var bundleSize int64
	for run := range segments.Ranges(state.PartSizes) {
		partSize := state.PartSizes[run.Part]
		if partSize < 0 {
			byteCount += bundleSize
			continue
		}
		if byteCount += run.CountBytes(partSize); run.Part > 0 {
			bundleSize = partSize
		}
	}
	return byteCount
}

func (l *leader) finishCredit(d *download, p *planProgress, credit Credit, result Result) {
	p.inFlight = p.inFlight.Difference(p.state.newSegmentSet(credit.Segments))
	if result.Outcome == Succeeded {
		d.failureCount = 0
	} else {
		l.measurementTime = l.now
	}
}

func (l *leader) hasRunningCredit() bool {
	return slices.ContainsFunc(l.downloads, func(d *download) bool { return d.progress != nil && !d.progress.inFlight.IsEmpty() })
}

// isAllowedByPolicy spaces credits by their transmission time at the site's rate limit.
func (l *leader) isAllowedByPolicy() bool {
	rate := l.policy.BitsPerSecond
	return l.policy.HoldReason == "" && (rate <= 0 || l.isDue(l.creditTime+time.Duration(8*l.creditBytes*int64(time.Second)/rate)))
}

// chargePolicy deducts a credit from the site's budget. The last credit may exceed the remainder, so that the
// registry also finds the budget exhausted.
func (l *leader) chargePolicy(payloadBytes int64) {
	l.creditTime, l.creditBytes = l.now, payloadBytes*(100+overheadPercent)/100
	if l.policy.RemainingBytes == 0 {
		return
	}
	if l.policy.RemainingBytes -= l.creditBytes; l.policy.RemainingBytes <= 0 {
		l.policy.HoldReason = "the monthly uplink budget is used up"
	}
}

// measureRate updates receivedBytes, and detects a download that is slow although the window is full.
func (l *leader) measureRate() {
	var inFlightBytes int64
	for _, action := range l.pending {
		if credit, isCredit := action.operation.(Credit); isCredit {
			state := action.progress.state
			inFlightBytes += state.countBytes(state.newSegmentSet(credit.Segments).Difference(state.Copies[l.view[0].Name].Present))
		}
	}
	arrivedBytes := l.inFlightBytes - inFlightBytes
	if l.inFlightBytes = inFlightBytes; arrivedBytes <= 0 {
		return
	}

	l.receivedBytes += arrivedBytes
	if inFlightBytes < WindowSize/2 || l.lease.IsDisconnected || l.now > l.arrivalTime+maxArrivalGap || l.receivedBytes > l.measurementBytes+WindowSize {
		l.measurementTime, l.measurementBytes = l.now, l.receivedBytes
	}
	l.arrivalTime = l.now
	l.isSlow = l.isSlow || l.now > l.measurementTime+slowWindowDuration && l.view.hasFasterCandidate()
}

// hasFasterCandidate reports whether another robot should try a download that is slow on view[0].
func (v View) hasFasterCandidate() bool {
	slowNames := v.selectNames(func(member Member) bool { return member.Lease.WasSlow })
	return !v[0].Lease.WasSlow && len(slowNames) < maxSlowLeaderCount &&
		slices.ContainsFunc(v[1:], func(member Member) bool { return !member.Lease.WasSlow && !member.IsStalled() })
}
