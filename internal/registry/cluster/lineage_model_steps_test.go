package cluster

// A bounded model of histories, forced quorums and withheld logs, whose decisions are those of this package.
// Raft, joins and fences are atomic here. Package recoverymodel interleaves them.

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/cluster/recoverymodel"
)

// modelGenerationStep stands for generationStep.
const modelGenerationStep = 10

var modelSeed = maphash.MakeSeed()

type lineageModel struct {
	allNodes nodeMask
	// forcedQuorums has the nodes of each forced quorum, in order. Zero stands for any nodes.
	forcedQuorums []nodeMask
	// A fault mounts a node's spare disk, or erases the stored state of a node without one.
	maxRecoveryCount, maxFaultCount, maxHandoverCount uint8
	hasRelease2ForcedQuorum, allowsIsolation          bool
	mutation                                          lineageMutation
}

// ComputeFingerprint implements recoverymodel.Model. After the last recovery, it omits what only a recovery reads.
func (m *lineageModel) ComputeFingerprint(s *lineageState) uint64 {
	reduced := *s
	for index := range m.allNodes.iterateIndexes {
		if n := &reduced.nodes[index]; s.recoveryCount == m.maxRecoveryCount && (!n.isRunning || n.getActiveLog() != &n.log) {
			n.log.voters, n.log.pair, n.log.isPairInherited, n.isPairEnded, n.isHandedOver = 0, 0, false, false, false
		}
	}
	return maphash.Comparable(modelSeed, reduced)
}

// FindViolation implements recoverymodel.Model. Only a forced quorum that is established after the write may discard it.
func (m *lineageModel) FindViolation(s *lineageState) string {
	isRequired, isStored := s.isAcknowledged && s.writeForcedQuorum == s.lastForcedQuorum, false
	for index := range m.allNodes.iterateIndexes {
		n := &s.nodes[index]
		isStored = isStored || n.log.hasWrite || n.spareDisk.log.hasWrite
		switch _, hasWrite := s.findQuorum(index); {
		case !s.isServing(index):
		case n.log.epoch < n.knownEpochs[n.log.history]:
			return "a node serves metadata that it knows to be superseded"
		case isRequired && !hasWrite && n.log.history == currentHistory && n.log.forcedQuorumNumber >= s.writeForcedQuorum:
			return "a node serves without the acknowledged write"
		}
	}
	if isRequired && !isStored {
		return "no disk has the acknowledged write"
	}
	return ""
}

// VisitSuccessors implements recoverymodel.Model.
func (m *lineageModel) VisitSuccessors(current *lineageState, visit func(recoverymodel.Step, *lineageState)) {
	next := *current
	tryStep := func(format string, apply func(*lineageState, int, nodeMask) bool, index int, group nodeMask) {
		if next = *current; apply(&next, index, group) && next != *current {
			visit(recoverymodel.Step{Format: format, Arguments: [6]int{index, int(group)}}, &next)
		}
	}
	for index := range m.allNodes.iterateIndexes {
		tryStep("node %[1]d restarts", m.restartNode, index, 0)
		tryStep("the disk of node %[1]d is replaced, or loses the stored state", m.injectFault, index, 0)
		tryStep("node %[1]d hands over its log", m.handOverLog, index, 0)
		tryStep("node %[1]d applies the ID of a new history", m.applyHistoryID, index, 0)
		tryStep("node %[1]d runs an override of release 2, which fails", m.failRelease2ForcedQuorum, index, 0)
		for other := range (m.allNodes &^ (1 << index)).iterateIndexes {
			tryStep("node %[1]d learns the epochs of %05[2]b", m.learnEpochs, index, 1<<other)
			tryStep("node %[1]d joins through %05[2]b", m.joinGeneration, index, 1<<other)
		}
		for group := m.allNodes; group > 0; group-- {
			if group&(1<<index) != 0 {
				tryStep("node %[1]d commits the write on %05[2]b", m.commitWrite, index, group)
				tryStep("node %[1]d removes the node outside %05[2]b", m.removeIsolatedMember, index, group)
				tryStep("node %[1]d recovers with %05[2]b", m.recoverQuorum, index, group)
				tryStep("node %[1]d starts an override of %05[2]b", m.forceQuorum, index, group)
			}
		}
		tryStep("node %[1]d records its pair", m.recordPair, index, 0)
		tryStep("node %[1]d establishes its generation", m.establishGeneration, index, 0)
	}
}

func (m *lineageModel) restartNode(s *lineageState, index int, _ nodeMask) bool {
	s.nodes[index].modelProcess = modelProcess{}
	return true
}

func (m *lineageModel) injectFault(s *lineageState, index int, _ nodeMask) bool {
	n := &s.nodes[index]
	*n = modelNode{modelDisk: cmp.Or(n.spareDisk, modelDisk{log: n.log, isPairEnded: n.isPairEnded})}
	s.faultCount++
	return s.faultCount <= m.maxFaultCount
}

func (m *lineageModel) handOverLog(s *lineageState, index int, _ nodeMask) bool {
	n := &s.nodes[index]
	n.isHandedOver, n.isPairEnded = true, n.log.pair != 0 && m.mutation != withoutPairEnd
	s.handoverCount++
	return !n.isRunning && s.handoverCount <= m.maxHandoverCount
}

// failRelease2ForcedQuorum leaves the log of that forced quorum on a node that is then upgraded. Until then the node counts as stopped.
func (m *lineageModel) failRelease2ForcedQuorum(s *lineageState, index int, _ nodeMask) bool {
	if !m.hasRelease2ForcedQuorum || s.hasRelease2ForcedQuorum {
		return false
	}
	n := &s.nodes[index]
	n.log = modelLog{history: n.log.history, hasWrite: n.log.hasWrite, generation: 100 * modelGenerationStep, epoch: 1, voters: 1 << index, isEpochInferred: true}
	n.promise, n.isPairEnded, n.modelProcess = n.log.generation, false, modelProcess{}
	s.hasRelease2ForcedQuorum = true
	return true
}

func (m *lineageModel) applyHistoryID(s *lineageState, index int, _ nodeMask) bool {
	s.nodes[index].log.history = cmp.Or(s.nodes[index].log.history, otherHistory)
	return s.isServing(index)
}

func (m *lineageModel) learnEpochs(s *lineageState, index int, sources nodeMask) bool {
	n := &s.nodes[index]
	for source := range sources.iterateIndexes {
		known := m.listEpochs(&s.nodes[source])
		for history, id := range modelHistoryIDs {
			n.knownEpochs[history] = max(n.knownEpochs[history], uint8(known[id]))
		}
	}
	if n.isRunning && m.listEpochs(n).checkEpoch(m.getLineage(*n.getActiveLog())) != nil {
		n.stopInstance()
	}
	return true
}

// commitWrite omits the writes of nodes that a forced quorum has superseded, which are lost by design.
func (m *lineageModel) commitWrite(s *lineageState, index int, group nodeMask) bool {
	log := s.nodes[index].log
	if s.isAcknowledged || log.history != currentHistory || log.forcedQuorumNumber != s.lastForcedQuorum || group.countNodes() != log.voters.countNodes()/2+1 {
		return false
	}
	for member := range group.iterateIndexes {
		s.nodes[member].getActiveLog().hasWrite = true
	}
	s.isAcknowledged, s.writeForcedQuorum = true, s.lastForcedQuorum
	members, _ := s.findQuorum(index)
	return s.isServing(index) && group&^members == 0
}

// removeIsolatedMember is Member.formPair up to the removal, which commits on both nodes of pair. The third node may keep running.
func (m *lineageModel) removeIsolatedMember(s *lineageState, index int, pair nodeMask) bool {
	members, hasWrite := s.findQuorum(index)
	if !m.allowsIsolation || m.allNodes.countNodes() != pairedNodeCount || pair.countNodes() != 2 || pair&^members != 0 {
		return false
	}
	for member := range pair.iterateIndexes {
		n := &s.nodes[member]
		if !n.isEstablished {
			return false
		}
		n.log.voters, n.log.hasWrite = pair, n.log.hasWrite || (hasWrite && m.mutation != withoutSharedRemoval)
	}
	return true
}

// recordPair is Member.writePairRecord. Each node writes its own record, which becomes valid once both have one.
func (m *lineageModel) recordPair(s *lineageState, index int, _ nodeMask) bool {
	n := &s.nodes[index]
	if !m.allowsIsolation || m.allNodes.countNodes() != pairedNodeCount || !n.isEstablished || n.log.voters.countNodes() != 2 {
		return false
	}
	if n.log.pair == 0 {
		n.log.pair, n.log.isRecordPending = n.log.voters, true
		return true
	}
	n.log.isRecordPending = false
	partner := s.nodes[(n.log.voters&^(1<<index) - 1).countNodes()].log
	return m.mutation == withoutPendingRecords || (partner.generation == n.log.generation && partner.pair == n.log.pair)
}

// joinGeneration is Member.joinAsLearner with the promotion.
func (m *lineageModel) joinGeneration(s *lineageState, index int, through nodeMask) bool {
	sourceIndex := (through - 1).countNodes()
	n, source := &s.nodes[index], &s.nodes[sourceIndex]
	members, hasWrite := s.findQuorum(sourceIndex)
	log := *source.getActiveLog()
	if n.isRunning || members == 0 || !source.isEstablished && log.generation < n.promise ||
		!m.getLineage(n.log).AcceptsHistory(m.getLineage(log)) || m.listEpochs(n).checkEpoch(m.getLineage(log)) != nil {
		return false
	}
	if log.voters, log.hasWrite = log.voters|1<<index, hasWrite; log.voters&^log.pair != 0 {
		log.pair, log.isPairInherited, log.isRecordPending = 0, false, false
	}
	for member := range members.iterateIndexes {
		active := s.nodes[member].getActiveLog()
		active.voters, active.hasWrite, active.pair, active.isPairInherited = log.voters, hasWrite, log.pair, log.isPairInherited
		active.isRecordPending = log.isRecordPending
	}
	m.installLog(n, log, modelProcess{isEstablished: source.isEstablished, required: source.required, forced: source.forced * (source.forced >> index & 1)})
	return true
}

// installLog is Member.startStagedInstance.
func (m *lineageModel) installLog(n *modelNode, log modelLog, process modelProcess) {
	n.modelProcess = process
	if n.isRunning = true; !n.isEstablished && log.epoch > n.knownEpochs[log.history] && m.mutation != withoutProvisionalLogs {
		n.provisionalLog = log
	} else {
		n.log, n.isPairEnded = log, false
	}
}

// establishGeneration is Member.completeJoin.
func (m *lineageModel) establishGeneration(s *lineageState, index int, _ nodeMask) bool {
	n := &s.nodes[index]
	members, _ := s.findQuorum(index)
	if members == 0 || n.isEstablished {
		return false
	}
	isAllowed := recoveryRule{nodeNames: m.allNodes.listNames(), forcedNodeNames: n.forced.listNames()}.hasEnoughVoters(members.listNames()) && n.required&^members == 0
	for member := range members.iterateIndexes {
		isAllowed = isAllowed || s.nodes[member].isEstablished
	}
	log := *n.getActiveLog()
	if log.isForced {
		s.lastForcedQuorum = max(s.lastForcedQuorum, log.forcedQuorumNumber)
	}
	m.installLog(n, log, modelProcess{isEstablished: true})
	n.knownEpochs[log.history] = max(n.knownEpochs[log.history], log.epoch)
	return isAllowed
}

func (m *lineageModel) recoverQuorum(s *lineageState, index int, group nodeMask) bool {
	return group.countNodes() > 1 && m.startGeneration(s, index, group, 0)
}

func (m *lineageModel) forceQuorum(s *lineageState, index int, group nodeMask) bool {
	if int(s.forcedQuorumCount) == len(m.forcedQuorums) || cmp.Or(m.forcedQuorums[s.forcedQuorumCount], group) != group {
		return false
	}
	s.forcedQuorumCount++
	return m.startGeneration(s, index, group, group)
}

// startGeneration is Member.fenceAndStart.
func (m *lineageModel) startGeneration(s *lineageState, index int, group, forced nodeMask) bool {
	if s.recoveryCount++; s.recoveryCount > m.maxRecoveryCount {
		return false
	}
	for reporter := range group.iterateIndexes {
		if s.nodes[reporter].isRunning {
			return false // A restart has the effect of the fence's stop.
		}
	}
	m.learnEpochs(s, index, group)
	states := make([]memberState, 0, group.countNodes())
	for reporter := range group.iterateIndexes {
		state, _ := m.buildReport(s, reporter)
		states = append(states, state)
	}
	rule := recoveryRule{selfName: modelNodeNames[index], nodeNames: m.allNodes.listNames(), forcedNodeNames: forced.listNames()}
	states = normalizeStates(states, rule.selfName)
	pair, lineage, err := m.decideGeneration(s, index, rule, states)
	if errors.Is(err, errFailedForcedQuorum) {
		_, log := m.buildReport(s, index)
		s.nodes[index].isHandedOver, s.nodes[index].replacementPosition = true, findNewestState(selectEarlierLogs(log, states)).Position
		return true
	} else if err != nil {
		return false
	}
	for _, state := range states {
		if state.IsPairEnded && len(pair.Names) > 0 {
			return false
		}
		if !state.isForeign {
			s.nodes[state.Node.Name[0]-'a'].promise = uint16(lineage.Generation)
		}
	}

	log := s.nodes[index].log
	log.generation, log.epoch, log.voters = uint16(lineage.Generation), uint8(lineage.Epoch), 1<<index
	log.pair, log.isPairInherited, log.isEpochInferred, log.isRecordPending = toNodeMask(pair.Names), pair.IsInherited, false, false
	if log.isForced = forced != 0; log.isForced {
		log.forcedQuorumNumber = s.forcedQuorumCount
	}
	m.installLog(&s.nodes[index], log, modelProcess{required: toNodeMask(listRequiredNames(pair, states)), forced: forced})
	return true
}

// decideGeneration has the checks of Member.startGeneration.
func (m *lineageModel) decideGeneration(s *lineageState, index int, rule recoveryRule, states []memberState) (pair raftlog.Pair, lineage raftlog.Lineage, err error) {
	_, log := m.buildReport(s, index)
	if pair = rule.choosePair(states); len(pair.Names) > 0 {
		err = rule.checkPairReports(pair, states, log)
	} else {
		err = rule.checkReports(states, log)
	}
	if err != nil {
		return pair, lineage, err
	}
	known, now := m.listEpochs(&s.nodes[index]), time.UnixMilli(int64(s.forcedQuorumCount))
	if m.mutation == withoutClock {
		now = time.UnixMilli(0)
	}
	generation := (getHighestPromise(states)/modelGenerationStep+1)*modelGenerationStep + uint64(s.recoveryCount)
	if lineage = rule.chooseLineage(states, generation, known, now); m.mutation == withoutEpochs {
		lineage.Epoch = 0
	}
	if m.mutation != withoutEpochCheck {
		err = known.checkEpoch(lineage)
	}
	return pair, lineage, cmp.Or(err, rule.checkRevision(states, log), m.checkUnconfirmedLog(&s.nodes[index], rule, log, states))
}

// checkUnconfirmedLog is the check of Member.resolveUnconfirmedEpoch. The write is the only revision.
func (m *lineageModel) checkUnconfirmedLog(n *modelNode, rule recoveryRule, log raftlog.Log, states []memberState) error {
	if !n.hasUnconfirmedEpoch() || m.mutation == withoutWithheldForcedQuorums {
		return nil
	}
	if states = slices.Clone(states); m.mutation != withoutWithheldRevision {
		log.AppliedRevision, log.MaxRevision = int64(log.Position.Index), int64(log.Position.Index)
		for index := range states {
			states[index].CommittedRevision = int64(states[index].Position.Index)
		}
	}
	return rule.checkUnconfirmedLog(log, states)
}
