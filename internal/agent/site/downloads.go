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
	// stallReportDelay keeps a new leader from reporting a stall in the LAN round trip that confirms its epoch.
	stallReportDelay   = 2 * time.Second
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
	var isConfirming bool
	for _, target := range listMissingTargets(view) {
		transfer, isAwaited := m.findAwaitedTransfer(target, decision.UnreachableManifests)
		switch failure := m.failures[target.Manifest]; {
		case m.policy.HoldReason != "":
			decision.Lease.Stalls = append(decision.Lease.Stalls, Stall{Manifest: target.Manifest, Reason: m.policy.HoldReason, IsHold: true})
		case now < failure.retryTime:
			decision.Lease.Stalls = append(decision.Lease.Stalls, failure.stall)
			decision.limitDeadline(failure.retryTime)
		case isAwaited && now < m.grantTime+stallReportDelay && len(refreshTransfer(transfer, view).Holders) > 0:
			isConfirming = true
			decision.limitDeadline(m.grantTime + stallReportDelay)
		case isAwaited:
			awaited = append(awaited, transfer.Manifest)
			decision.Lease.Stalls = append(decision.Lease.Stalls, Stall{Manifest: target.Manifest, Reason: fmt.Sprintf(
				"waiting up to %s for unreachable robots that hold files of this update: %s", m.config.HolderTimeout, strings.Join(transfer.Holders, ", "))})
		default:
			candidates = append(candidates, target)
		}
	}
	if len(candidates) > 0 && !isConfirming {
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

// orderedSet lists distinct digests in order of insertion. The zero value is empty.
type orderedSet struct {
	digests  []object.Digest
	isListed map[object.Digest]bool
}

func (s *orderedSet) addDigests(digests ...object.Digest) {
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
