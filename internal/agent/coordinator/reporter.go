package coordinator

import (
	"reflect"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// reporter holds what the registry has received in one session, so that only changes cross the uplink.
type reporter struct {
	isWatched map[protocol.Reference]bool
	updateID  uint64
	offer     *protocol.PlanOffer
	status    statusReporter
	progress  progressReporter
	transport protocol.Transport
}

func newReporter() *reporter {
	return &reporter{isWatched: map[protocol.Reference]bool{}, status: statusReporter{}}
}

// buildMessage returns the changes since the previous call, and records them as sent.
func (r *reporter) buildMessage(snapshot Snapshot, includeStatus bool) (message protocol.LeaderMessage, hasChanges bool) {
	for _, reference := range snapshot.listFollowedTags() {
		if !r.isWatched[reference] {
			r.isWatched[reference] = true
			message.Watch = append(message.Watch, protocol.TagWatch{Reference: reference, Known: snapshot.Tags[reference].Resolution.Record})
		}
	}
	if update := snapshot.Decision.Update; update.ID > r.updateID {
		r.updateID, message.Transfers = update.ID, &update
		if reflect.DeepEqual(update.Offer, r.offer) {
			update.Offer = nil
		} else {
			r.offer = update.Offer
		}
	}
	if includeStatus {
		message.Status = r.status.buildGroups(r.listStatusChanges(snapshot))
	}
	return message, len(message.Watch) > 0 || message.Transfers != nil || len(message.Status) > 0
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
