package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestRestartedNodeRecoversUplinkCountsFromAnotherNode(t *testing.T) {
	t.Parallel()
	crashing := newTestFleet(t)
	crashing.addRobot("leader")
	survivor := openTestFleet(t, crashing.store, "survivor")
	survivor.activity.setNodes([]metadata.Node{{Name: "node", Endpoint: "node"}})
	pollUplinkBytes := func(node *testFleet, cursor activityCursor) int64 {
		changes, err := node.activity.answerPoll(t.Context(), cursor)
		require.NoError(t, err)
		survivor.activity.finishPoll(survivor.activity.nodes["node"], changes, nil)
		return survivor.getStatus().Sites[0].UplinkBytes
	}
	crashing.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(1000, formatMonth(time.Now())) })
	require.EqualValues(t, 1000, pollUplinkBytes(crashing, activityCursor{}))

	restarted := openTestFleet(t, crashing.store, "node")
	restarted.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(1, formatMonth(time.Now())) })
	pollUplinkBytes(restarted, activityCursor{})
	polled := survivor.activity.nodes["node"]
	cursor := activityCursor{Incarnation: polled.incarnation, Version: polled.version, PreviousCounts: polled.previousCounts, AcceptsEncodedSites: true}
	for range 2 { // Each other node returns the counts.
		require.EqualValues(t, 1001, pollUplinkBytes(restarted, cursor))
		require.EqualValues(t, 1001, restarted.activity.sumActivity("depot", time.Now()).MonthBytes)
	}
}

func TestCrashOfTheOnlyNodeKeepsTheUplinkCountsOfADownload(t *testing.T) {
	t.Parallel()
	const byteCount = 1 << 20
	crashing := newTestFleet(t)
	crashing.addRobot("leader")
	addBytes := func(site string) {
		crashing.activity.updateSite(site, func(activity *siteActivity) { activity.addBytes(byteCount, formatMonth(time.Now())) })
		crashing.saveActivity(t.Context())
	}
	crashing.saveActivity(t.Context())
	addBytes("harbor")

	const pollCount = checkpointInterval/pollInterval + 3 // The record that has "harbor" is overwritten.
	for range pollCount {
		addBytes("depot")
	}
	restarted := openTestFleet(t, crashing.store, "node")
	require.EqualValues(t, pollCount*byteCount, restarted.activity.sumActivity("depot", time.Now()).TotalBytes)
	require.EqualValues(t, byteCount, restarted.activity.sumActivity("harbor", time.Now()).TotalBytes)
}

func TestKnownIssueCrashOfTheOnlyNodeLosesSmallUplinkCounts(t *testing.T) {
	t.Parallel()
	crashing := newTestFleet(t)
	crashing.addRobot("leader")
	crashing.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(1000, formatMonth(time.Now())) })
	require.EqualValues(t, 1000, crashing.getStatus().Sites[0].UplinkBytes)

	actual := openTestFleet(t, crashing.store, "node").getStatus().Sites[0].UplinkBytes
	testenv.ExpectFailure(t, actual == 1000, "uplink bytes after the restart:", actual)
}
