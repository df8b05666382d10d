package recoverymodel

// markOldDisk reports whether the fault assumption allows the node at index to have an old disk, and records it in s.
func (m *model) markOldDisk(s *state, index int) bool {
	if s.oldDisks.hasNode(index) {
		return true
	}
	if s.rollbackCount == m.maxRollbackCount || s.oldDisks.countNodes() == m.maxOldDiskCount {
		return false
	}
	s.oldDisks, s.rollbackCount = s.oldDisks|1<<index, s.rollbackCount+1
	return true
}

// addReport stops the member at index in s, and adds its report to attempt.
func (e *expansion) addReport(s *state, index int, view *summary, isOld bool, attempt *recoveryAttempt) {
	n := &s.nodes[index]
	attempt.reporters |= 1 << index
	if e.requiresPairMembers && view.possibleSet != e.allNodes {
		attempt.required |= 1 << index
	}
	// A witness is a process that has run since it installed its log, so its disk is not an old copy.
	isWitness := !isOld && (n.isRunning || !s.oldDisks.hasNode(index)) && view.generation == attempt.sourceGeneration && (s.generations[view.generation].isEstablished || e.trustsFormingWitness)
	if e.exclusion == byGeneration {
		n.promisedSet |= attempt.addressees
	}
	if n.isolation.isCurrent(&e.summaries[index]) && !e.ignoresIsolatingWitness {
		n.promisedSet |= e.allNodes &^ n.isolation.target
	}
	if n.promisedSet != attempt.addressees && !e.allowsSecondPartner {
		isWitness = false
	}
	if !isWitness && (!e.trustsRestartedWitness || attempt.reporters.countNodes() == 1) {
		attempt.hasRestartedReporter = true
	}
	if e.usesPromises && !e.ignoresLaterPromise && !isOld && n.promise > attempt.sourceGeneration {
		attempt.hasLaterPromise = true
	}
	n.stopMember()
	n.promise = attempt.generation
}

// recoverQuorum lets initiator start a recovery from its log or from any earlier copy of it, or continue one.
func (e *expansion) recoverQuorum(initiator int) {
	n := &e.current.nodes[initiator]
	if n.log.length == 0 {
		return
	}
	if n.recovery.generation != 0 {
		e.fenceMembers(*e.current, initiator, &e.summaries[initiator], n.recovery, 0, Step{Format: "node %[1]d continues its recovery"}, 0)
	}
	beginRecovery := func(s *state, promise uint8, isOld bool, step Step) {
		view := e.summarizeLog(s, &s.nodes[initiator].log)
		// Generation numbers have random low bits, so a later attempt can choose a lower one.
		for number := max(promise, view.generation) + 1; number <= e.maxRecoveryCount; number++ {
			for addressees := e.allNodes; addressees > 0 && !s.generations[number].isUsed; addressees-- {
				if addressees != e.allNodes && (e.exclusion != byGeneration || addressees.countNodes() != 2 || !addressees.hasNode(initiator)) {
					continue
				}
				fenced, attempt := *s, recoveryAttempt{generation: number, sourceGeneration: view.generation, addressees: addressees}
				fenced.generations[number].isUsed = true
				e.addReport(&fenced, initiator, &view, isOld, &attempt)
				e.fenceMembers(fenced, initiator, &view, attempt, 0, step, 0)
			}
		}
	}
	beginRecovery(e.current, n.promise, false, Step{Format: "node %[1]d begins a recovery"})
	rolledBack := *e.current
	if e.omitsOldInitiators || !e.markOldDisk(&rolledBack, initiator) {
		return
	}
	visitCopies := func(format string, log *raftLog, minLength uint8) {
		for length := minLength; length <= log.length; length++ {
			startIndex := log.findLastIndex(startEntry, length)
			committedLength := e.current.generations[log.entries[startIndex].getArgument()].committedLength
			for appliedCount := uint8(startIndex + 1); appliedCount <= min(length, log.appliedCount, committedLength); appliedCount++ {
				rolledBack.nodes[initiator].log = log.copyPrefix(length, appliedCount)
				arguments := [6]int{4: int(length), 5: int(appliedCount)}
				beginRecovery(&rolledBack, 0, true, Step{Format: format, Arguments: arguments})
				if copied := &rolledBack.nodes[initiator].log; e.restoreRecord(copied, n.recordedLengths) {
					beginRecovery(&rolledBack, 0, true, Step{Format: format + " with its pair record", Arguments: arguments})
				}
			}
		}
	}
	visitCopies("node %[1]d begins a recovery from an OLD DISK (%[5]d entries, %[6]d applied)", &n.log, 1)
	visitCopies("node %[1]d begins a recovery from an OLD DISK (%[5]d overwritten entries, %[6]d applied)", &n.overwrittenLog, n.overwrittenLog.countCommonEntries(&n.log)+1)
}

// fenceMembers chooses which nodes from index on report now. A node with an old disk reports the initial log and no
// promise: any later copy, or an empty disk, could only make the initiator refuse. For the same reason, a recovery
// that sees a newer log is omitted.
func (e *expansion) fenceMembers(s state, initiator int, view *summary, attempt recoveryAttempt, index int, step Step, oldReporters nodeSet) {
	if index == e.nodeCount {
		step.Arguments[0], step.Arguments[1], step.Arguments[2], step.Arguments[3] = initiator, int(attempt.generation), int(attempt.reporters), int(oldReporters)
		e.finishRecovery(&s, initiator, view, attempt, step)
		return
	}
	e.fenceMembers(s, initiator, view, attempt, index+1, step, oldReporters)
	if attempt.reporters.hasNode(index) || !attempt.addressees.hasNode(index) {
		return
	}
	if fenced, extended := s, attempt; e.summaries[index].position <= view.position && attempt.generation > max(s.nodes[index].promise, e.summaries[index].generation) {
		e.addReport(&fenced, index, &e.summaries[index], false, &extended)
		e.fenceMembers(fenced, initiator, view, extended, index+1, step, oldReporters)
	}
	if e.markOldDisk(&s, index) {
		if truncated, isFound := e.findTruncatedWitnessLog(&s, index); isFound && truncated.position <= view.position {
			fenced, extended := s, attempt
			e.addReport(&fenced, index, &truncated, false, &extended)
			e.fenceMembers(fenced, initiator, view, extended, index+1, step, oldReporters|1<<index)
		}
		e.addReport(&s, index, &summary{possibleSet: e.allNodes}, true, &attempt)
		e.fenceMembers(s, initiator, view, attempt, index+1, step, oldReporters|1<<index)
	}
}

// findTruncatedWitnessLog returns the shortest log that passes witnessCheck after the disk of the running member at index has lost entries.
func (e *expansion) findTruncatedWitnessLog(s *state, index int) (view summary, isFound bool) {
	log := &s.nodes[index].log
	length := [...]uint8{byLoggedIndex: log.length, byAppliedIndex: log.appliedCount, byFirstIndex: uint8(log.findLastIndex(startEntry, log.length) + 1)}[e.witnessCheck]
	if !s.nodes[index].isRunning || length == log.length {
		return summary{}, false
	}
	return e.summarizeLog(s, new(log.copyPrefix(length, min(length, log.appliedCount)))), true
}

func (e *expansion) finishRecovery(s *state, initiator int, view *summary, attempt recoveryAttempt, step Step) {
	const reportsFormat = "; reports from %05[3]b, of which OLD DISKS %05[4]b; "
	if s.splitCount < e.maxSplitCount && attempt.reporters.countNodes() > 1 && attempt.reporters != attempt.addressees {
		e.next = *s
		e.next.nodes[initiator].recovery, e.next.splitCount = attempt, s.splitCount+1
		e.visit(Step{Format: step.Format + reportsFormat + "the other fences of generation %[2]d are delayed", Arguments: step.Arguments}, &e.next)
	}
	started := generation{initialVoters: 1 << initiator, recoverySet: e.allNodes, required: attempt.required, isUsed: true}
	for index := range e.nodeCount {
		if attempt.addressees != e.allNodes && attempt.reporters.hasNode(index) && s.nodes[index].isPairEnded && !s.oldDisks.hasNode(index) {
			return
		}
	}
	switch {
	case e.hasFullReports(attempt, view):
	case e.exclusion == byGeneration && attempt.reporters != attempt.addressees:
		return
	case view.recoverySet != e.allNodes && attempt.reporters.includes(view.recoverySet):
		started.recoverySet, started.followsRollback = view.recoverySet, e.checksReachability && s.isAcknowledged && s.oldDisks&attempt.reporters != 0
	case e.exclusion == byGeneration && !attempt.hasRestartedReporter && attempt.reporters.countNodes() >= e.majority:
		started.recoverySet, started.isNewPair = attempt.reporters, !e.allowsEarlyPair
	case e.allowsOutsider && e.current.nodes[initiator].isRunning && e.current.generations[view.generation].isEstablished && view.recoverySet != e.allNodes && attempt.reporters.countNodes() == 2:
		started.recoverySet, started.isNewPair = attempt.reporters, true
	default:
		return
	}
	if e.requiresPairMembers && started.recoverySet != e.allNodes {
		started.required |= started.recoverySet
	}
	if e.requiresConfirmation {
		started.confirmed = started.initialVoters
	}
	e.next = *s
	n := &e.next.nodes[initiator]
	n.stopMember()
	n.log.appendEntry(startEntry | entry(attempt.generation))
	n.log.appliedCount, n.isRunning, n.isLeader, n.identity, n.identityGeneration = n.log.length, true, true, n.log.length, attempt.generation
	started.committedLength, n.promisedSet, n.isolation = n.log.length, 0, isolation{}
	n.log.recordedLength, n.log.isRecordValid = 0, false
	e.next.generations[attempt.generation] = started
	e.visit(Step{Format: step.Format + reportsFormat + "it starts generation %[2]d", Arguments: step.Arguments}, &e.next)
}

func getSpareCount(memberCount int) int { return max(0, memberCount/2-1) }

// hasFullReports is recoveryRule.checkReports and checkVoterReports of package cluster.
func (e *expansion) hasFullReports(attempt recoveryAttempt, view *summary) bool {
	spareCount := getSpareCount(view.minVoterCount - 1)
	if e.isExact {
		count := view.finalVoters.countNodes()
		if view.lastKind == promoteEntry || view.lastKind == 0 {
			count--
		}
		if view.lastKind != 0 && !view.isLastApplied && view.removed == 0 && (view.previousKind == promoteEntry || view.previousKind == 0) {
			count--
		}
		if view.removed&^attempt.reporters != 0 && view.previousKind == markerEntry {
			count++
		}
		spareCount = getSpareCount(count)
	}
	isLastGeneration := e.usesPromises && !attempt.hasLaterPromise && attempt.reporters.includes(view.pendingMembers) && isMajority(view.pendingMembers, view.startedNodes)
	return (isLastGeneration || (view.startedNodes&^attempt.reporters).countNodes() <= getSpareCount(view.startedNodes.countNodes())) && (view.pendingMembers&^attempt.reporters).countNodes() <= spareCount
}

// FindViolation implements Model.
func (m *model) FindViolation(s *state) string {
	for index := 0; index < m.nodeCount && s.isAcknowledged; index++ {
		n := &s.nodes[index]
		if !n.isLeader {
			continue
		}
		if n.log.findLastIndex(writeEntry, n.log.length) < 0 {
			if n.identityGeneration > s.writeGeneration {
				return "a later generation lacks the acknowledged write"
			}
			if m.newExpansion(s).canServe(index) {
				return "a node serves without the acknowledged write"
			}
		}
		if m.checksReachability && s.generations[n.identityGeneration].followsRollback && m.newExpansion(s).canServe(index) {
			return "reachable: two nodes, one with an old disk, serve the write"
		}
	}
	if m.checksLoss && s.isAcknowledged {
		if loss := m.findLoss(s); loss != "" {
			return loss
		}
	}
	if m.checksZoneQuorum {
		return m.findZoneQuorum(s)
	}
	return ""
}

// endPair lets a required node refuse all pairs instead of joining a generation that has none.
func (e *expansion) endPair(index int) {
	s := e.current
	for number, g := range s.generations {
		isEnded := false
		for other := range e.nodeCount {
			isEnded = isEnded || s.nodes[other].isRunning && int(e.summaries[other].generation) == number && (g.recoverySet == e.allNodes || e.summaries[other].members&^g.recoverySet != 0)
		}
		if isEnded && g.required.hasNode(index) && !s.nodes[index].isRunning {
			n := e.beginStep(index)
			n.isPairEnded = true
			n.stopMember()
			e.next.generations[number].required &^= 1 << index
			e.emitStep("node %[1]d ends its pair", index, 0, 0)
		}
	}
}
