package site

import "time"

// journal/path-window.md has the measurements behind these values.
const (
	// MinWindowSize fills 2 Mbit/s at 600 ms, and leaves 64 KiB of 512 for the successor's handshake and descriptors.
	MinWindowSize = 448 << 10
	// A credit lasts for creditRoundTrips round trips, since some segments need a retransmission, plus creditDelay for
	// the node's backlog and the client's reports.
	creditRoundTrips, creditDelay = 1.5, 300 * time.Millisecond
	// One sample covers sampleBytes of arrivals.
	sampleBytes = 256 << 10
	// A lower rate takes effect by rateDecay for each sample, because it is often a stall.
	rateDecay = 0.9
)

// pathWindow estimates how much of the window a datagram channel needs to stay busy. Each further byte would only add to what
// a failure repeats. TCP needs the whole window, because a loss delays all later bytes of its connection. The estimate affects
// only speed and cost: no rule of window relies on it.
type pathWindow struct {
	// rate is in bytes per second, and zero before the first sample.
	rate float64
	// lagBytes is the lower of the last two samples' mean lag: the part of the window that had arrived and was not yet free.
	// A holder that has just failed therefore does not raise it.
	lagBytes, previousLagBytes int64

	// The current sample began at sampleTime, and has sampledBytes from arrivalCount arrivals.
	sampleTime                                 time.Duration
	sampledBytes, arrivalCount, summedLagBytes int64
}

// startSample discards the current sample, which an idle time has interrupted.
func (w *pathWindow) startSample(now time.Duration) {
	w.sampleTime, w.sampledBytes, w.arrivalCount, w.summedLagBytes = now, 0, 0, 0
}

func (w *pathWindow) addArrival(now time.Duration, byteCount, lagBytes int64) {
	w.sampledBytes, w.arrivalCount, w.summedLagBytes = w.sampledBytes+byteCount, w.arrivalCount+1, w.summedLagBytes+lagBytes
	if w.sampledBytes < sampleBytes || now == w.sampleTime {
		return
	}

	rate, meanLagBytes := float64(w.sampledBytes)/(now-w.sampleTime).Seconds(), w.summedLagBytes/w.arrivalCount
	if rate > w.rate && w.rate > 0 {
		rate = (rate + w.rate) / 2 // Retransmitted segments arrive together with later ones.
	}
	w.rate = max(rate, rateDecay*w.rate)
	w.lagBytes, w.previousLagBytes = min(meanLagBytes, w.previousLagBytes), meanLagBytes
	w.startSample(now)
}

// computeWindowSize returns how much of WindowSize the credits may use.
func (l *leader) computeWindowSize() int64 {
	if !l.usesDatagrams {
		return WindowSize
	}
	creditSeconds := creditRoundTrips*l.roundTrip.Seconds() + creditDelay.Seconds()
	return max(int64(min(l.path.rate*creditSeconds+float64(l.path.lagBytes), WindowSize)), MinWindowSize)
}

// measurePath takes the bytes that have arrived since the previous step.
func (l *leader) measurePath(arrivedBytes int64) {
	if l.path.rate == 0 {
		for index := range l.view {
			l.path.rate = max(l.path.rate, float64(l.view[index].DownloadRate))
		}
	}
	switch {
	case arrivedBytes <= 0:
	case l.arrivalTime == 0 || l.now > l.arrivalTime+maxArrivalGap:
		l.path.startSample(l.now)
	default:
		l.path.addArrival(l.now, arrivedBytes, max(l.countUsedBytes()-l.inFlightBytes, 0))
	}
}
