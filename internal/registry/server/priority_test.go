package server

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepsWaitForAnIdleCoreButKeepTheMinimumRate(t *testing.T) {
	t.Parallel()
	for pollDelay, expected := range map[time.Duration]struct {
		interval  time.Duration
		batchSize int
	}{
		time.Millisecond:      {time.Millisecond, batchStepCount},
		2 * time.Millisecond:  {(2 + pauseGain) * time.Millisecond, batchStepCount},
		30 * time.Millisecond: {50 * time.Millisecond, minStepRate / 20},
		time.Minute:           {time.Minute + maxPause, int(minStepRate * maxCompensatedDelay / time.Second)},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue, startTime := newStepQueue(func() error { time.Sleep(pollDelay); return nil }), time.Now()

			for batchIndex := range time.Duration(3) {
				for range expected.batchSize * runtime.GOMAXPROCS(0) {
					require.NoError(t, queue.waitForCPU(t.Context()))
					require.Equal(t, (batchIndex+1)*expected.interval, time.Since(startTime))
				}
			}
		})
	}
}

func TestEveryBatchOfAnIdleNodeStarts(t *testing.T) {
	t.Parallel()
	var node Node
	queue, err := node.openStepQueue()
	require.NoError(t, err)
	defer node.Close()

	for range 100 * batchStepCount * runtime.GOMAXPROCS(0) {
		require.NoError(t, queue.waitForCPU(t.Context()))
	}
}
