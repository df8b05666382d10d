package planner

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// queueJob returns a channel that receives the job's release function once it starts.
func queueJob(t *testing.T, s *scheduler, queued job, memory int64) <-chan func() {
	started := make(chan func(), 1)
	go func() {
		if worker, err := s.acquireWorker(t.Context(), queued, memory); err == nil {
			started <- worker.releaseResources
		}
	}()
	synctest.Wait()
	return started
}

// requireSerialOrder releases the jobs in turn, and requires that no later one has started.
func requireSerialOrder(t *testing.T, jobs ...<-chan func()) {
	for index, started := range jobs {
		synctest.Wait()
		require.Len(t, started, 1, "job %d", index)
		for _, later := range jobs[index+1:] {
			require.Empty(t, later)
		}
		(<-started)()
	}
}

func TestDemandedJobsPrecedePrecomputedOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1, 0)
		running, secondPart, firstPart := queueJob(t, s, job{}, 0), queueJob(t, s, job{Index: 2}, 0), queueJob(t, s, job{Index: 1}, 0)
		demanded := queueJob(t, s, job{Key: object.Digest{1}, Index: 3}, 0)
		defer s.addDemand(object.Digest{1})()
		requireSerialOrder(t, running, demanded, firstPart, secondPart)
	})
}

func TestJobAboveTheMemoryBudgetRunsAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(8, 100)
		requireSerialOrder(t, queueJob(t, s, job{}, 1), queueJob(t, s, job{}, 1000), queueJob(t, s, job{}, 1))
	})
}

func TestFullQueueReturnsRetryAfter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1, 0)
		for range 1 + maxQueueLength {
			queueJob(t, s, job{}, 0)
		}
		_, err := s.acquireWorker(t.Context(), job{}, 0)
		require.True(t, protocol.HasCode(err, protocol.CodeOverloaded))
		require.Positive(t, protocol.ConvertError(err).RetryAfter)
	})
}

func TestPanicInLoadIsAnError(t *testing.T) {
	t.Parallel()
	values := newCache(newTaskGroup(), 1, func(int) int { return 1 })
	_, err := values.getValue(t.Context(), object.Digest{}, func(context.Context) (int, error) { panic("codec defect") })
	require.ErrorContains(t, err, "codec defect")
}

func TestOfferedJobStartsAtOnceOrIsRefused(t *testing.T) {
	t.Parallel()
	s := newScheduler(2, 100)
	offerJob := func(loadLimit int64) error {
		_, err := s.acquireWorker(t.Context(), job{LoadLimit: loadLimit}, 10)
		return err
	}
	require.NoError(t, offerJob(1))
	require.True(t, protocol.HasCode(offerJob(10), protocol.CodeOverloaded), "the load is not below the limit")
	require.NoError(t, offerJob(11))
	require.True(t, protocol.HasCode(offerJob(100), protocol.CodeOverloaded), "no worker is free")
}

func TestDeferredJobsDelayNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1, 100)
		running, waiting := queueJob(t, s, job{IsDeferred: true}, 40), queueJob(t, s, job{IsDeferred: true}, 40)
		first, second := queueJob(t, s, job{}, 30), queueJob(t, s, job{}, 30)
		require.Len(t, running, 1)
		(<-running)()
		synctest.Wait()
		require.Empty(t, waiting)
		requireSerialOrder(t, first, second, waiting)
	})
}

func TestBackgroundLeavesTheBundlesNearASiteForLast(t *testing.T) {
	t.Parallel()
	bundles := slices.Repeat([]bundle.Spec{{QuickEffort: bundle.EffortLow}}, 11)
	bundles[9].QuickEffort = bundle.EffortFull
	actual := slices.Collect(orderDeferredBundles(bundles, func(index int) bool { return index < 2 }))
	require.Equal(t, []int{4, 10, 5, 8, 6, 7, 0, 1, 2, 3}, actual)
}

func TestSmallUpdateDoesNotWaitForALargeOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, large, small := newScheduler(1, 90), job{planSize: 1 << 30}, job{planSize: 1 << 20}
		running, waiting := queueJob(t, s, large, 90), queueJob(t, s, large, 10)
		first, second := queueJob(t, s, small, 30), queueJob(t, s, small, 30)
		requireSerialOrder(t, first, second)
		requireSerialOrder(t, running, queueJob(t, s, small, 31), waiting)
	})
}

func TestOnlyTheNextMovableJobLeavesTheQueueAndKeepsItsRank(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, movable := newScheduler(1, 0), job{Index: 2, isMovable: true, queueTime: time.Now()}
		running, early := queueJob(t, s, job{}, 0), queueJob(t, s, job{Index: 30, isEarly: true}, 0)
		results := make(chan error, 1)
		go func() {
			_, err := s.acquireWorker(t.Context(), movable, 0)
			results <- err
		}()
		time.Sleep(time.Second)
		require.Empty(t, results, "an early part precedes it")

		later := queueJob(t, s, job{Index: 1}, 0)
		(<-running)()
		require.ErrorIs(t, <-results, errNoFreeWorker)
		requireSerialOrder(t, early, queueJob(t, s, movable, 0), later)
	})
}
