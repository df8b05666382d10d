package recoverymodel

import "math/bits"

const (
	maxNodeCount       = 5
	maxLogLength       = 20
	maxGenerationCount = 4
)

// nodeSet has one bit for each node.
type nodeSet uint8

func (s nodeSet) hasNode(index int) bool      { return s>>index&1 != 0 }
func (s nodeSet) countNodes() int             { return bits.OnesCount8(uint8(s)) }
func (s nodeSet) includes(other nodeSet) bool { return other&^s == 0 }

// entry has a kind in its high bits, and a generation, term or node index in its low 4 bits.
type entry uint8

const (
	startEntry entry = (1 + iota) << 4
	termEntry
	writeEntry
	markerEntry
	admitEntry
	promoteEntry
	removeEntry
	// nodeStartEntry clears metadata.Node.IsUnstarted. It is no membership entry of Raft.
	nodeStartEntry
)

func (e entry) getKind() entry   { return e &^ 15 }
func (e entry) getArgument() int { return int(e & 15) }

// raftLog keeps the entries of earlier generations as its prefix. Its first appliedCount entries are known to be committed.
type raftLog struct {
	entries              [maxLogLength]entry
	length, appliedCount uint8
	// recordedLength, unless 0, is the summary.changeLength for which this disk has a pair record.
	recordedLength uint8
	isRecordValid  bool
}

func (l *raftLog) appendEntry(e entry) { l.entries[l.length] = e; l.length++ }

func (l *raftLog) copyPrefix(length, appliedCount uint8) raftLog {
	result := raftLog{length: length, appliedCount: appliedCount}
	copy(result.entries[:length], l.entries[:])
	return result
}

func (l *raftLog) countCommonEntries(other *raftLog) (count uint8) {
	for count < min(l.length, other.length) && l.entries[count] == other.entries[count] {
		count++
	}
	return count
}

// findLastIndex returns the index of the last entry of kind among the first length entries, or -1.
func (l *raftLog) findLastIndex(kind entry, length uint8) int {
	index := int(length) - 1
	for index >= 0 && l.entries[index].getKind() != kind {
		index--
	}
	return index
}

// summary is what a node derives from its log. As in etcd, a membership change takes effect when it is applied.
type summary struct {
	generation, term uint8
	// position orders logs by generation, term and length.
	position        int
	termStartLength uint8
	// changeLength is the length of the log at its last membership entry, or else at the generation's start.
	changeLength    uint8
	voters, members nodeSet
	startedNodes    nodeSet
	// identities has, for each member, the length of the log at the entry that created its Raft ID.
	identities [maxNodeCount]uint8
	// pendingMembers and minVoterCount are MemberNames and MinVoterCount of package raftlog.
	pendingMembers nodeSet
	minVoterCount  int
	// finalVoters and finalMembers include the effect of unapplied entries.
	finalVoters, finalMembers nodeSet
	hasPendingChange          bool
	// lastKind and previousKind are the last two membership entries. removed is the voter that the last one removes, if it is pending.
	lastKind, previousKind entry
	isLastApplied          bool
	removed                nodeSet
	// recoverySet names the nodes that may recover alone. possibleSet also counts a set that is not yet valid.
	recoverySet, possibleSet nodeSet
}

func (m *model) summarizeLog(s *state, l *raftLog) (r summary) {
	r.recoverySet, r.possibleSet, r.startedNodes = m.allNodes, m.allNodes, m.listStartedNodes(l)
	startIndex := l.findLastIndex(startEntry, l.length)
	if startIndex < 0 {
		return r
	}
	r.generation, r.termStartLength = uint8(l.entries[startIndex].getArgument()), uint8(startIndex+1)
	r.changeLength = r.termStartLength
	started := &s.generations[r.generation]
	r.voters, r.members, r.recoverySet, r.possibleSet = started.initialVoters, started.initialVoters, started.recoverySet, started.recoverySet
	r.finalVoters, r.finalMembers = r.voters, r.members
	if started.isNewPair {
		r.recoverySet = m.allNodes
	}
	for index := range m.nodeCount {
		if r.voters.hasNode(index) {
			r.identities[index] = r.termStartLength
		}
	}
	for index := uint8(startIndex + 1); index < l.length; index++ {
		kind, argument, isApplied := l.entries[index].getKind(), l.entries[index].getArgument(), index < l.appliedCount
		if kind == nodeStartEntry {
			continue
		}
		named := nodeSet(1) << argument
		if kind >= markerEntry {
			r.previousKind, r.lastKind, r.removed, r.isLastApplied = r.lastKind, kind, 0, isApplied || kind == markerEntry
		}
		if kind >= admitEntry {
			r.changeLength = index + 1
		}
		if kind == removeEntry && !isApplied {
			r.removed = named & r.finalVoters
		}
		if kind == markerEntry && m.isExact {
			continue
		}
		switch kind {
		case termEntry:
			r.term, r.termStartLength = uint8(argument), index+1
		case markerEntry:
			if r.possibleSet = r.finalVoters; isApplied {
				r.recoverySet = r.finalVoters
			}
		case admitEntry:
			if r.finalMembers |= named; isApplied {
				r.identities[argument] = index + 1
			}
			if !r.possibleSet.includes(named) {
				r.recoverySet, r.possibleSet = m.allNodes, m.allNodes
			}
		case promoteEntry:
			if r.finalVoters |= named; started.isNewPair && r.finalVoters == r.possibleSet {
				r.recoverySet = r.possibleSet
			}
		case removeEntry:
			r.finalVoters, r.finalMembers = r.finalVoters&^named, r.finalMembers&^named
			if !isApplied {
				r.minVoterCount--
			}
		}
		if isApplied {
			r.voters, r.members = r.finalVoters, r.finalMembers
		} else if kind >= admitEntry {
			r.hasPendingChange = true
		}
	}
	r.pendingMembers = r.members | r.finalMembers
	r.minVoterCount += r.voters.countNodes()
	r.position = int(r.generation)<<16 | int(r.term)<<8 | int(l.length)
	isRecordCurrent := l.recordedLength == r.changeLength || (m.ignoresPendingAdmission && l.recordedLength != 0 && r.members.countNodes() == 2)
	switch {
	case isRecordCurrent && l.recordedLength <= l.appliedCount:
		if r.possibleSet = r.voters; l.isRecordValid {
			r.recoverySet = r.voters
		}
	case m.exclusion == byFinalMembership && r.finalVoters == r.finalMembers && r.finalVoters.countNodes() >= m.majority:
		r.recoverySet = r.finalVoters
	case m.exclusion == byAppliedMembership && r.voters == r.pendingMembers && r.voters.countNodes() >= m.majority:
		r.recoverySet = r.voters
	}
	return r
}
