package jobs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

func TestJobRunsOnlyWhileItsTokenPollsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := NewRunner(access.NewRouter(nil), "node", nil, nil)
		defer runner.Close()
		owner, cancelRequest := context.WithCancel(access.WithPrincipal(t.Context(), access.Principal{TokenID: "owner"}))
		startCount := 0
		run := func(ctx context.Context) (any, error) {
			startCount++
			SaveCheckpoint(ctx, "state")
			<-ctx.Done()
			return nil, ctx.Err()
		}
		started, err := runner.startJob(owner, "id", nil, run)
		require.NoError(t, err)
		_, err = runner.startJob(owner, "id", nil, run)
		require.NoError(t, err)
		cancelRequest()

		pollJob := func(tokenID string, poll protocol.JobPoll) protocol.JobStatus {
			poll.ID, poll.Node = "id", "node"
			status, err := runner.pollJob(access.WithPrincipal(t.Context(), access.Principal{TokenID: tokenID}), poll)
			require.NoError(t, err)
			return status
		}
		require.Equal(t, protocol.JobLost, pollJob("other", protocol.JobPoll{IsReleased: true}).State)
		require.Equal(t, protocol.Marshal("state"), pollJob("owner", protocol.JobPoll{}).Checkpoint)
		for range 3 {
			time.Sleep(idleTimeout / 2)
			expected := protocol.JobStatus{State: protocol.JobRunning, Node: "node", CheckpointNumber: 1}
			require.Equal(t, expected, pollJob("owner", protocol.JobPoll{CheckpointNumber: 1}))
		}

		<-started.ended
		require.Equal(t, protocol.JobLost, pollJob("owner", protocol.JobPoll{}).State)
		require.Equal(t, 1, startCount)
	})
}

func TestJobEndsWithItsLastUnansweredStartRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := NewRunner(access.NewRouter(nil), "node", nil, nil)
		defer runner.Close()
		isCanceled := false
		var cancels []context.CancelFunc
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			cancels = append(cancels, cancel)
			go func() {
				_, _ = runner.serveStart(ctx, "id", nil, func(ctx context.Context) (any, error) {
					<-ctx.Done()
					isCanceled = true
					return nil, ctx.Err()
				})
			}()
		}
		synctest.Wait()
		for index, cancel := range cancels {
			cancel()
			synctest.Wait()
			require.Equal(t, index == len(cancels)-1, isCanceled)
		}
	})
}
