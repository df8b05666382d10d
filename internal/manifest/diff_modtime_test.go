package manifest_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
)

func TestNewModTimesCostTheirEntropy(t *testing.T) {
	t.Parallel()
	base := manifesttest.GenerateImage(t, 18_000)
	buildTime := time.Unix(1_800_000_000, 0)
	selectPrevious := func(previous, _ time.Time) time.Time { return previous }
	selectFixed := func(_, _ time.Time) time.Time { return buildTime }
	for name, testCase := range map[string]struct {
		selectOrigin func(previous, old time.Time) time.Time
		valueCount   int64
		unit         time.Duration
	}{
		"increasing seconds":     {selectPrevious, 3, time.Second},
		"increasing timer ticks": {selectPrevious, 5, 4_000_037},
		"increasing nanoseconds": {selectPrevious, 1 << 20, 1},
		"random in a minute":     {selectFixed, 60, time.Second},
		"random in a year":       {selectFixed, 31_536_000, time.Second},
		"random microseconds":    {selectFixed, 600e6, time.Microsecond},
		"random nanoseconds":     {selectFixed, 3600e9, 1},
		"old mtime plus jitter":  {func(_, old time.Time) time.Time { return old.Add(time.Hour) }, 100, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, previous, entropy := rand.New(rand.NewPCG(1, 2)), buildTime, 0.0
			target := manifesttest.EditEntries(t, base, func(_ int, entry *manifest.Entry) {
				if entry.HardlinkGroup == "" {
					previous = testCase.selectOrigin(previous, entry.ModTime).Add(time.Duration(random.Int64N(testCase.valueCount)) * testCase.unit)
					entry.ModTime = previous
					entropy += math.Log2(float64(testCase.valueCount)) / 8
				}
			})
			size := checkDiff(t, target, manifest.Bases{base}, nil)
			t.Logf("diff size: %d bytes, entropy: %.0f bytes", size, entropy)
			require.Less(t, float64(size), entropy+2048)
		})
	}
}
