package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestScheduledCollectionRunsDailyUnlessDisabled(t *testing.T) {
	f := newFixture(t, 1)
	countFilesAfter := func(delay time.Duration) int {
		metadatatest.AdvanceUptime(t, f.Nodes[0].Metadata, delay)
		require.NoError(t, gc.CollectIfDue(f.Nodes[0].Collector, t.Context()))
		return len(f.listReplicaFiles())
	}
	f.deleteImage(f.pushImage(f.newImage(1)))
	require.Equal(t, 1, countFilesAfter(0))
	require.Equal(t, 1, countFilesAfter(23*time.Hour))
	countFilesAfter(2 * time.Hour)
	// The node's own scheduler may be the one that collects.
	testenv.WaitUntil(t, func() bool { return callRoute(f, protocol.UpdateCollectionSchedule, nil).LastFreedBytes > fileSize })
	require.Empty(t, f.listReplicaFiles())
	require.InDelta(t, time.Now().Add(24*time.Hour).Unix(), callRoute(f, protocol.UpdateCollectionSchedule, nil).NextUnixTime, 600)

	f.deleteImage(f.pushImage(f.newImage(1)))
	require.Equal(t, 1, countFilesAfter(time.Hour))
	callRoute(f, protocol.UpdateCollectionSchedule, new(time.Duration))
	require.Zero(t, callRoute(f, protocol.UpdateCollectionSchedule, nil).Interval)
	require.Equal(t, 1, countFilesAfter(100*time.Hour))
}
