package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func waitForReplica(t *testing.T, origin *Transfer, name string, expected site.Replica) {
	t.Helper()
	testenv.WaitUntil(t, func() bool {
		actual, found := origin.MeasureReplication(time.Hour).Robots[name]
		return found && actual == expected
	})
}

func TestOwnLagIsWhatTheOriginHasNotSynced(t *testing.T) {
	t.Parallel()
	store, plan := openStore(t, t.TempDir()), newTestPlan("plan", 3*segmentSize)
	origin := plan.addTo(t, store)
	plan.putMissing(t, origin)
	waitForReplica(t, origin, "", site.Replica{LagBytes: 3 * segmentSize})
	peertest.RunInBackground(t, store.Run)
	waitForReplica(t, origin, "", site.Replica{})
}

func TestPeerIsCopiedOnceItsSyncedSegmentsAreLocal(t *testing.T) {
	t.Parallel()
	store, plan := openStore(t, t.TempDir()), newTestPlan("plan", 10*segmentSize)
	origin := plan.addTo(t, store)
	store.members = []memberState{{name: "holder", announcements: []announcement{{Plan: plan.id, Synced: inventory{Partial: map[int]protocol.IndexSet{0: {2, 3}}}}}}}
	plan.putSegments(t, origin, 0, Range{3, 7})
	earlier := origin.MeasureReplication(time.Hour)
	require.False(t, earlier.IsCopied("holder"))
	plan.putSegments(t, origin, 0, Range{2, 1})
	require.False(t, earlier.IsCopied("holder"), "its lags do not cover segment 2")
	require.True(t, origin.MeasureReplication(time.Hour).IsCopied("holder"))
}

func TestFailingPeerKeepsItsSegmentsUntilTheHolderTimeout(t *testing.T) {
	t.Parallel()
	store, plan := openStore(t, t.TempDir()), newTestPlan("plan", segmentSize)
	origin := plan.addTo(t, store)
	store.members = []memberState{{name: "holder", announcements: []announcement{{Plan: plan.id, Synced: inventory{Complete: protocol.IndexSet{0, 1}}}}}}
	origin.finishRequest(&request{source: "holder"}, peer.ErrStalled)
	require.NotContains(t, origin.MeasureReplication(time.Hour).Robots, "holder")
	expired := origin.MeasureReplication(0)
	require.Contains(t, expired.Robots, "holder")
	require.True(t, expired.IsCopied("holder"))

	origin.finishRequest(&request{source: "holder"}, object.ErrCorrupt)
	require.Contains(t, origin.MeasureReplication(time.Hour).Robots, "holder")
}
