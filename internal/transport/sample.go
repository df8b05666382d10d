package transport

import (
	"slices"
	"time"
)

const (
	pacingInterval = 50 * time.Millisecond
	// historyLength samples cover the longest period over which a rate is measured.
	historyLength = 32
)

// linkSample describes all download connections of one uplink at one time.
type linkSample struct {
	time time.Time
	// deliveryTime is when deliveredBytes last changed. sampleHistory sets it.
	deliveryTime time.Time
	// deliveredBytes and lostBytes are cumulative. The former includes bytes that arrived out of order.
	deliveredBytes, lostBytes float64
	inFlightBytes             float64
	// pacingRate has applied since the previous sample, and so has verifierLimit unless it is zero.
	pacingRate, verifierLimit float64
	// remainingBytes is the client's estimate for the current download, or zero.
	remainingBytes float64
	// isShared reports that several sockets take turns.
	isShared bool
	// roundTripTime is smoothed. It includes the mean jitter, which the kernel's minimum would report as queueing.
	roundTripTime, minRoundTripTime time.Duration
}

// computeRateSince returns the delivered bytes per second.
func (s linkSample) computeRateSince(earlier linkSample) float64 {
	return (s.deliveredBytes - earlier.deliveredBytes) / max(s.time.Sub(earlier.time), pacingInterval).Seconds()
}

// countBytesSince returns the bytes that were delivered or lost, and those that were lost.
func (s linkSample) countBytesSince(earlier linkSample) (totalBytes, lostBytes float64) {
	lostBytes = s.lostBytes - earlier.lostBytes
	return s.deliveredBytes - earlier.deliveredBytes + lostBytes, lostBytes
}

// sampleHistory holds the latest samples. The zero value is empty.
type sampleHistory struct {
	samples [historyLength]linkSample
	count   int
}

func (h *sampleHistory) addSample(latest linkSample) {
	if latest.deliveryTime = latest.time; h.count > 0 && h.getEarlierSample(0).deliveredBytes == latest.deliveredBytes {
		latest.deliveryTime = h.getEarlierSample(0).deliveryTime
	}
	h.samples[h.count%historyLength] = latest
	h.count++
}

// getEarlierSample returns the sample that precedes the latest by about age, or else the oldest.
func (h *sampleHistory) getEarlierSample(age time.Duration) linkSample {
	distance := min(int(age/pacingInterval), h.count-1, historyLength-1)
	return h.samples[(h.count-1-distance)%historyLength]
}

// windowedMaximum tracks the maximum of the values of a recent period, one for each pacingInterval.
type windowedMaximum struct {
	buckets [8]float64
	count   int
}

// addValue returns the maximum of the last 7/8 to 8/8 of period, which must be constant.
func (w *windowedMaximum) addValue(value float64, period time.Duration) float64 {
	bucketSize := int(period/pacingInterval) / len(w.buckets)
	bucketNumber := w.count / bucketSize
	if bucket := &w.buckets[bucketNumber%len(w.buckets)]; w.count%bucketSize == 0 || value > *bucket {
		*bucket = value
	}
	w.count++
	return slices.Max(w.buckets[:min(bucketNumber+1, len(w.buckets))])
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
