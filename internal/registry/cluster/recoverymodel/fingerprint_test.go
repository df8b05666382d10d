package recoverymodel

import (
	"encoding/binary"
	"hash/maphash"
)

var fingerprintSeed = maphash.MakeSeed()

// ComputeFingerprint implements Model. It renames the nodes in the order of a signature that does not
// depend on their names, so that most symmetric states share a fingerprint.
func (m *model) ComputeFingerprint(s *state) uint64 {
	var signatures [maxNodeCount]uint64
	var ranks [16]uint8
	for index := range m.nodeCount {
		n := &s.nodes[index]
		signatures[index] += maphash.Comparable(fingerprintSeed, [9]uint8{m.zones[index], n.log.length, n.log.appliedCount, n.identity, n.promise, n.joinIdentity,
			n.recovery.generation, convertFlags(n.isRunning, n.isLeader, s.oldDisks.hasNode(index)), n.identityGeneration})
		for offset, e := range n.log.entries[:n.log.length] {
			if e >= admitEntry {
				signatures[e.getArgument()] += uint64(e.getKind()) << offset
			}
		}
	}
	var order [maxNodeCount]int
	for index := range m.nodeCount {
		for other := range m.nodeCount {
			if signatures[other] < signatures[index] || signatures[other] == signatures[index] && other < index {
				ranks[index]++
			}
		}
		order[ranks[index]] = index
	}
	renameSet := func(set nodeSet) (renamed uint8) {
		for index := 0; set>>index != 0; index++ {
			renamed |= uint8(set>>index&1) << ranks[index]
		}
		return renamed
	}
	canRollBack := s.rollbackCount < m.maxRollbackCount || s.oldDisks != 0
	buffer := append(make([]byte, 0, 384), renameSet(s.oldDisks), s.changeCount, s.electionCount, s.rollbackCount, s.splitCount, s.writeGeneration, convertFlags(s.isWritten, s.isAcknowledged, false))
	buffer = append(buffer, s.isolationCount, renameSet(s.writeNodes), renameSet(s.recorders), renameSet(s.agreedIsolation.target), s.agreedIsolation.generation, s.agreedIsolation.identity)
	for _, g := range s.generations[:m.maxRecoveryCount+1] {
		buffer = append(buffer, renameSet(g.initialVoters), renameSet(g.recoverySet), renameSet(g.required), renameSet(g.confirmed), g.committedLength, convertFlags(g.isUsed, g.isEstablished, g.isNewPair, g.followsRollback))
	}
	for _, index := range order[:m.nodeCount] {
		n := &s.nodes[index]
		buffer = append(buffer, m.zones[index], convertFlags(n.isRunning, n.isLeader, n.recovery.hasRestartedReporter, n.isPairEnded, n.recovery.hasLaterPromise), n.term, n.promise, n.identity, n.identityGeneration, n.joinIdentity, n.joinGeneration,
			n.recovery.generation, renameSet(n.recovery.reporters), renameSet(n.recovery.required), renameSet(n.promisedSet))
		buffer = binary.BigEndian.AppendUint32(append(buffer, renameSet(n.isolation.target), n.isolation.generation, n.isolation.identity), n.recordedLengths)
		for _, log := range [2]*raftLog{&n.log, &n.overwrittenLog} {
			if log != &n.log && !canRollBack {
				continue
			}
			buffer = append(buffer, log.length, log.appliedCount, log.recordedLength, convertFlags(log.isRecordValid))
			for _, e := range log.entries[:log.length] {
				if e >= admitEntry {
					e = e.getKind() | entry(ranks[e.getArgument()])
				}
				buffer = append(buffer, uint8(e))
			}
		}
	}
	return maphash.Bytes(fingerprintSeed, buffer)
}

func convertFlags(flags ...bool) (packed uint8) {
	for index, flag := range flags {
		if flag {
			packed |= 1 << index
		}
	}
	return packed
}
