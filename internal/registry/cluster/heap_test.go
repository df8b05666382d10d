package cluster

import (
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeRestartsOnlyIfItsHeapGrowsWhileItHangs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var heapBytes atomic.Uint64
		var hasRestarted atomic.Bool
		member := &Member{config: Config{Logger: slog.New(slog.DiscardHandler), HandleFatalError: func() { hasRestarted.Store(true); runtime.Goexit() }}}
		go member.watchHeap(t.Context(), heapBytes.Load)
		allocateBytes := func(count uint64) (isRestarted bool) {
			time.Sleep(time.Minute)
			heapBytes.Add(count)
			time.Sleep(time.Minute)
			return hasRestarted.Load()
		}

		require.False(t, allocateBytes(2*maxHungHeapGrowth))
		member.readProbe.startProbe()
		require.False(t, allocateBytes(maxHungHeapGrowth))
		require.True(t, allocateBytes(1))
	})
}

func TestRunningMemberWatchesItsHeap(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.stopAll()
	var heapBytes atomic.Uint64
	var hasRestarted atomic.Bool
	c.configs[0].HandleFatalError = func() { hasRestarted.Store(true); runtime.Goexit() }
	member := c.serveIdleMembers(0)[0]
	member.getHeapBytes = func() uint64 { return heapBytes.Add(2 * maxHungHeapGrowth) }
	member.startBackgroundTasks(t.Context())
	c.members[0] = member

	require.Eventually(t, func() bool {
		member.writeProbe.startTime.Store(new(time.Now().Add(-time.Hour)))
		return hasRestarted.Load()
	}, testTimeout, stepInterval)
}
