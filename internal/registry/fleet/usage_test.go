package fleet

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestMonthlyCounterContinuesAfterWrongClocks(t *testing.T) {
	for wrongMonthCount := 1; wrongMonthCount <= 12; wrongMonthCount++ {
		var counter monthlyCounter
		counter.addToMonth("2026-01", 100)
		expected := map[string]int64{"2026-01": 120}
		for index := range wrongMonthCount {
			month := fmt.Sprintf("%d-%02d", 1970+index%2*61, index+1)
			counter.addToMonth(month, 5)
			counter.pruneMonths(time.Duration(100+index) * 24 * time.Hour)
			expected[month] = 5
		}
		counter.addToMonth("2026-01", 20)
		require.EqualValues(t, 120, counter.MonthBytes)
		require.Equal(t, expected, maps.Collect(counter.listMonths))
	}
}

func TestTrafficPrunesAMonthOnlyAfterTheRetentionInUptime(t *testing.T) {
	f := newTestFleet(t)
	f.addRobot("robot")
	f.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(100, "2025-11") })
	getCountAfter := func(delay time.Duration) int64 {
		metadatatest.AdvanceUptime(t, f.store, delay)
		f.archiveUsageIfDue(t.Context(), new(usageArchiveRun))
		f.recordSamples([]trafficSample{{site: "depot", byteCount: 1}})
		return f.activity.self.sites["depot"].getMonthBytes("2025-11")
	}
	require.EqualValues(t, 100, getCountAfter(100*24*time.Hour))
	require.EqualValues(t, 100, getCountAfter(31*24*time.Hour))
	require.Zero(t, getCountAfter(2*24*time.Hour))

	rows, err := f.listUplinkUsage(t.Context(), protocol.UsageQuery{Month: "2025-11"})
	require.NoError(t, err)
	require.Equal(t, []protocol.SiteUsage{{Month: "2025-11", Site: "depot", UplinkBytes: 100}}, rows)
}

func TestUsageOutlastsTheCountersAndTheNodes(t *testing.T) {
	f := newTestFleet(t)
	f.addRobot("robot")
	other, currentMonth := openTestFleet(t, f.store, "other"), formatMonth(time.Now())
	var uptime time.Duration
	addTraffic := func(node *testFleet, month string, byteCount int64) {
		node.activity.updateSite("depot", func(activity *siteActivity) {
			activity.addBytes(byteCount, month)
			uptime += monthRetention + time.Hour
			activity.pruneMonths(uptime)
		})
		node.saveCheckpoint(t.Context())
		require.NoError(t, f.checkpoints.mirror.Sync(t.Context()))
		f.archiveUsage(t.Context())
	}
	addTraffic(other, "2025-11", 7) // This node stays idle, and keeps a part of that month.
	addTraffic(f, "2025-11", 100)
	addTraffic(f, "2025-12", 200)
	addTraffic(f, "2026-01", 300)
	addTraffic(f, currentMonth, 400)

	expected := []protocol.SiteUsage{
		{Month: "2025-11", Site: "depot", UplinkBytes: 107}, {Month: "2025-12", Site: "depot", UplinkBytes: 200},
		{Month: "2026-01", Site: "depot", UplinkBytes: 300}, {Month: currentMonth, Site: "depot", UplinkBytes: 400},
	}
	successor := openTestFleet(t, f.store, "successor")
	for query, rows := range map[protocol.UsageQuery][]protocol.SiteUsage{
		{}: expected, {Site: "depot", Month: "2025-12"}: expected[1:2], {Month: currentMonth}: expected[3:], {Site: "depot", Month: "2020-01"}: {},
	} {
		actual, err := successor.listUplinkUsage(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, rows, actual, "%+v", query)
	}

	_, err := f.listUplinkUsage(t.Context(), protocol.UsageQuery{Month: "2026-1"})
	require.ErrorContains(t, err, "expected YYYY-MM")
	_, err = f.listUplinkUsage(t.Context(), protocol.UsageQuery{Site: "absent"})
	require.True(t, protocol.HasCode(err, protocol.CodeNotFound), err)
}

func TestUsageIsArchivedAsSoonAsTheMonthChanges(t *testing.T) {
	f := newTestFleet(t)
	f.addRobot("robot")
	addTraffic := func(month string) {
		f.activity.updateSite("depot", func(activity *siteActivity) { activity.addBytes(100, month) })
	}
	addTraffic("2025-11")
	latest := usageArchiveRun{month: "2025-11", startTime: time.Now()}
	f.archiveUsageIfDue(t.Context(), &latest)
	require.Equal(t, formatMonth(f.Now()), latest.month)
	addTraffic(latest.month)
	f.activity.updateSite("depot", func(activity *siteActivity) { activity.OtherMonths = nil })

	rows, err := f.listUplinkUsage(t.Context(), protocol.UsageQuery{Month: "2025-11"})
	require.NoError(t, err)
	require.Equal(t, []protocol.SiteUsage{{Month: "2025-11", Site: "depot", UplinkBytes: 100}}, rows)
}
