package coordinator

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// stallReportInterval limits the uplink traffic of a stall whose reason differs at each retry.
const stallReportInterval = 10 * time.Minute

// reporter holds what the registry has received in one session, so that only changes cross the uplink.
type reporter struct {
	isWatched   map[protocol.Reference]bool
	transfers   []protocol.Transfer
	updateCount uint64
	states      map[string]protocol.RobotState
	reportTimes map[string]time.Time
}

func newReporter(transfers []protocol.Transfer) *reporter {
	return &reporter{
		isWatched: map[protocol.Reference]bool{}, transfers: transfers,
		states: map[string]protocol.RobotState{}, reportTimes: map[string]time.Time{},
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
	if decision := snapshot.Decision; decision.Lease.Role == site.RoleLeader && !slices.EqualFunc(r.transfers, decision.Transfers, areTransfersEqual) {
		r.transfers = decision.Transfers
		r.updateCount++
		message.Transfers = &protocol.TransferUpdate{ID: r.updateCount, Transfers: r.transfers}
	}
	if includeStatus {
		message.Status = r.buildStatusGroups(snapshot.View)
	}
	return message, len(message.Watch) > 0 || message.Transfers != nil || len(message.Status) > 0
}

func (r *reporter) buildStatusGroups(view site.View) []protocol.StatusGroup {
	var groups []protocol.StatusGroup
	for _, member := range r.listChangedMembers(view) {
		state := buildRobotState(member)
		r.states[member.Name], r.reportTimes[member.Name] = state, time.Now()
		index := slices.IndexFunc(groups, func(group protocol.StatusGroup) bool { return areStatesEqual(group.State, state) })
		if index < 0 {
			index, groups = len(groups), append(groups, protocol.StatusGroup{State: state})
		}
		groups[index].Robots = append(groups[index].Robots, member.Name)
	}
	return groups
}

func (r *reporter) listChangedMembers(view site.View) []site.Member {
	var members []site.Member
	for _, member := range view {
		sent, found := r.states[member.Name]
		current := buildRobotState(member)
		if sent.StallReason != "" && current.StallReason != "" && time.Since(r.reportTimes[member.Name]) < stallReportInterval {
			current.StallReason = sent.StallReason
		}
		if !found || !areStatesEqual(sent, current) {
			members = append(members, member)
		}
	}
	return members
}

func buildRobotState(member site.Member) protocol.RobotState {
	state := protocol.RobotState{StallReason: member.StallReason}
	for _, image := range member.Images {
		state.Images = append(state.Images, image.Status)
	}
	return state
}

func areStatesEqual(left, right protocol.RobotState) bool {
	return left.StallReason == right.StallReason && slices.Equal(left.Images, right.Images)
}

func areTransfersEqual(left, right protocol.Transfer) bool {
	return left.Manifest == right.Manifest && left.Plan == right.Plan && slices.Equal(left.Holders, right.Holders)
}
