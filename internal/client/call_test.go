package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongCallSurvivesSeveralInterruptions(t *testing.T) {
	t.Parallel()
	const retryTimeout = 1200 * time.Millisecond
	var attemptCount atomic.Int32
	client := startClient(t, echoRoute.NewHandler(func(_ context.Context, text string) (string, error) {
		if attemptCount.Add(1) <= 3 {
			time.Sleep(retryTimeout)
			panic(http.ErrAbortHandler)
		}
		return text, nil
	}))
	client.config.RetryTimeout, client.config.IsCommand = retryTimeout, true
	_, err := Call(t.Context(), client, echoRoute, "text")
	require.NoError(t, err)
}

func TestCallRetriesRefusedDialsUntilItsTimeout(t *testing.T) {
	t.Parallel()
	client, err := New(Config{Endpoints: []string{"https://127.0.0.1:1"}, RetryTimeout: 2 * time.Second, IsCommand: true})
	require.NoError(t, err)
	startTime := time.Now()
	_, err = Call(t.Context(), client, echoRoute, "text")
	require.ErrorContains(t, err, "registry is unreachable")
	require.GreaterOrEqual(t, time.Since(startTime), client.config.RetryTimeout)
}
