package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestDownloadLeavesANodeThatAnswersButSendsNoContent(t *testing.T) {
	t.Parallel()
	for _, hasDatagrams := range []bool{false, true} {
		bed := newChannelTestbed(t, 2, hasDatagrams)
		var loadCount atomic.Int32
		bed.beforeLoad = func() error {
			if loadCount.Add(1) == 1 {
				<-t.Context().Done()
			}
			return nil
		}
		stalled := bed.client.getCurrentConnection()
		bed.client.stalls.initialTimeout = 3 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := bed.client.ReadCredit(ctx, bed.buildCredit("plan"), discardSegment)
		require.ErrorContains(t, err, "has sent no content for 3s")
		require.True(t, protocol.IsRetryable(err))
		<-stalled.lifetime.Done()
		require.EqualValues(t, 1, bed.client.stalls.stallCount.Load())

		loadCount.Add(1)
		bed.client.stalls.initialTimeout = stallTimeout
		bed.requireDownload(t, func(int) {})
		require.Zero(t, bed.client.stalls.stallCount.Load())
	}
}

func TestSlowReceiverIsNoStallOfTheNode(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 1, false)
	endSegment := bed.client.stalls.beginSegment()
	bed.client.stalls.initialTimeout = 6 * time.Millisecond
	ctx, stop := bed.client.watchProgress(t.Context())
	defer stop()
	time.Sleep(20 * bed.client.stalls.initialTimeout)
	require.NoError(t, ctx.Err())
	endSegment()
	<-ctx.Done()
}

func TestDownloadThatIsAskedToWaitKeepsItsNode(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 1, false)
	bed.client.stalls.initialTimeout = 4 * time.Second
	endTime := time.Now().Add(5 * time.Second)
	bed.beforeLoad = func() error {
		if time.Now().Before(endTime) {
			return &protocol.Error{Code: protocol.CodeOverloaded, Message: "the uplink is paused", RetryAfter: time.Millisecond}
		}
		return nil
	}
	bed.requireDownload(t, func(int) {})
}
