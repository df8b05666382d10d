package transport

import (
	"cmp"
	"time"
)

// Rates are in payload bytes per second. journal/pacing.md has the measurements.
const (
	// minLinkRate is just below the slowest supported uplink, 1 Mbit/s. It is the first estimate, and the lowest.
	minLinkRate = 110e3
	// A download keeps minYieldRate against a delay of up to maxYieldDelay, which other traffic may cause.
	minYieldRate, maxYieldDelay = 95e3, 1500 * time.Millisecond
	// A base round trip that exceeds the kernel's minimum by standingDelay, or exceeds maxPacedRoundTrip, is the queue
	// of other traffic. Yielding would not shorten it, so BBR alone sets the rate, up to unpacedGain times the link's.
	standingDelay, maxPacedRoundTrip, unpacedGain = 650 * time.Millisecond, 1800 * time.Millisecond, 3
	// The allowance is maxAllowance while the queueing delay is below delayNoise, and then falls by the excess
	// to minAllowance, the delay of a full link.
	minAllowance, maxAllowance, delayNoise = 110 * time.Millisecond, 210 * time.Millisecond, 25 * time.Millisecond
	// A long download hardly notices one overshoot. The allowance of an empty queue is therefore overshootFraction of
	// its remaining time if that is more, up to maxGrowthFraction of the base round trip.
	overshootFraction, maxGrowthFraction = 0.008, 0.9
	// A queue that has not been empty for drainStart is drained until drainEnd, and refilled until refillEnd. It
	// would otherwise become part of the base round trip, and grow in every basePeriod.
	drainStart, drainEnd, refillEnd = 10 * time.Second, 11 * time.Second, 13 * time.Second
	// A drain removes the measured queue plus drainMargin.
	drainMargin = 170 * time.Millisecond
	// minDrainGain and refillGain limit the pacing rate in those phases, and minPacingGain in others, relative to the link's rate.
	minDrainGain, refillGain, minPacingGain = 0.5, 1.1, 0.3
	// overloadDelay is a queueing delay that shows that the link has become slower.
	overloadDelay = 300 * time.Millisecond
	// A round trip that exceeds the base by minAllowance, and is constant while the bytes in flight fall to
	// routeChangeGain times their maximum, shows a longer route. The download's own queue would shrink.
	routeChangeGain = 0.75
	// maxJitter limits the estimate of jitter, which a longer route would inflate.
	maxJitter = 100 * time.Millisecond
	// targetTolerance is the excess in flight, as a time at the link's rate, that bursts cause.
	targetTolerance = 100 * time.Millisecond
	// A download that follows an idle period stays below resumptionGain times the link's rate for resumptionPeriod.
	resumptionGain, resumptionPeriod = 1.1, 4 * time.Second
	// correctionTime is the time in which the bytes in flight approach their target.
	correctionTime = 200 * time.Millisecond
	// The kernel's slow start sends trains of packets. Their rate is measured over trainTime, less the
	// trainErrorBytes that delayed acknowledgments can add.
	trainTime, trainErrorBytes = 200 * time.Millisecond, 3000
	// These are the windows of the maximum train rate, the maximum delivery rate and the minimum round trip.
	trainPeriod, ratePeriod, basePeriod = 1200 * time.Millisecond, 4 * time.Second, 16 * time.Second
)

// pacingController limits BBR, which by itself queues up to two round trips of data at the bottleneck. In each base
// round trip it sends what the link delivers in that time plus an allowance. On a full link the allowance is the
// queueing delay; on any other, it raises the rate. The estimates outlast idle periods and stalls, so a later
// download starts at the link's rate.
type pacingController struct {
	history sampleHistory
	// trainRates and deliveryRates have the samples with progress. roundTrips has negated durations.
	trainRates, deliveryRates, roundTrips windowedMaximum
	trainRate                             float64
	// cycleTime is the time since the queue was last empty or refilled, and emptyTime how long it has been empty.
	cycleTime, emptyTime time.Duration
	drainRate            float64
	// lowestRoundTrip is the minimum of all samples, and baseRoundTrip that of basePeriod.
	lowestRoundTrip, baseRoundTrip time.Duration
	// expectedRate replaces lower measurements until ratePeriod has passed or a queue appears.
	expectedRate float64
	// uncongestedRate is linkRate when the round trip was last near the base.
	uncongestedRate float64
	// resumptionRate is the limit until resumptionEnd.
	resumptionRate float64
	resumptionEnd  time.Time
	// plateau is the first sample since which the round trip has been constant, with the most bytes in flight since.
	plateau linkSample
	// The remaining fields are results of computeRate.
	linkRate, deliveryRate, targetBytes float64
	isAboveTarget                       bool
	// queueDelay is what exceeds jitter and delayNoise.
	queueDelay time.Duration
}

func newPacingController(expectedRate float64) pacingController {
	return pacingController{expectedRate: expectedRate, linkRate: max(expectedRate, minLinkRate), emptyTime: ratePeriod}
}

// computeRate returns the pacing rate after one more sample.
func (c *pacingController) computeRate(latest linkSample) float64 {
	c.detectResumption(latest.time)
	c.history.addSample(latest)
	c.followRouteChange(latest)
	c.lowestRoundTrip = min(cmp.Or(c.lowestRoundTrip, latest.roundTripTime), latest.roundTripTime)
	c.baseRoundTrip = time.Duration(-c.roundTrips.addValue(-float64(latest.roundTripTime), basePeriod))

	// Packets stay in order, so jitter raises the mean delay with the rate, by about as much as at the lowest rate.
	jitter := min(max(c.lowestRoundTrip-latest.minRoundTripTime-delayNoise/2, 0), maxJitter)
	c.queueDelay = max(latest.roundTripTime-c.baseRoundTrip-2*jitter-delayNoise, 0)
	if c.measureLinkRate(latest); c.isUnpaced() {
		c.targetBytes, c.isAboveTarget = unpacedGain*c.linkRate*latest.roundTripTime.Seconds(), false
		return unpacedGain * c.linkRate
	}

	rate, roundTrip := max(c.linkRate, c.trainRate), c.baseRoundTrip+jitter/2
	minBytes := minYieldRate * min(latest.roundTripTime, roundTrip+maxYieldDelay).Seconds()
	c.targetBytes = max(rate*(roundTrip+c.computeAllowance(latest)).Seconds(), minBytes)
	c.isAboveTarget = latest.inFlightBytes > c.targetBytes+rate*targetTolerance.Seconds()
	rate = c.targetBytes/latest.roundTripTime.Seconds() + (c.targetBytes-latest.inFlightBytes)/correctionTime.Seconds()

	// A faster rate after a pause would only move the queue to the bottleneck, and overflow a short one.
	maxRate := c.targetBytes / roundTrip.Seconds()
	if latest.isShared {
		maxRate *= 2 // The congestion window of a new stripe holds only half of its turn.
	}
	if latest.time.Before(c.resumptionEnd) {
		maxRate = min(maxRate, c.resumptionRate)
	}
	return min(max(rate, c.linkRate*minPacingGain), maxRate, c.advanceCycle(latest.roundTripTime))
}

// detectResumption limits the rate after an idle period, if the previous download has filled the link. The queue is then
// empty although the rate is the link's, and the allowance of an empty queue would overfill it before any sample shows that.
func (c *pacingController) detectResumption(now time.Time) {
	if wasLinkFull := c.emptyTime < ratePeriod; wasLinkFull && now.Sub(c.history.getEarlierSample(0).time) > pacerIdleTimeout {
		c.resumptionEnd, c.resumptionRate = now.Add(resumptionPeriod), resumptionGain*c.linkRate
	}
}

func (c *pacingController) isUnpaced() bool {
	return c.baseRoundTrip > min(c.history.getEarlierSample(0).minRoundTripTime+standingDelay, maxPacedRoundTrip)
}

func (c *pacingController) measureLinkRate(latest linkSample) {
	start := c.history.getEarlierSample(c.baseRoundTrip + minAllowance)
	start.time = start.deliveryTime // The acknowledgments in between may have been lost.
	c.deliveryRate = latest.computeRateSince(start)

	trainStart := c.history.getEarlierSample(trainTime)
	if trainStart.deliveredBytes += trainErrorBytes; trainStart.deliveredBytes >= latest.deliveredBytes {
		return // A stalled or nearly idle link gives no information about its rate.
	}

	// Acknowledgments that arrive together would show more than was sent.
	sendRate := c.history.getEarlierSample(latest.roundTripTime).pacingRate
	c.trainRate = c.trainRates.addValue(min(latest.computeRateSince(trainStart), sendRate), trainPeriod)
	if c.emptyTime += pacingInterval; c.queueDelay > 0 {
		c.emptyTime = 0
	}
	if c.emptyTime < trainPeriod {
		c.trainRate = 0
	}
	if c.queueDelay > 0 || c.deliveryRates.count > int(ratePeriod/pacingInterval) {
		c.expectedRate = 0
	}

	rate := c.deliveryRate
	if latest.inFlightBytes < c.targetBytes/4 {
		rate = max(rate, 0.9*c.linkRate)
	}
	if rate = c.deliveryRates.addValue(rate, ratePeriod); c.queueDelay > overloadDelay {
		rate = c.deliveryRate
	}
	if c.linkRate = max(rate, c.expectedRate, minLinkRate); c.queueDelay < minAllowance {
		c.uncongestedRate = c.linkRate
	}
}

func (c *pacingController) computeAllowance(latest linkSample) time.Duration {
	if c.emptyTime >= trainPeriod {
		seconds := min(overshootFraction*latest.remainingBytes/max(c.linkRate, c.trainRate), maxGrowthFraction*c.baseRoundTrip.Seconds())
		return max(convertSeconds(seconds), maxAllowance)
	}
	return max(maxAllowance-c.queueDelay, minAllowance)
}

// followRouteChange discards the round trips of a shorter route, and resumes at the rate of that route.
func (c *pacingController) followRouteChange(latest linkSample) {
	if latest.roundTripTime < c.baseRoundTrip+minAllowance || (latest.roundTripTime-c.plateau.roundTripTime).Abs() > latest.roundTripTime/20 ||
		latest.deliveredBytes == c.history.getEarlierSample(latest.roundTripTime).deliveredBytes {
		c.plateau = linkSample{time: latest.time, roundTripTime: latest.roundTripTime}
	}

	// The smoothed round trip is that of the packets sent between these samples.
	first, last := c.history.getEarlierSample(latest.roundTripTime+trainTime), c.history.getEarlierSample(latest.roundTripTime)
	c.plateau.inFlightBytes = max(c.plateau.inFlightBytes, min(first.inFlightBytes, last.inFlightBytes))
	switch {
	case latest.time.Sub(c.plateau.time) < latest.roundTripTime:
	case max(first.inFlightBytes, last.inFlightBytes) < routeChangeGain*c.plateau.inFlightBytes:
		c.roundTrips, c.deliveryRates, c.expectedRate, c.cycleTime = windowedMaximum{}, windowedMaximum{}, c.uncongestedRate, 0
	case latest.roundTripTime > c.baseRoundTrip+overloadDelay && c.cycleTime < drainStart:
		c.cycleTime = min(c.cycleTime+drainStart/20, drainStart) // An early drain tests for a longer route.
	}
}

// advanceCycle returns the maximum rate of the current phase.
func (c *pacingController) advanceCycle(roundTripTime time.Duration) float64 {
	switch c.cycleTime = (c.cycleTime + pacingInterval) % refillEnd; {
	case c.cycleTime >= drainEnd:
		c.emptyTime = 0
		return refillGain * c.linkRate
	case c.cycleTime >= drainStart:
		return c.drainRate
	case roundTripTime < c.lowestRoundTrip+delayNoise:
		c.cycleTime = 0
	}

	drainFraction := float64(roundTripTime-c.baseRoundTrip+drainMargin) / float64(drainEnd-drainStart)
	c.drainRate = min(c.linkRate, c.targetBytes/roundTripTime.Seconds()) * max(1-drainFraction, minDrainGain)
	return maxSocketRate
}
