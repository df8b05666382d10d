package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestKnownIssueCrashLosesUplinkCountsThatAnotherNodeHas(t *testing.T) {
	t.Parallel()
	crashing := newTestFleet(t)
	crashing.addRobot("leader")
	survivor := openTestFleet(t, crashing.store, "survivor")
	survivor.activity.setNodes([]metadata.Node{{Name: "node", Endpoint: "node"}})
	pollUplinkBytes := func(node *testFleet) int64 {
		changes, err := node.activity.listChanges(t.Context(), activityCursor{})
		require.NoError(t, err)
		survivor.activity.finishPoll(survivor.activity.nodes["node"], changes, nil)
		return survivor.getStatus().Sites[0].UplinkBytes
	}
	crashing.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(1000, formatMonth(time.Now())) })
	require.EqualValues(t, 1000, pollUplinkBytes(crashing))

	restarted := openTestFleet(t, crashing.store, "node")
	restarted.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(1, formatMonth(time.Now())) })
	byteCount := pollUplinkBytes(restarted)
	testenv.ExpectFailure(t, byteCount == 1001, "uplink bytes:", byteCount)
}
