package protocol

// IndexSet is a run-length encoded set of indexes: the lengths of alternating runs of absent and present
// indexes, starting with absent ones at index 0.
type IndexSet []uint32

// NewIndexSet returns the set of the indexes below count for which isPresent holds.
func NewIndexSet(count int, isPresent func(index int) bool) IndexSet {
	runs := IndexSet{0}
	for index := range count {
		if isInPresentRun := len(runs)%2 == 0; isPresent(index) != isInPresentRun {
			runs = append(runs, 0)
		}
		runs[len(runs)-1]++
	}
	return runs
}

// Expand returns the membership of each index below count. It fails if s covers more indexes.
func (s IndexSet) Expand(count int) ([]bool, error) {
	members := make([]bool, count)
	remaining := members
	for runIndex, length := range s {
		if int(length) > len(remaining) {
			return nil, Errorf(CodeInvalid, "index set covers more than %d indexes", count)
		}
		for index := range length {
			remaining[index] = runIndex%2 == 1
		}
		remaining = remaining[length:]
	}
	return members, nil
}
