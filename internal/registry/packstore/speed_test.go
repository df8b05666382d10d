package packstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

func TestSlowNodeIsReadLastUntilItsMeasurementExpires(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := &Store{cluster: &cluster{localName: "local"}}
		store.cluster.readSpeeds.recordTransfer("fast", 4<<20, 10*time.Millisecond)
		store.cluster.readSpeeds.recordTransfer("slow", 4<<20, 60*time.Millisecond)
		for range 100 {
			ranked := store.rankReplicas([]catalog.Replica{{Node: "slow", ID: uuid.New()}, {Node: "fast", ID: uuid.New()}, {Node: "unmeasured", ID: uuid.New()}})
			require.Equal(t, "slow", ranked[2].Node)
		}

		time.Sleep(speedLifetime)
		require.False(t, store.cluster.readSpeeds.isSlow("slow"))
	})
}

func TestBusyNodeHasNoSlowLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := &Store{cluster: &cluster{}}
		store.cluster.writeSpeeds.recordTransfer("busy", 4<<20, 10*time.Millisecond)
		for index := range 3 * minLinkSampleCount {
			store.cluster.readSpeeds.recordTransfer("idle", 1<<20, 3*time.Millisecond)
			store.cluster.readSpeeds.recordTransfer("busy", 1<<20, time.Second)
			store.cluster.readSpeeds.recordTransfer("slow", 1<<20, time.Second)
			require.Equal(t, index+1 >= minLinkSampleCount, store.HasSlowLink("slow"))
			require.Equal(t, time.Duration(index)*time.Second >= speedLifetime, store.HasSlowLink("busy"))
			time.Sleep(time.Second)
		}
	})
}
