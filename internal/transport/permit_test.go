package transport

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStreamsOfAnUplinkWaitOnceForEachSegment(t *testing.T) {
	t.Parallel()
	uplink := newPacer(0)
	var waitCount atomic.Int64

	for segmentIndex := range 3 {
		var streams sync.WaitGroup
		for range 15 {
			streams.Go(func() {
				assert.NoError(t, (&Sender{pacer: uplink}).GetPermit().Renew(func() error { waitCount.Add(1); return nil }))
			})
		}
		streams.Wait()
		require.EqualValues(t, segmentIndex+1, waitCount.Load())
		uplink.permit.CountSegment()
	}
}

func TestLocalStreamWaitsOnceForSeveralSegments(t *testing.T) {
	t.Parallel()
	permit, waitCount := (*Sender)(nil).GetPermit(), 0

	for range 2 * localSegmentsPerPermit {
		require.NoError(t, permit.Renew(func() error { waitCount++; return nil }))
		permit.CountSegment()
	}

	require.Equal(t, 2, waitCount)
}
