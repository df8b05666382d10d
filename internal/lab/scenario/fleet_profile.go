package scenario

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// activityOrder is the order of the report's columns.
var activityOrder = []Activity{
	ActivityComputing, ActivityWaitingForCPU, ActivityDisk, ActivityUplink, ActivityWaitingForRelease, ActivityWaitingForDownload, ActivityWaitingForPeers,
}

// Profile has the activities of robots in each activityInterval since the tags moved.
type Profile []ActivitySeconds

// getInterval extends p as needed.
func (p *Profile) getInterval(index int) ActivitySeconds {
	for len(*p) <= index {
		*p = append(*p, ActivitySeconds{})
	}
	return (*p)[index]
}

func (p *Profile) addProfile(other Profile) {
	for index, interval := range other {
		p.getInterval(index).addSeconds(interval)
	}
}

func (p Profile) sumUntil(seconds float64) ActivitySeconds {
	total := ActivitySeconds{}
	for _, interval := range p[:min(len(p), int(math.Ceil(seconds/activityInterval.Seconds())))] {
		total.addSeconds(interval)
	}
	return total
}

// recordProfile completes s.message from the samples of each site. The times of timings count from timings.start.
func (s *shard) recordProfile(samples [][]siteSample, timings *readiness, moveTime time.Time) {
	s.message.Profile = nil
	for index := range s.message.Sites {
		result := &s.message.Sites[index]
		if len(result.ReadySeconds) == 0 {
			continue
		}
		timeline := siteTimeline{samples: samples[index], down: s.sites[index].down, moveTime: moveTime, readySeconds: result.ReadySeconds}
		if !result.IsEmulated {
			timeline.readySeconds = timings.listSecondsInOrder(s.sites[index].Robots())
		}
		result.Phases, result.ActivitySeconds = timeline.computePhases(), ActivitySeconds{}
		timeline.visitActivities(func(startSeconds float64, activity Activity, seconds float64) {
			result.ActivitySeconds[activity] += seconds
			s.message.Profile.getInterval(int(startSeconds / activityInterval.Seconds()))[activity] += seconds
		})
	}
}

// listSecondsInOrder returns zero for a robot without a time.
func (r *readiness) listSecondsInOrder(robots []*testbed.Robot) []float64 {
	seconds := make([]float64, len(robots))
	for index, robot := range robots {
		seconds[index] = max(0, r.readyTimes[robot].Sub(r.start).Seconds())
	}
	return seconds
}

// writePhaseRow writes distributions over robots.
func (s FleetStepResult) writePhaseRow(w io.Writer) {
	var firstMessage, downloadStart, downloadEnd []float64
	for _, site := range s.Sites {
		for range site.ReadySeconds {
			firstMessage, downloadStart = append(firstMessage, site.Phases.FirstMessageSeconds), append(downloadStart, site.Phases.DownloadStartSeconds)
			downloadEnd = append(downloadEnd, site.Phases.DownloadEndSeconds)
		}
	}
	fmt.Fprintf(w, "%q\t%.1f", s.Name, s.MoveSeconds)
	for _, d := range []Distribution{NewDistribution(firstMessage), NewDistribution(downloadStart), NewDistribution(downloadEnd), s.Summary.ReadySeconds} {
		fmt.Fprintf(w, "\t%.1f / %.1f / %.1f / %.1f", d.Median, d.P90, d.P99, d.Max)
	}
	fmt.Fprintln(w)
}

// writeActivityRows writes the activities of all robots until 90% were ready, and those of the sites with the last 1%.
func (s FleetStepResult) writeActivityRows(w io.Writer) {
	lastSites := ActivitySeconds{}
	for _, site := range s.Sites {
		if site.LastReadySeconds >= s.Summary.ReadySeconds.P99 {
			lastSites.addSeconds(site.ActivitySeconds)
		}
	}
	for index, activities := range []ActivitySeconds{s.Profile.sumUntil(s.Summary.ReadySeconds.P90), lastSites} {
		var totalSeconds float64
		for _, activity := range activityOrder {
			totalSeconds += activities[activity]
		}
		fmt.Fprintf(w, "%q\t%s", s.Name, []string{"all, until p90", "sites after p99"}[index])
		for _, activity := range activityOrder {
			fmt.Fprintf(w, "\t%.0f%%", 100*activities[activity]/max(totalSeconds, math.SmallestNonzeroFloat64))
		}
		fmt.Fprintln(w)
	}
}
