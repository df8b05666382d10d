package transport

import (
	"cmp"
	"slices"
	"time"
)

// Rates are in payload bytes per second. journal/download-engine.md has the measurements.
const (
	pacingInterval = 50 * time.Millisecond
	// minLinkRate is just below the slowest supported uplink, 1 Mbit/s. It is the first estimate, and it keeps
	// jitter and competing traffic from starving a download.
	minLinkRate = 110e3
	// A queue that has not been empty for drainStart is drained until drainEnd, and refilled until refillEnd. It
	// would otherwise become part of the minimum round-trip time, and grow in every window.
	drainStart, drainEnd, refillEnd = 10 * time.Second, 11600 * time.Millisecond, 13 * time.Second
	// drainGain and refillGain limit the pacing rate in those phases, relative to the link's rate.
	drainGain, refillGain = 0.7, 1.1
	// minQueueAllowance is the queueing delay of a full link.
	minQueueAllowance = 100 * time.Millisecond
	// growthFraction of the base round trip is the allowance of an empty queue. It falls by allowanceSlope times the
	// queueing delay beyond delayNoise.
	growthFraction, allowanceSlope, delayNoise = 0.55, 4, 40 * time.Millisecond
	// overloadDelay is a queueing delay that shows that the link has become slower.
	overloadDelay = 300 * time.Millisecond
	// A round trip that exceeds the base by routeChangeDelay, and varies by less than delayNoise while the bytes in
	// flight fall to routeChangeGain times their maximum, shows a longer route. The download's own queue would shrink.
	routeChangeDelay, routeChangeGain = 150 * time.Millisecond, 0.7
	// maxJitter limits the estimate of jitter, which a longer route would inflate.
	maxJitter = 100 * time.Millisecond
	// targetTolerance is the excess in flight, as a time at the link's rate, that bursts cause.
	targetTolerance = 100 * time.Millisecond
	// correctionTime is the time in which the bytes in flight approach their target.
	correctionTime = 200 * time.Millisecond
	// minPacingGain and maxPacingGain bound the pacing rate, relative to the link's rate.
	minPacingGain, maxPacingGain = 0.3, 6
	// rateSampleCount and delaySampleCount are the windows of the maximum delivery rate and the minimum
	// round-trip time. The latter exceeds refillEnd.
	rateSampleCount, delaySampleCount = int(4 * time.Second / pacingInterval), int(14 * time.Second / pacingInterval)
)

// linkSample describes all download connections of one client at one time.
type linkSample struct {
	time time.Time
	// deliveredBytes is cumulative, and includes bytes that arrived out of order.
	deliveredBytes float64
	// lostBytes is cumulative.
	lostBytes     float64
	inFlightBytes float64
	// isShared reports that several sockets take turns.
	isShared bool
	// roundTripTime is smoothed. It includes the mean jitter, which the kernel's minimum would report as queueing.
	roundTripTime    time.Duration
	minRoundTripTime time.Duration
	// deliveryRate is the mean of the round trip that ends with this sample.
	deliveryRate float64
}

// pacingController limits BBR, which by itself queues up to two round trips of data at the bottleneck. It adjusts
// the bytes in flight to what the link delivers in its base round-trip time plus a queue allowance. On a full link
// that allowance is the queueing delay; on any other, it raises the rate in each round trip. The estimates
// outlast idle periods, so a later download starts at the link's rate.
type pacingController struct {
	samples     []linkSample
	sampleCount int
	// cycleTime is the time since the queue was last empty or refilled.
	cycleTime time.Duration
	// lowestRoundTrip is the minimum of all samples.
	lowestRoundTrip time.Duration
	// expectedRate replaces lower measurements until the first rate window is full or a queue appears.
	expectedRate float64
	// baseRoundTrip is the minimum of the delay window, and uncongestedRate is linkRate when it was last near that.
	baseRoundTrip   time.Duration
	uncongestedRate float64
	// The remaining fields are results of computeRate.
	linkRate, targetBytes float64
	isAboveTarget         bool
	// isLinkRateMeasured is false while the delivery rate is below minLinkRate, where only BBR limits the queue.
	isLinkRateMeasured bool
}

// computeRate returns the pacing rate after one more sample.
func (c *pacingController) computeRate(latest linkSample) float64 {
	latest = c.addSample(latest)
	c.followRouteChange(latest)
	maxRate, baseRoundTrip, peakRoundTrip := c.summarizeSamples()
	// Packets stay in order, so jitter raises the mean delay with the rate, by about as much as at the lowest rate.
	jitter := min(max(c.lowestRoundTrip-latest.minRoundTripTime-delayNoise/2, 0), maxJitter)
	queueDelay := max(peakRoundTrip-baseRoundTrip-2*jitter-delayNoise, 0)
	allowance := max(time.Duration(growthFraction*float64(baseRoundTrip))-allowanceSlope*queueDelay, minQueueAllowance)
	if queueDelay > 0 || c.sampleCount > rateSampleCount {
		c.expectedRate = 0
	}
	if latest.roundTripTime > baseRoundTrip+2*jitter+overloadDelay {
		maxRate = latest.deliveryRate
	}
	c.linkRate, c.isLinkRateMeasured = max(maxRate, c.expectedRate, minLinkRate), maxRate > minLinkRate
	if c.baseRoundTrip = baseRoundTrip; latest.roundTripTime < baseRoundTrip+routeChangeDelay {
		c.uncongestedRate = c.linkRate
	}
	c.targetBytes = c.linkRate * (baseRoundTrip + jitter/2 + allowance).Seconds()
	c.isAboveTarget = latest.inFlightBytes > c.targetBytes+c.linkRate*targetTolerance.Seconds()
	rate := c.targetBytes/latest.roundTripTime.Seconds() + (c.targetBytes-latest.inFlightBytes)/correctionTime.Seconds()
	return min(max(rate, c.linkRate*minPacingGain), c.linkRate*c.advanceCycle(latest.roundTripTime))
}

// followRouteChange discards the samples of a shorter route, and resumes at the rate of that route.
func (c *pacingController) followRouteChange(latest linkSample) {
	sampleCount := int(max(3*latest.roundTripTime/2, time.Second) / pacingInterval)
	if latest.roundTripTime < c.baseRoundTrip+routeChangeDelay || len(c.samples) <= sampleCount {
		return
	}

	recent, maxInFlightBytes := c.samples[len(c.samples)-sampleCount:], 0.0
	for _, sample := range recent {
		if (sample.roundTripTime - latest.roundTripTime).Abs() > delayNoise/2 {
			return
		}
		maxInFlightBytes = max(maxInFlightBytes, sample.inFlightBytes)
	}
	if latest.inFlightBytes < routeChangeGain*maxInFlightBytes && latest.deliveredBytes > recent[0].deliveredBytes {
		c.samples, c.sampleCount, c.expectedRate = recent, 0, c.uncongestedRate
	}
}

// advanceCycle returns the maximum gain of the current phase.
func (c *pacingController) advanceCycle(roundTripTime time.Duration) float64 {
	switch c.cycleTime = (c.cycleTime + pacingInterval) % refillEnd; {
	case c.cycleTime >= drainEnd:
		return refillGain
	case c.cycleTime >= drainStart:
		return drainGain
	case roundTripTime < c.lowestRoundTrip+delayNoise/2:
		c.cycleTime = 0
	}
	return maxPacingGain
}

// summarizeSamples returns the minimum round trip of the delay window, and the maxima of the rate window.
func (c *pacingController) summarizeSamples() (maxRate float64, baseRoundTrip, peakRoundTrip time.Duration) {
	baseRoundTrip = c.samples[0].roundTripTime
	for index, sample := range c.samples {
		baseRoundTrip = min(baseRoundTrip, sample.roundTripTime)
		if index >= len(c.samples)-rateSampleCount {
			maxRate, peakRoundTrip = max(maxRate, sample.deliveryRate), max(peakRoundTrip, sample.roundTripTime)
		}
	}
	return maxRate, baseRoundTrip, peakRoundTrip
}

func (c *pacingController) addSample(latest linkSample) linkSample {
	for _, earlier := range slices.Backward(c.samples) {
		if elapsed := latest.time.Sub(earlier.time); elapsed >= latest.roundTripTime {
			latest.deliveryRate = (latest.deliveredBytes - earlier.deliveredBytes) / elapsed.Seconds()
			break
		}
	}
	if latest.inFlightBytes < c.targetBytes/4 { // A nearly idle link gives no information about its rate.
		latest.deliveryRate = max(latest.deliveryRate, c.linkRate*0.9)
	}
	c.lowestRoundTrip = min(cmp.Or(c.lowestRoundTrip, latest.roundTripTime), latest.roundTripTime)
	c.sampleCount++
	c.samples = append(c.samples[max(len(c.samples)+1-delaySampleCount, 0):], latest)
	return latest
}
