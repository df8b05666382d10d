package scenario

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/link"
)

func TestTimelineAttributesEachSecondOfARobotOnce(t *testing.T) {
	t.Parallel()
	moveTime := time.Now()
	timeline := siteTimeline{down: link.Conditions{BitsPerSecond: 8000}, moveTime: moveTime, readySeconds: []float64{7.5, 0}}
	// One sample a second, from 1 s before the move. The uplink sends 1,000 bytes a second.
	for index, step := range []struct {
		totalBytes int64
		agent      agentSample
	}{
		{50, agentSample{}},
		{100, agentSample{}},
		{100, agentSample{}},
		{300, agentSample{}},
		{2300, agentSample{}},
		{2300, agentSample{}},
		{2300, agentSample{hasRunnableThread: true, runTime: 3 * time.Second, queueTime: time.Second}},
		{2300, agentSample{hasDiskThread: true}},
		{2300, agentSample{}},
		{2300, agentSample{}},
		{9000, agentSample{}},
	} {
		timeline.samples = append(timeline.samples, siteSample{moveTime.Add(time.Duration(index-1) * time.Second), step.totalBytes, step.totalBytes, []agentSample{step.agent, step.agent}})
	}

	actual := ActivitySeconds{}
	timeline.visitActivities(func(_ float64, activity Activity, seconds float64) { actual[activity] += seconds })

	require.Equal(t, Phases{FirstMessageSeconds: 2, DownloadStartSeconds: 3, DownloadEndSeconds: 3}, timeline.computePhases())
	require.InDeltaMapValues(t, ActivitySeconds{
		ActivityWaitingForRelease: 1.8, ActivityUplink: 2.2, ActivityWaitingForDownload: 0, ActivityComputing: 0.75, ActivityWaitingForCPU: 0.25,
		ActivityDisk: 1, ActivityWaitingForPeers: 1.5,
	}, actual, 1e-6)
}

func TestAgentSampleSeesTheThreadThatReadsIt(t *testing.T) {
	t.Parallel()
	require.Positive(t, readAgentSample(os.Getpid()).runTime)
	require.Zero(t, readAgentSample(0))
}
