package snapshotter

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// pollTimeout is the duration after which a poll counts as a hung containerd.
const pollTimeout = time.Minute

// pollResult is what one poll has found.
type pollResult struct {
	endTime time.Time
	// referenceErrs has, by reference, the failure to register its active image. commonErr affects every reference.
	referenceErrs map[string]error
	commonErr     error
}

// ListFailures returns, by reference, why containerd or its client cannot start the active image.
func (s *Service) ListFailures(context.Context) map[string]string {
	result, reasons := *s.latestPoll.Load(), map[string]string{}
	if time.Since(result.endTime) > pollTimeout {
		result.commonErr = fmt.Errorf("containerd at %s has not answered within %s", s.options.Address, pollTimeout)
	}
	if result.commonErr == nil && len(result.referenceErrs) == 0 {
		return reasons
	}

	statuses, _ := s.snapshotter.store.ListReferences() // The updater reports an unreadable store.
	for reference := range statuses {
		if err := cmp.Or(result.referenceErrs[reference], result.commonErr); err != nil {
			reasons[reference] = err.Error()
		}
	}
	return reasons
}
