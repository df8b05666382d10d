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
