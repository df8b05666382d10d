package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// countRequestableBytes fills a copy of window.
func countRequestableBytes(window site.Window, now time.Duration, unreplicatedBytes int64) (byteCount int) {
	for ; window.IsOpen(now, unreplicatedBytes); byteCount += site.MaxRequestSize {
		window.AddRequest(site.MaxRequestSize)
	}
	return byteCount
}

func TestWindowFollowsRateAndReplication(t *testing.T) {
	t.Parallel()
	var window site.Window
	require.Equal(t, 512<<10, countRequestableBytes(window, 0, 0))
	for range 100 {
		window.AddRequest(protocol.SegmentSize)
		window.AddArrival(time.Second, protocol.SegmentSize)
	}
	require.Equal(t, 896<<10, countRequestableBytes(window, time.Second, 0))
	require.Equal(t, 128<<10, countRequestableBytes(window, time.Second, 700<<10))
	require.Equal(t, 512<<10, countRequestableBytes(window, time.Minute, 0))
}
