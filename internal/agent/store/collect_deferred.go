package store

import (
	"context"
	"errors"
	"slices"
)

const (
	// maxRetiredImageCount bounds the size of the state, and the files that await a collection.
	maxRetiredImageCount = 32
	// deferredBudgetDivisor selects the part of the budget that a collection leaves to the updates that follow it.
	deferredBudgetDivisor = 16
)

// CollectIfDue is EnforceLimits for the end of an update. A collection reads every image, so while the updates since the
// last one fit the budget, this only retires the images beyond the count limit and the oldest excessImageCount.
func (s *Store) CollectIfDue(ctx context.Context, excessImageCount int) (CollectResult, error) {
	var isDue bool
	var limitErr error
	err := s.updateState(func(current *state) bool {
		options, free, err := s.resolveLimits(current.Limits)
		retiredCount, isModified := current.retireImages(excessImageCount)
		isDue, limitErr = retiredCount > maxRetiredImageCount || !free.isAtLeast(options.MinFree) || current.hasUnreferencedContent() ||
			current.ReplacedBytes >= max(options.BudgetBytes/deferredBudgetDivisor, options.BudgetBytes-current.SurplusBytes), err
		return isModified
	})

	_, pruneErr := s.pruneUnlockedEntries(batchDirectory)
	if isDue || errors.Join(err, limitErr, pruneErr) != nil { // The collection reports an error that persists.
		return s.EnforceLimits(ctx)
	}
	return CollectResult{}, nil
}

// retireImages returns the number of all retired images.
func (s *state) retireImages(excessImageCount int) (retiredCount int, isModified bool) {
	var listed []*manifestRecord
	for index, record := range s.Manifests {
		if record.IsRetired {
			retiredCount++
		} else if s.isOlderImage(record) {
			listed = append(listed, &s.Manifests[index])
		}
	}

	for index, record := range slices.Backward(listed) {
		if index >= min(maxOlderImageCount, len(listed)-excessImageCount) {
			record.IsRetired, retiredCount, isModified = true, retiredCount+1, true
		}
	}
	return retiredCount, isModified
}
