package cluster

import (
	"cmp"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// The values of modelLog.history are indexes of modelHistoryIDs.
const currentHistory, otherHistory = 1, 2

var (
	modelHistoryIDs = [...]checksum.HistoryID{"", "current", "other"}
	modelNodeNames  = [...]string{"a", "b", "c", "d", "e"}
)

// nodeMask has one bit for each node.
type nodeMask uint8

func (m nodeMask) countNodes() int { return bits.OnesCount8(uint8(m)) }

func (m nodeMask) iterateIndexes(yield func(int) bool) {
	for m != 0 && yield(bits.TrailingZeros8(uint8(m))) {
		m &= m - 1
	}
}

func (m nodeMask) listNames() (names []string) {
	for index := range m.iterateIndexes {
		names = append(names, modelNodeNames[index])
	}
	return names
}

func toNodeMask(names []string) (mask nodeMask) {
	for _, name := range names {
		mask |= 1 << (name[0] - 'a')
	}
	return mask
}

type modelLog struct {
	generation     uint16
	history, epoch uint8
	// forcedQuorumNumber is the true order of the forced quorum from which the log descends, and isForced is set if that
	// forced quorum started this generation. Only invariants depend on them.
	forcedQuorumNumber        uint8
	isForced                  bool
	voters, pair              nodeMask
	isPairInherited, hasWrite bool
	// isEpochInferred marks the log of a failed forced quorum of release 2.
	isEpochInferred bool
	// isRecordPending marks a pair whose raftlog.PairRecord is not yet valid.
	isRecordPending bool
}

type modelDisk struct {
	log         modelLog
	promise     uint16
	knownEpochs [len(modelHistoryIDs)]uint8
	isPairEnded bool
}

// modelProcess is the state that a crash erases.
type modelProcess struct {
	provisionalLog                         modelLog
	required, forced                       nodeMask
	isRunning, isEstablished, isHandedOver bool
	// replacementPosition is the log to which a failed forced quorum is handed over.
	replacementPosition raftlog.Position
}

type modelNode struct {
	modelDisk
	modelProcess
	// spareDisk, unless it is empty, can replace the disk once.
	spareDisk modelDisk
}

func (n *modelNode) getActiveLog() *modelLog {
	if n.provisionalLog.generation != 0 {
		return &n.provisionalLog
	}
	return &n.log
}

// hasUnconfirmedEpoch is Member.hasUnconfirmedEpoch.
func (n *modelNode) hasUnconfirmedEpoch() bool {
	return n.log.isEpochInferred && n.log.voters.countNodes() == 1 && n.log.epoch > n.knownEpochs[n.log.history]
}

func (n *modelNode) stopInstance() { n.modelProcess = modelProcess{isHandedOver: n.isHandedOver} }

type lineageState struct {
	nodes                                                       [len(modelNodeNames)]modelNode
	recoveryCount, forcedQuorumCount, faultCount, handoverCount uint8
	// lastForcedQuorum is the highest forcedQuorumNumber of an established generation, and writeForcedQuorum that of the write.
	lastForcedQuorum, writeForcedQuorum     uint8
	isAcknowledged, hasRelease2ForcedQuorum bool
}

// findQuorum returns the running voters of the generation that the node at index runs, or 0 if they are no majority.
func (s *lineageState) findQuorum(index int) (members nodeMask, hasWrite bool) {
	own := s.nodes[index].getActiveLog()
	for other := range own.voters.iterateIndexes {
		if log := s.nodes[other].getActiveLog(); s.nodes[other].isRunning && log.generation == own.generation && log.voters&(1<<index) != 0 {
			members, hasWrite = members|1<<other, hasWrite || log.hasWrite
		}
	}
	if !s.nodes[index].isRunning || members.countNodes() <= own.voters.countNodes()/2 {
		return 0, false
	}
	return members, hasWrite
}

func (s *lineageState) isServing(index int) bool {
	members, _ := s.findQuorum(index)
	return members != 0 && s.nodes[index].isEstablished
}

func (m *lineageModel) getLineage(log modelLog) raftlog.Lineage {
	lineage := raftlog.Lineage{HistoryID: modelHistoryIDs[log.history], Epoch: uint64(log.epoch), Generation: uint64(log.generation)}
	if m.mutation == withoutHistories {
		lineage.HistoryID = ""
	}
	return lineage
}

// listEpochs is Member.listEpochs.
func (m *lineageModel) listEpochs(n *modelNode) knownEpochs {
	known := knownEpochs{}
	for history, epoch := range n.knownEpochs {
		if epoch != 0 {
			known[modelHistoryIDs[history]] = uint64(epoch)
		}
	}
	if m.mutation == withoutOwnEpoch || n.hasUnconfirmedEpoch() {
		return known
	}
	return known.addLineage(m.getLineage(n.log))
}

// buildReport returns the report and the log of the node at index after a fence.
func (m *lineageModel) buildReport(s *lineageState, index int) (state memberState, log raftlog.Log) {
	n := &s.nodes[index]
	lineage := m.getLineage(n.log)
	if names := n.log.voters.listNames(); len(names) > 0 {
		log = raftlog.Log{
			Position: raftlog.Position{Epoch: lineage.Epoch, Generation: lineage.Generation}, MemberNames: names, VoterNames: names, MinVoterCount: len(names),
			Pair: raftlog.Pair{Names: n.log.pair.listNames(), IsInherited: n.log.isPairInherited}.GetState(names, len(names)),
		}
	}
	log.Pair.IsValid = log.Pair.IsValid && !n.log.isRecordPending
	if n.log.hasWrite {
		log.Position.Index++
	}
	state = memberState{
		Node: metadata.Node{Name: modelNodeNames[index]}, PromisedGeneration: uint64(n.promise),
		HasLineage: true, HistoryID: lineage.HistoryID, IsPairEnded: n.isPairEnded,
	}
	if !n.isHandedOver {
		state.Position, state.Pair = log.Position, log.Pair
		return state, log
	}
	if state.LogError = errSlowDisk.Error(); m.mutation != withoutHandedOverPosition {
		state.HandedOverPosition = cmp.Or(n.replacementPosition, log.Position)
	}
	return state, raftlog.Log{}
}
