package replica

import (
	"context"

	"golang.org/x/sync/singleflight"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// MaxConcurrentContentChecks is the number of replicas that CheckContent reads from one disk at a time.
const MaxConcurrentContentChecks = 4

// checkQueue limits the content checks of one disk. It is safe for concurrent use.
type checkQueue struct {
	semaphore chan struct{}
	waiting   singleflight.Group
}

func newCheckQueue() *checkQueue {
	return &checkQueue{semaphore: make(chan struct{}, MaxConcurrentContentChecks)}
}

// runCheck returns the result of a check of the selected content of file that starts after the call. Callers share a check
// while it waits, so it runs even if ctx ends.
func (q *checkQueue) runCheck(ctx context.Context, file File, selected Selection, check func() (bool, error)) (bool, error) {
	key := file.Name() + string(protocol.Marshal(selected))
	results := q.waiting.DoChan(key, func() (any, error) {
		q.semaphore <- struct{}{}
		defer func() { <-q.semaphore }()
		q.waiting.Forget(key)
		return check()
	})
	select {
	case result := <-results:
		isIntact, _ := result.Val.(bool)
		return isIntact, result.Err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
