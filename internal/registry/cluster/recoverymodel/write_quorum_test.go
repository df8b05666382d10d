package recoverymodel

// Zones, partial partitions, added nodes, and the nodes that must have a write before it is acknowledged (write_quorum.go of
// package cluster).

// writeRule is which nodes must have applied a write before it is acknowledged.
type writeRule int

const (
	byVoters writeRule = iota // Raft's commit suffices.
	byMajority
	byMajorityInTwoZones
)

// layout describes the cluster's machines. The zero value has no zones, and all nodes are started and connected.
type layout struct {
	// zones has a number from 1 for each node.
	zones [maxNodeCount]uint8
	// unstartedCount nodes at the end are added, but not started in the initial state.
	unstartedCount int
	// neverStartedCount further nodes are added in other zones than 1. They count only in the validation of the zones.
	neverStartedCount int
	// hasPartialPartition breaks the links between the zones 1 and 2.
	hasPartialPartition bool
	// hasNoRestarts leaves the partition as the only reason to replace a member.
	hasNoRestarts bool
}

func (m *model) getInitialNodes() nodeSet { return m.allNodes >> m.unstartedCount }

func (m *model) selectZone(zone uint8) (set nodeSet) {
	for index := range m.nodeCount {
		if m.zones[index] == zone {
			set |= 1 << index
		}
	}
	return set
}

func (m *model) isLinkBroken(first, second int) bool {
	return m.hasPartialPartition && m.zones[first]*m.zones[second] == 2
}

func (m *model) isInOneZone(set nodeSet) bool {
	for _, zone := range m.zones[:m.nodeCount] {
		if zone != 0 && m.selectZone(zone).includes(set) {
			return true
		}
	}
	return false
}

func isMajority(set, nodes nodeSet) bool { return (set & nodes).countNodes() > nodes.countNodes()/2 }

// listStartedNodes returns the node list of the applied entries of l.
func (m *model) listStartedNodes(l *raftLog) nodeSet {
	nodes := m.getInitialNodes()
	for index := 0; m.unstartedCount > 0 && index < int(l.appliedCount); index++ {
		if e := l.entries[index]; e.getKind() == nodeStartEntry {
			nodes |= 1 << e.getArgument()
		}
	}
	return nodes
}

// recordStartedNodes is that of package server. It waits for the previous record, on whose list its transaction depends.
func (e *expansion) recordStartedNodes(leader int) {
	log, started := &e.current.nodes[leader].log, e.summaries[leader].startedNodes
	if started == e.allNodes || log.findLastIndex(nodeStartEntry, log.length) >= int(log.appliedCount) || !e.current.generations[e.summaries[leader].generation].isEstablished {
		return
	}
	for index := range e.nodeCount {
		counted, extraCount := started|1<<index, 0
		if e.countsUnstartedNodes {
			counted, extraCount = e.allNodes, e.neverStartedCount
		}
		if !started.hasNode(index) && 2*(counted&e.selectZone(e.zones[index])).countNodes() <= counted.countNodes()+extraCount {
			e.beginStep(leader).log.appendEntry(nodeStartEntry | entry(index))
			e.emitStep("node %[1]d appends the first start of node %[2]d", leader, index, 0)
		}
	}
}

// acknowledgeWrite counts each node that has applied the write, because it may have confirmed that before it stopped.
// The acknowledging node may still use the initial node list.
func (e *expansion) acknowledgeWrite(leader int) {
	var confirmers nodeSet
	for index := range e.nodeCount {
		log := &e.current.nodes[index].log
		if e.summaries[index].generation == e.summaries[leader].generation && log.findLastIndex(writeEntry, log.appliedCount) >= 0 {
			confirmers |= 1 << index
		}
	}
	for _, nodes := range [...]nodeSet{e.summaries[leader].startedNodes, e.getInitialNodes()} {
		if e.writeRule >= byMajority && !isMajority(confirmers, nodes) || e.writeRule == byMajorityInTwoZones && e.isInOneZone(confirmers&nodes) {
			continue
		}
		e.beginStep(leader)
		e.next.isAcknowledged, e.next.writeGeneration, e.next.writeNodes = true, e.summaries[leader].generation, nodes
		e.emitStep("node %[1]d acknowledges the write for the nodes %05[2]b", leader, int(nodes), 0)
	}
}

// findLoss names a set of nodes after whose loss a forced quorum, which continues the newest log, would lack the write.
func (m *model) findLoss(s *state) string {
	var holders nodeSet
	newestOtherPosition, positions := -1, [maxNodeCount]int{}
	for index := range m.nodeCount {
		log := &s.nodes[index].log
		if positions[index] = m.summarizeLog(s, log).position; log.findLastIndex(writeEntry, log.length) < 0 {
			newestOtherPosition = max(newestOtherPosition, positions[index])
		}
	}
	for index := range m.nodeCount {
		if positions[index] > newestOtherPosition {
			holders |= 1 << index
		}
	}

	switch {
	case m.isInOneZone(holders):
		return "the loss of one zone discards the acknowledged write"
	case m.zones[0] == 0 && !isMajority(holders, s.writeNodes):
		return "the loss of a minority discards the acknowledged write"
	}
	return ""
}

// findZoneQuorum names a state without restarts in which the nodes of two zones cannot elect a leader without the third.
func (m *model) findZoneQuorum(s *state) string {
	for index := range m.nodeCount {
		if voters := m.summarizeLog(s, &s.nodes[index].log).voters; isMajority(m.selectZone(m.zones[index]), voters) {
			return "one zone has a quorum of the voters"
		}
	}
	return ""
}
