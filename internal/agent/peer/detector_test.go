package peer

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentLeaderIsSuspectBeforeItFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isSuspect, hasFailed atomic.Bool
		detector := failureDetector{lock: &sync.Mutex{}, setSuspect: isSuspect.Store, reportFailure: func() { hasFailed.Store(true) }}
		for _, expected := range []struct {
			idleTime             time.Duration
			isSuspect, hasFailed bool
		}{
			{599 * time.Millisecond, false, false},
			{600 * time.Millisecond, true, false},
			{1499 * time.Millisecond, true, false},
			{leaderHeartbeat.interval, false, false},
			{1500 * time.Millisecond, true, true},
		} {
			detector.lock.Lock()
			detector.recordHeartbeat(leaderHeartbeat.timeout)
			detector.lock.Unlock()
			time.Sleep(expected.idleTime)
			synctest.Wait()
			require.Equal(t, expected.isSuspect, isSuspect.Load(), expected.idleTime)
			require.Equal(t, expected.hasFailed, hasFailed.Load(), expected.idleTime)
		}
	})
}
