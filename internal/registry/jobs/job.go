package jobs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// job is one attempt at an operation on this node.
type job struct {
	cancel context.CancelFunc
	// ended closes after status has its final state.
	ended chan struct{}
	// idleTimer releases the job. Each poll restarts it.
	idleTimer *time.Timer
	// initialCheckpoint is that of an earlier attempt, or nil.
	initialCheckpoint []byte
	// startCount is the number of start requests that wait for the job or were answered.
	startCount atomic.Int32

	mutex  sync.Mutex
	status protocol.JobStatus
}

type contextKey struct{}

// updateStatus has no effect if ctx belongs to a blocking request.
func updateStatus(ctx context.Context, update func(*protocol.JobStatus)) {
	if current, isJob := ctx.Value(contextKey{}).(*job); isJob {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		update(&current.status)
	}
}

// SetProgress publishes the position of the job that ctx belongs to, if any.
func SetProgress(ctx context.Context, step string, doneCount, totalCount int) {
	updateStatus(ctx, func(status *protocol.JobStatus) {
		status.Progress = protocol.JobProgress{Step: step, DoneCount: doneCount, TotalCount: totalCount}
	})
}

// SaveCheckpoint offers state to the caller of the job that ctx belongs to, if any. Call it only after progress: a new
// checkpoint makes the caller retry longer. A later attempt may start from any earlier checkpoint.
func SaveCheckpoint(ctx context.Context, state any) {
	updateStatus(ctx, func(status *protocol.JobStatus) {
		status.Checkpoint = protocol.Marshal(state)
		status.CheckpointNumber++
	})
}

// LoadCheckpoint decodes the checkpoint of an earlier attempt into state. Without one, it leaves state unchanged.
// The caller supplies the checkpoint, so the safety of stored data must not depend on it.
func LoadCheckpoint(ctx context.Context, state any) error {
	current, isJob := ctx.Value(contextKey{}).(*job)
	if !isJob || current.initialCheckpoint == nil {
		return nil
	}
	if err := protocol.Unmarshal(current.initialCheckpoint, state); err != nil {
		return protocol.Errorf(protocol.CodeInvalid, "invalid checkpoint: %w", err)
	}
	return nil
}

func (j *job) runOperation(ctx context.Context, run func(context.Context) (any, error)) {
	defer close(j.ended)
	ctx = context.WithValue(ctx, contextKey{}, j)
	result, err := run(ctx)
	updateStatus(ctx, func(status *protocol.JobStatus) {
		if err != nil {
			status.State, status.Failure = protocol.JobFailed, protocol.ConvertError(err)
		} else {
			status.State, status.Result, status.Checkpoint = protocol.JobSucceeded, protocol.Marshal(result), nil
		}
	})
}

// waitForStatus returns when the job ends, or after protocol.JobPollDuration. It omits a checkpoint that the caller has.
func (j *job) waitForStatus(ctx context.Context, knownCheckpointNumber int) protocol.JobStatus {
	j.idleTimer.Reset(idleTimeout)
	select {
	case <-j.ended:
	case <-ctx.Done():
	case <-time.After(protocol.JobPollDuration):
	}

	j.mutex.Lock()
	defer j.mutex.Unlock()
	status := j.status
	if status.CheckpointNumber <= knownCheckpointNumber {
		status.Checkpoint = nil
	}
	return status
}
