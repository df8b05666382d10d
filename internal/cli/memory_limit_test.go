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

// It is not parallel, because the settings belong to the process.
func TestFirstCollectionRestoresTheCollectorSettings(t *testing.T) {
	expectedPercent, expectedLimit := readCollectorSettings()
	postponeFirstCollection(1 << 40)
	runtime.GC()
	testenv.WaitUntil(t, func() bool { _, limit := readCollectorSettings(); return limit == expectedLimit })
	percent, _ := readCollectorSettings()
	require.Equal(t, expectedPercent, percent)
}
