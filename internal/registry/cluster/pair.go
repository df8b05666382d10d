package cluster

// Restarts while one of three nodes is down.
//
// A recovery needs reports from all three nodes, because one disk may be an old copy and the third node may hold the
// last commits. So once a node has been silent for a while, the other two form a pair. Until their generation admits the
// third node, each commit is on both of their disks, and they may recover alone.
//
// Two serving nodes do that within their generation (isolation.go). If they have no quorum, or one runs release 3, they start
// a generation that names them. Only witnesses do so: processes that have run since they installed their log, so that it is
// no old copy. Merely removing the silent node's Raft member would lose writes. journal/pair-generations.md has the reasons.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// pairedNodeCount is the only cluster size with pairs. Five nodes recover with one down anyway.
	pairedNodeCount = 3
	// defaultExclusionDelay outlasts a restart of a node's process, and a short partition.
	defaultExclusionDelay = 12 * time.Second
	// maxExclusionBytes keeps the recovery that starts a pair with a node of release 3, which stalls requests, to a few seconds.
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
	// pairNames is the only pair that the witness may still start, once it has been fenced for one or has isolated the third node.
	pairNames []string
}

// recordFence returns what remains of w after a fence for pairNames, which is empty for all nodes.
func (w *witness) recordFence(pairNames []string) *witness {
	if w == nil || len(pairNames) == 0 {
		return nil
	}
	if isOfOtherPair := w.pairNames != nil && !slices.Equal(w.pairNames, pairNames); isOfOtherPair {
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
		stopped.pairNames = instance.getIsolation().PairNames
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
		isInGenerationWithoutPair := state.Position.Generation == i.generation && len(state.Pair.Names) == 0
		if state.IsPairEnded || isInGenerationWithoutPair {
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
	if isForming && states[0].getWitnessGeneration() == states[1].getWitnessGeneration() {
		return true
	}
	if !slices.Equal(newest.Pair.Names, names) {
		return false
	}
	isRunning := newest.RunningID != 0
	isValidWithWitness := newest.Pair.IsValid && (states[0].IsWitness || states[1].IsWitness)
	return isRunning || isValidWithWitness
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

// getPairState ignores removals, and entries that the instance has not applied.
func (i *etcdInstance) getPairState() raftlog.PairState {
	if record := i.pairRecord.Load(); record != nil {
		return record.GetState(i.listMemberNames(), len(i.listVoterIDs()))
	}
	if len(i.staged.Pair.Names) == 0 {
		return raftlog.PairState{}
	}
	return i.staged.Pair.GetState(i.listMemberNames(), len(i.listVoterIDs()))
}

// needsPair reports whether the instance runs, and has no valid pair.
func (i *etcdInstance) needsPair(ctx context.Context) bool {
	isNeeded, _ := callEtcd(ctx, i, func(context.Context) (bool, error) {
		record := cmp.Or(i.pairRecord.Load(), &raftlog.PairRecord{})
		return i.readMembers().removedCount != record.RemovedCount || !i.getPairState().IsValid, nil
	})
	return isNeeded
}

// canStartPairGeneration reports whether the instance has the space for a new generation, and at most maxSize bytes.
func (i *etcdInstance) canStartPairGeneration(ctx context.Context, maxSize int64) bool {
	canStart, _ := callEtcd(ctx, i, func(context.Context) (bool, error) {
		size := i.Backend().SizeInUse()
		return size <= maxSize && i.hasDiskSpace(stagingSpaceFactor*size+maxExclusionBytes), nil
	})
	return canStart
}

func (i *etcdInstance) hasDiskSpace(requiredBytes int64) bool {
	var disk unix.Statfs_t
	return unix.Statfs(i.path, &disk) == nil && int64(disk.Bavail)*disk.Bsize >= requiredBytes
}

// trackSilence notes for how long one of three nodes, which was the only one at first, has not answered the comparisons or hangs.
// Once that exceeds the delay, the member offers to exclude it. silence belongs to the caller.
func (m *Member) trackSilence(ctx context.Context, statuses map[string]protocol.MetadataStatus, silence *silenceTimer) {
	nodeNames := metadata.ListNodeNames(m.ListNodes())
	silentNames := slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool {
		status, hasAnswered := statuses[name]
		return hasAnswered && status.StallDuration < slowProbeDuration
	})
	// A stall of either other node must not delay the pair, without which a crash after that stall would end the quorum.
	shouldKeepTimer := slices.Contains(silentNames, silence.name) && (len(silentNames) < len(nodeNames) || m.hasIsolated(silence.name))
	if len(nodeNames) != pairedNodeCount || !shouldKeepTimer {
		*silence = silenceTimer{startTime: time.Now()}
		if len(silentNames) == 1 {
			silence.name = silentNames[0]
		}
	}

	var silentName, excludedName string
	if silence.name != m.config.Self.Name && time.Since(silence.startTime) >= cmp.Or(m.config.exclusionDelay, defaultExclusionDelay) {
		silentName = silence.name
	}
	if instance := m.instance.Load(); silentName != "" && instance.needsPair(ctx) && instance.canStartPairGeneration(ctx, maxExclusionBytes) {
		excludedName = silentName
	}
	m.silentName.Store(&silentName)
	m.excludedName.Store(&excludedName)
}

func (m *Member) hasIsolated(name string) bool {
	instance := m.instance.Load()
	return instance != nil && instance.getIsolation().Name == name
}

// isolateSilentNode forms a pair if the other answering node agrees. An isolation cannot be undone, so it also finishes one.
func (m *Member) isolateSilentNode(ctx context.Context) {
	instance := m.instance.Load()
	if !instance.isServing() {
		return
	}
	name := instance.findUnfinishedIsolation()
	if name == "" {
		if name = m.getSilentName(); name == "" || !instance.needsPair(ctx) {
			return
		}
		states := m.queryStatesWithout(ctx, name)
		if !canIsolate(states) || states[0].SilentName != name || states[1].SilentName != name {
			return
		}
	}
	if err := m.formPair(ctx, instance, name); err != nil && instance.needsPair(ctx) {
		m.config.Logger.Info("forming a pair failed and will be repeated", "silent_node", name, "error", err)
	}
}

// canIsolate reports whether states has two nodes, which can form a pair within their generation.
func canIsolate(states []memberState) bool {
	return len(states) == 2 && !slices.ContainsFunc(states, func(state memberState) bool { return !state.isServing() || !state.CanIsolate })
}

// queryStatesWithout returns the reports of the two nodes other than silentName, and does not wait for that node.
func (m *Member) queryStatesWithout(ctx context.Context, silentName string) []memberState {
	omitSilent := func(states []memberState) []memberState {
		return slices.DeleteFunc(slices.Clone(states), func(state memberState) bool { return state.Node.Name == silentName })
	}
	return omitSilent(m.queryStatesUntil(ctx, func(states []memberState) bool { return len(omitSilent(states)) == 2 }))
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

func (m *Member) getSilentName() string { return *cmp.Or(m.silentName.Load(), new("")) }

// excludeSilentNode makes the leader start a pair's generation, if a node of release 3 also offers to exclude the third.
func (m *Member) excludeSilentNode(ctx context.Context) error {
	if m.getExcludedName() == "" || !m.IsLeader() || !m.instance.Load().canStopQuickly() {
		return nil
	}

	excludedName := m.getExcludedName()
	states := m.queryStatesWithout(ctx, excludedName)
	isOffered := *m.excludedName.Swap(new("")) != "" // The next comparison renews the offer.
	rule := m.getRecoveryRule()
	isAgreed := !slices.ContainsFunc(states, func(state memberState) bool { return !state.isServing() || state.ExcludedName != excludedName })
	if excludedName == "" || !isOffered || !isAgreed || canIsolate(states) || len(rule.choosePair(states).Names) == 0 {
		return nil
	}

	m.config.Logger.Warn("continuing as a pair, so that both nodes can restart while the third is down", "silent_node", excludedName)
	return m.fenceAndStart(ctx, rule, states)
}
