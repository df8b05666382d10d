package history

import (
	"iter"
	"slices"
)

// History lists operations in order of their Start.
type History []Operation

func (h History) sortByStart() {
	slices.SortStableFunc(h, func(left, right Operation) int { return left.Start.Compare(right.Start) })
}

func (h History) selectWhere(isSelected func(Operation) bool) (selected History) {
	for _, operation := range h {
		if isSelected(operation) {
			selected = append(selected, operation)
		}
	}
	return selected
}

func (h History) selectKinds(kinds ...Kind) History {
	return h.selectWhere(func(operation Operation) bool { return slices.Contains(kinds, operation.Kind) })
}

func (h History) selectSuccessful() History {
	return h.selectWhere(func(operation Operation) bool { return operation.Outcome == OutcomeOK })
}

func (h History) selectUninterrupted() History {
	return h.selectWhere(func(operation Operation) bool { return operation.Outcome != OutcomeInterrupted })
}

func groupOperations[Key comparable](operations History, getKey func(Operation) Key) map[Key]History {
	groups := map[Key]History{}
	for _, operation := range operations {
		key := getKey(operation)
		groups[key] = append(groups[key], operation)
	}
	return groups
}

// pairWithPredecessors yields each operation with the successful one of highest Sequence that ended before
// it started, or with the zero Operation.
func (h History) pairWithPredecessors() iter.Seq2[Operation, Operation] {
	return func(yield func(Operation, Operation) bool) {
		pending := h.selectSuccessful()
		slices.SortFunc(pending, func(left, right Operation) int { return left.End.Compare(right.End) })
		var highest Operation
		for _, operation := range h {
			for ; len(pending) > 0 && pending[0].End.Before(operation.Start); pending = pending[1:] {
				if pending[0].Sequence >= highest.Sequence {
					highest = pending[0]
				}
			}
			if !yield(operation, highest) {
				return
			}
		}
	}
}

// diskLifetime identifies the operations on one reference of one robot between two losses of its disk.
type diskLifetime struct {
	robot, reference string
	lossCount        int
}

// groupRobotOperations omits interrupted operations and those that overlap the loss of, or damage to, their robot's disk.
func (h History) groupRobotOperations() map[diskLifetime]History {
	losses := h.selectWhere(func(operation Operation) bool { return operation.Fault.IsDiskLoss || operation.Fault.IsDamage })
	groups := map[diskLifetime]History{}
	for _, operation := range h.selectKinds(KindStatus, KindPull, KindExport, KindRun).selectUninterrupted() {
		started := losses.selectWhere(func(loss Operation) bool {
			return slices.Contains(loss.Fault.Targets, operation.Client) && !loss.Start.After(operation.End)
		})
		if !slices.ContainsFunc(started, operation.overlapsOperation) {
			key := diskLifetime{operation.Client, operation.Reference, len(started)}
			groups[key] = append(groups[key], operation)
		}
	}
	return groups
}
