package datagram

import (
	"slices"
	"time"
)

const (
	// A missing packet counts as lost after the reordering window, which follows the latest packet seen within these limits.
	minReorderWindow, maxReorderWindow = 5 * time.Millisecond, 300 * time.Millisecond
	// reportRedundancy reports list each missing packet, unless they exceed maxReportedRuns.
	reportRedundancy, maxReportedRuns = 24, 96
	maxReportedTicks                  = 200
)

type arrival struct {
	number int
	// time is when the packet arrived or, if isLate, when a later one revealed its absence.
	time   time.Duration
	isLate bool
}

type missingRun struct {
	packetRun
	detectionTime time.Duration
}

// arrivalLog decides which packets have arrived, and which are lost. The zero value is ready.
type arrivalLog struct {
	// pending ascends from reportedEnd.
	pending     []arrival
	reportedEnd int
	// missingRuns and reportedEnds describe the latest reports that had new packets.
	missingRuns   []missingRun
	reportedEnds  []int
	firstPacket   int
	reorderWindow time.Duration
}

// addArrival takes a fresh packet. now must not decrease.
func (l *arrivalLog) addArrival(number int, now time.Duration) {
	index, _ := slices.BinarySearchFunc(l.pending, number, func(other arrival, number int) int { return other.number - number })
	detectionTime := now
	switch {
	case number < l.reportedEnd: // It stays reported as lost.
		if index := slices.IndexFunc(l.missingRuns, func(run missingRun) bool { return number < run.end }); index >= 0 {
			detectionTime = l.missingRuns[index].detectionTime
		}
	case index < len(l.pending):
		detectionTime = l.pending[index].time
		l.pending = slices.Insert(l.pending, index, arrival{number, detectionTime, true})
	default:
		l.pending = append(l.pending, arrival{number, now, false})
	}
	l.reorderWindow = min(max(l.reorderWindow, minReorderWindow, (now-detectionTime)*5/4), maxReorderWindow)
}

// getReportableTime returns when the oldest pending packet can be reported, or never.
func (l *arrivalLog) getReportableTime() time.Duration {
	switch {
	case len(l.pending) == 0:
		return never
	case l.pending[0].number > l.reportedEnd:
		return l.pending[0].time + l.reorderWindow
	}
	return l.pending[0].time
}

// buildReport reports the pending packets up to the first gap that a late packet may still fill.
func (l *arrivalLog) buildReport(now time.Duration) (built report) {
	for l.getReportableTime() <= now && len(built.ticks) < maxReportedTicks {
		next, tick := l.pending[0], int64(untimedTick)
		if next.number > l.reportedEnd {
			l.missingRuns = append(l.missingRuns, missingRun{packetRun{l.reportedEnd, next.number}, next.time})
		}
		if !next.isLate {
			tick = int64(next.time / tickDuration)
		}
		l.pending, l.reportedEnd, built.ticks = l.pending[1:], next.number+1, append(built.ticks, tick)
	}
	if len(built.ticks) > 0 {
		l.reportedEnds = append(l.reportedEnds, l.reportedEnd)
	}
	if len(l.reportedEnds) > reportRedundancy {
		l.firstPacket, l.reportedEnds = max(l.firstPacket, l.reportedEnds[0]), l.reportedEnds[1:]
	}
	for len(l.missingRuns) > 0 && (l.missingRuns[0].start < l.firstPacket || len(l.missingRuns) > maxReportedRuns) {
		l.firstPacket, l.missingRuns = max(l.firstPacket, l.missingRuns[0].end), l.missingRuns[1:]
	}

	built.firstPacket, built.endPacket = l.firstPacket, l.reportedEnd
	for _, run := range l.missingRuns {
		built.missingRuns = append(built.missingRuns, run.packetRun)
	}
	return built
}
