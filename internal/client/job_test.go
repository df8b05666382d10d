package client

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

var echoJob = protocol.NewJobRoute(echoRoute)

func ignoreProgress(protocol.JobProgress) {}

func TestJobRestartsFromItsCheckpointIfItsNodeStaysUnreachable(t *testing.T) {
	routes := http.NewServeMux()
	routes.Handle(echoJob.Start.Pattern(), echoJob.Start.NewHandler(func(_ context.Context, request protocol.JobRequest[string]) (protocol.JobStatus, error) {
		if request.Checkpoint == nil {
			return protocol.JobStatus{State: protocol.JobRunning, Checkpoint: []byte("saved "), CheckpointNumber: 1}, nil
		}
		return protocol.JobStatus{State: protocol.JobSucceeded, Result: protocol.Marshal(string(request.Checkpoint) + request.Request)}, nil
	}))
	routes.Handle(protocol.PollJob.Pattern(), protocol.PollJob.NewHandler(func(context.Context, protocol.JobPoll) (protocol.JobStatus, error) {
		return protocol.JobStatus{State: protocol.JobUnreachable, Failure: &protocol.Error{Code: protocol.CodeUnavailable}}, nil
	}))
	client := startClient(t, routes)
	client.config.RetryTimeout = time.Second

	response, err := RunJob(t.Context(), client, echoJob, "text", ignoreProgress)
	require.NoError(t, err)
	require.Equal(t, "saved text", response)
}

func TestJobThatKeepsFailingEnds(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeUnavailable, protocol.CodeConflict} {
		client := startClient(t, echoJob.Start.NewHandler(func(context.Context, protocol.JobRequest[string]) (protocol.JobStatus, error) {
			return protocol.JobStatus{State: protocol.JobFailed, Failure: &protocol.Error{Code: code, Message: "cause"}}, nil
		}))
		client.config.RetryTimeout = 100 * time.Millisecond
		_, err := RunJob(t.Context(), client, echoJob, "text", ignoreProgress)
		require.ErrorContains(t, err, "cause")
		require.True(t, protocol.HasCode(err, code))
	}
}

func TestJobUsesTheBlockingRouteOfRelease3(t *testing.T) {
	routes := http.NewServeMux()
	routes.Handle(echoRoute.Pattern(), echoHandler)
	response, err := RunJob(t.Context(), startClient(t, routes), echoJob, "text", ignoreProgress)
	require.NoError(t, err)
	require.Equal(t, "text", response)
}
