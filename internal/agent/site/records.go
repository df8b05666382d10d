package site

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxIdleTransferCount leaves room for the records of new downloads.
	maxIdleTransferCount = protocol.MaxTransfers - maxConcurrentDownloads
	// finishedHolderCount is the number of holders in the record of a finished download. Any robot with the image
	// makes that record reachable, so more names would only cost uplink bytes and metadata writes.
	finishedHolderCount = 2
	// waitSaveCount is how often the progress of a holder timeout is recorded, after intervals that double from
	// minWaitSaveInterval.
	waitSaveCount       = 10
	minWaitSaveInterval = time.Second
)

// records is a leader's version of the transfer records of its lease.
type records struct {
	// transfers is sorted by manifest.
	transfers []protocol.Transfer
	// possibleRecords lists what the registry may have: the latest confirmed update, then all later ones.
	possibleRecords []protocol.TransferUpdate
	// sessionUpdateID is the update that came with the latest lease request.
	sessionUpdateID uint64
	// waitStartTimes has the holder timeouts that run, by manifest. It includes the waits of earlier leaders, so a
	// time may be negative.
	waitStartTimes map[object.Digest]time.Duration
	// challengeTimes has, by name, when robots outside of the LAN last reached the registry.
	challengeTimes map[string]time.Duration
	// neededManifests has the manifests whose bytes the group has needed while only absent robots held them.
	neededManifests map[object.Digest]bool
	// expiredTransfers are the latest records whose holder timeout has ended, oldest first.
	expiredTransfers []protocol.Transfer
}

func (l *leader) inheritRecords(transfers []protocol.Transfer) {
	l.possibleRecords, l.waitStartTimes = []protocol.TransferUpdate{{Transfers: transfers, Offer: &protocol.PlanOffer{}}}, map[object.Digest]time.Duration{}
	l.challengeTimes, l.neededManifests = map[string]time.Duration{}, map[object.Digest]bool{}

	isFormerName := func(name string) bool { return slices.Contains(l.config.FormerNames, name) }
	for _, transfer := range transfers {
		transfer.Holders = slices.DeleteFunc(slices.Clone(transfer.Holders), isFormerName)
		transfer.AbsentHolders = slices.DeleteFunc(slices.Clone(transfer.AbsentHolders), isFormerName)
		l.transfers = append(l.transfers, transfer)
	}
}

// HandleTransfersSaved reports that the registry has committed the update with the given ID.
func (m *Machine) HandleTransfersSaved(updateID uint64) {
	if l := m.leader; l != nil {
		index := slices.IndexFunc(l.possibleRecords, func(update protocol.TransferUpdate) bool { return update.ID == updateID })
		l.possibleRecords = l.possibleRecords[max(index, 0):]
	}
}

// prepareReconnection adds the running credits to the records, because the request must state all that may have been sent.
func (l *leader) prepareReconnection() {
	l.hasSession = false
	for _, d := range l.downloads {
		if p := d.progress; p != nil {
			p.unlogged = p.unlogged.Union(p.inFlight)
		}
		if record := findTransfer(l.transfers, d.target.Manifest); d.isRecorded() && record.Plan == d.planID {
			record.Sent = record.Sent.Union(d.progress.unlogged)
			l.setTransfer(record)
		}
	}
}

func (l *leader) handleReconnection() {
	l.hasSession, l.isSilent = true, false
	l.HandleTransfersSaved(l.sessionUpdateID)
	for _, d := range l.downloads {
		if !d.stall.IsPermanent {
			d.retryTime = 0
		}
	}
}

// appendUpdate returns a new update with the current records.
func (l *leader) appendUpdate() protocol.TransferUpdate {
	l.lastID++
	update := protocol.TransferUpdate{ID: l.lastID, Transfers: slices.Clone(l.transfers), Offer: new(l.offer)}
	l.possibleRecords = append(l.possibleRecords, update)
	return update
}

// proposeRecords makes a change of the records an update for the registry.
func (l *leader) proposeRecords() {
	if l.config.IsStandalone {
		l.possibleRecords[0].Transfers = l.transfers
		return
	}

	latest := l.possibleRecords[len(l.possibleRecords)-1]
	isCurrent := slices.EqualFunc(latest.Transfers, l.transfers, protocol.Transfer.Equal) && reflect.DeepEqual(*latest.Offer, l.offer)
	if l.hasSession && !isCurrent {
		latest = l.appendUpdate()
	}
	if len(l.possibleRecords) > 1 && latest.ID != l.sessionUpdateID {
		l.decision.Update = latest
	}
}

func findTransfer(transfers []protocol.Transfer, manifest object.Digest) protocol.Transfer {
	for index := range transfers {
		if transfers[index].Manifest == manifest {
			return transfers[index]
		}
	}
	return protocol.Transfer{Manifest: manifest}
}

// findRecord returns the record of a plan, whichever Manifest it has.
func findRecord(transfers []protocol.Transfer, planID object.Digest) (record protocol.Transfer, found bool) {
	for index := range transfers {
		if transfers[index].Plan == planID {
			return transfers[index], true
		}
	}
	return record, false
}

// setTransfer adds or replaces a record. It fails if there are too many.
func (l *leader) setTransfer(transfer protocol.Transfer) (isSet bool) {
	index, found := slices.BinarySearchFunc(l.transfers, transfer, func(left, right protocol.Transfer) int { return left.Manifest.Compare(right.Manifest) })
	switch {
	case found:
		l.transfers[index] = transfer
	case len(l.transfers) < protocol.MaxTransfers:
		l.transfers = slices.Insert(l.transfers, index, transfer)
	default:
		return false
	}
	return true
}

// updateRecords keeps a record for each manifest that is ready at the site, was downloaded last, or is held by
// unreachable robots. Downloads maintain the records of their plans themselves.
func (l *leader) updateRecords() {
	manifests := l.listRecordableManifests()
	previous := l.transfers
	l.transfers = nil
	maps.DeleteFunc(l.waitStartTimes, func(manifest object.Digest, _ time.Duration) bool { return !manifests.isListed[manifest] })

	for _, manifest := range manifests.digests {
		transfer, d := findTransfer(previous, manifest), l.findDownload(manifest)
		if d != nil && d.isRecorded() && !l.view.HasManifest(manifest) {
			l.setTransfer(transfer)
		} else if updated, isKept := l.refreshTransfer(transfer); isKept && len(l.transfers) < maxIdleTransferCount {
			l.setTransfer(updated)
		}
	}

	for _, d := range l.downloads {
		if d.isActive && l.view.HasManifest(d.target.Manifest) {
			l.recordCompletion(d.target)
			l.noteFinishedImage(d)
		}
	}
}

// listRecordableManifests returns distinct manifests in order of priority.
func (l *leader) listRecordableManifests() (set orderedSet) {
	for _, d := range l.downloads {
		set.addDigests(d.target.Manifest)
	}
	for index := range l.view {
		for _, request := range l.view[index].Requests {
			set.addDigests(request.Target.Manifest)
		}
	}
	for index := range l.view {
		for _, image := range l.view[index].Images {
			set.addDigests(image.Manifest)
		}
	}
	for _, transfer := range l.transfers {
		set.addDigests(transfer.Manifest)
	}
	return set
}

// refreshTransfer returns the next version of a record that no download maintains.
func (l *leader) refreshTransfer(transfer protocol.Transfer) (updated protocol.Transfer, isKept bool) {
	manifest := transfer.Manifest
	if l.view.HasManifest(manifest) {
		delete(l.waitStartTimes, manifest)
		updated = protocol.Transfer{Manifest: manifest, Series: transfer.Series, Holders: l.selectFinishedHolders(transfer)}
		return updated, len(updated.Holders) > 0 && (updated.Series != 0 || l.view.isNeeded(manifest))
	}

	// A holder that has deleted the plan must not count as one once it stores that plan again.
	hasDeletedPlan := func(name string) bool {
		member, isInGroup := l.group.findMember(name)
		return isInGroup && !transfer.Plan.IsZero() && !member.IsDistrusted && !member.hasPlan(transfer.Plan)
	}
	if holders := slices.DeleteFunc(slices.Clone(transfer.Holders), hasDeletedPlan); len(holders) > 0 {
		transfer.Holders = holders
	}

	if len(l.listAbsentHolders(transfer)) == 0 {
		delete(l.waitStartTimes, manifest)
		transfer.WaitDuration = 0
		isStored := slices.ContainsFunc(l.view, func(member Member) bool { return member.hasPlanFor(manifest) || member.hasPlan(manifest) })
		return transfer, len(transfer.Holders) > 0 && isStored
	}

	if l.waitForHolders(&transfer) {
		return transfer, true
	}
	l.addExpiredTransfer(transfer)
	return transfer, false
}

func (l *leader) addExpiredTransfer(transfer protocol.Transfer) {
	l.expiredTransfers = append(l.expiredTransfers[max(0, len(l.expiredTransfers)-protocol.MaxTransfers):], transfer)
}

// selectFinishedHolders keeps the recorded holders where it can, because each change is a metadata write.
func (l *leader) selectFinishedHolders(transfer protocol.Transfer) []string {
	holders := l.view.selectNames(func(member Member) bool { return member.HasManifest(transfer.Manifest) && !member.IsTransient })
	slices.SortStableFunc(holders, func(left, right string) int {
		return compareTrueFirst(slices.Contains(transfer.Holders, left), slices.Contains(transfer.Holders, right))
	})

	holders = holders[:min(len(holders), finishedHolderCount)]
	slices.Sort(holders)
	return holders
}

// recordCompletion makes target the latest download of its series, unless only transient robots hold it. The images of
// other references stay in the series: their next versions need them, and may not need target.
func (l *leader) recordCompletion(target Target) {
	series, finished := target.computeSeries(), findTransfer(l.transfers, target.Manifest)
	if finished.Series, finished.Holders = series, l.selectFinishedHolders(finished); len(finished.Holders) > 0 {
		for index, transfer := range l.transfers {
			switch {
			case transfer.Series != series:
			case !transfer.Plan.IsZero():
				l.transfers[index].IsStale = transfer.IsSuspended
			case !l.view.staysFollowed(transfer.Manifest, target.Manifest):
				l.transfers[index].Series = 0
			}
		}
		l.setTransfer(finished)
	}
	l.expiredTransfers = slices.DeleteFunc(l.expiredTransfers, target.mayShareFiles)
	delete(l.switchedSeries, series)
	l.completionTime = l.now
}

// staysFollowed reports whether manifest is the ready image of a followed tag that no member has moved to finished.
func (v View) staysFollowed(manifest, finished object.Digest) bool {
	hasImage := func(reference protocol.Reference, root object.Digest) func(Member) bool {
		return func(member Member) bool {
			return slices.ContainsFunc(member.Images, func(image Image) bool { return image.Status.Reference == reference && image.Manifest == root })
		}
	}
	return slices.ContainsFunc(v, func(member Member) bool {
		return slices.ContainsFunc(member.FollowedTags, func(tag protocol.Reference) bool {
			return hasImage(tag, manifest)(member) && !slices.ContainsFunc(v, hasImage(tag, finished))
		})
	})
}

// markSuspendedRecords sets IsSuspended from when a plan stops running until it is admitted again.
func (l *leader) markSuspendedRecords() {
	for index, transfer := range l.transfers {
		switch d := l.findDownload(transfer.Manifest); {
		case transfer.Plan.IsZero():
		case !l.isRunningPlan(transfer):
			l.transfers[index].IsSuspended = true
		case d.isAdmitted():
			l.transfers[index].IsSuspended, l.transfers[index].IsStale = false, false
		}
	}
}

// isRunningPlan reports whether a running download has the plan of record, or is about to resume it.
func (l *leader) isRunningPlan(record protocol.Transfer) bool {
	d := l.findDownload(record.Manifest)
	if d == nil || !d.isRunning() {
		return false
	}
	if d.planID.IsZero() || d.progress == nil {
		return isRunningRecord(record)
	}
	return d.planID == record.Plan && (d.isAdmitted() || isRunningRecord(record))
}

func isRunningRecord(transfer protocol.Transfer) bool {
	return !transfer.Plan.IsZero() && !transfer.IsSuspended
}

// isStaleRecord reports whether the site has finished another download of the series since it stopped the plan of transfer.
func (l *leader) isStaleRecord(transfer protocol.Transfer) bool {
	return transfer.IsStale && !l.isRunningPlan(transfer)
}

// listAbsentHolders returns the robots outside of the group that may hold bytes of transfer which the group lacks.
func (l *leader) listAbsentHolders(transfer protocol.Transfer) []string {
	if l.view.HasManifest(transfer.Manifest) {
		return nil
	}

	names := transfer.AbsentHolders
	if !l.reachesHolder(transfer) {
		names = slices.Concat(transfer.Holders, names)
	}
	if len(names) == 0 || l.storesAllSent(transfer) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(l.groupNames, name) })
}

// storesAllSent reports whether this robot, holder or not, has every segment of transfer that has crossed the uplink.
func (l *leader) storesAllSent(transfer protocol.Transfer) bool {
	if state, isStored := l.plans[transfer.Plan]; isStored {
		return state.countBytes(transfer.Sent.Difference(state.Copies[l.view[0].Name].Present)) == 0
	}
	if !transfer.Plan.IsZero() {
		return transfer.Sent.Difference(protocol.NewPartSet(0, 1)).IsEmpty()
	}
	return slices.ContainsFunc(l.view[0].Plans, func(plan Plan) bool {
		return plan.Manifest == transfer.Manifest && plan.IsComplete && plan.Mode == protocol.PlanComplete &&
			!slices.ContainsFunc(l.plans[plan.ID].Plan.Bases, func(base object.Digest) bool { return !l.view.HasManifest(base) })
	})
}

// reachesHolder reports whether a holder of transfer is in the group and still has its plan.
func (l *leader) reachesHolder(transfer protocol.Transfer) bool {
	return !transfer.Plan.IsZero() && slices.ContainsFunc(l.group, func(member Member) bool {
		return slices.Contains(transfer.Holders, member.Name) && member.hasPlan(transfer.Plan)
	})
}

// waitForHolders runs the holder timeout of transfer, and reports whether it continues. It updates WaitDuration only
// while a robot needs a download, so that an idle site writes nothing.
func (l *leader) waitForHolders(transfer *protocol.Transfer) (isWaiting bool) {
	startTime, found := l.waitStartTimes[transfer.Manifest]
	if !found {
		startTime = l.now - transfer.WaitDuration
		l.waitStartTimes[transfer.Manifest] = startTime
	}
	if l.isDue(startTime + l.config.HolderTimeout) {
		delete(l.waitStartTimes, transfer.Manifest)
		return false
	}

	savedTime := startTime + transfer.WaitDuration
	interval := max(minWaitSaveInterval, min(savedTime-l.grantTime, l.config.HolderTimeout/waitSaveCount))
	if len(l.lease.Stalls) > 0 && l.isDue(savedTime+interval) {
		transfer.WaitDuration = l.now - startTime
		l.isDue(l.now + interval)
	}
	return true
}

// HandleChallenge reports that the named robots have reached the registry. Those that hold awaited bytes are on the other
// side of a split LAN, and have not crashed, so their holder timeouts start again.
func (m *Machine) HandleChallenge(now time.Duration, names []string) {
	l := m.leader
	if l == nil {
		return
	}
	names = slices.DeleteFunc(slices.Clone(names), m.view.hasMember)
	for _, name := range names {
		l.challengeTimes[name] = now
	}

	for index, transfer := range l.transfers {
		if l.neededManifests[transfer.Manifest] && slices.ContainsFunc(l.listWithholders(transfer), func(name string) bool { return slices.Contains(names, name) }) {
			delete(l.waitStartTimes, transfer.Manifest)
			l.transfers[index].WaitDuration = 0
		}
	}
}

// listWithholders is listAbsentHolders, with what this leader knows about the copies of a plan that it downloads.
func (l *leader) listWithholders(transfer protocol.Transfer) []string {
	if d := l.findDownload(transfer.Manifest); d != nil && d.isRecorded() {
		return d.progress.absentHolders
	}
	return l.listAbsentHolders(transfer)
}

// updateNeededManifests omits a record that only has the series of a download. That is a guess, and worth one holder timeout.
func (l *leader) updateNeededManifests() {
	for _, d := range l.downloads {
		if !d.isRequested {
			continue
		}
		l.neededManifests[d.target.Manifest] = true
		for _, base := range d.previousBases {
			l.neededManifests[base] = true
		}
		for _, source := range l.listPendingInputs(d) {
			if record, found := findRecord(l.transfers, source.Plan); found {
				l.neededManifests[record.Manifest] = true
			}
		}
	}
	maps.DeleteFunc(l.neededManifests, func(manifest object.Digest, _ bool) bool {
		return len(l.listWithholders(findTransfer(l.transfers, manifest))) == 0
	})
}

// isAcrossSplit reports whether an absent robot has reached the registry within the holder timeout.
func (l *leader) isAcrossSplit(name string) bool {
	challengeTime, found := l.challengeTimes[name]
	return found && len(l.neededManifests) > 0 && l.now < challengeTime+l.config.HolderTimeout
}

// isNeeded reports whether manifest is ready or requested on a member.
func (v View) isNeeded(manifest object.Digest) bool {
	return slices.ContainsFunc(v, func(member Member) bool {
		return slices.ContainsFunc(member.Images, func(image Image) bool { return image.Manifest == manifest }) ||
			slices.ContainsFunc(member.Requests, func(request Request) bool { return request.Target.Manifest == manifest })
	})
}

func (t Target) mayShareFiles(transfer protocol.Transfer) bool {
	return transfer.Manifest == t.Manifest || (transfer.Series == t.computeSeries() && !transfer.IsStale)
}
