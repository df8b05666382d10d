package cluster

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/cluster/checksum"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const stateFileName = "gate-state.v1"

var getMemberState = protocol.NewRoute[callerInfo, memberState]("members/state", protocol.ScopeNode)

// callerInfo accompanies the requests that members send each other periodically.
type callerInfo struct {
	Node        metadata.Node `cbor:"1,keyasint"`
	KnownEpochs knownEpochs   `cbor:"2,keyasint,omitempty"`
}

func (m *Member) getCallerInfo() callerInfo {
	epochs := m.getKnownEpochs()
	if instance := m.instance.Load(); instance != nil && !instance.isProvisional.Load() {
		epochs = epochs.addLineage(instance.getLineage())
	}
	return callerInfo{Node: m.config.Self, KnownEpochs: epochs}
}

func (m *Member) recordCaller(caller callerInfo) {
	if caller.Node.Name != "" {
		m.callers.Store(caller.Node.Name, caller.Node)
	}
	m.learnEpochs(caller.KnownEpochs)
}

// storedState is what a member keeps on disk beside the log.
type storedState struct {
	// PromisedGeneration is the lowest generation that this node still helps to establish.
	PromisedGeneration uint64 `cbor:"1,keyasint"`
	// Nodes is the last known list of the cluster's nodes.
	Nodes []metadata.Node `cbor:"2,keyasint"`
	// RemovedNames are the nodes that have left that list.
	RemovedNames  []string      `cbor:"3,keyasint,omitempty"`
	KnownEpochs   knownEpochs   `cbor:"4,keyasint,omitempty"`
	AppliedVoters appliedVoters `cbor:"5,keyasint,omitzero"`
	// FencedRevision and FencedLineage are the CommittedRevision and Lineage of the last fenceRequest.
	FencedRevision int64           `cbor:"6,keyasint,omitempty"`
	FencedLineage  raftlog.Lineage `cbor:"7,keyasint,omitzero"`
	// OmittedNames are the unstarted nodes, and those that only adoptNodes has dropped. The next current list decides whether they were removed.
	OmittedNames []string `cbor:"8,keyasint,omitempty"`
	// MinKeyNumbers and RevokedKeyNumbers only grow, also if the cluster loses writes. See authorization.go.
	MinKeyNumbers     map[string]int `cbor:"9,keyasint,omitempty"`
	RevokedKeyNumbers []int          `cbor:"10,keyasint,omitempty"`
}

// memberState is a node's report to another node.
type memberState struct {
	Node metadata.Node `cbor:"1,keyasint"`
	// Position is exact for a stopped member, and approximate for a running one.
	Position           raftlog.Position `cbor:"2,keyasint"`
	PromisedGeneration uint64           `cbor:"3,keyasint"`
	// LogError is set, and Position is zero, if the log exists but is unreadable. See also first_start.go.
	LogError string `cbor:"4,keyasint,omitempty"`
	// RunningID is the Raft ID of the running member, or 0.
	RunningID     types.ID `cbor:"5,keyasint,omitempty"`
	IsEstablished bool     `cbor:"6,keyasint,omitempty"`
	// MemberIDs maps node names to current Raft IDs. It is empty unless the member has a quorum.
	MemberIDs map[string]uint64 `cbor:"7,keyasint,omitempty"`
	Nodes     []metadata.Node   `cbor:"8,keyasint"`
	// VoterIDs is the running member's view of the voters, which may be outdated.
	VoterIDs []types.ID `cbor:"9,keyasint,omitempty"`

	// The next fields are explained in pair.go. Like Position, they are exact only for a stopped member.
	Pair             raftlog.PairState `cbor:"10,keyasint,omitzero"`
	IsWitness        bool              `cbor:"11,keyasint,omitempty"`
	WitnessPairNames []string          `cbor:"12,keyasint,omitempty"`
	RequiredNames    []string          `cbor:"13,keyasint,omitempty"`
	ExcludedName     string            `cbor:"14,keyasint,omitempty"`
	// WitnessGeneration, if zero, equals Position.Generation.
	WitnessGeneration uint64 `cbor:"15,keyasint,omitempty"`

	// HasLineage is always set (see unsupported_release.go). The next fields are explained in lineage.go.
	HasLineage  bool               `cbor:"16,keyasint,omitempty"`
	HistoryID   checksum.HistoryID `cbor:"17,keyasint,omitempty"`
	KnownEpochs knownEpochs        `cbor:"18,keyasint,omitempty"`
	// MinVoterCount is that of a stopped member's log.
	MinVoterCount int `cbor:"19,keyasint,omitempty"`
	// CommittedRevision was on at least two disks, so a log without it shows that more than one was rolled back.
	CommittedRevision int64 `cbor:"20,keyasint,omitempty"`
	// SaveDuration is how long the last write of the stored state took.
	SaveDuration time.Duration `cbor:"21,keyasint,omitempty"`
	IsPairEnded  bool          `cbor:"22,keyasint,omitempty"`
	// HandedOverPosition is the oldest log that may start a generation in place of this node's (see handover.go).
	HandedOverPosition raftlog.Position `cbor:"23,keyasint,omitzero"`
	// PreviousPromise is PromisedGeneration before the fence that this report answers, if any. It is nil if isForeign.
	PreviousPromise *uint64 `cbor:"24,keyasint,omitempty"`
	HasForcedQuorum bool    `cbor:"25,keyasint,omitempty"`
	// CounterFloor is explained in inferred_epoch.go.
	CounterFloor checksum.CounterFloor `cbor:"26,keyasint,omitempty"`
	// CanIsolate is false for a node of release 3, which lacks the routes of isolation.go.
	CanIsolate bool `cbor:"27,keyasint,omitempty"`
	// SilentName is the node that has been silent for the exclusion delay, or "".
	SilentName string `cbor:"28,keyasint,omitempty"`
	// RequiresWriteQuorum and IsInMinority are explained in write_quorum.go. Both are false for releases 3 and 4.
	RequiresWriteQuorum bool `cbor:"29,keyasint,omitempty"`
	IsInMinority        bool `cbor:"30,keyasint,omitempty"`
	// LeaderRaftAddress is that of the running member's leader, or "".
	LeaderRaftAddress string `cbor:"31,keyasint,omitempty"`
	// relay is the node that has forwarded this report, if any (see relay.go).
	relay metadata.Node
	// isForeign is set by normalizeStates for a node that will not join this one's history.
	isForeign bool
}

func findState(states []memberState, name string) (state memberState, isFound bool) {
	if index := slices.IndexFunc(states, func(state memberState) bool { return state.Node.Name == name }); index >= 0 {
		return states[index], true
	}
	return memberState{}, false
}

func (s memberState) hasQuorum() bool { return len(s.MemberIDs) > 0 }

func (s memberState) isServing() bool { return s.hasQuorum() && s.IsEstablished }

func getHighestPromise(states []memberState) (generation uint64) {
	for _, state := range states {
		generation = max(generation, state.PromisedGeneration, state.Position.Generation)
	}
	return generation
}

// RegisterRoutes serves the routes that other members call. They work before Start returns.
func (m *Member) RegisterRoutes(router *access.Router) {
	access.Register(router, getMemberState, m.serveState)
	access.Register(router, getChecksum, m.getChecksum)
	access.Register(router, getKnownEpochs, func(context.Context, protocol.Empty) (knownEpochs, error) { return m.getKnownEpochs(), nil })
	access.Register(router, fenceMember, m.serveFence)
	access.Register(router, relayRequest, m.serveRelay)
	access.Register(router, isolateMember, m.isolateMember)
	access.Register(router, writePairRecord, m.writePairRecord)
	access.Register(router, allowRecovery, m.allowRecovery)
	access.Register(router, consentToEmptyStart, m.consentToEmptyStart)
	access.Register(router, endForcedQuorum, m.endForcedQuorum)
	router.Handle(admitLearner.Pattern(), admitLearner.Scope, admitLearner.NewStreamHandler(m.admitLearner))
}

func (m *Member) loadState() error {
	if err := durable.MakeDirectory(m.config.Directory, 0o700); err != nil {
		return err
	}

	// A damaged or unreadable file is treated like a rolled-back one.
	err := durable.ReadChecksummed(filepath.Join(m.config.Directory, stateFileName), func(content []byte) error { return protocol.Unmarshal(content, &m.stored) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.config.Logger.Warn("cannot read the recovery state; using the configured nodes", "error", err)
	}
	if err != nil || len(m.stored.Nodes) == 0 {
		m.stored = storedState{Nodes: append([]metadata.Node{m.config.Self}, m.config.Peers...)}
	}
	m.publishedState.Store(new(m.stored))
	return nil
}

// saveState needs m.mutex. It tolerates a failure, so that one full disk does not block a recovery: the state
// then lasts until the process ends, after which the node counts as one with a rolled-back disk.
func (m *Member) saveState() {
	defer func(startTime time.Time) { m.saveDuration = time.Since(startTime) }(time.Now())
	m.publishedState.Store(new(m.stored))
	if err := durable.WriteChecksummed(filepath.Join(m.config.Directory, stateFileName), protocol.Marshal(m.stored), 0o600); err != nil {
		m.config.Logger.Warn("cannot save the recovery state", "error", err)
	}
}

func (m *Member) getState(ctx context.Context, caller callerInfo) (memberState, error) {
	if m.IsHung() {
		return memberState{}, ErrStalled // A recovery would wait for this node's fence.
	}
	m.recordCaller(caller)
	m.mutex.Lock()
	instance, state := m.instance.Load(), m.getLocalState()
	m.mutex.Unlock()
	state.MemberIDs, _ = instance.readMemberIDs(ctx) // A failure means that there is no quorum.
	return state, nil
}

// getLocalState needs m.mutex.
func (m *Member) getLocalState() memberState {
	lineage, _ := m.getLineage() // LogError has the error.
	state := memberState{
		Node: m.config.Self, PromisedGeneration: m.stored.PromisedGeneration, PreviousPromise: new(m.stored.PromisedGeneration), SaveDuration: m.saveDuration,
		HasLineage: true, HistoryID: lineage.HistoryID, KnownEpochs: m.listEpochs(lineage), HasForcedQuorum: len(m.forcedNodeNames) > 0, CanIsolate: !m.config.disablesIsolation,
	}
	if instance := m.instance.Load(); instance != nil {
		if !isClosed(instance.StoppingNotify()) {
			state.RunningID, state.VoterIDs = instance.MemberID(), instance.listVoterIDs()
		}
		state.IsEstablished, state.RequiredNames = instance.isEstablished.Load(), instance.requiredNames
		state.RequiresWriteQuorum, state.IsInMinority = m.requiresWriteQuorum(instance), m.isInMinority(instance)
		state.LeaderRaftAddress = instance.getLeaderRaftAddress()
		state.Pair, state.IsWitness, state.ExcludedName = instance.getPairState(), state.IsEstablished, m.getExcludedName()
		state.WitnessPairNames, state.SilentName = instance.getIsolation().PairNames, m.getSilentName()
		state.Position, state.CounterFloor = instance.getLogEnd(), instance.checksums.GetCounterFloor()
		if state.Position.Epoch = lineage.Epoch; len(state.Pair.Names) > 0 {
			state.Position.Term, state.Position.Index = instance.Term(), instance.AppliedIndex() // Pair ignores the later entries too.
		}
		if len(state.VoterIDs) > 1 {
			state.CommittedRevision = max(instance.confirmation.revision.Load(), instance.probeConfirmation.revision.Load())
		}
		if !state.IsEstablished {
			m.witness.addToState(&state)
		}
	} else if log, err := m.getStoppedLog(); err != nil {
		handover, _ := errors.AsType[handoverError](err)
		state.LogError, state.HandedOverPosition = err.Error(), handover.position
	} else if log.Position == (raftlog.Position{}) && m.isFormerMember {
		state.LogError = formerMemberLogError
	} else {
		state.Position, state.Pair, state.MinVoterCount, state.CounterFloor = log.Position, log.Pair, log.MinVoterCount, log.CounterFloor
		if len(log.FinalVoterIDs) > 1 {
			state.CommittedRevision = log.AppliedRevision
		}
		if m.witness.hasIntactLog(log.Position) {
			m.witness.addToState(&state)
		}
	}
	if fenced := m.stored.FencedLineage; fenced.HistoryID == lineage.HistoryID && fenced.Epoch == state.Position.Epoch {
		state.CommittedRevision = max(state.CommittedRevision, m.stored.FencedRevision)
	}
	// Only a generation of all nodes relies on the end of a pair, and its fence ends the witness.
	state.IsPairEnded = m.instance.Load() == nil && m.witness == nil && m.directory.IsPairEnded()
	state.Nodes = m.stored.Nodes // Reading the log may have replaced them.
	return state
}

// queryStates returns early once a node is serving, or a pair has answered.
func (m *Member) queryStates(ctx context.Context) []memberState {
	return m.queryStatesUntil(ctx, isQueryComplete)
}

func isQueryComplete(states []memberState) bool {
	return includesServingNode(states) || isPairComplete(states)
}

func includesServingNode(states []memberState) bool {
	return slices.ContainsFunc(states, memberState.isServing)
}

func (m *Member) queryStatesUntil(ctx context.Context, isComplete func([]memberState) bool) []memberState {
	ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
	defer cancel()
	return collectStates(ctx, m, m.listAddresses(), getMemberState, m.getState, m.getCallerInfo(), isComplete)
}

// findServingPeer spares a node that has just started the verification of its own log, which a join does not need.
func (m *Member) findServingPeer(ctx context.Context) (source memberState, isFound bool) {
	ctx, cancel := context.WithTimeout(ctx, peerSearchTimeout)
	defer cancel()
	states := collectStates(ctx, m, m.listPeerAddresses(), getMemberState, m.getState, m.getCallerInfo(), includesServingNode)

	if index := slices.IndexFunc(states, memberState.isServing); index >= 0 {
		return states[index], true
	}
	return memberState{}, false
}

// collectStates sends request to nodes concurrently and returns one normalized answer for each name, in order of arrival.
// It returns early once isComplete holds for them. This node's own answer comes from handle.
func collectStates[Request any](ctx context.Context, m *Member, nodes []metadata.Node, route protocol.Route[Request, memberState],
	handle func(context.Context, Request) (memberState, error), request Request, isComplete func([]memberState) bool,
) []memberState {
	reports := m.collectReports(nodes, isComplete, func(node metadata.Node) (memberState, error) { return callNode(ctx, m, node, route, handle, request) })
	return normalizeStates(reports, m.config.Self.Name)
}

// collectReports is collectStates for any call. Only the argument of isComplete is normalized.
func (m *Member) collectReports(nodes []metadata.Node, isComplete func([]memberState) bool, call func(metadata.Node) (memberState, error)) (reports []memberState) {
	responses, isAwaited := make(chan *memberState, len(nodes)), map[string]bool{}
	for _, node := range nodes {
		isAwaited[node.Name] = true
		go func() {
			state, err := call(node)
			if err != nil || state.Node.Name != node.Name || !m.acceptRelease(state) {
				responses <- nil
			} else {
				responses <- &state
			}
		}()
	}

	for range nodes {
		if state := <-responses; state != nil && isAwaited[state.Node.Name] {
			delete(isAwaited, state.Node.Name)
			m.learnEpochs(state.KnownEpochs)
			reports = append(reports, *state)
			if len(isAwaited) == 0 || isComplete(normalizeStates(reports, m.config.Self.Name)) {
				break
			}
		}
	}
	return reports
}

func listReportingNodes(states []memberState) (nodes []metadata.Node) {
	for _, state := range states {
		nodes = append(nodes, state.Node)
	}
	return nodes
}
