package recoverymodel

// The steps of isolation.go in package cluster, which form a pair within a generation. The model has no Raft snapshots.

import "math/bits"

// isolation names the Raft identity of target to which a node sends no more messages. The zero value names none.
type isolation struct {
	target               nodeSet
	generation, identity uint8
}

// isCurrent reports whether view has applied no later admission of the target.
func (i isolation) isCurrent(view *summary) bool {
	return i.target != 0 && i.generation == view.generation && i.identity == view.identities[bits.TrailingZeros8(uint8(i.target))]
}

func (e *expansion) canSend(sender, receiver int) bool {
	own := e.current.nodes[sender].isolation
	return !e.isLinkBroken(sender, receiver) && (e.allowsIsolatedMessages || !own.target.hasNode(receiver) || !own.isCurrent(&e.summaries[sender]))
}

// isolateMember lets a voter isolate any other node, silent or not. The second such step also stands for both confirmations.
func (e *expansion) isolateMember(index int) {
	s, view := e.current, &e.summaries[index]
	isServing := s.nodes[index].isRunning && s.generations[view.generation].isEstablished
	if s.isolationCount == e.maxIsolationCount || !isServing || s.nodes[index].isolation.isCurrent(view) {
		return
	}
	for target := range e.nodeCount {
		pair := e.allNodes &^ (1 << target)
		if target == index || !view.voters.includes(pair) {
			continue
		}
		n, partnerIndex := e.beginStep(index), bits.TrailingZeros8(uint8(pair&^(1<<index)))
		n.isolation = isolation{target: 1 << target, generation: view.generation, identity: view.identities[target]}
		e.next.isolationCount++
		if partner := &s.nodes[partnerIndex]; e.allowsOneIsolation || (partner.isRunning && partner.isolation == n.isolation) {
			e.next.agreedIsolation, e.next.recorders = n.isolation, 0
		}
		e.emitStep("node %[1]d isolates node %[2]d", index, target, 0)
	}
}

// recordPair ignores the entries that the node has not applied.
func (e *expansion) recordPair(index int) {
	n, agreed := &e.current.nodes[index], e.current.agreedIsolation
	if !n.isRunning || !agreed.isCurrent(&e.summaries[index]) || agreed.target.hasNode(index) {
		return
	}
	log := n.log.copyPrefix(n.log.appliedCount, n.log.appliedCount)
	applied := e.summarizeLog(e.current, &log)
	isPair := applied.voters == applied.members && applied.members == e.allNodes&^agreed.target
	switch {
	case !isPair:
	case applied.changeLength != n.log.recordedLength:
		recorder := e.beginStep(index)
		recorder.log.recordedLength, recorder.log.isRecordValid = applied.changeLength, false
		e.next.recorders |= 1 << index
		e.emitStep("node %[1]d records the pair", index, 0, 0)
	case e.current.recorders == applied.members || e.allowsEarlyRecord:
		recorder := e.beginStep(index)
		recorder.log.isRecordValid = true
		recorder.recordedLengths |= 1 << applied.changeLength
		e.emitStep("node %[1]d makes its record valid", index, 0, 0)
	}
}

// restoreRecord gives an old copy the record of its last membership entry, and reports whether its node has had that record.
func (e *expansion) restoreRecord(copied *raftLog, recordedLengths uint32) bool {
	view := e.summarizeLog(e.current, copied)
	copied.recordedLength, copied.isRecordValid = view.changeLength, true
	return recordedLengths>>view.changeLength&1 != 0 && view.voters == view.members && view.voters.countNodes() == 2
}
