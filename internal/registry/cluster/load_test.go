package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadTellsABusyMemberFromAHungOne(t *testing.T) {
	t.Parallel()
	const coreCount = 8
	for name, test := range map[string]struct {
		usedCoreCount int
		backlogCount  uint64
		// gap is the time since the member last applied an entry.
		gap        time.Duration
		isExpected bool
	}{
		"applying":                   {1, 100, time.Second, true},
		"hung":                       {1, 100, 1500 * time.Millisecond, false},
		"cut off":                    {1, 0, 1500 * time.Millisecond, false},
		"saturated":                  {4, 100, 4 * time.Second, true},
		"saturated and hung":         {8, 100, 5 * time.Second, false},
		"saturated, with no backlog": {8, 0, 8 * time.Second, true},
	} {
		sample := loadSample{time: time.Now(), appliedIndex: 1, committedIndex: 1 + test.backlogCount}
		state := loadState{}.addSample(sample, coreCount)
		for range test.gap / loadSampleInterval {
			sample.time, sample.cpuTime = sample.time.Add(loadSampleInterval), sample.cpuTime+time.Duration(test.usedCoreCount)*loadSampleInterval
			state = state.addSample(sample, coreCount)
		}
		require.Equal(t, test.isExpected, state.isProgressing(sample.time), name)
	}
}
