package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestWindowsUseTheSiteTimeZoneAndSpanMidnight(t *testing.T) {
	t.Parallel()
	settings := protocol.UplinkSettings{Windows: []string{"22:00-6:00", "12:00-13:00"}, TimeZone: "Asia/Tokyo"}
	for utcHour, expected := range map[int]bool{12: false, 13: true, 20: true, 21: false, 3: true, 4: false} {
		actual, err := isInsideWindow(settings, time.Date(2027, 1, 1, utcHour, 0, 0, 0, time.UTC))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "at %d:00 UTC", utcHour)
	}
}

func TestMonthlyUsageExcludesEarlierMonths(t *testing.T) {
	t.Parallel()
	actual := siteActivity{monthlyCounter: monthlyCounter{Month: "2027-02", MonthBytes: 1}, TotalBytes: 1}
	actual.addActivity(siteActivity{monthlyCounter: monthlyCounter{Month: "2027-01", MonthBytes: 50}, TotalBytes: 70}, time.Now())
	require.Equal(t, siteActivity{monthlyCounter: monthlyCounter{Month: "2027-02", MonthBytes: 1}, TotalBytes: 71}, actual)
}

func TestLayerPullCostExcludesHeldLayers(t *testing.T) {
	t.Parallel()
	findLayers := func(version protocol.Reference) []object.Info {
		return []object.Info{{Size: 1000}, {Digest: version.Digest, Size: 10}}
	}
	var robot robotRecord
	// A first report, an update and a rollback: only the update needs a layer.
	for _, version := range []object.Digest{{1}, {2}, {1}} {
		robot = robot.applyState(protocol.RobotState{Images: []protocol.ImageStatus{{Digest: version}}}, 0, findLayers)
	}
	require.EqualValues(t, 10, robot.LayerPullBytes)
}
