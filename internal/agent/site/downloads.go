package site

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxRecordedHolders limits the uplink bytes of one transfer record.
	maxRecordedHolders = 5
	// staleViewPeriod is how long a new leader may still see the old state of a holder that has left and has
	// received more bytes since.
	staleViewPeriod    = 4 * time.Second
	maxDownloadBackoff = 10 * time.Second
	// maxPermanentBackoff applies when the registry refuses a download, as for a deleted version.
	maxPermanentBackoff = 10 * time.Minute
)

type downloadFailure struct {
	stall        Stall
	count        int
	retryTime    time.Duration
	missingBases []object.Digest
}

// HandleDownloadFailure postpones the download of stall.Manifest, so that other downloads proceed.
func (m *Machine) HandleDownloadFailure(now time.Duration, stall Stall) {
	limit := maxDownloadBackoff
	if stall.IsPermanent {
		limit = maxPermanentBackoff
	}
	count := m.failures[stall.Manifest].count + 1
	m.failures[stall.Manifest] = downloadFailure{stall: stall, count: count, retryTime: now + m.computeBackoff(count, limit)}
}

// selectDownload continues the current download, or else one that a previous leader started.
func (m *Machine) selectDownload(now time.Duration, view View, decision *Decision) {
	maps.DeleteFunc(m.failures, func(manifest object.Digest, _ downloadFailure) bool { return len(view.ListRequests(manifest)) == 0 })
	var candidates []Target
	var awaited []object.Digest
	for _, target := range listMissingTargets(view) {
		transfer, isAwaited := m.findAwaitedTransfer(target, decision.UnreachableManifests)
		switch failure := m.failures[target.Manifest]; {
		case m.policy.HoldReason != "":
			decision.Lease.Stalls = append(decision.Lease.Stalls, Stall{Manifest: target.Manifest, Reason: m.policy.HoldReason, IsHold: true})
		case now < failure.retryTime:
			decision.Lease.Stalls = append(decision.Lease.Stalls, failure.stall)
			decision.limitDeadline(failure.retryTime)
		case isAwaited:
			awaited = append(awaited, transfer.Manifest)
			decision.Lease.Stalls = append(decision.Lease.Stalls, Stall{Manifest: target.Manifest, Reason: fmt.Sprintf(
				"waiting up to %s for unreachable robots that hold files of this update: %s", m.config.HolderTimeout, strings.Join(transfer.Holders, ", "))})
		default:
			candidates = append(candidates, target)
		}
	}
	if len(candidates) > 0 {
		decision.Download = slices.MinFunc(candidates, func(left, right Target) int {
			return cmp.Or(
				compareTrueFirst(left.Manifest == m.download.Manifest, right.Manifest == m.download.Manifest),
				compareTrueFirst(len(view.ListPlans(left.Manifest)) > 0, len(view.ListPlans(right.Manifest)) > 0))
		})
		decision.IsRepeated = slices.ContainsFunc(m.expiredTransfers, func(transfer protocol.Transfer) bool {
			return m.mayRepeatTransfer(decision.Download, transfer)
		})
	}
	m.download, m.isAwaitingHolders = decision.Download, len(candidates) == 0 && len(awaited) > 0
	for index, transfer := range decision.Transfers {
		// A challenger that reaches an awaited holder gets the lease.
		decision.Transfers[index].IsAwaited = m.isAwaitingHolders && slices.Contains(awaited, transfer.Manifest)
	}
}

// HandleMissingBases reports that the plan for manifest cannot continue while one of bases is unreachable.
func (m *Machine) HandleMissingBases(manifest object.Digest, bases []object.Digest) {
	m.failures[manifest] = downloadFailure{missingBases: bases}
}

// findAwaitedTransfer returns an unreachable transfer whose bytes a download of target may repeat.
func (m *Machine) findAwaitedTransfer(target Target, unreachable []object.Digest) (protocol.Transfer, bool) {
	for _, manifest := range unreachable {
		transfer := m.findTransfer(manifest)
		if m.mayRepeatTransfer(target, transfer) {
			return transfer, true
		}
	}
	return protocol.Transfer{}, false
}

// mayRepeatTransfer reports whether transfer is that of target, of the site's previous version or of a missing base.
func (m *Machine) mayRepeatTransfer(target Target, transfer protocol.Transfer) bool {
	return target.mayShareFiles(transfer) || slices.Contains(m.failures[target.Manifest].missingBases, transfer.Manifest)
}

func (t Target) mayShareFiles(transfer protocol.Transfer) bool {
	return transfer.Manifest == t.Manifest || transfer.Lineage == t.computeLineage()
}

// listMissingTargets returns one target for each requested manifest that no member holds.
func listMissingTargets(view View) []Target {
	var targets []Target
	isVisited := map[object.Digest]bool{}
	for _, member := range view {
		for _, request := range member.Requests {
			if manifest := request.Target.Manifest; request.Failure == "" && !isVisited[manifest] {
				isVisited[manifest] = true
				if !view.HasManifest(manifest) {
					targets = append(targets, request.Target)
				}
			}
		}
	}
	return targets
}

func (m *Machine) findTransfer(manifest object.Digest) protocol.Transfer {
	for _, transfer := range m.transfers {
		if transfer.Manifest == manifest {
			return transfer
		}
	}
	return protocol.Transfer{Manifest: manifest}
}

// updateTransfers records the holders of every manifest that is ready or requested at the site. A record
// whose holders are unreachable is kept unchanged until the holder timeout ends.
func (m *Machine) updateTransfers(now time.Duration, view View, decision *Decision) {
	names := view.ListNames()
	m.grantTime = cmp.Or(m.grantTime, now)
	holderDeadlines := map[object.Digest]time.Duration{}
	manifests, activeCount := m.listRecordableManifests(view)
	for index, manifest := range manifests {
		previous := m.findTransfer(manifest)
		isCopied := view.hasCopiedTransfer(previous)
		if endTime := m.grantTime + staleViewPeriod; isCopied && now < endTime && len(previous.Holders) > 0 && !slices.Contains(previous.Holders, names[0]) {
			isCopied = false
			decision.limitDeadline(endTime)
		}
		if updated := refreshTransfer(previous, view, isCopied); len(updated.Holders) > 0 {
			if index < activeCount || updated.Lineage != 0 {
				decision.Transfers = append(decision.Transfers, updated)
			}
			continue
		}
		hasUnreachableHolder := slices.ContainsFunc(previous.Holders, func(name string) bool { return !slices.Contains(names, name) })
		deadline := cmp.Or(m.holderDeadlines[manifest], now+m.config.HolderTimeout)
		switch {
		case !hasUnreachableHolder || view.HasManifest(manifest):
		case now >= deadline:
			m.expiredTransfers = append(m.expiredTransfers[max(0, len(m.expiredTransfers)-protocol.MaxTransfers):], previous)
		default:
			holderDeadlines[manifest] = deadline
			decision.limitDeadline(deadline)
			decision.Transfers = append(decision.Transfers, previous)
			decision.UnreachableManifests = append(decision.UnreachableManifests, manifest)
		}
	}
	decision.Transfers = decision.Transfers[:min(len(decision.Transfers), protocol.MaxTransfers)]
	slices.SortFunc(decision.Transfers, func(left, right protocol.Transfer) int { return left.Manifest.Compare(right.Manifest) })
	m.transfers, m.holderDeadlines = decision.Transfers, holderDeadlines
	m.updateLineage(view)
}

// updateLineage moves the lineage of the current download to its record.
func (m *Machine) updateLineage(view View) {
	lineage, isRecorded := m.download.computeLineage(), len(m.findTransfer(m.download.Manifest).Holders) > 0
	for index, transfer := range m.transfers {
		if transfer.Manifest == m.download.Manifest {
			m.transfers[index].Lineage = lineage
		} else if isRecorded && transfer.Lineage == lineage {
			m.transfers[index].Lineage = 0
		}
	}
	if view.HasManifest(m.download.Manifest) {
		m.expiredTransfers = slices.DeleteFunc(m.expiredTransfers, m.download.mayShareFiles)
	}
}

// listRecordableManifests returns distinct manifests in order of priority: activeCount requested or ready
// ones, then the others that have a record.
func (m *Machine) listRecordableManifests(view View) (manifests []object.Digest, activeCount int) {
	var set orderedSet
	for _, member := range view {
		for _, request := range member.Requests {
			set.add(request.Target.Manifest)
		}
	}
	for _, member := range view {
		for _, image := range member.Images {
			set.add(image.Manifest)
		}
	}
	activeCount = len(set.digests)
	for _, transfer := range m.transfers {
		set.add(transfer.Manifest)
	}
	return set.digests, activeCount
}

// refreshTransfer returns previous with reachable holders only. It keeps the recorded holders where it can,
// because each change costs uplink bytes and a metadata write.
func refreshTransfer(previous protocol.Transfer, view View, isCopied bool) protocol.Transfer {
	updated := protocol.Transfer{Manifest: previous.Manifest, Plan: previous.Plan, Lineage: previous.Lineage}
	segmentHolders, isDownloading := previous.Holders, false
	if download := view[0].Download; view.HasManifest(previous.Manifest) {
		updated.Plan = object.Digest{}
	} else if download.Manifest == previous.Manifest && isCopied {
		updated.Plan, segmentHolders, isDownloading = download.Plan, download.Holders, true
	}
	holders := view.selectNames(func(member Member) bool {
		if member.HasManifest(previous.Manifest) {
			return !member.IsTransient
		}
		return slices.Contains(segmentHolders, member.Name) && (isDownloading || member.hasPlanFor(previous.Manifest))
	})
	slices.SortStableFunc(holders, func(left, right string) int {
		return compareTrueFirst(slices.Contains(previous.Holders, left), slices.Contains(previous.Holders, right))
	})
	updated.Holders = holders[:min(len(holders), maxRecordedHolders)]
	slices.Sort(updated.Holders)
	return updated
}

// hasCopiedTransfer reports whether view[0] has the bytes that transfer records. Until then a new leader must
// not replace the holders, so that it waits for them if they become unreachable.
func (v View) hasCopiedTransfer(transfer protocol.Transfer) bool {
	storedCount := v[0].countStoredMebibytes(transfer.Manifest)
	return len(transfer.Holders) == 0 || slices.ContainsFunc(v, func(member Member) bool {
		return slices.Contains(transfer.Holders, member.Name) && member.hasPlanFor(transfer.Manifest) && member.countStoredMebibytes(transfer.Manifest) <= storedCount
	})
}

// orderedSet lists distinct digests in order of insertion. The zero value is empty.
type orderedSet struct {
	digests  []object.Digest
	isListed map[object.Digest]bool
}

func (s *orderedSet) add(digests ...object.Digest) {
	if s.isListed == nil {
		s.isListed = map[object.Digest]bool{}
	}
	for _, digest := range digests {
		if !s.isListed[digest] {
			s.isListed[digest] = true
			s.digests = append(s.digests, digest)
		}
	}
}
