package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	jobRetryDelay     = 250 * time.Millisecond
	jobReleaseTimeout = 2 * time.Second
)

// RunJob runs a job and waits for its result, in short requests. If the job's node fails, another continues from the
// latest checkpoint. It gives up after attempts have failed for Config.RetryTimeout without a new checkpoint.
// reportProgress receives the progress of a running job about once a second.
func RunJob[Request, Response any](ctx context.Context, client *Client, route protocol.JobRoute[Request, Response], request Request,
	reportProgress func(protocol.JobProgress),
) (response Response, err error) {
	var checkpoint []byte
	var deadline time.Time
	for {
		attempt := jobAttempt{client: client, poll: protocol.JobPoll{ID: protocol.GenerateRequestID()}, reportProgress: reportProgress}
		status, err := Call(ctx, client, route.Start, protocol.JobRequest[Request]{ID: attempt.poll.ID, Request: request, Checkpoint: checkpoint})
		if err == nil {
			status, err = attempt.waitForEnd(ctx, status)
		} else if ctx.Err() != nil {
			attempt.releaseJob(ctx) // An unknown node may have started it.
		}
		switch {
		case errors.Is(err, protocol.ErrUnknownRoute):
			return Call(ctx, client, route.Blocking, request)
		case err != nil:
			return response, err
		case status.State == protocol.JobSucceeded:
			return response, protocol.Unmarshal(status.Result, &response)
		case status.Failure == nil:
			return response, fmt.Errorf("job %s has the unknown state %q", route.Blocking.Path, status.State)
		}

		if attempt.checkpoint != nil {
			checkpoint, deadline = attempt.checkpoint, time.Time{}
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(client.config.RetryTimeout)
		}
		if !protocol.IsRetryable(status.Failure) {
			return response, status.Failure
		}
		if time.Now().After(deadline) {
			return response, client.describeFailure(status.Failure, nil)
		}
		if status.State == protocol.JobFailed { // The failure came in a successful response, so the client is still connected to that node.
			if current, err := client.getConnection(ctx); err == nil {
				_ = current.handleFailure(status.Failure) // It returns its argument.
			}
		}
		if err := notify.Sleep(ctx, jobRetryDelay); err != nil {
			return response, err
		}
	}
}

// jobAttempt follows a job on one node.
type jobAttempt struct {
	client         *Client
	poll           protocol.JobPoll
	reportProgress func(protocol.JobProgress)
	// checkpoint is the latest of this attempt, or nil.
	checkpoint []byte
}

// waitForEnd polls the job whose first status is given, and then releases it. It waits for an unreachable node for half of
// Config.RetryTimeout, because another node would have to repeat the work since the checkpoint.
func (a *jobAttempt) waitForEnd(ctx context.Context, status protocol.JobStatus) (_ protocol.JobStatus, err error) {
	a.poll.Node = status.Node
	defer a.releaseJob(ctx)
	for contactTime := time.Now(); err == nil; status, err = Call(ctx, a.client, protocol.PollJob, a.poll) {
		if status.Checkpoint != nil {
			a.checkpoint, a.poll.CheckpointNumber = status.Checkpoint, status.CheckpointNumber
		}
		switch {
		case status.State == protocol.JobRunning:
			contactTime = time.Now()
			a.reportProgress(status.Progress)
		case status.State == protocol.JobUnreachable && time.Since(contactTime) < a.client.config.RetryTimeout/2:
			if err := notify.Sleep(ctx, jobRetryDelay); err != nil {
				return status, err
			}
		default:
			return status, nil
		}
	}
	return status, err
}

func (a *jobAttempt) releaseJob(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), jobReleaseTimeout)
	defer cancel()
	a.poll.IsReleased = true
	_, _ = Call(ctx, a.client, protocol.PollJob, a.poll) // The node also releases a job that nobody polls.
}
