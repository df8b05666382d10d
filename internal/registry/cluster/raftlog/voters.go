package raftlog

import (
	"encoding/json"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// summarizeEntries advances the membership through the pending entries.
func (l *Log) summarizeEntries(members []membership.Member, pendingEntries []*raftpb.Entry, pair pairRule) error {
	isPromoted, isRemoved := map[types.ID]bool{}, map[types.ID]bool{}
	var leavingID types.ID
	for _, entry := range pendingEntries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
			return err
		}
		leavingID = 0
		switch id := types.ID(change.GetNodeId()); change.GetType() {
		case raftpb.ConfChangeRemoveNode:
			// etcd rejects the removal of an absent member, which concurrent attempts to form a pair propose.
			if slices.ContainsFunc(members, func(member membership.Member) bool { return member.ID == id }) {
				isRemoved[id], leavingID, pair = true, id, Pair{}
			}
		case raftpb.ConfChangeAddNode:
			isPromoted[id] = true
		case raftpb.ConfChangeUpdateNode:
		case raftpb.ConfChangeAddLearnerNode:
			var learner membership.Member
			if err := json.Unmarshal(change.GetContext(), &learner); err != nil {
				return err
			}
			members = append(members, learner)
		}
	}
	for _, member := range members {
		l.MemberNames = append(l.MemberNames, member.Name)
		if member.IsLearner && !isPromoted[member.ID] {
			continue
		}
		if l.VoterNames = append(l.VoterNames, member.Name); !isRemoved[member.ID] {
			l.FinalVoterIDs = append(l.FinalVoterIDs, member.ID)
		} else if member.ID == leavingID {
			l.LeavingVoter = &member
		}
	}
	slices.Sort(l.MemberNames)
	slices.Sort(l.FinalVoterIDs)
	l.MemberNames, l.FinalVoterIDs = slices.Compact(l.MemberNames), slices.Compact(l.FinalVoterIDs)
	l.MinVoterCount = len(l.FinalVoterIDs) - 1 // The leader may not have applied the last promotion.
	l.Pair = pair.GetState(l.MemberNames, len(l.VoterNames))
	return nil
}

// applyLastChanges sets MinVoterCount. A leader may not have applied the last committed membership change, but has
// applied all earlier ones. If the last change is after appliedIndex, only the one before it is known to be committed.
func (l *Log) applyLastChanges(entries []*raftpb.Entry, appliedIndex uint64) error {
	isLast := true
	l.MinVoterCount = len(l.FinalVoterIDs)
	for _, entry := range slices.Backward(entries) {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
			return err
		}
		if change.GetType() == raftpb.ConfChangeAddNode {
			l.MinVoterCount--
		}
		// The removal of a voter offsets a promotion before it.
		if !isLast || entry.GetIndex() <= appliedIndex || l.LeavingVoter != nil {
			return nil
		}
		isLast = false
	}
	l.MinVoterCount-- // A change before the first entry may be a promotion.
	return nil
}
