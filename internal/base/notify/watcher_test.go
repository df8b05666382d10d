package notify

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatcherRunsOnceMoreAfterBroadcastsDuringACheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		var signal Signal
		var checkCount atomic.Int64
		StartWatcher(ctx, cancel, func(_ context.Context, watcher *Watcher) error {
			watcher.Subscribe(&signal)
			checkCount.Add(1)
			time.Sleep(time.Second)
			return nil
		})
		synctest.Wait()
		signal.Broadcast()
		signal.Broadcast()
		synctest.Wait()
		require.EqualValues(t, 1, checkCount.Load(), "checks must not overlap")
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, checkCount.Load())

		cancel(nil)
		synctest.Wait()
		require.Empty(t, signal.watchers)
		require.EqualValues(t, 2, checkCount.Load())
	})
}

func TestWatcherEndsWithTheErrorOfItsCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var signal Signal
		expected, startTime := errors.New("expected"), time.Now()
		require.ErrorIs(t, RunWatcher(t.Context(), func(_ context.Context, watcher *Watcher) error {
			watcher.Subscribe(&signal)
			watcher.WakeAfter(time.Second)
			if time.Since(startTime) >= 3*time.Second {
				return expected
			}
			return nil
		}), expected)
		require.Equal(t, 3*time.Second, time.Since(startTime))
		synctest.Wait()
		require.Empty(t, signal.watchers)
	})
}

func TestWakeWatchersWakesOnlyTheRequestedNumber(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		var signal Signal
		var checkCount atomic.Int64
		for range 10 {
			StartWatcher(ctx, cancel, func(_ context.Context, watcher *Watcher) error {
				watcher.Subscribe(&signal)
				checkCount.Add(1)
				return nil
			})
		}
		synctest.Wait()
		signal.WakeWatchers(3)
		synctest.Wait()
		require.EqualValues(t, 13, checkCount.Load())
	})
}
