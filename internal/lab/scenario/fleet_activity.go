package scenario

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	activityInterval = 100 * time.Millisecond
	// firstMessageBytes is more than a heartbeat and less than a tag record.
	firstMessageBytes = 150
	// A download starts and ends at these shares of the payload that its site received until it was ready.
	downloadStartShare, downloadEndShare = 0.1, 0.98
)

// Activity is what a robot that is not yet ready spends its time on.
type Activity string

// The first that applies counts.
const (
	ActivityComputing          Activity = "computing"
	ActivityWaitingForCPU      Activity = "waiting_for_cpu"
	ActivityDisk               Activity = "disk"
	ActivityUplink             Activity = "uplink"
	ActivityWaitingForRelease  Activity = "waiting_for_release"
	ActivityWaitingForDownload Activity = "waiting_for_download"
	// ActivityWaitingForPeers follows the download. It includes the last packet's half round trip.
	ActivityWaitingForPeers Activity = "waiting_for_peers"
)

// ActivitySeconds sums the time of robots.
type ActivitySeconds map[Activity]float64

func (a ActivitySeconds) addSeconds(other ActivitySeconds) {
	for activity, seconds := range other {
		a[activity] += seconds
	}
}

// Phases has the seconds from the move of a site's tag until the registry had sent that much into its uplink.
type Phases struct {
	FirstMessageSeconds  float64 `json:"first_message_seconds"`
	DownloadStartSeconds float64 `json:"download_start_seconds"`
	DownloadEndSeconds   float64 `json:"download_end_seconds"`
}

// agentSample describes the threads of an agent. It is zero for an emulated or stopped one.
type agentSample struct {
	hasRunnableThread, hasDiskThread bool
	// runTime and queueTime are totals over all threads, on a CPU and waiting for one.
	runTime, queueTime time.Duration
}

type siteSample struct {
	time                  time.Time
	payloadBytes, ipBytes int64
	// agents is parallel to the site's robots.
	agents []agentSample
}

// startActivityProbe samples the uplinks and agents of sites. stop returns the samples of each site.
func startActivityProbe(ctx context.Context, sites []*site) (stop func() [][]siteSample) {
	ctx, cancel := context.WithCancel(ctx)
	samples := make([][]siteSample, len(sites))
	addSamples := func() {
		for index, s := range sites {
			down := s.Uplink().Traffic().Down
			sample := siteSample{time: time.Now(), payloadBytes: down.PayloadBytes, ipBytes: down.IPBytes - down.QueueDropBytes}
			for _, robot := range s.Robots() {
				sample.agents = append(sample.agents, readAgentSample(robot.GetProcessID()))
			}
			samples[index] = append(samples[index], sample)
		}
	}

	addSamples()
	var group sync.WaitGroup
	group.Go(func() {
		for notify.Sleep(ctx, activityInterval) == nil {
			addSamples()
		}
	})
	return func() [][]siteSample {
		cancel()
		group.Wait()
		addSamples()
		return samples
	}
}

// readAgentSample omits threads that exit meanwhile.
func readAgentSample(processID int) (sample agentSample) {
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		stat, _ := thread.Stat()
		schedule, _ := thread.Schedstat()
		sample.hasRunnableThread = sample.hasRunnableThread || stat.State == "R"
		sample.hasDiskThread = sample.hasDiskThread || stat.State == "D"
		sample.runTime += time.Duration(schedule.RunningNanoseconds)
		sample.queueTime += time.Duration(schedule.WaitingNanoseconds)
	}
	return sample
}

// siteTimeline is the record of one site's update.
type siteTimeline struct {
	samples  []siteSample
	down     link.Conditions
	moveTime time.Time
	// readySeconds is parallel to the site's robots, and zero for one that a fault interrupted.
	readySeconds []float64
}

func (t siteTimeline) getSeconds(sample siteSample) float64 {
	return sample.time.Sub(t.moveTime).Seconds()
}

// findSample returns the index of the first sample after seconds, or of the last one.
func (t siteTimeline) findSample(seconds float64) int {
	return slices.IndexFunc(t.samples, func(sample siteSample) bool {
		return t.getSeconds(sample) > seconds || sample.time.Equal(t.samples[len(t.samples)-1].time)
	})
}

func (t siteTimeline) computePhases() Phases {
	samples := t.samples[max(0, t.findSample(0)-1) : t.findSample(slices.Max(t.readySeconds))+1]
	totalBytes := float64(samples[len(samples)-1].payloadBytes - samples[0].payloadBytes)
	findSeconds := func(byteCount float64) float64 {
		index := slices.IndexFunc(samples, func(sample siteSample) bool {
			return float64(sample.payloadBytes-samples[0].payloadBytes) >= min(byteCount, totalBytes)
		})
		return math.Round(1000*max(0, t.getSeconds(samples[index]))) / 1000
	}
	return Phases{findSeconds(firstMessageBytes), findSeconds(max(firstMessageBytes, downloadStartShare*totalBytes)), findSeconds(max(firstMessageBytes, downloadEndShare*totalBytes))}
}

// visitActivities calls visit for each robot and each interval between samples, from the move until the robot was ready.
func (t siteTimeline) visitActivities(visit func(startSeconds float64, activity Activity, seconds float64)) {
	phases := t.computePhases()
	var backlogSeconds float64 // The transmission time of what the uplink has accepted and not yet sent.
	for index := 1; index < len(t.samples); index++ {
		previous, sample := t.samples[index-1], t.samples[index]
		intervalSeconds := sample.time.Sub(previous.time).Seconds()
		backlogSeconds += t.down.TransmissionTime(sample.ipBytes - previous.ipBytes).Seconds()
		uplinkShare := min(1, backlogSeconds/intervalSeconds)
		backlogSeconds -= uplinkShare * intervalSeconds

		startSeconds := max(0, t.getSeconds(previous))
		for robotIndex, readySeconds := range t.readySeconds {
			seconds := min(readySeconds, t.getSeconds(sample)) - startSeconds
			if seconds <= 0 {
				continue
			}
			var previousAgent, agent agentSample
			if robotIndex < len(sample.agents) {
				previousAgent, agent = previous.agents[robotIndex], sample.agents[robotIndex]
			}
			switch {
			case agent.hasRunnableThread:
				runTime, queueTime := max(1, agent.runTime-previousAgent.runTime), max(0, agent.queueTime-previousAgent.queueTime)
				runShare := float64(runTime) / float64(runTime+queueTime)
				visit(startSeconds, ActivityComputing, seconds*runShare)
				visit(startSeconds, ActivityWaitingForCPU, seconds*(1-runShare))
			case agent.hasDiskThread:
				visit(startSeconds, ActivityDisk, seconds)
			default:
				visit(startSeconds, ActivityUplink, seconds*uplinkShare)
				visit(startSeconds, phases.classifyWait(startSeconds), seconds*(1-uplinkShare))
			}
		}
	}
}

func (p Phases) classifyWait(seconds float64) Activity {
	switch {
	case seconds < p.FirstMessageSeconds:
		return ActivityWaitingForRelease
	case seconds < p.DownloadEndSeconds:
		return ActivityWaitingForDownload
	default:
		return ActivityWaitingForPeers
	}
}
