package coordinator

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// reporter holds what the registry has received in one session, so that only changes cross the uplink.
type reporter struct {
	isWatched   map[protocol.Reference]bool
	transfers   []protocol.Transfer
	updateCount uint64
	status      statusReporter
	progress    progressReporter
}

func newReporter(transfers []protocol.Transfer) *reporter {
	return &reporter{
		isWatched: map[protocol.Reference]bool{}, transfers: transfers,
		status: statusReporter{},
	}
}

// buildMessage returns the changes since the previous call, and records them as sent.
func (r *reporter) buildMessage(snapshot Snapshot, includeStatus bool) (message protocol.LeaderMessage, hasChanges bool) {
	for _, reference := range snapshot.listFollowedTags() {
		if !r.isWatched[reference] {
			r.isWatched[reference] = true
			message.Watch = append(message.Watch, protocol.TagWatch{Reference: reference, Sequence: snapshot.Tags[reference].Sequence})
		}
	}
	if decision := snapshot.Decision; decision.Lease.Role == site.RoleLeader && !slices.EqualFunc(r.transfers, decision.Transfers, protocol.Transfer.Equal) {
		r.transfers = decision.Transfers
		r.updateCount++
		message.Transfers = &protocol.TransferUpdate{ID: r.updateCount, Transfers: r.transfers}
	}
	if includeStatus {
		message.Status = r.status.buildGroups(r.listStatusChanges(snapshot))
	}
	return message, len(message.Watch) > 0 || message.Transfers != nil || len(message.Status) > 0
}

func (r *reporter) listStatusChanges(snapshot Snapshot) map[string]protocol.RobotState {
	return r.status.listChanges(snapshot.View, r.progress.sent.IsRunning)
}
