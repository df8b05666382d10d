package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/monitor"
)

func TestNodeResultCoversMissingSamplesAndARestart(t *testing.T) {
	t.Parallel()
	var samples []monitor.Sample
	for _, pair := range [][2]float64{{99, 50}, {100, 51}, {101, 53}, {103, 59}, {104, 1}} {
		samples = append(samples, monitor.Sample{monitor.UnixTime: pair[0], usageCounters[usageCPU]: pair[1]})
	}

	result := newNodeResult(samples, time.Unix(100, 0), false)

	var actualSeconds []float64
	for _, usage := range result.Timeline {
		actualSeconds = append(actualSeconds, usage[usageCPU])
	}
	require.Equal(t, []float64{3, 3, 3, 1}, actualSeconds)
	require.InDelta(t, 10, result.Usage[usageCPU], 0)
}
