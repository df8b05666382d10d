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
