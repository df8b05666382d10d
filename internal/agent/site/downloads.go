package site

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxConcurrentDownloads limits the downloads that plan or request segments.
	maxConcurrentDownloads = 16
	// stallReportDelay keeps a new leader from reporting a stall in the LAN round trip that confirms its epoch.
	stallReportDelay   = 2 * time.Second
	maxDownloadBackoff = 10 * time.Second
	// maxPermanentBackoff applies when the registry refuses a download, as for a deleted version.
	maxPermanentBackoff = 10 * time.Minute
	// maxExpiredPlanCount plans of one download expire only if the registry has lost a file of the target.
	maxExpiredPlanCount = 3
	// maxVersionFailureCount failures in one session with the registry are particular to the version, and no outage.
	maxVersionFailureCount = 3
	// minYieldInterval keeps a site whose robots all fail from passing the lease around continuously.
	minYieldInterval = 10 * time.Minute
)

// download brings one manifest to the site, with one plan after another. Normally the first completes the image.
type download struct {
	target Target
	// isRequested reports that a robot requests the manifest and none has it. A download is also active as a successor,
	// and for the inputs of another. An inactive one remains while its bytes count against the window.
	isRequested, isActive bool
	// isSuperseded reports that the robots are switching to a successor.
	isSuperseded bool
	// requestTime is since when the site requests the manifest, and endTime when the download became inactive.
	requestTime, endTime time.Duration
	planning
	succession
	inputHistory
	refusals
	// uplinkSpeed is what the plan requests state. It only increases, so a leader changes the encoding at most twice.
	uplinkSpeed protocol.UplinkSpeed
	// droppedPlans are the unfinished plans of the download that others have replaced.
	droppedPlans []object.Digest
	// progress is nil unless this robot stores the current plan.
	progress *planProgress

	// stall describes the latest failure, which postpones the download until retryTime.
	stall        Stall
	failureCount int
	retryTime    time.Duration
	// expiredPlanCount counts the PlanExpired results.
	expiredPlanCount int
}

func (d *download) isRecorded() bool { return d.progress != nil && d.progress.isRecorded }

func (l *leader) findDownload(manifest object.Digest) *download {
	for _, d := range l.downloads {
		if d.target.Manifest == manifest {
			return d
		}
	}
	return nil
}

// updateDownloads starts and ends downloads according to the robots' requests, and measures their progress.
func (l *leader) updateDownloads() {
	wasActive := make([]bool, len(l.downloads))
	for index, d := range l.downloads {
		if !d.isRequested {
			d.requestTime = l.now
		}
		if l.lease.IsDisconnected && !d.stall.IsPermanent {
			d.failureCount = 0
		}
		wasActive[index], d.isRequested, d.isActive, d.predecessor = d.isActive, false, false, object.Digest{}
	}
	l.activateDownloads()

	for index, d := range l.downloads {
		if index < len(wasActive) && wasActive[index] && !d.isActive {
			l.endDownload(d)
		}
		l.updateProgress(d)
	}
	l.updateMeteredStates()
	for _, d := range l.downloads {
		if !d.isRunning() {
			l.stopPlan(d)
		}
	}
	l.downloads = slices.DeleteFunc(l.downloads, func(d *download) bool { return !d.isActive && !l.occupiesWindow(d) })
}

func (l *leader) activateDownloads() {
	for _, target := range listMissingTargets(l.view) {
		d := l.activateDownload(target)
		d.isRequested = true
		l.selectTarget(d)
	}

	for index := range l.view {
		for _, successor := range l.view[index].Successors {
			d, current := l.findDownload(successor.Target.Manifest), l.findDownload(successor.Predecessor)
			isPredecessorRequested := current != nil && current.isRequested
			isSuccessorAccepted := d != nil && d.isAccepted
			isNeeded := isPredecessorRequested || isSuccessorAccepted
			if isNeeded && (d == nil || !d.isRequested) && !l.view.HasManifest(successor.Target.Manifest) {
				l.activateDownload(successor.Target).predecessor = successor.Predecessor
			}
		}
	}

	for _, d := range l.downloads {
		for _, source := range l.listPendingInputs(d) {
			if owner := l.findOwner(source.Plan); owner != nil && d.isAdmitted() {
				owner.isActive = true
			}
		}
	}
}

func (l *leader) activateDownload(target Target) *download {
	d := l.findDownload(target.Manifest)
	if d == nil {
		d = &download{target: target, requestTime: l.now}
		if isRunningRecord(findTransfer(l.transfers, target.Manifest)) {
			d.requestTime = 0
		}
		l.downloads = append(l.downloads, d)
		if l.now < l.grantTime+l.challengeTimeout && len(findTransfer(l.transfers, target.Manifest).Holders) == 0 {
			l.unrecordedSizes[target.Manifest] = -1
		}
	}
	if d.isActive = true; !target.Version.IsZero() && d.target.Version.IsZero() {
		d.target = target
	}
	return d
}

// listMissingTargets returns one target for each requested manifest that no member holds.
func listMissingTargets(view View) []Target {
	var targets []Target
	var visited orderedSet
	for index := range view {
		for _, request := range view[index].Requests {
			if manifest := request.Target.Manifest; request.Failure == "" && !visited.isListed[manifest] {
				visited.addDigests(manifest)
				if !view.HasManifest(manifest) {
					targets = append(targets, request.Target)
				}
			}
		}
	}
	return targets
}

func (l *leader) endDownloads() {
	for _, d := range l.downloads {
		if d.isActive {
			l.endDownload(d)
		}
	}
}

func (l *leader) endDownload(d *download) {
	l.abandonActions(d)
	l.startAction(d.target.Manifest, EndDownload{})
	if p := d.progress; p != nil && l.isPlanUnused(d) {
		l.discardPlan(d)
	}
	d.isOpen, d.hasInputs, d.endTime = false, false, l.now
	d.succession, d.inputHistory, d.droppedPlans = succession{}, inputHistory{}, nil
}

// isPlanUnused reports whether deleting the plan of d loses nothing, and takes it from no peer.
func (l *leader) isPlanUnused(d *download) bool {
	p := d.progress
	if l.isPlanStarted(d) || l.mayHaveDependentPlan(d.planID) {
		return false
	}
	isUnshared := !p.isComplete && len(p.state.Copies) == 1
	return isUnshared || p.isProvisional() || p.state.countBytes(p.held.Union(p.credited)) == 0
}

// isPlanInUse reports whether the site downloads bundles of the plan of d, for its own target or as inputs.
func (l *leader) isPlanInUse(d *download) bool {
	return d.isAdmitted() || d.progress.hasBundleCredit || !l.listRequiredSegments(d).IsEmpty()
}

// abandonActions ignores the results of the running actions of d, except those of its credits.
func (l *leader) abandonActions(d *download) {
	maps.DeleteFunc(l.pending, func(_ uint64, action pendingAction) bool {
		if _, isReview := action.operation.(ReviewPlan); isReview && action.download == d {
			action.progress.needsReview = true
		}
		return action.download == d && !action.isCredit()
	})
	if d.hasJob, d.isReviewing = false, false; d.progress != nil {
		clear(d.progress.isDescriptorRequested)
	}
}

func (l *leader) startDownloadAction(d *download, operation any) {
	l.pending[l.startAction(d.target.Manifest, operation)] = pendingAction{download: d, progress: d.progress, operation: operation}
}

func (l *leader) handleResult(result Result) {
	action, found := l.pending[result.ID]
	if !found {
		return
	}
	delete(l.pending, result.ID)

	d := action.download
	switch operation := action.operation.(type) {
	case Credit:
		l.finishCredit(d, action.progress, operation, result)
	case ReviewPlan:
		l.finishReview(d, result)
		return
	case FetchDescriptor:
		delete(action.progress.isDescriptorRequested, operation.Index)
	default:
		d.hasJob = false
		l.finishJob(d, operation, result)
	}

	switch {
	case result.Outcome == DiskFull && action.isCredit():
		// The failure frees its part of the window, and the disk would lose the segments of any other download too.
		for _, other := range l.downloads {
			l.handleDownloadFailure(other, result)
		}
	case result.Outcome > NothingMissing && !action.isWithdrawn && d.isActive && (action.progress == nil || action.progress == d.progress):
		l.handleDownloadFailure(d, result)
	}
}

func (l *leader) handleDownloadFailure(d *download, result Result) {
	failure := fmt.Sprintf("download %s@%s: %s", d.target.Repository, d.target.Version, result.Failure)
	if isTemporary := result.Outcome == RegistryFailed || result.Outcome == EpochRefused; !isTemporary && !d.isWhollyNeeded() {
		l.markPlanUnavailable(d.planID)
		return
	}
	if result.Outcome == PlanExpired {
		l.markPlanUnavailable(d.planID)
		l.finishPlan(d)
		if d.expiredPlanCount++; d.expiredPlanCount < maxExpiredPlanCount {
			return
		}
		result.Outcome = RegistryRefused
	}

	switch {
	case result.Outcome == ContentMissing:
		l.finishPlan(d)
	case result.Outcome == EpochRefused && !l.config.IsStandalone:
		l.HandleFailure(failure)
	case result.Outcome == RobotFailed && len(l.view) > 1 && l.now >= l.election.failureYieldTime:
		l.election.failureYieldTime = l.now + minYieldInterval
		l.HandleFailure(failure)
	case l.now >= d.retryTime: // The other running actions fail for the same reason.
		limit := maxDownloadBackoff
		d.stall = Stall{Manifest: d.target.Manifest, Reason: failure, IsPermanent: result.Outcome == RegistryRefused, IsOutage: result.Outcome == RegistryFailed}
		if d.stall.IsPermanent {
			limit, d.stall.RefusedRequestIDs = maxPermanentBackoff, d.recordRefusal()
		}
		d.failureCount++
		d.retryTime, d.isOpen = l.now+l.computeBackoff(d.failureCount, limit), false
	}
}

// canProceed reports whether d may start actions.
func (l *leader) canProceed(d *download) bool {
	return d.isActive && l.policy.HoldReason == "" && l.hasSession && l.view[0].ReadFailure == "" && l.isDue(d.retryTime)
}

// publishDownloads states which plans this robot downloads, and why it does not download the other manifests.
func (l *leader) publishDownloads() {
	l.lease.clearDownloads()
	l.lease.RequiredBases = l.listRequiredBases()
	if l.policy.AreTagsWithheld {
		l.lease.TagHoldReason = l.policy.HoldReason
	}
	for _, d := range l.downloads {
		if !d.isActive || d.isEstimateOnly() {
			continue
		}
		if d.isFoundAtSite {
			l.lease.FoundManifests = append(l.lease.FoundManifests, d.target.Manifest)
		}
		if d.isAccepted {
			l.lease.AcceptedManifests = append(l.lease.AcceptedManifests, d.target.Manifest)
		}
		if l.isObsolete(d) {
			l.lease.ObsoleteManifests = append(l.lease.ObsoleteManifests, d.target.Manifest)
		}
		for _, planID := range d.droppedPlans {
			if planID != d.planID {
				l.lease.DroppedPlans = append(l.lease.DroppedPlans, Download{Manifest: d.target.Manifest, Plan: planID})
			}
		}
		if stall := l.findStall(d); stall.Reason != "" {
			l.lease.Stalls = append(l.lease.Stalls, stall)
		} else if d.isWhollyNeeded() && (d.progress == nil || !d.progress.isComplete || d.lacksInputs()) {
			l.decision.IsDownloading = true
		}
		if d.progress != nil && !d.progress.isProvisional() && l.isPlanInUse(d) {
			l.lease.Downloads = append(l.lease.Downloads, Download{Manifest: d.target.Manifest, Plan: d.planID})
			l.lease.DownloadBases = appendBaseImages(l.lease.DownloadBases, d.progress.state.Plan)
			if d.lacksInputs() || (!d.isOpen && l.view.lacksBase(d.progress.state.Plan)) {
				l.lease.UnopenedPlans = append(l.lease.UnopenedPlans, d.planID)
			}
		}
	}
}

func (s *LeaseState) clearDownloads() {
	s.UnopenedPlans, s.RequiredBases, s.DownloadBases = nil, nil, nil
	s.Downloads, s.DroppedPlans, s.AcceptedManifests, s.ObsoleteManifests, s.FoundManifests, s.Stalls = nil, nil, nil, nil, nil, nil
	s.TagHoldReason = ""
}

func (l *leader) distributePlans() {
	for _, download := range l.lease.Downloads {
		l.decision.DistributedPlans = append(l.decision.DistributedPlans, download.Plan)
	}
	for _, plan := range l.view[0].Plans {
		if plan.IsComplete && l.view.HasManifest(plan.Manifest) && len(l.view.ListRequests(plan.Manifest)) > 0 {
			l.decision.DistributedPlans = append(l.decision.DistributedPlans, plan.ID)
		}
	}
}

func (l *leader) findStall(d *download) Stall {
	stall := Stall{Manifest: d.target.Manifest}
	switch {
	case l.policy.HoldReason != "":
		stall.Reason, stall.IsHold = l.policy.HoldReason, true
	case d.isAboveMeteredLimit():
		stall.Reason, stall.IsHold = describeMeteredHold(l.policy.MaxMeteredBytes), true
	case !l.isDue(d.retryTime), d.stall.IsPermanent && !l.isDue(d.nextJobTime):
		stall = d.stall
	case d.planCount > maxExpiredPlanCount && d.searchCount == 0 && !l.isDue(d.nextJobTime):
		stall.Reason = fmt.Sprintf("%d plans have not completed %s@%s", d.planCount, d.target.Repository, d.target.Version)
	case l.describeBaseWait(d) != "":
		stall.Reason, stall.IsHold = l.describeBaseWait(d), true
	case l.isWaitingForHolders(d) && !d.progress.withheld.IsEmpty():
		stall.Reason = l.describeWait(d.progress)
	case d.isAdmitted() && (l.isWaitingForHolders(d) || d.progress.listMissing().IsEmpty()):
		cause := l.findInputStall(d)
		stall.Reason, stall.IsOutage = cause.Reason, cause.IsOutage
	}
	return stall
}

// describeWait returns "" while a holder of the withheld segments of p is about to confirm the lease.
func (l *leader) describeWait(p *planProgress) string {
	names := p.absentHolders
	if slices.ContainsFunc(names, l.view.hasMember) && !l.isDue(l.grantTime+stallReportDelay) {
		return ""
	}
	reason := fmt.Sprintf("waiting up to %s for unreachable robots that hold files of this update: %s", l.config.HolderTimeout, strings.Join(names, ", "))
	if slices.ContainsFunc(names, l.isAcrossSplit) {
		reason += " (the LAN is split: the wait restarts whenever they reach the registry)"
	}
	return reason
}

// listAwaitedHolders returns the robots for which downloads wait, if none has requested anything. Otherwise the
// two sides of a split would each wait for the other, and pass the lease back and forth.
func (l *leader) listAwaitedHolders() (names []string) {
	for _, d := range l.downloads {
		switch {
		case !d.isActive || d.isEstimateOnly():
		case d.progress == nil || !d.progress.credited.IsEmpty(), d.isWhollyNeeded() && !l.isWaitingForHolders(d):
			return nil
		default:
			names = append(names, d.progress.absentHolders...)
		}
	}
	return names
}

// listRelatedTransfers returns the records whose bytes a new plan of d may repeat: those of the manifest, of its
// previous version, and of the bases of its earlier plans.
func (l *leader) listRelatedTransfers(d *download, transfers []protocol.Transfer) (related []protocol.Transfer) {
	for _, transfer := range transfers {
		if d.target.mayShareFiles(transfer) || slices.Contains(d.previousBases, transfer.Manifest) {
			related = append(related, transfer)
		}
	}
	return related
}
