package gc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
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

func TestNodeWithAFailedCollectionLeavesTheNextToOthers(t *testing.T) {
	f := newFixture(t, 1)
	store := metadatatest.NewStore(t) // No other scheduler uses it.
	collector := gc.NewService(store, f.Nodes[0].Packs, nil)
	collector.AddRootProvider(gc.ImageLister(func(context.Context) ([]object.Digest, error) { return nil, assert.AnError }))
	collectAfter := func(delay time.Duration) error {
		metadatatest.AdvanceUptime(t, store, delay)
		return gc.CollectIfDue(collector, t.Context())
	}

	require.ErrorIs(t, collectAfter(24*time.Hour), assert.AnError)
	require.NoError(t, collectAfter(24*time.Hour))
	require.ErrorIs(t, collectAfter(time.Minute), assert.AnError)
}

func TestScheduledCollectionIsRepeatedAfterItsNodeStops(t *testing.T) {
	f := newFixture(t, 1)
	store := metadatatest.NewStore(t) // No other scheduler uses it.
	// startsCollection runs the scheduler of a new node once. A collection on that node calls whileRunning, and then the node stops.
	startsCollection := func(delay time.Duration, whileRunning func(isHeartbeatCurrent func(context.Context) bool)) (hasStarted bool) {
		ctx, stopNode := context.WithCancel(t.Context())
		defer stopNode()
		collector := gc.NewService(store, f.Nodes[0].Packs, nil)
		isHeartbeatCurrent := gc.ShortenHeartbeats(collector)
		collector.AddRootProvider(gc.ImageLister(func(context.Context) ([]object.Digest, error) {
			if hasStarted = true; whileRunning == nil {
				return nil, assert.AnError
			}
			whileRunning(isHeartbeatCurrent)
			stopNode()
			return nil, ctx.Err()
		}))
		metadatatest.AdvanceUptime(t, store, delay)
		err := gc.CollectIfDue(collector, ctx)
		require.Equal(t, hasStarted, err != nil, err)
		return hasStarted
	}
	stopAtOnce := func(func(context.Context) bool) {}

	require.True(t, startsCollection(24*time.Hour, func(isHeartbeatCurrent func(context.Context) bool) {
		metadatatest.AdvanceUptime(t, store, time.Hour)
		testenv.WaitUntil(t, func() bool { return isHeartbeatCurrent(t.Context()) })
		require.False(t, startsCollection(0, stopAtOnce), "the first attempt still runs")
	}))
	require.False(t, startsCollection(30*time.Second, stopAtOnce))
	require.True(t, startsCollection(30*time.Second, stopAtOnce))
	require.True(t, startsCollection(time.Minute, stopAtOnce))
	require.False(t, startsCollection(time.Hour, stopAtOnce), "an interval has three attempts")

	require.True(t, startsCollection(22*time.Hour, stopAtOnce), "a repetition does not delay the next interval")
	require.True(t, startsCollection(time.Minute, nil))
	require.False(t, startsCollection(time.Hour, stopAtOnce), "the second attempt has ended with a result")
}

func TestNoCollectionRunsUntilAnIntervalAfterTheConfirmationOfARestore(t *testing.T) {
	f := newFixture(t, 1)
	node := f.Nodes[0]
	countFilesAfter := func(delay time.Duration) int {
		metadatatest.AdvanceUptime(t, node.Metadata, delay)
		require.NoError(t, gc.CollectIfDue(node.Collector, t.Context()))
		return len(f.listReplicaFiles())
	}
	callRoute(f, protocol.ApplyRestoreStep, protocol.RestoreStep{RestoreID: protocol.GenerateRequestID(), CounterFloor: metadata.ComputeCounterFloor(0), IsLast: true})
	f.deleteImage(f.pushImage(f.newImage(1)))

	require.Equal(t, 1, countFilesAfter(25*time.Hour))
	_, err := node.Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.ErrorContains(t, err, "wisp backup confirm")
	_, err = node.Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{IsDryRun: true})
	require.NoError(t, err)

	callRoute(f, protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{})
	require.Equal(t, 1, countFilesAfter(0))
	require.Equal(t, 1, countFilesAfter(23*time.Hour))
	countFilesAfter(2 * time.Hour)
	testenv.WaitUntil(t, func() bool { return callRoute(f, protocol.UpdateCollectionSchedule, nil).LastFreedBytes > fileSize })
}
