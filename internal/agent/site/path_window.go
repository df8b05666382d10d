package site

import "time"

// journal/path-window.md has the measurements behind these values.
const (
	// MinWindowSize fills 2 Mbit/s at 600 ms, and leaves 64 KiB of 512 for the successor's handshake and descriptors.
	MinWindowSize = 448 << 10
	// One sample of the lag covers lagSampleBytes of arrivals.
	lagSampleBytes = 256 << 10
	// A robot that enters the LAN during a download shows a site whose robots roam, for roamingPeriod.
	roamingPeriod = time.Minute
)

// lagEstimate is the part of the window that has usually arrived and is not yet free, because it waits for the holders.
type lagEstimate struct {
	// byteCount is the lower of the last two samples' means, so a holder that has just failed does not raise it.
	byteCount, previousMeanBytes int64
	// The current sample has arrivedBytes from arrivalCount arrivals.
	arrivedBytes, arrivalCount, summedLagBytes int64
	// Until roamingEndTime, holders are expected to leave, and each then lags until its heartbeats time out.
	roamingEndTime time.Duration
	memberCount    int
}

func (e *lagEstimate) addArrival(arrivedBytes, lagBytes int64) {
	e.arrivedBytes, e.arrivalCount, e.summedLagBytes = e.arrivedBytes+arrivedBytes, e.arrivalCount+1, e.summedLagBytes+max(lagBytes, 0)
	if e.arrivedBytes >= lagSampleBytes {
		meanBytes := e.summedLagBytes / e.arrivalCount
		e.byteCount, e.previousMeanBytes = min(meanBytes, e.previousMeanBytes), meanBytes
		e.arrivedBytes, e.arrivalCount, e.summedLagBytes = 0, 0, 0
	}
}

// detectRoaming ignores departures, because those also precede the failure of a leader that has been cut off.
func (l *leader) detectRoaming() {
	if len(l.view) > l.lag.memberCount && l.inFlightBytes > 0 {
		l.lag.roamingEndTime = l.now + roamingPeriod
	}
	l.lag.memberCount = len(l.view)
}

// computeWindowSize returns how much of WindowSize the credits may use: what keeps the uplink busy, since each further byte
// would only add to what a failure repeats. It affects only speed and cost, and no rule of window relies on it.
func (l *leader) computeWindowSize() int64 {
	if l.pathBytes == 0 || l.now < l.lag.roamingEndTime {
		return WindowSize
	}
	return min(max(l.pathBytes+l.lag.byteCount, MinWindowSize), WindowSize)
}
