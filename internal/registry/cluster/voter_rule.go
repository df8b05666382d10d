package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

// checkVoterReports applies the rule of checkReports to the voters of log. While nodes rejoin there are fewer
// voters than nodes, and a commit is on fewer disks.
func checkVoterReports(states []memberState, log raftlog.Log) error {
	voterCount := log.MinVoterCount
	for _, state := range states {
		if state.Position == log.Position {
			voterCount = max(voterCount, state.MinVoterCount)
		}
	}
	absent, empty := classifyNodes(log.MemberNames, states)
	if log.LeavingVoter != nil && slices.Contains(absent, log.LeavingVoter.Name) {
		voterCount++ // That node holds only commits for which it was an additional voter.
	}

	spareCount := getSpareCount(voterCount)
	if len(absent) > spareCount {
		return fmt.Errorf("no node has a quorum, and the last commits may be only on nodes that do not answer: %s", strings.Join(absent, ", "))
	}
	// No commit depends on a learner, and its disk is empty from its first admission until it has copied the database.
	empty = slices.DeleteFunc(empty, func(name string) bool { return !slices.Contains(log.VoterNames, name) })
	if len(absent)+len(empty) > spareCount+1 {
		return fmt.Errorf("the last commits may be lost, because these nodes have no readable metadata or do not answer: %s; "+
			"to accept that, run \"wisp registry force-quorum\"", strings.Join(append(empty, absent...), ", "))
	}
	return nil
}

// appliedVoters records that all of VoterIDs had applied that membership, so a majority of them holds each commit after Index.
type appliedVoters struct {
	Generation uint64     `cbor:"1,keyasint"`
	Index      uint64     `cbor:"2,keyasint"`
	VoterIDs   []types.ID `cbor:"3,keyasint"`
}

// refineLog returns log with what a proves about its voters. It keeps LeavingVoter only if a includes that voter.
func (a appliedVoters) refineLog(log raftlog.Log) raftlog.Log {
	voterIDs := slices.Clone(log.FinalVoterIDs)
	if log.LeavingVoter != nil {
		voterIDs = append(voterIDs, log.LeavingVoter.ID)
		slices.Sort(voterIDs)
	}
	if a.Generation == log.Position.Generation && a.Index <= log.Position.Index && slices.Equal(a.VoterIDs, voterIDs) {
		log.MinVoterCount = len(log.FinalVoterIDs)
	} else {
		log.LeavingVoter = nil
	}
	return log
}

// recordAppliedVoters stores the voters of instance once all have applied the last promotion, if that lets a recovery
// proceed with one report less.
func (m *Member) recordAppliedVoters(ctx context.Context, instance *etcdInstance) {
	voterIDs := instance.listVoterIDs()
	if getSpareCount(len(voterIDs)) == getSpareCount(len(voterIDs)-1) || slices.Equal(voterIDs, m.publishedState.Load().AppliedVoters.VoterIDs) {
		return
	}
	haveAllApplied := func(states []memberState) bool {
		appliedCount := 0
		for _, state := range states {
			if slices.Contains(voterIDs, state.RunningID) && slices.Equal(voterIDs, state.VoterIDs) {
				appliedCount++
			}
		}
		return appliedCount == len(voterIDs)
	}
	if !haveAllApplied(m.queryStatesUntil(ctx, haveAllApplied)) || !instance.canRead(ctx) {
		return
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stored.AppliedVoters = appliedVoters{Generation: instance.generation, Index: instance.AppliedIndex(), VoterIDs: voterIDs}
	m.saveState()
}
