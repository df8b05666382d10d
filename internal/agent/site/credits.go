package site

import (
	"cmp"
	"maps"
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
	// smallPartLookahead replaces it while all known bundles have at most maxSmallPartSize.
	smallPartLookahead = 32
	maxSmallPartSize   = WindowSize / descriptorLookahead
	// maxPrefetchedPartSize limits the descriptors of prefetchDescriptors to about 16 KB together.
	maxPrefetchedPartSize = 512 << 10
	// deferredLookaheadBytes shortens that for protocol.Plan.HasDeferredParts. A part of unknown size counts as half.
	deferredLookaheadBytes = 2 << 20
	// overheadPercent converts payload to the IP bytes that an uplink policy limits.
	overheadPercent = 10

	// slowWindowDuration is the time that a window needs at 400 kbit/s. Another robot tries a slower download,
	// because the cause may be this robot's radio, CPU or disk.
	slowWindowDuration = 20 * time.Second
	// slowWindowRoundTripCount extends it behind a congested uplink, where TCP's slow start alone takes that long.
	slowWindowRoundTripCount = 20
	// sharedWindowDuration for each robot extends it while the window waits for holders. A shared channel of
	// 2.6 Mbit/s needs that long whichever robot leads.
	sharedWindowDuration = 3 * time.Second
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

	// bypassedBytes is how far the other downloads have exceeded their share, ahead of the oldest.
	bypassedBytes int64
	// holdTime, unless zero, is since when the uplink policy has held downloads.
	holdTime time.Duration

	// The current measurement of the rate began at measurementTime, when receivedBytes was measurementBytes and nodeLimitedBytes
	// was measurementNodeBytes.
	measurementTime, arrivalTime           time.Duration
	measurementBytes, measurementNodeBytes int64
	// roundTrip, pathBytes and nodeLimitedBytes are those of the latest Input.
	roundTrip                   time.Duration
	pathBytes, nodeLimitedBytes int64
	lag                         lagEstimate
	meter                       speedMeter
	// isSlow stops further credits, so that the change of leader repeats no byte.
	isSlow bool
}

// requestDescriptors requests the descriptors of the next parts of a demand. Those of a large plan wait for its
// admission, which may discard it.
func (l *leader) requestDescriptors(next demand) {
	d, p := next.download, next.download.progress
	if !next.isInput && p.admissionState == statePending && p.state.Plan.OutputSize > WindowSize {
		return
	}

	var parts []int
	var lookaheadBytes int64
	lookaheadCount := selectLookaheadCount(p.state.PartSizes)
	for segments := range next.segments.Intersection(p.listRequestable()).Ranges(p.state.PartSizes) {
		if parts = slices.Compact(append(parts, segments.Part)); len(parts) == lookaheadCount {
			break
		}
		if partSize := p.state.PartSizes[segments.Part]; partSize >= 0 {
			lookaheadBytes += segments.CountBytes(partSize)
		} else {
			lookaheadBytes += deferredLookaheadBytes / 2
		}
		if p.state.Plan.HasDeferredParts && lookaheadBytes >= deferredLookaheadBytes {
			break
		}
	}
	l.fetchDescriptors(d, parts)
	l.prefetchDescriptors(d)
}

// prefetchDescriptors requests, once, the descriptors of all small parts at the start of a new update. Learning first that its
// bundles are small would cost a round trip.
func (l *leader) prefetchDescriptors(d *download) {
	p := d.progress
	isUpdate := len(p.state.Plan.Bases) > 0 && !p.state.Plan.HasDeferredParts
	if p.hasPrefetched || !isUpdate || d.isResumed || !d.isAdmitted() || slices.ContainsFunc(p.state.PartSizes[1:], func(size int64) bool { return size > maxSmallPartSize }) {
		return
	}
	p.hasPrefetched = true
	for segments := range p.listRequestable().Intersection(protocol.NewPartSet(1, 1+smallPartLookahead)).Ranges(p.state.PartSizes) {
		l.fetchDescriptor(d, segments.Part, maxPrefetchedPartSize)
	}
}

// selectLookaheadCount returns how many descriptors to request ahead, given the part sizes of a plan, which are negative if
// unknown. The deltas of a build are so small that descriptorLookahead of them would not fill a round trip.
func selectLookaheadCount(partSizes []int64) int {
	var knownCount int
	for _, size := range partSizes[min(len(partSizes), 1):] {
		if size > maxSmallPartSize {
			return descriptorLookahead
		}
		if size >= 0 {
			knownCount++
		}
	}
	if knownCount == 0 {
		return descriptorLookahead
	}
	return smallPartLookahead
}

// measureWithheld requests the descriptor that is needed next to tell whether the withheld segments of d are few.
func (l *leader) measureWithheld(d *download) {
	p := d.progress
	var parts []int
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
	l.fetchDescriptors(d, parts)
}

// renewSignatures requests again the descriptors that a retired key has signed, without which a robot that lacks those
// parts cannot copy them from its peers.
func (l *leader) renewSignatures() {
	for _, d := range l.downloads {
		if p := d.progress; p != nil && !p.state.UnsignedParts.IsEmpty() && l.canProceed(d) {
			var parts []int
			for segments := range p.state.UnsignedParts.Ranges(p.state.PartSizes) {
				parts = append(parts, segments.Part)
			}
			l.fetchDescriptors(d, parts[:min(len(parts), descriptorLookahead)])
		}
	}
}

func (l *leader) fetchDescriptors(d *download, parts []int) {
	for _, index := range parts {
		l.fetchDescriptor(d, index, 0)
	}
}

func (l *leader) fetchDescriptor(d *download, index int, maxPartSize int64) {
	p := d.progress
	isUnsigned := !p.state.UnsignedParts.Intersection(protocol.NewPartSet(index, index+1)).IsEmpty()
	if (p.state.PartSizes[index] < 0 || isUnsigned) && !p.isDescriptorRequested[index] {
		p.isDescriptorRequested[index] = true
		l.startDownloadAction(d, FetchDescriptor{Epoch: l.lease.Epoch, Plan: d.planID, Index: index, MaxPartSize: maxPartSize})
	}
}

// issueCredit requests the next segments of a demand if they fit in freeBytes, and returns their size. totalBytes
// remain of all downloads, and unrequestedBytes of those have no credit.
func (l *leader) issueCredit(next demand, freeBytes, totalBytes, unrequestedBytes int64) (byteCount int64) {
	d, p := next.download, next.download.progress
	segments, _ := next.findCreditableRange()
	minCount, maxCount := minCreditSegments, maxCreditSegments
	if l.policy.BitsPerSecond > 0 { // Each response is a burst at the link's rate, and needs no additional connection.
		minCount, maxCount, totalBytes, unrequestedBytes = 1, 1, 0, 0
	}
	if segments.SegmentCount > maxCount || segments.CountBytes(p.state.PartSizes[segments.Part]) > freeBytes {
		if segments.SegmentCount = min(maxCount, int(freeBytes/protocol.SegmentSize)); segments.SegmentCount < minCount {
			return 0
		}
	}

	l.startDownloadAction(d, Credit{
		Epoch: l.lease.Epoch, Plan: d.planID, Segments: segments, Priority: l.computePriority(next), IsRepeated: p.isRepeated,
		RemainingBytes: totalBytes, UnrequestedBytes: unrequestedBytes,
	})
	added := p.state.newSegmentSet(segments)
	p.credited, p.inFlight = p.credited.Union(added), p.inFlight.Union(added)
	byteCount, p.hasBundleCredit = p.state.countBytes(added), p.hasBundleCredit || segments.Part > 0
	l.inFlightBytes += byteCount
	l.chargePolicy(byteCount)
	return byteCount
}

// computePriority returns the remaining bytes as of some earlier credit. The registry serves equal priorities in order
// of arrival, so a value that rarely changes keeps the segments of one plan in the order of decoding.
func (l *leader) computePriority(next demand) uint64 {
	if next.remainingBytes == 0 {
		return 0
	}
	p := next.download.progress
	if p.inFlight.IsEmpty() || (next.remainingBytes < p.priorityBytes/4 && len(l.downloads) > 1) {
		p.priorityBytes = next.remainingBytes
	}
	return uint64(p.priorityBytes)
}

// withdrawCreditsIfHeld cancels the requests that the registry refuses under a hold, which would repeat every second.
// It first lets the bytes on the uplink arrive.
func (l *leader) withdrawCreditsIfHeld() {
	if l.policy.HoldReason == "" {
		l.holdTime = 0
		return
	}
	l.holdTime = cmp.Or(l.holdTime, l.now)
	if len(l.pending) == 0 || !l.isDue(max(l.holdTime, l.arrivalTime)+maxArrivalGap) {
		return
	}

	for _, d := range l.downloads {
		if slices.ContainsFunc(slices.Collect(maps.Values(l.pending)), func(action pendingAction) bool { return action.download == d && !action.isWithdrawn }) {
			l.withdrawCredits(d, nil)
			l.endDownload(d)
		}
	}
}

// withdrawCredits ends the credits of d, except those for the required parts.
func (l *leader) withdrawCredits(d *download, required protocol.SegmentSet) {
	for _, id := range slices.Sorted(maps.Keys(l.pending)) {
		action := l.pending[id]
		credit, isCredit := action.operation.(Credit)
		if isCredit && action.download == d && !action.isWithdrawn && !required.HasSegment(credit.Segments.Part, credit.Segments.FirstSegment) {
			l.startAction(d.target.Manifest, WithdrawCredit{id})
			action.isWithdrawn = true
			l.pending[id] = action
		}
	}
}

func (l *leader) finishCredit(d *download, p *planProgress, credit Credit, result Result) {
	p.inFlight = p.inFlight.Difference(p.state.newSegmentSet(credit.Segments))
	if result.Outcome == Succeeded {
		d.failureCount = 0
	} else {
		l.measurementTime = l.now
		l.meter.restartSamples(l.now)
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
	l.lag.addArrival(arrivedBytes, l.countUsedBytes()-inFlightBytes)
	usedBytes, maxDuration := inFlightBytes, max(slowWindowDuration, slowWindowRoundTripCount*l.roundTrip)
	busyBytes := l.computeWindowSize() / 2
	l.meter.addArrival(l.now, arrivedBytes, inFlightBytes+arrivedBytes >= busyBytes && l.now <= l.arrivalTime+maxArrivalGap)
	if inFlightBytes < busyBytes && len(l.group) > 2 { // If several peers are all slow, the cause may be this robot's radio.
		usedBytes, maxDuration = l.countUsedBytes(), max(maxDuration, time.Duration(len(l.view))*sharedWindowDuration)
	}

	// Another leader would be as slow, and cost an overloaded node a session and a plan. A node also waits while the holders do.
	measuredBytes := l.receivedBytes - l.measurementBytes
	isNodeSlow := l.now > l.measurementTime+maxDuration && inFlightBytes >= busyBytes && 2*(l.nodeLimitedBytes-l.measurementNodeBytes) > measuredBytes
	if usedBytes < busyBytes || l.lease.IsDisconnected || l.now > l.arrivalTime+maxArrivalGap || measuredBytes > WindowSize || isNodeSlow {
		l.restartMeasurement()
	}
	l.arrivalTime = l.now
	l.isSlow = l.isSlow || (l.now > l.measurementTime+maxDuration && l.view.hasFasterCandidate())
}

// postponeYield makes a slow leader measure again. A robot that has just left its group is about to request the lease, and would
// get a yielded one although it lacks the latest segments.
func (l *leader) postponeYield() {
	if l.isSlow {
		l.isSlow = false
		l.restartMeasurement()
	}
}

// handleTransportChange discards the measurement of UDP or TCP. Another leader would begin with the transport that was slow.
func (l *leader) handleTransportChange() {
	l.isSlow = false
	l.restartMeasurement()
}

func (l *leader) restartMeasurement() {
	l.measurementTime, l.measurementBytes, l.measurementNodeBytes = l.now, l.receivedBytes, l.nodeLimitedBytes
}

// hasFasterCandidate reports whether another robot should try a download that is slow on view[0].
func (v View) hasFasterCandidate() bool {
	slowNames := v.selectNames(func(member Member) bool { return member.Lease.WasSlow })
	return !v[0].Lease.WasSlow && len(slowNames) < maxSlowLeaderCount &&
		slices.ContainsFunc(v[1:], func(member Member) bool { return !member.Lease.WasSlow && !member.IsStalled() })
}
