package coordinator

import (
	"reflect"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// reporter holds what the registry has received in one session, so that only changes cross the uplink.
type reporter struct {
	isWatched map[protocol.Reference]bool
	updateID  uint64
	offer     *protocol.PlanOffer
	transfers []protocol.Transfer
	status    statusReporter
	progress  progressReporter
	transport protocol.Transport
}

func newReporter() *reporter {
	return &reporter{isWatched: map[protocol.Reference]bool{}, status: statusReporter{}}
}

// buildMessage returns the changes since the previous call, and records them as sent. It omits those that can wait for
// statusDelay, unless includeDeferred.
func (r *reporter) buildMessage(snapshot Snapshot, includeDeferred bool) (message protocol.LeaderMessage, hasChanges bool) {
	for _, reference := range snapshot.listFollowedTags() {
		if !r.isWatched[reference] {
			r.isWatched[reference] = true
			message.Watch = append(message.Watch, protocol.TagWatch{Reference: reference, Known: snapshot.Tags[reference].Resolution.Record})
		}
	}
	isUpdateDue := includeDeferred || len(message.Watch) > 0 || r.isUpdateUrgent(snapshot.Decision)
	if update := snapshot.Decision.Update; update.ID > r.updateID && isUpdateDue {
		r.updateID, r.transfers, message.Transfers = update.ID, update.Transfers, &update
		if reflect.DeepEqual(update.Offer, r.offer) {
			update.Offer = nil
		} else {
			r.offer = update.Offer
		}
	}
	if includeDeferred {
		message.Status = r.status.buildGroups(r.listStatusChanges(snapshot))
	}
	return message, len(message.Watch) > 0 || message.Transfers != nil || len(message.Status) > 0
}

// isUpdateUrgent reports whether a download or a successor may depend on decision.Update. The others follow a small
// update in quick succession, as its robots become holders, and each would cost about 300 bytes.
func (r *reporter) isUpdateUrgent(decision site.Decision) bool {
	isUnsettled := func(transfer protocol.Transfer) bool {
		return !transfer.Plan.IsZero() || len(transfer.AbsentHolders) > 0 || transfer.WaitDuration != 0
	}
	update := decision.Update
	hasUnsettledRecord := slices.ContainsFunc(update.Transfers, isUnsettled) || slices.ContainsFunc(r.transfers, isUnsettled)
	hasSameCredit := r.offer != nil && update.Offer != nil && update.Offer.InlineBytes == r.offer.InlineBytes &&
		slices.Equal(update.Offer.Targets, r.offer.Targets)
	return hasUnsettledRecord || !hasSameCredit || decision.IsDownloading || len(decision.Lease.Stalls) > 0
}

// hasDeferredChanges reports whether buildMessage has omitted a change of snapshot.
func (r *reporter) hasDeferredChanges(snapshot Snapshot) bool {
	return snapshot.Decision.Update.ID > r.updateID || len(r.listStatusChanges(snapshot)) > 0
}

func (r *reporter) listStatusChanges(snapshot Snapshot) map[string]robotReport {
	return r.status.listChanges(snapshot.View, r.progress.sent.IsRunning)
}

// takeTransportChange returns current and records it as sent, or returns the zero value if the registry has it.
func (r *reporter) takeTransportChange(current protocol.Transport) protocol.Transport {
	if current.Name == "" || current == r.transport {
		return protocol.Transport{}
	}
	r.transport = current
	return current.Truncate()
}
