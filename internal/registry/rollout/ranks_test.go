package rollout

import (
	"runtime"
	"testing"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The test is not parallel, because it counts the allocations of the process.
func TestKnownIssueReplayOfReplacedRolloutsIsQuadratic(t *testing.T) {
	measureReplayBytes := func(rolloutCount int) uint64 {
		tag := newTestTag(t, makeSiteNames(50)...)
		tag.pushVersion(1)
		for index := range rolloutCount {
			tag.runCommand(protocol.RolloutStart, 2+index, 50)
			if index%6 == 5 {
				tag.runCommand(protocol.RolloutExpand, 0, 100)
			}
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		replayChanges(t, tag.state.GetDirectory(), tag.log)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	ratio := float64(measureReplayBytes(800)) / float64(measureReplayBytes(100))
	testenv.ExpectFailure(t, ratio < 12, "8 times the rollouts multiply the allocated bytes by", ratio)
}
