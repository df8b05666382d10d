package lease_test

// An exhaustive model of one takeover of a lease whose leader downloads through two edges. It has no clock: a paused or
// partitioned process is one whose step is never taken, and a timeout is a step that is always enabled.

import (
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/cluster/recoverymodel"
)

const (
	modelEdgeCount, modelCreditCount, modelProcessesPerEdge = 2, 2, 2

	violationUnreported = "the successor does not know of a segment that was sent"
	violationUnfenced   = "a credit that arrived after the takeover was served"
)

// fencingMutation removes one rule from the model.
type fencingMutation int

const (
	mutationNone fencingMutation = iota
	mutationReuseEarlierCheck
	mutationSkipSenderRecord
	mutationReportWithoutClosing
	mutationIdentifySenderByName
	mutationPruneDuringCheck
	mutationIgnoreSilentSender
	mutationListChecksBeforeSummary
	mutationServeDeferredCredit
)

type creditStage uint8

const (
	creditUnissued creditStage = iota
	creditArrived
	// creditStarted is in a round. Any number of rounds run at once.
	creditStarted
	// creditRead follows the core node's linearizable read, creditAnswered its record of the sender.
	creditRead
	creditAnswered
	// creditAllowed has the edge's SentLog.
	creditAllowed
	creditSent
	creditEnded
)

// modelCredit is for one segment, whose bit in a segment set is the credit's index.
type modelCredit struct {
	stage                creditStage
	edgeIndex            uint8
	arrivedAfterTakeover bool
}

type modelEdge struct {
	restartCount uint8
	isClosed     bool
	sentSegments uint8
	pruning      pruningStage
	// awaitedCredits has a bit for each credit whose running check the pruning waits for.
	awaitedCredits uint8
}

type pruningStage uint8

const (
	pruningIdle pruningStage = iota
	// pruningHalfPrepared follows the first of two steps: reading the lease's Summary, and listing the running checks.
	pruningHalfPrepared
	pruningPrepared
)

type takeoverStage uint8

const (
	takeoverIdle takeoverStage = iota
	takeoverClosing
	takeoverCommitted
)

// fencingState has sets of processes as bits of getProcessBit.
type fencingState struct {
	credits [modelCreditCount]modelCredit
	edges   [modelEdgeCount]modelEdge
	// senders and recordedSegments are Record.Senders and Transfer.Sent.
	senders, recordedSegments uint8
	takeover                  takeoverStage
	// calledEdges has a bit for each edge that the takeover asks to close the epoch.
	calledEdges, answeredProcesses, answeredSegments uint8
}

func (s *fencingState) getProcessBit(edgeIndex uint8) uint8 {
	return 1 << (edgeIndex*modelProcessesPerEdge + s.edges[edgeIndex].restartCount)
}

func getAllProcessBits(edgeIndex uint8) uint8 {
	return (1<<modelProcessesPerEdge - 1) << (edgeIndex * modelProcessesPerEdge)
}

// endCredits ends the unsent credits of an edge that have reached firstStage.
func (s *fencingState) endCredits(edgeIndex uint8, firstStage creditStage) {
	for index, credit := range s.credits {
		if credit.edgeIndex == edgeIndex && credit.stage >= firstStage && credit.stage < creditSent {
			s.credits[index].stage = creditEnded
		}
	}
}

// listRunningChecks returns a bit for each credit that is in a round of the edge.
func (s *fencingState) listRunningChecks(edgeIndex uint8) (creditBits uint8) {
	for index, credit := range s.credits {
		if credit.edgeIndex == edgeIndex && credit.stage >= creditStarted && credit.stage <= creditAnswered {
			creditBits |= 1 << index
		}
	}
	return creditBits
}

type fencingModel struct {
	mutation fencingMutation
	seed     maphash.Seed
}

// stepFunc visits the successor that change produces.
type stepFunc func(format string, argument uint8, change func(next *fencingState))

func (m fencingModel) ComputeFingerprint(state *fencingState) uint64 {
	return maphash.Comparable(m.seed, *state)
}

func (m fencingModel) FindViolation(state *fencingState) string {
	for index, credit := range state.credits {
		switch {
		case credit.stage != creditSent || state.takeover != takeoverCommitted:
		case credit.arrivedAfterTakeover:
			return violationUnfenced
		case state.recordedSegments&(1<<index) == 0:
			return violationUnreported
		}
	}
	return ""
}

func (m fencingModel) VisitSuccessors(state *fencingState, visit func(recoverymodel.Step, *fencingState)) {
	step := func(format string, argument uint8, change func(*fencingState)) {
		next := *state
		change(&next)
		for index := range uint8(modelEdgeCount) {
			next.edges[index].awaitedCredits &= next.listRunningChecks(index)
		}
		visit(recoverymodel.Step{Format: format, Arguments: [6]int{int(argument)}}, &next)
	}
	for index := range uint8(modelCreditCount) {
		m.visitCreditSteps(state, index, step)
	}
	for index := range uint8(modelEdgeCount) {
		m.visitEdgeSteps(state, index, step)
	}
	m.visitTakeoverSteps(state, step)
}

func (m fencingModel) visitCreditSteps(state *fencingState, index uint8, step stepFunc) {
	credit, isTakenOver := state.credits[index], state.takeover == takeoverCommitted
	advance := func(format string, isRefused bool, change func(*fencingState)) {
		step(format, index, func(next *fencingState) {
			if next.credits[index].stage++; isRefused {
				next.credits[index].stage = creditEnded
			} else if change != nil {
				change(next)
			}
		})
	}

	isRecorded := state.senders&state.getProcessBit(credit.edgeIndex) != 0
	switch credit.stage {
	case creditUnissued:
		for edgeIndex, format := range []string{"credit %[1]d arrives at edge 0", "credit %[1]d arrives at edge 1"} {
			advance(format, false, func(next *fencingState) {
				next.credits[index].edgeIndex, next.credits[index].arrivedAfterTakeover = uint8(edgeIndex), isTakenOver
			})
		}
	case creditArrived:
		advance("the edge starts a check of credit %[1]d", false, nil)
	case creditStarted:
		advance("a core node reads the lease for credit %[1]d", isTakenOver && m.mutation != mutationReuseEarlierCheck, func(next *fencingState) {
			if isRecorded || m.mutation == mutationSkipSenderRecord {
				next.credits[index].stage = creditAnswered
			}
		})
	case creditRead:
		step("the core node defers credit %[1]d", index, func(next *fencingState) {
			if next.credits[index].stage = creditArrived; m.mutation == mutationServeDeferredCredit {
				next.credits[index].stage = creditAnswered
			}
		})
		advance("the core node records the sender of credit %[1]d", isTakenOver, func(next *fencingState) {
			next.senders |= state.getProcessBit(credit.edgeIndex)
		})
	case creditAnswered:
		advance("the edge receives the result for credit %[1]d", false, nil)
	case creditAllowed:
		advance("the edge sends segment %[1]d", state.edges[credit.edgeIndex].isClosed, func(next *fencingState) {
			next.edges[credit.edgeIndex].sentSegments |= 1 << index
		})
	}
}

func (m fencingModel) visitEdgeSteps(state *fencingState, index uint8, step stepFunc) {
	edge := state.edges[index]
	if edge.restartCount+1 < modelProcessesPerEdge {
		step("edge %[1]d restarts", index, func(next *fencingState) {
			next.edges[index] = modelEdge{restartCount: edge.restartCount + 1}
			next.endCredits(index, creditArrived)
		})
	}

	if state.takeover != takeoverCommitted { // As Record.Continue requires, the request states every credit issued until then.
		step("the leader opens a session through edge %[1]d", index, func(next *fencingState) {
			next.senders = state.getProcessBit(index)
			for creditIndex, credit := range state.credits {
				if credit.stage != creditUnissued {
					next.recordedSegments |= 1 << creditIndex
				}
			}
		})
	}

	if state.calledEdges&(1<<index) != 0 { // The request may also arrive after the takeover's timeout.
		step("edge %[1]d closes the epoch", index, func(next *fencingState) {
			next.edges[index].isClosed = m.mutation != mutationReportWithoutClosing
			next.calledEdges &^= 1 << index
			next.answeredSegments |= edge.sentSegments
			if next.answeredProcesses |= state.getProcessBit(index); m.mutation == mutationIdentifySenderByName {
				next.answeredProcesses |= getAllProcessBits(index)
			}
		})
	}

	m.visitPruningSteps(state, index, step)
}

func (m fencingModel) visitPruningSteps(state *fencingState, index uint8, step stepFunc) {
	switch edge := state.edges[index]; {
	case state.edges[modelEdgeCount-1-index].pruning != pruningIdle: // Two prunings share no state, so their steps commute.
	case edge.pruning == pruningPrepared:
		if edge.awaitedCredits != 0 && m.mutation != mutationPruneDuringCheck {
			return
		}
		step("edge %[1]d prunes the log", index, func(next *fencingState) {
			next.edges[index] = modelEdge{restartCount: edge.restartCount}
			next.endCredits(index, creditAllowed) // They keep the pruned log, which is closed.
		})
	case (edge.pruning == pruningIdle) == (m.mutation == mutationListChecksBeforeSummary):
		step("edge %[1]d lists its running checks", index, func(next *fencingState) {
			next.edges[index].pruning++
			next.edges[index].awaitedCredits = state.listRunningChecks(index)
		})
	case state.takeover == takeoverCommitted:
		step("edge %[1]d reads the later epoch", index, func(next *fencingState) { next.edges[index].pruning++ })
	}
}

func (m fencingModel) visitTakeoverSteps(state *fencingState, step stepFunc) {
	switch state.takeover {
	case takeoverIdle:
		step("a takeover reads the senders", 0, func(next *fencingState) {
			next.takeover = takeoverClosing
			for index := range uint8(modelEdgeCount) {
				if state.senders&getAllProcessBits(index) != 0 {
					next.calledEdges |= 1 << index
				}
			}
		})
	case takeoverClosing:
		step("the takeover commits", 0, func(next *fencingState) {
			next.takeover = takeoverCommitted
			next.recordedSegments |= state.answeredSegments
			if state.senders&^state.answeredProcesses != 0 && m.mutation != mutationIgnoreSilentSender {
				next.recordedSegments = 1<<modelCreditCount - 1
			}
		})
	}
}

func TestFencingThroughEdges(t *testing.T) {
	for name, test := range map[string]struct {
		mutation          fencingMutation
		expectedViolation string
	}{
		"all rules":                              {mutationNone, ""},
		"an edge reuses an earlier check":        {mutationReuseEarlierCheck, violationUnfenced},
		"an edge is not recorded as a sender":    {mutationSkipSenderRecord, violationUnreported},
		"an edge reports without closing":        {mutationReportWithoutClosing, violationUnreported},
		"a restarted edge answers for its name":  {mutationIdentifySenderByName, violationUnreported},
		"a closed log is pruned during a check":  {mutationPruneDuringCheck, violationUnreported},
		"a silent sender counts as sending none": {mutationIgnoreSilentSender, violationUnreported},
		"checks are listed before the summary":   {mutationListChecksBeforeSummary, violationUnreported},
		"a deferred credit is served":            {mutationServeDeferredCredit, violationUnreported},
	} {
		t.Run(name, func(t *testing.T) {
			result := recoverymodel.Check(fencingModel{mutation: test.mutation, seed: maphash.MakeSeed()}, fencingState{senders: 1}, 21)
			t.Logf("%d states; trace: %v", result.StateCount, result.Trace)
			require.Equal(t, test.expectedViolation, result.Violation)
			require.Equal(t, test.expectedViolation == "", result.IsComplete)
		})
	}
}
