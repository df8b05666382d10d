package site

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// WindowSize limits the bytes that the leader has requested and that a holder has not synced. The rest of the
	// 1 MiB that a leader's failure may cost is for the successor's handshake and descriptors.
	WindowSize = 960 << 10
	// ReplicaCount is the number of peers, the first by name, that receive segments directly from the leader and
	// sync them promptly. They and the leader are the preferred holders of a running download.
	ReplicaCount = 3
	// minHolderCount is the number of holders below which robots that are not preferred are added too.
	minHolderCount = 2
	// maxHolderLag is how many bytes a robot may lack, beyond the best peer, before it stops limiting the window. It
	// affects only speed.
	maxHolderLag = 384 << 10
	// readmissionBytes are downloaded before a removed holder is preferred again. Each removal can leave the
	// uplink idle for a round trip.
	readmissionBytes = 16 << 20
	// minRecordedBytes is the use of the window from which plans are recorded, so that a small update costs no write.
	minRecordedBytes = WindowSize / 4
	// maxUnrecordedBytes may be requested of other plans while one is recorded.
	maxUnrecordedBytes = 1<<20 - WindowSize
)

// window decides how much a leader may request, and which robots are holders. It keeps this invariant, which depends
// on no clock:
//
//	Whichever holder of each record a successor reaches, those holders together lack at most WindowSize of what this
//	leader has requested, and nothing that earlier leaders received except the record's Withheld.
//
// An interruption therefore costs one window. Three rules give the invariant:
//
//  1. A robot becomes a holder only if it has synced what earlier leaders received, and its lag fits in the window.
//  2. A holder limits the window from its proposal until the registry has confirmed its removal.
//  3. All that is requested of a plan limits the window until the registry has confirmed its record.
type window struct {
	// repeatableBytes is how much of the withheld segments may be downloaded again without a wait.
	repeatableBytes int64
	// unrecordedSizes has, by manifest, the size of each download that was requested right after the takeover and had no record.
	// It is negative until the plan is known. The previous leader has requested at most maxUnrecordedSize of each.
	unrecordedSizes   map[object.Digest]int64
	maxUnrecordedSize int64
	// readmissionOffsets has the value of receivedBytes from which each removed holder is preferred again.
	readmissionOffsets map[string]int64
	credits
}

// countUsedBytes returns the part of the window that the invariant, and the robots that keep up, leave unusable.
func (l *leader) countUsedBytes() int64 {
	byteCount := l.countReservedBytes()
	for _, d := range l.downloads {
		if d.progress != nil {
			byteCount += max(l.countExposedBytes(d), l.countFollowerLag(d.progress))
		}
	}
	return byteCount
}

// countExposedBytes returns how many bytes of d a successor might repeat, whichever record it reads.
func (l *leader) countExposedBytes(d *download) (byteCount int64) {
	// A finished download has no record once its version is superseded, or if its holders are transient.
	p, needsHolders := d.progress, len(findTransfer(l.transfers, d.target.Manifest).Holders) > 0
	for _, update := range l.possibleRecords {
		record, found := findRecord(update.Transfers, d.planID)
		if !found {
			record = findTransfer(update.Transfers, d.target.Manifest)
		}
		switch {
		case record.Plan == d.planID && len(record.Holders) > 0:
			for _, name := range record.Holders {
				byteCount = max(byteCount, p.countLag(name))
			}
		case !l.view.HasManifest(record.Manifest) || !record.Plan.IsZero() || (needsHolders && len(record.Holders) == 0):
			byteCount = max(byteCount, p.state.countBytes(p.credited))
		default:
			byteCount = max(byteCount, l.countFinishedLag(d, update.Transfers))
		}
	}
	return byteCount
}

// countFinishedLag returns the most that a holder of a running download lacks of the finished download d. A holder in
// the group counts only briefly: it may not need that image.
func (l *leader) countFinishedLag(d *download, transfers []protocol.Transfer) (byteCount int64) {
	for _, transfer := range transfers {
		if running := l.findDownload(transfer.Manifest); running == nil || !running.isActive || !running.isRecorded() || running.progress.credited.IsEmpty() {
			continue // Only a download that proceeds removes its absent holders.
		}
		for _, name := range transfer.Holders {
			member, isInGroup := l.group.findMember(name)
			if lag := d.progress.countLag(name); lag > byteCount &&
				(!isInGroup || (!member.HasManifest(d.target.Manifest) && !l.isDue(d.endTime+l.challengeTimeout))) {
				byteCount = lag
			}
		}
	}
	return byteCount
}

// countLag returns how much a robot has not synced of what this leader has requested.
func (p *planProgress) countLag(name string) int64 {
	return p.state.countBytes(p.credited.Difference(p.synced[name]))
}

// countFollowerLag returns the most requested bytes that a robot lacks, among those that keep up. The window waits
// for them although they are not recorded, so that they need no holder if they are the only survivors.
func (l *leader) countFollowerLag(p *planProgress) (byteCount int64) {
	inFlightBytes := p.state.countBytes(p.inFlight.Difference(p.held))
	for _, name := range l.groupNames {
		stored, isUsable := l.findCopy(p, name)
		if lag := p.state.countBytes(p.credited.Difference(stored.Present)); isUsable && !stored.HasWriteFailure && lag <= inFlightBytes+maxHolderLag {
			byteCount = max(byteCount, lag)
		}
	}
	return max(byteCount, inFlightBytes)
}

// occupiesWindow reports whether an inactive download must still be counted.
func (l *leader) occupiesWindow(d *download) bool {
	p, manifest := d.progress, d.target.Manifest
	if p == nil {
		return false
	}

	// A successor without the only holder may repeat a window of this download, so limitUnrecordedBytes still applies.
	isUnreplicated := p.isRecorded && len(l.view.ListHolders(manifest)) == 1 && len(l.view.ListRequests(manifest)) > 0
	return isUnreplicated || !p.inFlight.IsEmpty() || ((p.isRecorded || l.view.HasManifest(manifest)) && l.countExposedBytes(d) > 0)
}

// updateHolders maintains the records of the plans that this leader downloads.
func (l *leader) updateHolders() {
	for _, d := range l.downloads {
		p := d.progress
		if p == nil || l.view.HasManifest(d.target.Manifest) || (!p.isRecorded && !l.needsRecord(d)) {
			continue
		}
		if !p.isRecorded {
			l.takeOverRecord(d)
		}

		record := findTransfer(l.transfers, d.target.Manifest)
		record.Sent = p.held.Union(p.unlogged).Union(p.withheld)
		l.updateRecordedWithheld(p, &record)
		if !l.expectsChallenge() {
			l.replaceHolders(d, &record)
		}
		l.setTransfer(record)
	}
}

// needsRecord reports whether the plan of d is to be recorded now. That waits for the first segment, by which time
// the peers store the plan, and for the admission, because every leader resumes a recorded plan without one. The
// record of an absent robot is never replaced by that of a plan which ignores it.
func (l *leader) needsRecord(d *download) bool {
	p := d.progress
	if findTransfer(l.transfers, d.target.Manifest).Plan == d.planID {
		return true
	}
	if p.credited.IsEmpty() || !l.isPlanInUse(d) || (p.ignoresHolders && len(l.listAwaitedRobots(d)) > 0) {
		return false
	}
	if slices.ContainsFunc(l.downloads, (*download).isRecorded) {
		return p.state.countBytes(p.state.getAllSegments()) > maxUnrecordedBytes
	}
	return !p.credited.Intersection(p.held).IsEmpty() && l.countUsedBytes() >= minRecordedBytes
}

// limitUnrecordedBytes returns how much of freeBytes d may request. A successor without a holder may repeat a window
// of the recorded plans, and knows nothing of the others.
func (l *leader) limitUnrecordedBytes(d *download, freeBytes int64) int64 {
	isUnrecorded := func(other *download) bool {
		p := other.progress
		_, isSaved := findRecord(l.possibleRecords[0].Transfers, other.planID)
		return other.isActive && p != nil && !p.isComplete && !p.ignoresHolders && !isSaved
	}
	isConfirmed := func(other *download) bool { return other.isRecorded() && !isUnrecorded(other) }
	isOtherRunning := func(transfer protocol.Transfer) bool { return isRunningRecord(transfer) && transfer.Plan != d.planID }
	if !isUnrecorded(d) || (!slices.ContainsFunc(l.downloads, isConfirmed) && !slices.ContainsFunc(l.possibleRecords[0].Transfers, isOtherRunning)) {
		return freeBytes
	}

	remainingBytes := int64(maxUnrecordedBytes)
	for _, other := range l.downloads {
		if isUnrecorded(other) {
			remainingBytes -= other.progress.state.countBytes(other.progress.inFlight)
		}
	}
	if d.isRecorded() {
		remainingBytes = min(remainingBytes, maxUnrecordedBytes-d.progress.state.countBytes(d.progress.credited))
	}
	return min(freeBytes, remainingBytes)
}

func (l *leader) takeOverRecord(d *download) {
	record := findTransfer(l.transfers, d.target.Manifest)
	if record.Plan != d.planID {
		record = protocol.Transfer{Manifest: d.target.Manifest, Plan: d.planID, Series: d.target.computeSeries()}
	}
	if d.isWhollyNeeded() {
		record.Series = d.target.computeSeries()
	}
	d.progress.isRecorded = l.setTransfer(record)
}

// updateRecordedWithheld keeps in record the segments that were withheld, until the holders have synced all that has
// returned. A holder need not have them, so a successor must not take it to have.
func (l *leader) updateRecordedWithheld(p *planProgress, record *protocol.Transfer) {
	if len(p.formerHolders) > 0 && p.credited.IsEmpty() {
		return // The record is still exact.
	}

	returned := record.Withheld.Intersection(p.held).Difference(p.credited)
	if !slices.ContainsFunc(record.Holders, func(name string) bool { return !returned.Difference(p.synced[name]).IsEmpty() }) {
		record.Withheld, record.AbsentHolders = p.withheld, p.absentHolders
		return
	}

	names := slices.Concat(record.AbsentHolders, p.absentHolders)
	slices.Sort(names)
	record.Withheld, record.AbsentHolders = record.Withheld.Union(p.withheld), slices.Compact(names)
}

// replaceHolders removes the holders that lag, and adds others by rule 1. A record always keeps a holder.
func (l *leader) replaceHolders(d *download, record *protocol.Transfer) {
	p := d.progress
	suitable := l.listSuitableHolders(p)
	holders := slices.DeleteFunc(slices.Clone(record.Holders), func(name string) bool { return !slices.Contains(suitable, name) })

	inherited := p.held.Difference(p.credited).Difference(record.Withheld)
	availableBytes := WindowSize - l.countUsedBytes() + max(l.countExposedBytes(d), l.countFollowerLag(p))
	for index, name := range suitable {
		isPreferred := index <= ReplicaCount && len(holders) <= ReplicaCount && l.receivedBytes >= l.readmissionOffsets[name]
		if (isPreferred || len(holders) < minHolderCount) && !slices.Contains(holders, name) &&
			inherited.Difference(p.synced[name]).IsEmpty() && p.countLag(name) <= availableBytes {
			holders = append(holders, name)
		}
	}

	if len(holders) == 0 || (len(p.formerHolders) > 0 && p.credited.IsEmpty()) {
		return
	}
	for _, name := range record.Holders {
		if !slices.Contains(holders, name) && slices.Contains(l.groupNames, name) {
			l.readmissionOffsets[name] = l.receivedBytes + readmissionBytes
		}
	}
	slices.Sort(holders)
	record.Holders = holders
}

// listSuitableHolders returns the robots that store the plan and keep up: this one, then the others by name.
func (l *leader) listSuitableHolders(p *planProgress) []string {
	received, lags := p.credited.Intersection(p.held), map[string]int64{}
	var names []string
	for _, member := range l.group {
		if stored, isUsable := l.findCopy(p, member.Name); isUsable && !stored.HasWriteFailure && !member.IsStalled() {
			names, lags[member.Name] = append(names, member.Name), p.state.countBytes(received.Difference(stored.Synced))
		}
	}

	maxLag := l.measureBestPeerLag(p, lags) + maxHolderLag
	return slices.DeleteFunc(names, func(name string) bool { return lags[name] > maxLag })
}

// measureBestPeerLag returns the least of the peers' lags. It is this robot's if no peer has synced anything for the
// challenge timeout: their disks are hung, or they cannot connect to it.
func (l *leader) measureBestPeerLag(p *planProgress, lags map[string]int64) int64 {
	self, receivedBytes := l.view[0].Name, p.state.countBytes(p.credited.Intersection(p.held))
	bestLag := receivedBytes
	for name, lag := range lags {
		if name != self {
			bestLag = min(bestLag, lag)
		}
	}

	if bestLag == 0 || receivedBytes-bestLag != p.replicatedBytes {
		p.replicatedBytes, p.replicationTime = receivedBytes-bestLag, l.now
	}
	if ownLag, isWritable := lags[self]; isWritable && bestLag > 0 && l.isDue(p.replicationTime+l.challengeTimeout) {
		return min(bestLag, ownLag)
	}
	return bestLag
}
