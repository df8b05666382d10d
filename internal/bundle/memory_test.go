package bundle

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestDecoderWaitsForMemoryUntilItsHolderStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		input, writer := io.Pipe()
		defer writer.Close()
		budget := semaphore.NewWeighted(DecoderMemory)
		stalled, waiting := &reservation{budget: budget, input: input}, &reservation{budget: budget}
		require.ErrorContains(t, stalled.acquireMemory(t.Context(), DecoderMemory+1), "exceeds the limit")
		require.NoError(t, stalled.acquireMemory(t.Context(), DecoderMemory))
		go func() { _, _ = io.Copy(io.Discard, stalled) }()
		startTime := time.Now()
		require.NoError(t, waiting.acquireMemory(t.Context(), 1))
		require.Equal(t, inputStallTimeout, time.Since(startTime))
		stalled.releaseMemory()
		require.False(t, budget.TryAcquire(DecoderMemory), "the stalled reservation was released twice")
	})
}
