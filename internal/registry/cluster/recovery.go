package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// generationStep separates a generation's counter from its random low bits, which keep two nodes from choosing the same value.
	generationStep = 1 << 16
	fenceTimeout   = 30 * time.Second
)

var (
	fenceMember   = protocol.NewRoute[fenceRequest, memberState]("members/fence", protocol.ScopeNode)
	allowRecovery = protocol.NewRoute[[]string, memberState]("members/allow-recovery", protocol.ScopeNode)
)

type fenceRequest struct {
	Sender     metadata.Node `cbor:"1,keyasint"`
	Generation uint64        `cbor:"2,keyasint"`
	// PairNames is empty if the fence is for all nodes.
	PairNames []string `cbor:"3,keyasint,omitempty"`
	// IsExclusion stops even a member that is serving.
	IsExclusion bool `cbor:"4,keyasint,omitempty"`
	// Lineage is that of the sender's log. serveFence refuses nil.
	Lineage *raftlog.Lineage `cbor:"5,keyasint,omitempty"`
	// CommittedRevision is the highest of the reports. Fenced nodes store it, in case the sender's disk is rolled back next.
	CommittedRevision int64 `cbor:"6,keyasint,omitempty"`
}

func (m *Member) getRecoveryRule() recoveryRule {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return recoveryRule{selfName: m.config.Self.Name, nodeNames: metadata.ListNodeNames(m.stored.Nodes), forcedNodeNames: m.forcedNodeNames}
}

// recoverQuorum starts a new generation if this node has the newest log. states are only an estimate: the
// decision rests on the reports of fenced members, whose logs can no longer grow.
func (m *Member) recoverQuorum(ctx context.Context, states []memberState, timer *stallTimer) error {
	m.mutex.Lock()
	var log raftlog.Log
	instance := m.instance.Load()
	if instance == nil {
		log, _ = m.getStoppedLog() // states has the error.
		m.confirmFinishedForcedQuorum(log, states)
	}
	isUnconfirmed, isBackingOff := m.hasUnconfirmedEpoch(log.Lineage), time.Since(m.fenceTime) < m.recoveryBackoff
	if newest := findNewestState(states); newest.Position.Compare(log.Position) > 0 {
		m.adoptNodes(newest.Nodes)
	}
	m.mutex.Unlock()

	rule := m.getRecoveryRule()
	if absent, _ := classifyNodes(rule.forcedNodeNames, states); len(absent) > 0 {
		rule.forcedNodeNames = nil // The other nodes may suffice for an ordinary recovery.
	}
	canRecoverAsPair := len(rule.choosePair(states).Names) > 0
	isLastGeneration := instance != nil && rule.isLastGeneration(states, instance.generation, instance.listMemberNames())
	var err error
	if canRecoverAsPair || isLastGeneration {
		err = rule.checkNewest(states)
	} else {
		err = rule.checkReports(states, log)
	}
	if known := m.getKnownEpochs(); err == nil {
		err = cmp.Or(rule.checkRevision(states, log), known.checkEpoch(rule.chooseLineage(states, 0, known, time.Now())))
	}
	if err == nil && isUnconfirmed {
		if err = rule.checkUnconfirmedLog(log, states); errors.Is(err, errFailedForcedQuorum) {
			err = nil // The handover needs the exact positions of a fence.
		}
	}
	if err == nil && isBackingOff && len(states) < len(rule.nodeNames) {
		return errSuperseded
	}
	if err == nil && isElectionPossible(states) && !timer.isExpired() {
		return errWaitingForRaft
	}

	*timer = stallTimer{}
	if err != nil {
		return err
	}
	return m.fenceAndStart(ctx, rule, states)
}

// fenceAndStart fences the nodes of states, and starts a generation if their reports allow it. This node's own fence runs beside
// the others. If it has helped to change the members meanwhile, a node may have rejoined after its report, which is then outdated.
func (m *Member) fenceAndStart(ctx context.Context, rule recoveryRule, states []memberState) error {
	instance := m.instance.Load()
	var logEnd raftlog.Position
	if instance != nil {
		logEnd = instance.getLogEnd()
	}

	fenced, request := m.fenceNodes(ctx, rule, states)
	if instance != nil && (m.instance.Load() != nil || !instance.hasOnlyAppendedWrites(logEnd)) {
		return errSuperseded
	}
	return m.startGeneration(rule, fenced, request)
}

func (m *Member) fenceNodes(ctx context.Context, rule recoveryRule, states []memberState) ([]memberState, fenceRequest) {
	own, _ := findState(states, rule.selfName)
	request := fenceRequest{
		Sender: m.config.Self, Lineage: new(own.getLineage()), PairNames: rule.choosePair(states).Names, IsExclusion: includesServingNode(states),
		Generation: (getHighestPromise(states)/generationStep+1)*generationStep + rand.Uint64N(generationStep), CommittedRevision: getCommittedRevision(states, own.Position.Epoch),
	}
	if len(rule.forcedNodeNames) > 0 {
		request.Generation += raftlog.ForcedGenerationStep
	}

	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	reports := m.collectReports(listReportingNodes(states), includesServingNode, func(node metadata.Node) (memberState, error) {
		state, _ := findState(states, node.Name)
		return m.sendFence(ctx, state, request)
	})
	return normalizeStates(reports, m.config.Self.Name), request
}

func (m *Member) startGeneration(rule recoveryRule, fenced []memberState, fence fenceRequest) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.stored.PromisedGeneration != fence.Generation || m.hasForcedQuorumEnded(rule) {
		return errSuperseded
	}
	log, err := m.getStoppedLog()
	if err != nil {
		return err
	}

	var pair raftlog.Pair
	if len(fence.PairNames) > 0 {
		pair = rule.choosePair(fenced)
		err = rule.checkPairReports(pair, fenced, log)
	} else {
		err = rule.checkReports(fenced, log)
	}
	lineage := rule.chooseLineage(fenced, fence.Generation, m.stored.KnownEpochs, time.Now())
	if err := cmp.Or(err, rule.checkRevision(fenced, log), m.stored.KnownEpochs.checkEpoch(lineage)); err != nil {
		return err
	}
	if err := m.resolveUnconfirmedEpoch(rule, log, fenced); err != nil {
		return err
	}
	if !m.hasDeclined && rule.hasFasterEqual(fenced) {
		m.hasDeclined = true
		m.handOverLog(errSlowDisk, log, log.Position)
		return errSlowDisk
	}

	startTime := time.Now()
	defer func() { m.recoveryBackoff = min(m.recoveryBackoff+2*time.Since(startTime), fenceTimeout) }()
	staged, err := m.directory.StageGeneration(log, lineage, pair, newRaftMember(m.config.Self, generateMemberID(), false))
	if err != nil {
		err = fmt.Errorf("%w: %w", errStaging, err)
		m.withholdLog(err, time.Now().Add(logRetryInterval))
		return err
	}
	m.config.Logger.Info("starting a metadata generation from this node's log", "generation", fence.Generation, "position", log.Position, "pair", pair.Names)
	status := generationStatus{isForcedMinority: len(rule.forcedNodeNames) > 0, requiredNames: listRequiredNames(pair, fenced)}
	if err = m.startStagedInstance(staged, status); err != nil {
		m.withholdLog(err, time.Now().Add(logRetryInterval))
	}
	return err
}

// fenceMember stops the member, and promises not to help establish an earlier generation.
func (m *Member) fenceMember(ctx context.Context, request fenceRequest) (memberState, error) {
	m.recordCaller(callerInfo{Node: request.Sender})
	if !request.IsExclusion {
		if state, _ := m.getState(ctx, callerInfo{}); state.isServing() {
			return memberState{}, protocol.Errorf(protocol.CodeConflict, "node %s has a quorum", m.config.Self.Name)
		}
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.getLocalState()
	isForeign := !state.getLineage().AcceptsHistory(*request.Lineage)
	if isForeign && request.Lineage.HistoryID.IsFinal() {
		return state, nil // This node helps no generation of that history, so its promise is not needed.
	}
	isForEndedPair := state.IsPairEnded && len(request.PairNames) > 0
	isOutdated := request.Generation <= getHighestPromise([]memberState{state})
	if isForeign || isForEndedPair || isOutdated || ctx.Err() != nil {
		return memberState{}, errSuperseded
	}
	m.stored.PromisedGeneration = request.Generation
	if request.Sender.Name != m.config.Self.Name {
		m.fenceTime = time.Now()
	}
	if request.Lineage.HistoryID.IsFinal() {
		m.stored.FencedLineage, m.stored.FencedRevision = *request.Lineage, request.CommittedRevision
	}
	m.saveState()

	if request.IsExclusion {
		m.exclusionTime.Store(new(time.Now()))
	}
	if instance := m.instance.Load(); instance != nil {
		instance.skipsTransfer.Store(true)
	}
	m.stopInstance()
	m.witness = m.witness.recordFence(request.PairNames)
	fenced := m.getLocalState()
	fenced.PreviousPromise = state.PreviousPromise
	return fenced, nil
}

// recoveryRule decides, without I/O, whether a node may start a generation.
type recoveryRule struct {
	selfName        string
	nodeNames       []string
	forcedNodeNames []string
}

// checkReports returns nil if log, which is this node's, is the newest reported one and includes every commit
// even though one reporting disk may have been rolled back.
func (r recoveryRule) checkReports(states []memberState, log raftlog.Log) error {
	isForced := len(r.forcedNodeNames) > 0
	// Every majority must contain two reporting nodes, so that one of them has an intact disk.
	required, maxAbsentCount := r.nodeNames, getSpareCount(len(r.nodeNames))
	newest := findNewestState(states)
	hasLog := newest.Position != raftlog.Position{}
	if isForced {
		required = r.forcedNodeNames
	}
	if isForced || !hasLog {
		maxAbsentCount = 0
	}
	if absent, _ := classifyNodes(required, states); len(absent) > maxAbsentCount && (isForced || !r.isLastGeneration(states, log.Position.Generation, log.MemberNames)) {
		return fmt.Errorf("no node has a quorum, and a recovery needs reports from %d of %d nodes: no answer from %s",
			len(required)-maxAbsentCount, len(required), strings.Join(absent, ", "))
	}
	if !hasLog {
		if err := checkFirstStart(states); err != nil {
			return err
		}
	}
	if err := r.checkNewest(states); err != nil {
		return err
	}
	switch {
	case isForced && !hasLog:
		return errors.New("none of the nodes of the override has metadata")
	case isForced:
		return nil
	}
	return checkVoterReports(states, log)
}

// isLastGeneration reports whether the members of generation prove that no other has followed it, so that the other nodes
// need not report. A later generation must first fence at least two nodes of every majority, and memberNames is a majority. At most one
// disk is rolled back, so one of those nodes would report a PreviousPromise above generation. This does not hold for
// three nodes, where a pair starts a generation without fencing the third.
func (r recoveryRule) isLastGeneration(states []memberState, generation uint64, memberNames []string) bool {
	for _, name := range append(metadata.ListNodeNames(listReportingNodes(states)), memberNames...) {
		if state, _ := findState(states, name); state.PreviousPromise == nil || *state.PreviousPromise > generation {
			return false
		}
	}
	return len(r.nodeNames) > pairedNodeCount && len(memberNames) > len(r.nodeNames)/2 && includesAll(r.nodeNames, memberNames)
}

// checkRevision refuses a log that lacks a revision which a reporter knows to be committed, or is older than a withheld log.
func (r recoveryRule) checkRevision(states []memberState, log raftlog.Log) error {
	for _, state := range states {
		if findNewestState(states).Position.Compare(state.HandedOverPosition) < 0 {
			return newWaitingError(state)
		}
	}
	expected := getCommittedRevision(states, log.Position.Epoch)
	if len(r.forcedNodeNames) > 0 || log.Position == (raftlog.Position{}) || log.MaxRevision >= expected {
		return nil
	}
	return fmt.Errorf("more than one disk was rolled back: expected metadata revision %d, actual revision at most %d; restore the current disks, "+
		"or run \"wisp registry force-quorum\" to accept the loss", expected, log.MaxRevision)
}

func getCommittedRevision(states []memberState, epoch uint64) (revision int64) {
	for _, state := range states {
		if state.Position.Epoch == epoch {
			revision = max(revision, state.CommittedRevision)
		}
	}
	return revision
}

// chooseLineage returns the lineage of a generation that starts from the newest log of states. The clock orders
// forced recoveries that do not know of each other.
func (r recoveryRule) chooseLineage(states []memberState, generation uint64, known knownEpochs, now time.Time) raftlog.Lineage {
	lineage := findNewestState(states).getLineage()
	if len(r.forcedNodeNames) > 0 {
		lineage.Epoch = max(lineage.Epoch+1, known[lineage.HistoryID]+1, uint64(max(0, now.UnixMilli())))
	} else if lineage.Generation == 0 {
		lineage.Epoch = known[lineage.HistoryID]
	}
	lineage.Generation = generation
	return lineage
}

func (r recoveryRule) checkNewest(states []memberState) error {
	if newest := findNewestState(states); newest.Node.Name != r.selfName {
		return newWaitingError(newest)
	}
	return nil
}

func newWaitingError(newest memberState) error {
	return fmt.Errorf("waiting for node %s, which has the newest metadata log", newest.Node.Name)
}

// isElectionPossible reports whether Raft may get a quorum by itself: the newest generation is established or can
// still become so, and each of its running members finds a majority of its voters running. Counting running nodes is
// not enough, because a learner has no vote and the voter of a restarted node never returns.
func isElectionPossible(states []memberState) bool {
	generation := findNewestState(states).Position.Generation
	running := slices.DeleteFunc(slices.Clone(states), func(state memberState) bool {
		return state.RunningID == 0 || state.Position.Generation != generation
	})
	canServe := false
	for _, state := range running {
		voteCount := 0
		for _, other := range running {
			if slices.Contains(state.VoterIDs, other.RunningID) {
				voteCount++
			}
		}
		if voteCount <= len(state.VoterIDs)/2 {
			return false
		}
		canServe = canServe || state.IsEstablished || generation == getHighestPromise(states)
	}
	return canServe
}

// getSpareCount returns by how many members a majority of memberCount exceeds two.
func getSpareCount(memberCount int) int { return max(0, memberCount/2-1) }

// findNewestState breaks ties by the lowest name, so that all nodes agree.
func findNewestState(states []memberState) memberState {
	if len(states) == 0 {
		return memberState{}
	}
	return slices.MaxFunc(states, func(a, b memberState) int {
		return cmp.Or(a.Position.Compare(b.Position), strings.Compare(b.Node.Name, a.Node.Name))
	})
}

// classifyNodes returns the names without a report, and those whose report has no log.
func classifyNodes(names []string, states []memberState) (absent, empty []string) {
	for _, name := range names {
		if state, isFound := findState(states, name); !isFound {
			absent = append(absent, name)
		} else if state.Position == (raftlog.Position{}) {
			empty = append(empty, name)
		}
	}
	return absent, empty
}
