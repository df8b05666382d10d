package coordinator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestReleaseSharesAMessageWithTheNextRequests(t *testing.T) {
	t.Parallel()
	signer, _ := newSigner(t)
	synctest.Test(t, func(t *testing.T) {
		var relay *permitRelay
		var batches [][]protocol.PermitRequest
		relay = startPermitRelay(t.Context(), func(message protocol.LeaderMessage) error {
			var responses []protocol.PermitResponse
			for _, request := range message.Permits {
				responses = append(responses, protocol.PermitResponse{Permit: protocol.Sign(signer, protocol.Permit{RequestHash: request.ComputeHash("depot")})})
			}
			batches = append(batches, message.Permits)
			relay.receiveAnswers(responses)
			return nil
		})

		var group sync.WaitGroup
		startRequest := func(request protocol.PermitRequest, maxDelay time.Duration) {
			group.Go(func() {
				response, isAnswered := relay.requestPermit(t.Context(), request, maxDelay)
				answer, err := response.Permit.DecodeUnverified()
				assert.True(t, isAnswered)
				assert.NoError(t, err)
				assert.Equal(t, request.ComputeHash("depot"), answer.RequestHash)
			})
		}
		expected, startTime := []protocol.PermitRequest{{ReleasedSlotID: 1}, {SlotID: 2}, {SlotID: 3}}, time.Now()
		startRequest(expected[0], slotHandoverDelay)
		time.Sleep(time.Second)
		startRequest(expected[1], permitBatchDelay)
		time.Sleep(permitBatchDelay / 2)
		startRequest(expected[2], permitBatchDelay)
		group.Wait()
		require.Equal(t, [][]protocol.PermitRequest{expected}, batches)
		require.Equal(t, time.Second+permitBatchDelay, time.Since(startTime))
	})
}

func TestPermitRequestReturnsWhenItsSessionIsSilentOrHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, endSession := context.WithCancel(t.Context())
		relay := startPermitRelay(ctx, func(protocol.LeaderMessage) error { return nil })
		requireNoAnswer := func(expectedDuration time.Duration) {
			startTime := time.Now()
			_, isAnswered := relay.requestPermit(t.Context(), protocol.PermitRequest{}, 0)
			require.False(t, isAnswered)
			require.Equal(t, expectedDuration, time.Since(startTime))
		}
		requireNoAnswer(permitAnswerTimeout)
		time.AfterFunc(time.Second, endSession)
		requireNoAnswer(time.Second)
		requireNoAnswer(0)
	})
}
