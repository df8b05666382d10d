package history

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const linearizationTimeout = time.Minute

// tagState is the sequential specification's state. digest is empty after a write whose response was lost.
type tagState struct {
	sequence uint64
	digest   string
	isLive   bool
}

// tagModel specifies one tag. Its fields prune the search for the position of indeterminate writes.
type tagModel struct {
	isAcknowledged map[uint64]bool
	// maxSequence is the highest sequence in any response. Workloads end with an acknowledged write of each
	// tag, so no response depends on an indeterminate write above it.
	maxSequence uint64
}

// checkLinearizableTags searches, for each tag, for a sequential order of its operations that respects real time.
func checkLinearizableTags(h History, verdict *Verdict) {
	relevant := h.translateKeptCandidates().selectWhere(func(operation Operation) bool {
		switch operation.Kind {
		case KindGetTag, KindPull:
			return !operation.isIndeterminate()
		case KindPush, KindOCIPush, KindSetTag, KindDeleteTag, KindCommand:
			return true
		}
		return false
	})
	for reference, operations := range groupOperations(relevant, func(operation Operation) string { return operation.Reference }) {
		if operations[0].Kind == KindOCIPush {
			continue // The OCI API has no sequences, and a client's retry moves the tag again.
		}
		if len(operations.selectKinds(KindCommand)) > 0 {
			continue // Each robot has its own view of this tag: see checkRobotViews.
		}
		verdict.CheckedCount += len(operations)
		if err := linearizeOperations(operations); err != nil {
			verdict.Violations = append(verdict.Violations, fmt.Sprintf("tag %s: %v", reference, err))
		}
	}
}

func linearizeOperations(operations History) error {
	model := tagModel{isAcknowledged: map[uint64]bool{}}
	calls := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		calls[index] = porcupine.Operation{Input: &operations[index], Call: operation.Start.UnixNano(), Return: operation.End.UnixNano()}
		if operation.isIndeterminate() {
			calls[index].Return = math.MaxInt64
		} else if operation.Kind == KindPush || operation.Kind == KindSetTag {
			model.isAcknowledged[operation.Sequence] = true
		}
		model.maxSequence = max(model.maxSequence, operation.Sequence)
	}
	result, info := porcupine.CheckOperationsVerbose(porcupine.Model{
		Init: func() any { return tagState{} },
		Step: func(state, input, _ any) (bool, any) {
			return model.applyOperation(state.(tagState), input.(*Operation))
		},
	}, calls, linearizationTimeout)
	if result == porcupine.Ok {
		return nil
	}
	return fmt.Errorf("linearizability result %q; the longest valid order excludes %s", result, findFirstExcluded(operations, info))
}

// findFirstExcluded returns the operation with the earliest response outside the longest partial linearization.
func findFirstExcluded(operations History, info porcupine.LinearizationInfo) (first Operation) {
	var longest []int
	for _, indexes := range slices.Concat(info.PartialLinearizations()...) {
		if len(indexes) > len(longest) {
			longest = indexes
		}
	}
	slices.Sort(longest)
	for index, operation := range operations {
		_, isIncluded := slices.BinarySearch(longest, index)
		if !isIncluded && !operation.isIndeterminate() && (first.End.IsZero() || operation.End.Before(first.End)) {
			first = operation
		}
	}
	return first
}

func (m tagModel) applyOperation(state tagState, operation *Operation) (isValid bool, next tagState) {
	switch {
	case operation.Kind == KindPush || operation.Kind == KindSetTag:
		return m.applyWrite(state, operation)
	case operation.Outcome == OutcomeNotFound:
		return !state.isLive, state
	case operation.Kind == KindDeleteTag:
		return state.isLive || operation.isIndeterminate(), tagState{sequence: state.sequence}
	default:
		isCurrent := state.isLive && state.sequence == operation.Sequence && (state.digest == "" || state.digest == operation.Digest)
		return isCurrent, tagState{state.sequence, operation.Digest, true}
	}
}

func (m tagModel) applyWrite(state tagState, operation *Operation) (isValid bool, next tagState) {
	var visibleSequence uint64
	if state.isLive {
		visibleSequence = state.sequence
	}
	isConditionMet := operation.IfSequence == nil || *operation.IfSequence == visibleSequence
	written := tagState{state.sequence + 1, operation.Digest, true}
	switch {
	case operation.Outcome == OutcomeOK && operation.RolloutAction != "":
		return operation.Sequence > state.sequence, tagState{operation.Sequence, operation.Digest, true}
	case operation.Outcome == OutcomeOK:
		return isConditionMet && operation.Sequence == written.sequence, written
	case operation.Outcome == OutcomeConflict:
		return !isConditionMet, state
	case operation.Outcome == OutcomeNotFound || written.sequence > m.maxSequence:
		return true, state
	default:
		return isConditionMet && !m.isAcknowledged[written.sequence], written
	}
}
