package rollout

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// runReplacedRollouts completes every sixth rollout, and replaces the others.
func runReplacedRollouts(t testing.TB, siteCount, rolloutCount int) *testTag {
	tag := newTestTag(t, makeSiteNames(siteCount)...)
	tag.pushVersion(1)
	for index := range rolloutCount {
		tag.runCommand(protocol.RolloutStart, 2+index, 50)
		if index%6 == 5 {
			tag.runCommand(protocol.RolloutExpand, 0, 100)
		}
	}
	return tag
}

// The test is not parallel, because it counts the allocations of the process.
func TestReplayOfReplacedRolloutsIsLinear(t *testing.T) {
	measureReplayBytes := func(rolloutCount int) uint64 {
		tag := runReplacedRollouts(t, 50, rolloutCount)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		replayChanges(t, tag.state.GetDirectory(), tag.log)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	ratio := float64(measureReplayBytes(800)) / float64(measureReplayBytes(100))
	require.Less(t, ratio, 12.0, "growth of the allocated bytes for 8 times the rollouts")
}

func BenchmarkReplayOfReplacedRollouts(b *testing.B) {
	tag := runReplacedRollouts(b, 5000, 1460)
	for b.Loop() {
		replayChanges(b, tag.state.GetDirectory(), tag.log)
	}
}
