package recoverymodel

// exclusionMode is how the other nodes record that a node is absent.
type exclusionMode int

const (
	noExclusion         exclusionMode = iota
	byFinalMembership                 // Remove the voter. Recovery uses the membership at the end of the newest log.
	byAppliedMembership               // Remove the voter. Recovery uses the applied membership.
	byMarker                          // Remove the voter, then commit a marker once every remaining voter has applied that.
	byGeneration                      // Two members that have not restarted start a new generation that names them as its recovery set.
)

// witnessCheck is the index that the log on a running member's disk must reach for that member to be a witness.
type witnessCheck int

const (
	byLoggedIndex witnessCheck = iota
	byAppliedIndex
	byFirstIndex
)

type model struct {
	nodeCount, majority int
	allNodes            nodeSet
	// Bounds of one behavior. maxOldDiskCount limits the disks that are rolled back and have not yet caught up.
	maxChangeCount, maxRecoveryCount, maxElectionCount, maxRollbackCount uint8
	// maxSplitCount limits the recoveries whose fences interleave with other steps. All others are atomic.
	maxSplitCount   uint8
	maxOldDiskCount int
	// maxIsolationCount limits the steps in which a node isolates another. Zero disables isolation_test.go.
	maxIsolationCount uint8

	layout
	writeRule writeRule
	// checksLoss adds findLoss to the invariants, and checksZoneQuorum adds findZoneQuorum.
	checksLoss, checksZoneQuorum bool

	exclusion exclusionMode
	// isExact counts voters as voter_rule.go does. A marker entry stands for appliedVoters.
	isExact bool
	// requiresConfirmation counts a voter toward establishment only once it has itself applied its promotion.
	requiresConfirmation bool
	// requiresPairMembers delays establishment until every reporter whose log names a recovery set is counted.
	requiresPairMembers bool
	// usesPromises adds recoveryRule.isLastGeneration of package cluster.
	usesPromises bool
	witnessCheck witnessCheck

	// Each of these removes one guard.
	rejoinsWithoutLeaderLink, countsUnstartedNodes                                                                           bool
	ignoresLaterPromise                                                                                                      bool
	allowsDelayedRemoval, allowsEarlyPair, allowsSecondPartner, allowsOutsider, trustsRestartedWitness, trustsFormingWitness bool
	allowsIsolatedMessages, allowsOneIsolation, ignoresIsolatingWitness, ignoresPendingAdmission, allowsEarlyRecord          bool
	// startsAsPair begins the search after pairPrefix, whose steps count toward the bounds.
	startsAsPair bool
	// initiallyRemovedCount nodes are not members in the initial state, which shortens a search.
	initiallyRemovedCount int
	// writesLast delays the write until the leader has applied maxChangeCount membership entries, which shortens a search.
	writesLast bool
	// omitsOldInitiators keeps a trace exact: the copies from which an initiator can start over-approximate its past disks.
	omitsOldInitiators bool
	// checksReachability reports a successful recovery of two nodes with one old disk, to show that the model can reach it.
	checksReachability bool
}

type recoveryAttempt struct {
	generation, sourceGeneration uint8
	// addressees are the nodes that the fence names: a pair, or all nodes.
	addressees           nodeSet
	reporters, required  nodeSet
	hasRestartedReporter bool
	// hasLaterPromise is set if a reporter had promised a generation above sourceGeneration before this fence.
	hasLaterPromise bool
}

type node struct {
	log raftLog
	// overwrittenLog is the last log that was replaced by one that does not extend it. An old copy can have it.
	overwrittenLog                   raftLog
	isRunning, isLeader, isPairEnded bool
	term, promise                    uint8
	identity, identityGeneration     uint8
	// joinIdentity and joinGeneration name the admission that this node waits for.
	joinIdentity, joinGeneration uint8
	// promisedSet is the union of the addressees of the fences since this node installed its log.
	promisedSet nodeSet
	recovery    recoveryAttempt
	// isolation lasts until this node installs another log.
	isolation isolation
	// recordedLengths has a bit for each valid raftLog.recordedLength that this node has had. An old copy can have that record.
	recordedLengths uint32
}

type generation struct {
	initialVoters, recoverySet, required, confirmed nodeSet
	// committedLength bounds the applied entries of an old copy from this generation.
	committedLength uint8
	// isNewPair means that recoverySet is valid only from the promotion of its second member.
	isNewPair                              bool
	isUsed, isEstablished, followsRollback bool
}

type state struct {
	nodes                                                 [maxNodeCount]node
	generations                                           [maxGenerationCount]generation
	oldDisks                                              nodeSet
	changeCount, electionCount, rollbackCount, splitCount uint8
	// writeGeneration is the generation that acknowledged the write. One write suffices, because it can be any write.
	writeGeneration           uint8
	isWritten, isAcknowledged bool
	// writeNodes is the node list with which the write was acknowledged.
	writeNodes nodeSet
	// agreedIsolation is the last one that both other nodes have confirmed. Its removal and records can be delayed without limit.
	agreedIsolation isolation
	isolationCount  uint8
	// recorders have written a record for agreedIsolation.
	recorders nodeSet
}

var pairPrefix = []string{
	"node 0 begins a recovery; reports from 00011, of which OLD DISKS 00000; it starts generation 1",
	"node 0 appends admit(1)",
	"node 1 joins as a learner with 3 entries",
	"node 0 appends promote(1)",
	"node 1 receives the first 4 entries of node 0",
}

func (m *model) buildInitialState() (s state) {
	s.generations[0] = generation{initialVoters: m.allNodes, recoverySet: m.allNodes, committedLength: 1, isUsed: true, isEstablished: true}
	s.generations[0].initialVoters >>= m.initiallyRemovedCount + m.unstartedCount
	for index := range m.nodeCount - m.unstartedCount {
		s.nodes[index] = node{log: raftLog{entries: [maxLogLength]entry{startEntry}, length: 1, appliedCount: 1}, isRunning: true, isLeader: index == 0, identity: 1}
	}
	for index := 0; m.startsAsPair && index < len(pairPrefix); index++ {
		previous := s
		m.VisitSuccessors(&previous, func(step Step, next *state) {
			if step.String() == pairPrefix[index] {
				s = *next
			}
		})
		if s == previous {
			panic("step is not enabled: " + pairPrefix[index])
		}
	}
	return s
}

// stopMember also stands for a crash: a crashed node is indistinguishable from a paused one until it acts again.
func (n *node) stopMember() {
	n.isRunning, n.isLeader, n.term, n.joinIdentity, n.joinGeneration, n.recovery = false, false, 0, 0, 0, recoveryAttempt{}
}

func (n *node) replaceLog(replacement raftLog) {
	if n.log.countCommonEntries(&replacement) < n.log.length {
		n.overwrittenLog = n.log
	}
	n.log = replacement
}

// expansion computes the successors of one state. Partitions and pauses are the interleavings in which a step is not taken.
type expansion struct {
	*model
	current   *state
	summaries [maxNodeCount]summary
	next      state
	visit     func(Step, *state)
}

func (m *model) newExpansion(s *state) *expansion {
	e := &expansion{model: m, current: s}
	for index := range m.nodeCount {
		e.summaries[index] = m.summarizeLog(s, &s.nodes[index].log)
	}
	return e
}

func (e *expansion) beginStep(index int) *node { e.next = *e.current; return &e.next.nodes[index] }

func (e *expansion) emitStep(format string, first, second, third int) {
	e.visit(Step{Format: format, Arguments: [6]int{first, second, third}}, &e.next)
}

// VisitSuccessors implements Model.
func (m *model) VisitSuccessors(s *state, visit func(Step, *state)) {
	e := m.newExpansion(s)
	e.visit = visit
	for index := range m.nodeCount {
		if s.nodes[index].isLeader {
			e.proposeEntries(index)
			e.recordStartedNodes(index)
			e.replicateLog(index)
			e.commitEntries(index)
		}
		e.isolateMember(index)
		e.recordPair(index)
		e.endPair(index)
		e.electLeader(index)
		e.installCopy(index)
		e.recoverQuorum(index)
	}
}

// listFollowers returns the running members that accept messages of sender, including sender.
func (e *expansion) listFollowers(sender int) (followers nodeSet) {
	view, source := &e.summaries[sender], &e.current.nodes[sender]
	for index := range e.nodeCount {
		n, own := &e.current.nodes[index], &e.summaries[index]
		hasRemovedSender := n.log.appliedCount >= source.identity && (!own.members.hasNode(sender) || own.identities[sender] != source.identity)
		if n.isRunning && own.generation == view.generation && view.members.hasNode(index) && view.identities[index] == n.identity && !hasRemovedSender && e.canSend(sender, index) {
			followers |= 1 << index
		}
	}
	return followers
}

func (e *expansion) isQuorum(leader int, set nodeSet) bool {
	for index := range e.nodeCount {
		if !e.canSend(index, leader) {
			set &^= 1 << index
		}
	}
	voters := e.summaries[leader].voters
	return (set & voters).countNodes() > voters.countNodes()/2
}

// listAcknowledgers returns the followers in the term of leader that have its first length entries.
func (e *expansion) listAcknowledgers(leader int, length uint8) (set nodeSet) {
	followers, source := e.listFollowers(leader), &e.current.nodes[leader]
	for index := range e.nodeCount {
		if n := &e.current.nodes[index]; followers.hasNode(index) && n.term <= source.term && n.log.countCommonEntries(&source.log) >= length {
			set |= 1 << index
		}
	}
	return set
}

// canServe reports whether leader can complete a linearizable read.
func (e *expansion) canServe(leader int) bool {
	n, view := &e.current.nodes[leader], &e.summaries[leader]
	return n.isLeader && e.current.generations[view.generation].isEstablished && n.log.appliedCount >= view.termStartLength &&
		e.isQuorum(leader, e.listAcknowledgers(leader, 0))
}

func (e *expansion) proposeEntries(leader int) {
	s, view := e.current, &e.summaries[leader]
	log, isEstablished := &s.nodes[leader].log, s.generations[view.generation].isEstablished
	if isEstablished && !s.isWritten && (!e.writesLast || s.changeCount == e.maxChangeCount && !view.hasPendingChange) {
		e.beginStep(leader).log.appendEntry(writeEntry)
		e.next.isWritten = true
		e.emitStep("node %[1]d appends the write", leader, 0, 0)
	}
	if !s.isAcknowledged && log.findLastIndex(writeEntry, log.appliedCount) >= 0 && isEstablished && (e.canServe(leader) || log.findLastIndex(writeEntry, log.appliedCount) >= int(view.termStartLength)) {
		e.acknowledgeWrite(leader)
	}
	if view.hasPendingChange || log.appliedCount < view.termStartLength || s.changeCount == e.maxChangeCount {
		return
	}
	beginChange := func(change entry) {
		n := e.beginStep(leader)
		n.log.appendEntry(change)
		if e.next.changeCount++; view.voters == 1<<leader { // The only voter commits at once.
			n.log.appliedCount = n.log.length
			e.handleApplied(leader)
		}
	}
	haveAllApplied := true
	for index := range e.nodeCount {
		n := &s.nodes[index]
		haveAllApplied = haveAllApplied && (!view.voters.hasNode(index) || n.isRunning && e.summaries[index].generation == view.generation && e.summaries[index].identities == view.identities && e.summaries[index].members == view.members && e.summaries[index].voters == view.voters)
		if index == leader || !view.startedNodes.hasNode(index) {
			continue
		}
		if !view.members.hasNode(index) {
			beginChange(admitEntry | entry(index))
			joiner := &e.next.nodes[index]
			joiner.stopMember()
			joiner.joinIdentity, joiner.joinGeneration = log.length+1, view.generation
			if isEstablished || view.generation >= max(n.promise, e.summaries[index].generation) {
				e.emitStep("node %[1]d appends admit(%[2]d)", leader, index, 0)
			} else if e.markOldDisk(&e.next, index) {
				e.emitStep("node %[1]d appends admit(%[2]d), whose OLD DISK lacks its promise", leader, index, 0)
			}
			continue
		}
		if !view.voters.hasNode(index) && n.identity == view.identities[index] && n.identityGeneration == view.generation && !e.isLinkBroken(leader, index) {
			beginChange(promoteEntry | entry(index))
			e.emitStep("node %[1]d appends promote(%[2]d)", leader, index, 0)
		}
		if e.hasNoRestarts && (!e.rejoinsWithoutLeaderLink || !e.isLinkBroken(leader, index)) {
			continue
		}
		beginChange(removeEntry | entry(index))
		if n.identity == view.identities[index] && n.identityGeneration == view.generation {
			e.next.nodes[index].stopMember()
		}
		e.emitStep("node %[2]d restarts or rejoins; node %[1]d appends remove(%[2]d)", leader, index, 0)
		isRemovedAlone := e.exclusion != noExclusion && e.exclusion != byGeneration && isEstablished && (view.voters.countNodes() > e.majority || e.allowsDelayedRemoval)
		if isRemovedAlone || (s.agreedIsolation.target.hasNode(index) && s.agreedIsolation.isCurrent(view)) {
			beginChange(removeEntry | entry(index))
			e.emitStep("node %[2]d is silent; node %[1]d appends remove(%[2]d)", leader, index, 0)
		}
	}
	if e.isExact && e.canServe(leader) && haveAllApplied && view.voters.countNodes() == 4 && (view.lastKind == promoteEntry || view.lastKind == 0) {
		beginChange(markerEntry)
		e.next.changeCount--
		e.emitStep("node %[1]d appends the marker", leader, 0, 0)
	}
	if e.exclusion == byMarker && isEstablished && haveAllApplied && view.voters == view.members && view.voters.countNodes() >= e.majority && view.possibleSet != view.voters {
		beginChange(markerEntry)
		e.emitStep("node %[1]d appends the marker", leader, 0, 0)
	}
}

// handleApplied updates e.next after the node at index has applied entries.
func (e *expansion) handleApplied(index int) {
	n := &e.next.nodes[index]
	view := e.summarizeLog(&e.next, &n.log)
	started := &e.next.generations[view.generation]
	started.committedLength = max(started.committedLength, n.log.appliedCount)
	if !started.isEstablished {
		counted := view.voters
		if e.requiresConfirmation {
			started.confirmed |= view.voters & (1 << index)
			counted = started.confirmed
		}
		if isMajority(counted, view.startedNodes) && counted.includes(started.required) {
			started.isEstablished, started.confirmed, started.required = true, 0, 0
		}
	}
	if !view.members.hasNode(index) {
		n.stopMember()
	}
	for other := range e.nodeCount {
		if old := &e.next.nodes[other]; e.next.oldDisks.hasNode(other) && old.isRunning {
			if own := e.summarizeLog(&e.next, &old.log); own.voters.hasNode(other) && e.next.generations[own.generation].isEstablished {
				e.next.oldDisks &^= 1 << other
			}
		}
	}
}

func (e *expansion) replicateLog(leader int) {
	source, followers := &e.current.nodes[leader], e.listAcknowledgers(leader, 0)
	for index := range e.nodeCount {
		if index == leader || !followers.hasNode(index) {
			continue
		}
		log := &e.current.nodes[index].log
		commonCount := log.countCommonEntries(&source.log)
		for length := commonCount; length <= source.log.length; length++ {
			appliedCount := max(log.appliedCount, min(source.log.appliedCount, length))
			if length == commonCount && appliedCount == log.appliedCount {
				continue
			}
			n := e.beginStep(index)
			if length > commonCount {
				n.replaceLog(source.log.copyPrefix(length, 0))
				n.log.recordedLength, n.log.isRecordValid = log.recordedLength, log.isRecordValid
			}
			n.log.appliedCount, n.term, n.isLeader = appliedCount, source.term, false
			e.handleApplied(index)
			e.emitStep("node %[2]d receives the first %[3]d entries of node %[1]d", leader, index, int(length))
		}
	}
}

func (e *expansion) commitEntries(leader int) {
	log := &e.current.nodes[leader].log
	for length := max(log.appliedCount+1, e.summaries[leader].termStartLength); length <= log.length; length++ {
		if e.isQuorum(leader, e.listAcknowledgers(leader, length)) {
			e.beginStep(leader).log.appliedCount = length
			e.handleApplied(leader)
			e.emitStep("node %[1]d commits and applies %[2]d entries", leader, int(length), 0)
		}
	}
}

func (e *expansion) electLeader(candidate int) {
	n, view := &e.current.nodes[candidate], &e.summaries[candidate]
	if !n.isRunning || n.isLeader || !view.voters.hasNode(candidate) || e.current.electionCount == e.maxElectionCount {
		return
	}
	eligible := e.listFollowers(candidate) & view.voters
	for index := range e.nodeCount {
		if e.summaries[index].position > view.position || !e.canSend(index, candidate) {
			eligible &^= 1 << index
		}
	}
	for set := eligible; set > 0; set = (set - 1) & eligible {
		if !set.hasNode(candidate) || set.countNodes() != view.voters.countNodes()/2+1 {
			continue
		}
		leader := e.beginStep(candidate)
		e.next.electionCount++
		for index := range e.nodeCount {
			if set.hasNode(index) {
				e.next.nodes[index].term, e.next.nodes[index].isLeader = e.next.electionCount, index == candidate
			}
		}
		leader.log.appendEntry(termEntry | entry(e.next.electionCount))
		e.emitStep("node %[1]d is elected by the node set %05[2]b", candidate, int(set), 0)
	}
}

// installCopy installs the database as of the admission. A later copy is equivalent to that one and replication.
func (e *expansion) installCopy(index int) {
	joiner := &e.current.nodes[index]
	for sourceIndex := 0; sourceIndex < e.nodeCount && joiner.joinIdentity != 0; sourceIndex++ {
		source, view := &e.current.nodes[sourceIndex], &e.summaries[sourceIndex]
		if view.generation != joiner.joinGeneration || !view.members.hasNode(index) || view.identities[index] != joiner.joinIdentity {
			continue
		}
		n := e.beginStep(index)
		n.stopMember()
		n.replaceLog(source.log.copyPrefix(joiner.joinIdentity, joiner.joinIdentity))
		n.promisedSet, n.isPairEnded, n.isolation = 0, false, isolation{}
		if g := &e.next.generations[joiner.joinGeneration]; e.summarizeLog(&e.next, &n.log).possibleSet == e.allNodes {
			g.required &^= 1 << index
		}
		n.isRunning, n.identity, n.identityGeneration = true, joiner.joinIdentity, joiner.joinGeneration
		n.term = e.summarizeLog(&e.next, &n.log).term
		e.emitStep("node %[1]d joins as a learner with %[2]d entries", index, int(n.identity), 0)
		return
	}
}
