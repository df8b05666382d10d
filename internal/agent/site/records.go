package site

import (
	"cmp"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxRecordedHolders limits the uplink bytes of one transfer record.
const maxRecordedHolders = 5

// HandleTransfersSaved reports that the registry has committed the update with the given ID.
func (m *Machine) HandleTransfersSaved(updateID uint64) {
	if index := slices.IndexFunc(m.possibleRecords, func(update protocol.TransferUpdate) bool { return update.ID == updateID }); index >= 0 {
		m.possibleRecords = m.possibleRecords[index:]
	}
}

// HandleLiveHolders restarts the holder timeout of the records that name one of holders, which the registry reaches.
func (m *Machine) HandleLiveHolders(holders []string) {
	for _, transfer := range m.transfers {
		if slices.ContainsFunc(transfer.Holders, func(name string) bool { return slices.Contains(holders, name) }) {
			delete(m.holderDeadlines, transfer.Manifest)
		}
	}
}

// HandleRequest reports a range request, before it is sent.
func (m *Machine) HandleRequest(byteCount int64) {
	m.maxExposedBytes += byteCount
	m.unrecordedBytes += byteCount
}

func (m *Machine) appendPossibleRecord(transfers []protocol.Transfer) {
	m.updateCount++
	m.possibleRecords = append(m.possibleRecords, protocol.TransferUpdate{ID: m.updateCount, Transfers: transfers})
}

// proposeTransfers makes a change of decision.Transfers an update for the registry.
func (m *Machine) proposeTransfers(decision *Decision) {
	if m.config.IsStandalone {
		return
	}
	if !slices.EqualFunc(m.possibleRecords[len(m.possibleRecords)-1].Transfers, decision.Transfers, protocol.Transfer.Equal) {
		m.appendPossibleRecord(decision.Transfers)
	}
	if len(m.possibleRecords) > 1 {
		decision.UpdateID = m.updateCount
	} else {
		m.unrecordedBytes = 0
	}
	decision.possibleRecords, decision.maxExposedBytes, decision.unrecordedBytes = m.possibleRecords, m.maxExposedBytes, m.unrecordedBytes
}

// removeFormerNames returns a copy of transfers without the holders that Config.FormerNames lists.
func (m *Machine) removeFormerNames(transfers []protocol.Transfer) []protocol.Transfer {
	transfers = slices.Clone(transfers)
	for index, transfer := range transfers {
		transfers[index].Holders = slices.DeleteFunc(slices.Clone(transfer.Holders), func(name string) bool { return slices.Contains(m.config.FormerNames, name) })
	}
	return transfers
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
	current, proposal := view.selectCurrent(), view[0].Proposal
	names := current.ListNames()
	if proposal.Epoch != m.lease.Epoch || len(proposal.Holders) == 0 {
		proposal = HolderProposal{}
	}
	m.grantTime, m.maxExposedBytes = cmp.Or(m.grantTime, now), max(m.maxExposedBytes, proposal.MaxInitialLag)
	holderDeadlines := map[object.Digest]time.Duration{}
	manifests, activeCount := m.listRecordableManifests(view)
	for index, manifest := range manifests {
		previous := m.findTransfer(manifest)
		updated := refreshTransfer(previous, view)
		isProposed := manifest == proposal.Manifest && !view.HasManifest(manifest)
		if isProposed {
			updated.Plan, updated.Holders = cmp.Or(view[0].Download.Plan, previous.Plan), proposal.Holders
		}
		if isProposed || slices.ContainsFunc(current, func(member Member) bool { return member.isHolderOf(previous) }) {
			if index < activeCount || updated.Lineage != 0 || !updated.Plan.IsZero() {
				decision.Transfers = append(decision.Transfers, updated)
			}
			continue
		}
		hasUnreachableHolder := slices.ContainsFunc(previous.Holders, func(name string) bool { return !slices.Contains(names, name) })
		deadline := cmp.Or(m.holderDeadlines[manifest], now+m.config.HolderTimeout)
		switch {
		case current.HasManifest(manifest):
		case !hasUnreachableHolder:
			// In its first window, a download's holders may lack the plan. They still hold the previous version.
			if index < activeCount && previous.Lineage != 0 && !previous.Plan.IsZero() {
				decision.Transfers = append(decision.Transfers, previous)
			}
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
	m.updateLineage(view, proposal)
}

// updateLineage gives the lineage of the current download to its record. The previous record keeps it too, until
// the holders of the new one have its bytes.
func (m *Machine) updateLineage(view View, proposal HolderProposal) {
	lineage, isComplete := m.download.computeLineage(), view.HasManifest(m.download.Manifest)
	isReplaced := len(m.findTransfer(m.download.Manifest).Holders) > 0 && (isComplete || proposal.Manifest == m.download.Manifest && proposal.IsCopied)
	for index, transfer := range m.transfers {
		if transfer.Manifest == m.download.Manifest {
			m.transfers[index].Lineage = lineage
		} else if isReplaced && transfer.Lineage == lineage {
			m.transfers[index].Lineage = 0
		}
	}
	if isComplete {
		m.expiredTransfers = slices.DeleteFunc(m.expiredTransfers, m.download.mayShareFiles)
	}
}

// listRecordableManifests returns distinct manifests in order of priority: activeCount requested or ready
// ones, then the others that have a record.
func (m *Machine) listRecordableManifests(view View) (manifests []object.Digest, activeCount int) {
	var set orderedSet
	for _, member := range view {
		for _, request := range member.Requests {
			set.addDigests(request.Target.Manifest)
		}
	}
	for _, member := range view {
		for _, image := range member.Images {
			set.addDigests(image.Manifest)
		}
	}
	activeCount = len(set.digests)
	for _, transfer := range m.transfers {
		set.addDigests(transfer.Manifest)
	}
	return set.digests, activeCount
}

// isHolderOf reports whether m has the image of transfer, or is a recorded holder that still has its download.
func (m Member) isHolderOf(transfer protocol.Transfer) bool {
	if m.HasManifest(transfer.Manifest) {
		return !m.IsTransient
	}
	return slices.Contains(transfer.Holders, m.Name) && m.hasPlanFor(transfer.Manifest)
}

// refreshTransfer returns previous with reachable holders only. It keeps the recorded holders where it can,
// because each change costs uplink bytes and a metadata write.
func refreshTransfer(previous protocol.Transfer, view View) protocol.Transfer {
	updated := protocol.Transfer{Manifest: previous.Manifest, Plan: previous.Plan, Lineage: previous.Lineage}
	if view.HasManifest(previous.Manifest) {
		updated.Plan = object.Digest{}
	}
	holders := view.selectNames(func(member Member) bool { return member.isHolderOf(previous) })
	slices.SortStableFunc(holders, func(left, right string) int {
		return compareTrueFirst(slices.Contains(previous.Holders, left), slices.Contains(previous.Holders, right))
	})
	updated.Holders = holders[:min(len(holders), maxRecordedHolders)]
	slices.Sort(updated.Holders)
	return updated
}
