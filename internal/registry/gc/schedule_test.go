package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
)

func TestScheduledCollectionRunsDailyUnlessDisabled(t *testing.T) {
	f := newFixture(t, 1)
	countFilesAfter := func(delay time.Duration) int {
		require.NoError(t, gc.CollectIfDue(f.Nodes[0].Collector, t.Context(), time.Now().Add(delay)))
		return len(f.listReplicaFiles())
	}
	f.deleteImage(f.pushImage(f.newImage(1)))
	require.Equal(t, 1, countFilesAfter(0))
	require.Equal(t, 1, countFilesAfter(23*time.Hour))
	require.Equal(t, 0, countFilesAfter(25*time.Hour))
	require.Greater(t, callRoute(f, protocol.UpdateCollectionSchedule, nil).LastFreedBytes, int64(fileSize))

	f.deleteImage(f.pushImage(f.newImage(1)))
	require.Equal(t, 1, countFilesAfter(26*time.Hour))
	callRoute(f, protocol.UpdateCollectionSchedule, new(time.Duration))
	require.Zero(t, callRoute(f, protocol.UpdateCollectionSchedule, nil).Interval)
	require.Equal(t, 1, countFilesAfter(100*time.Hour))
}
