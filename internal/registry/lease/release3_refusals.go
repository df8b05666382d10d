package lease

import (
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxRelease3RetryDelay is the longest protocol.Error.RetryAfter. The agent waits for up to twice as long.
const maxRelease3RetryDelay = 5 * time.Minute

// release3Refusals describes the refused lease requests of one agent of release 3, which repeats each within 10 s on a new
// connection. It is safe for concurrent use.
type release3Refusals struct {
	backoff     notify.ProportionalBackoff
	wasDeferred atomic.Bool
}

// deferRefusal returns refusal or, at every other call once the refusals have lasted, an error that makes the agent wait on
// its connection. Only refusal becomes its stall reason, and lets another robot request the lease.
func (r *release3Refusals) deferRefusal(refusal error) error {
	r.backoff.RecordFailure()
	delay := r.backoff.GetRemainingDelay(maxRelease3RetryDelay)
	if r.wasDeferred.Swap(false) || delay == 0 {
		return refusal
	}
	r.wasDeferred.Store(true)
	return &protocol.Error{Code: protocol.CodeOverloaded, Message: refusal.Error(), RetryAfter: delay}
}
