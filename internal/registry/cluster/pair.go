package cluster

// Restarts while one of three nodes is down.
//
// A recovery needs reports from all three nodes, because one disk may be an old copy and the third node may hold the
// last commits. So once a node has been silent for a while, the other two start a generation that names them as a
// pair. Until that generation admits the third node, each commit is on both of their disks, and they may recover alone.
//
// Only witnesses start a new pair: processes that have run since they installed their log, so that it is no old copy.
// Removing the silent node's Raft member instead would lose writes. journal/pair-generations.md has the reasons.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// pairedNodeCount is the only cluster size with pairs. Five nodes recover with one down anyway.
	pairedNodeCount = 3
	// defaultExclusionDelay outlasts a restart of a node's process, and a short partition.
	defaultExclusionDelay = 12 * time.Second
	// maxExclusionBytes keeps the recovery that starts a pair, which stalls requests, to a few seconds.
	maxExclusionBytes = 128 << 20
	// stagingSpaceFactor is the free space that a join needs, in databases, with one to spare.
	stagingSpaceFactor = 3
)

// witness describes a member whose process has run since it installed its log in an established generation, and has
// since run only unestablished generations of the pair for which it was fenced.
type witness struct {
	establishedGeneration uint64
	// logEnd is the end of the log on disk, unless the disk has lost entries. It has no epoch.
	logEnd raftlog.Position
	// pairNames is the only pair that the witness may still start, once it has been fenced for one.
	pairNames []string
}

// recordFence returns what remains of w after a fence for pairNames, which is empty for all nodes.
func (w *witness) recordFence(pairNames []string) *witness {
	if w == nil || len(pairNames) == 0 || w.pairNames != nil && !slices.Equal(w.pairNames, pairNames) {
		return nil
	}
	fenced := *w
	fenced.pairNames = pairNames
	return &fenced
}

// recordStart returns what remains of w when the member installs the log of a generation for pair. A competing fence may
// stop that generation before its pair is valid, and only witnesses can then start another.
func (w *witness) recordStart(pair raftlog.Pair) *witness {
	if w == nil || len(pair.Names) == 0 || !slices.Equal(w.pairNames, pair.Names) {
		return nil
	}
	return &witness{establishedGeneration: w.establishedGeneration, logEnd: raftlog.Position{Generation: pair.Generation}, pairNames: w.pairNames}
}

// recordStop returns the witness that the member is after instance has stopped, or nil.
func (w *witness) recordStop(instance *etcdInstance) *witness {
	stopped := witness{establishedGeneration: instance.generation, logEnd: instance.getLogEnd()}
	switch {
	case instance.getDamage() != nil:
		return nil
	case instance.isEstablished.Load():
		return &stopped
	case w == nil:
		return nil
	}
	stopped.establishedGeneration, stopped.pairNames = w.establishedGeneration, w.pairNames
	return &stopped
}

// hasIntactLog reports whether w, which may be nil, logged no entry after position. A commit may depend on an entry
// that this member has not applied.
func (w *witness) hasIntactLog(position raftlog.Position) bool {
	return w != nil && position.Generation == w.logEnd.Generation && position.Term >= w.logEnd.Term && position.Index >= w.logEnd.Index
}

// addToState reports w, which may be nil, in state.
func (w *witness) addToState(state *memberState) {
	if w != nil {
		state.IsWitness, state.WitnessPairNames, state.WitnessGeneration = true, w.pairNames, w.establishedGeneration
	}
}

// getWitnessGeneration returns the established generation that a witness ran last.
func (s memberState) getWitnessGeneration() uint64 {
	return cmp.Or(s.WitnessGeneration, s.Position.Generation)
}

// choosePair returns the pair that the reports allow to recover alone, or the zero Pair.
func (r recoveryRule) choosePair(states []memberState) raftlog.Pair {
	if len(r.nodeNames) != pairedNodeCount || len(states) != 2 || len(r.forcedNodeNames) > 0 {
		return raftlog.Pair{}
	}
	names := metadata.ListNodeNames(listReportingNodes(states))

	if newest := findNewestState(states).Pair; newest.IsValid && slices.Equal(newest.Names, names) {
		return raftlog.Pair{Names: names, IsInherited: true}
	}
	for _, state := range states {
		isWitness := state.IsWitness && (state.WitnessPairNames == nil || slices.Equal(state.WitnessPairNames, names))
		if !isWitness || state.getWitnessGeneration() != states[0].getWitnessGeneration() || !includesAll(r.nodeNames, names) {
			return raftlog.Pair{}
		}
	}
	return raftlog.Pair{Names: names}
}

// checkPairReports returns nil if the reports of fenced members allow this node to start a generation for pair from log.
func (r recoveryRule) checkPairReports(pair raftlog.Pair, fenced []memberState, log raftlog.Log) error {
	switch newest := findNewestState(fenced); {
	case len(pair.Names) == 0:
		return fmt.Errorf("the reports of %v do not allow them to recover without the third node", metadata.ListNodeNames(listReportingNodes(fenced)))
	case newest.Node.Name != r.selfName || newest.Position != log.Position: // With equal logs, only one node may proceed.
		return newWaitingError(newest)
	case !includesAll(r.nodeNames, log.MemberNames):
		return fmt.Errorf("the nodes %v lack some of the members %v", r.nodeNames, log.MemberNames)
	}
	return nil
}

// listRequiredNames returns the nodes without which a generation must not serve. A disk that keeps a valid pair would
// otherwise let that pair recover without the generation's commits.
func listRequiredNames(pair raftlog.Pair, fenced []memberState) []string {
	names := slices.Clone(pair.Names)
	for _, state := range fenced {
		if len(state.Pair.Names) > 0 {
			names = append(names, state.Node.Name)
		}
	}
	return names
}

// hasRequiredNodes reports whether each required node votes, or can no longer recover as part of a pair.
func (i *etcdInstance) hasRequiredNodes(voterNames []string, states []memberState) bool {
	names := slices.Clone(voterNames)
	for _, state := range states {
		if state.IsPairEnded || state.Position.Generation == i.generation && len(state.Pair.Names) == 0 {
			names = append(names, state.Node.Name)
		}
	}
	return includesAll(names, i.requiredNames)
}

func includesAll(names, required []string) bool {
	return !slices.ContainsFunc(required, func(name string) bool { return !slices.Contains(names, name) })
}

// isPairComplete reports whether states has both nodes of a pair that need not wait for the third node's report. If both have
// restarted, they wait for it briefly, because that node may have a forced quorum.
func isPairComplete(states []memberState) bool {
	if len(states) != 2 || states[0].IsPairEnded || states[1].IsPairEnded {
		return false
	}
	names, newest := metadata.ListNodeNames(listReportingNodes(states)), findNewestState(states)

	isForming := slices.Equal(states[0].WitnessPairNames, names) && slices.Equal(states[1].WitnessPairNames, names)
	return isForming && states[0].getWitnessGeneration() == states[1].getWitnessGeneration() ||
		slices.Equal(newest.Pair.Names, names) && (newest.RunningID != 0 || newest.Pair.IsValid && (states[0].IsWitness || states[1].IsWitness))
}

// omitExcludedNode drops the third report while two witnesses are fenced for their pair. That node may hang, and a
// fence for all nodes would end the witnesses.
func omitExcludedNode(states []memberState) []memberState {
	fenced := slices.DeleteFunc(slices.Clone(states), func(state memberState) bool { return state.WitnessPairNames == nil })
	if isPairComplete(fenced) {
		return fenced
	}
	return states
}

// getPairState ignores entries that the instance has not applied.
func (i *etcdInstance) getPairState() raftlog.PairState {
	if len(i.staged.Pair.Names) == 0 {
		return raftlog.PairState{}
	}
	return i.staged.Pair.GetState(i.listMemberNames(), len(i.listVoterIDs()))
}

// needsPair reports whether the instance has no valid pair, and has the space and at most maxSize bytes to start one.
func (i *etcdInstance) needsPair(ctx context.Context, maxSize int64) bool {
	isNeeded, _ := callEtcd(ctx, i, func(context.Context) (bool, error) {
		database, unlock := checksum.LockBackend(i.EtcdServer)
		defer unlock()
		size := database.SizeInUse()
		var disk unix.Statfs_t
		if err := unix.Statfs(i.path, &disk); err != nil || size > maxSize || int64(disk.Bavail)*disk.Bsize < stagingSpaceFactor*size+maxExclusionBytes {
			return false, err
		}

		_, removed := schema.NewMembershipBackend(i.Logger(), database).MustReadMembersFromBackend()
		return len(removed) > 0 || !i.getPairState().IsValid, nil
	})
	return isNeeded
}

// trackSilence notes for how long exactly one of three nodes has not answered the comparisons, or hangs. Once that exceeds the
// delay, the member offers to exclude it. silence belongs to the caller.
func (m *Member) trackSilence(ctx context.Context, statuses map[string]protocol.MetadataStatus, silence *silenceTimer) {
	nodeNames := metadata.ListNodeNames(m.ListNodes())
	silentNames := slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool {
		status, hasAnswered := statuses[name]
		return hasAnswered && status.StallDuration < slowProbeDuration
	})
	if len(nodeNames) != pairedNodeCount || len(silentNames) != 1 || silentNames[0] != silence.name {
		*silence = silenceTimer{startTime: time.Now()}
		if len(silentNames) == 1 {
			silence.name = silentNames[0]
		}
	}

	var excludedName string
	isSilent := silence.name != "" && silence.name != m.config.Self.Name && time.Since(silence.startTime) >= cmp.Or(m.config.exclusionDelay, defaultExclusionDelay)
	m.hasSilentNode.Store(isSilent)
	if isSilent && m.instance.Load().needsPair(ctx, maxExclusionBytes) {
		excludedName = silence.name
	}
	m.excludedName.Store(&excludedName)
}

type silenceTimer struct {
	name      string
	startTime time.Time
}

// isFormingPair reports whether the member has given up a working quorum to form a pair. Requests wait for the pair
// instead of failing, because no other node can serve them.
func (m *Member) isFormingPair() bool {
	startTime := m.exclusionTime.Load()
	return startTime != nil && time.Since(*startTime) < fenceTimeout
}

func (m *Member) getExcludedName() string { return *cmp.Or(m.excludedName.Load(), new("")) }

// excludeSilentNode makes the leader start a pair, if the other answering node also offers to exclude the third.
func (m *Member) excludeSilentNode(ctx context.Context) error {
	if m.getExcludedName() == "" || !m.IsLeader() || !m.instance.Load().canStopQuickly() {
		return nil
	}

	excludedName := m.getExcludedName()
	omitExcluded := func(states []memberState) []memberState {
		return slices.DeleteFunc(slices.Clone(states), func(state memberState) bool { return state.Node.Name == excludedName })
	}
	states := omitExcluded(m.queryStatesUntil(ctx, func(states []memberState) bool { return len(omitExcluded(states)) == 2 }))
	isOffered := *m.excludedName.Swap(new("")) != "" // The next comparison renews the offer.
	rule := m.getRecoveryRule()
	isAgreed := !slices.ContainsFunc(states, func(state memberState) bool { return !state.isServing() || state.ExcludedName != excludedName })
	if excludedName == "" || !isOffered || !isAgreed || len(rule.choosePair(states).Names) == 0 {
		return nil
	}

	m.config.Logger.Warn("continuing as a pair, so that both nodes can restart while the third is down", "silent_node", excludedName)
	return m.fenceAndStart(ctx, rule, states)
}
