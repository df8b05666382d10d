package cli

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func readCollectorSettings() (percent uint64, limit int64) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), debug.SetMemoryLimit(-1)
}

func collectUntilSettingsAreRestored(t *testing.T) {
	testenv.WaitUntil(t, func() bool {
		runtime.GC()
		return !isCollectionPostponed.Load()
	})
}

// It is not parallel, because the settings belong to the process.
func TestFirstCollectionRestoresTheCollectorSettings(t *testing.T) {
	collectUntilSettingsAreRestored(t) // An earlier test may have executed "wisp run" in this process.
	expectedPercent, expectedLimit := readCollectorSettings()
	for callCount := 1; callCount <= 2; callCount++ {
		for range callCount {
			postponeFirstCollection(expectedLimit - 1)
		}
		collectUntilSettingsAreRestored(t)
		percent, limit := readCollectorSettings()
		require.Equal(t, expectedPercent, percent)
		require.Equal(t, expectedLimit, limit)
	}
}
