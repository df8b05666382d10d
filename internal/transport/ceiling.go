package transport

import (
	"cmp"
	"math"
	"time"
)

// journal/pacing.md has the measurements behind these values.
const (
	// The random loss may be exceeded by lossTolerance, and by half of itself up to maxLossMargin.
	lossTolerance, maxLossMargin = 0.007, 0.025
	// The limit is set or reduced once the further loss adds up to maxExcessBytes, or to the random loss of noiseBytes.
	maxExcessBytes, noiseBytes = 7e3, 330e3
	// While the random loss is unknown, both are higher by these amounts, which halve with the first initialBytes.
	initialTolerance, initialExcessBytes, initialBytes = 0.06, 24e3, 150e3
	// The random loss is the mean of about randomLossBytes. maxRandomLoss is less than pacingController loses at a
	// short queue. A loss of burstBytes more is a burst.
	randomLossBytes, maxRandomLoss, burstBytes = 2e6, 0.16, 7e3
	// A timeout or a burst shows more lost bytes in one sample than were sent in outageTime.
	outageTime = 4 * pacingInterval
	// A queue that has delayed minDelayedBytes in a row by deepQueueDelay is deep, and suits pacingController, until
	// it has been nearly empty for deepQueueBytes.
	deepQueueDelay, minDelayedBytes, deepQueueBytes = 100 * time.Millisecond, 40e3, 1.5e6
	// A limit then needs deepQueueTolerance of loss, and either no queue or overloadDelay, which other senders to the
	// same site can cause.
	deepQueueTolerance = 0.1
	// The loss that outlasts maxFailureCount reductions is taken to be random. A new limit assumes at most
	// maxEntryLoss of it, because the estimate may include congestion.
	maxFailureCount, maxEntryLoss = 2, 0.03
	// ceilingGain is the limit after a reduction, relative to the estimated capacity.
	ceilingGain, minCeiling = 0.975, 30e3
	// minDeliveryGain bounds an estimate from below, relative to the delivered part of the previous limit.
	minDeliveryGain = 0.93
	// In each round trip, or minRoundTime, the limit rises by a fraction, and that fraction by growthGain times itself.
	// It starts at a third of the difference between the last two estimates, within these bounds.
	minGrowth, maxGrowth, growthGain, minRoundTime = 0.004, 0.08, 0.28, 500 * time.Millisecond
	// Each probe costs about 20 KB of drops. After two estimates within agreementFraction, the next waits for holdTime
	// and holdBytes.
	agreementFraction, holdTime, holdBytes = 0.05, 4 * time.Second, 2.5e6
	// The limit stops rising at maxCeilingGain times the delivery rate.
	maxCeilingGain = 1.25
	// capacityTime is the shortest period over which the capacity is measured.
	capacityTime = 400 * time.Millisecond
	// Loss was random if the link's rate rises to rampGain times its value at that time.
	rampGain = 1.2
	// windowSize bytes may have been credited on other connections when a client receives protocol.StripingOff.
	windowSize = 1 << 20
)

// rateCeiling limits the sending rate at a bottleneck that drops packets before it adds measurable delay: a short
// queue or a policer. Such loss ends when the rate falls to the capacity, and random loss does not. The zero value has
// no limit.
type rateCeiling struct {
	// limit is in payload bytes per second, retransmissions included, or zero.
	limit, growth float64
	// probeTime is when the limit starts to rise.
	probeTime time.Time
	// capacity is the estimate of the latest reduction. failureCount counts the reductions since firstReduction,
	// which all began below it.
	capacity       float64
	failureCount   int
	firstReduction linkSample
	// randomLoss is the mean of uncongestedBytes.
	randomLoss, uncongestedBytes float64
	// excessBytes is the unexpected loss since onset. onsetRate is the link's rate half a round trip later, or zero.
	excessBytes, onsetRate float64
	onset, previous        linkSample
	reduction              reduction
	// Loss is ignored until settleTime, because its packets were sent before the latest reduction.
	settleTime time.Time
	// The queue counts as deep until deepQueueOffset bytes have been delivered.
	deepQueueOffset, delayedBytes float64
}

// reduction measures the capacity with the packets that were in flight when the loss was detected.
type reduction struct {
	// start has a zero time unless the measurement is running.
	start linkSample
	// sendRate is the limit at which those packets were sent, or zero.
	sendRate, maxDeliveryRate float64
}

func (c *rateCeiling) hasDeepQueue() bool { return c.previous.deliveredBytes < c.deepQueueOffset }

// hasSeenCongestion reports whether the link has ever had a deep queue, or needed a limit.
func (c *rateCeiling) hasSeenCongestion() bool {
	return c.deepQueueOffset > 0 || !c.firstReduction.time.IsZero()
}

// addSample takes the sample that link has just received.
func (c *rateCeiling) addSample(latest linkSample, link *pacingController) {
	c.measureQueue(latest, link)
	isOutage := latest.lostBytes-c.previous.lostBytes > max(latest.pacingRate, link.linkRate)*outageTime.Seconds()
	switch {
	case c.hasDeepQueue() && link.queueDelay > 0 && link.queueDelay < overloadDelay, c.hasRateRisen(latest, max(link.linkRate, link.trainRate)):
		c.removeLimit()
		c.acceptLoss(latest)
	case !c.reduction.start.time.IsZero():
		c.continueReduction(latest, link.history.getEarlierSample(capacityTime))
	case latest.time.Before(c.settleTime) || latest.inFlightBytes == 0 || isOutage:
		c.resetOnset(latest)
	default:
		c.raiseLimit(latest, link)
		c.detectLoss(latest, link.emptyTime > 0)
	}
	c.previous = latest
}

// measureQueue ignores the few late acknowledgments that follow an outage.
func (c *rateCeiling) measureQueue(latest linkSample, link *pacingController) {
	c.delayedBytes += min(latest.deliveredBytes-c.previous.deliveredBytes, link.linkRate*pacingInterval.Seconds())
	isQueueShallow := link.queueDelay < deepQueueDelay && !c.hasDeepQueue()
	if link.queueDelay < delayNoise || isQueueShallow {
		c.delayedBytes = 0
	}
	if c.delayedBytes > minDelayedBytes {
		c.deepQueueOffset = latest.deliveredBytes + deepQueueBytes
	}
}

func (c *rateCeiling) removeLimit() { c.limit, c.capacity, c.reduction = 0, 0, reduction{} }

// hasRateRisen reports that the first unexpected loss began below the capacity.
func (c *rateCeiling) hasRateRisen(latest linkSample, linkRate float64) bool {
	if c.onsetRate == 0 && c.excessBytes > 0 && latest.time.Sub(c.onset.time) > latest.roundTripTime/2 {
		c.onsetRate = linkRate
	}
	return c.capacity == 0 && c.onsetRate > 0 && linkRate > rampGain*c.onsetRate
}

// acceptLoss takes the loss since c.onset to be random, unless it was a burst.
func (c *rateCeiling) acceptLoss(latest linkSample) {
	if totalBytes, lostBytes := latest.countBytesSince(c.onset); totalBytes > 0 && lostBytes < maxRandomLoss*totalBytes+burstBytes {
		c.uncongestedBytes = min(c.uncongestedBytes, randomLossBytes) + totalBytes
		c.randomLoss = min(c.randomLoss+(lostBytes-c.randomLoss*totalBytes)/c.uncongestedBytes, maxRandomLoss)
	}
	c.resetOnset(latest)
}

func (c *rateCeiling) resetOnset(latest linkSample) {
	c.onset, c.excessBytes, c.onsetRate = latest, 0, 0
}

// computeUncertainty returns 1 while the random loss is unknown, and approaches 0.
func (c *rateCeiling) computeUncertainty() float64 {
	return initialBytes / (initialBytes + c.uncongestedBytes)
}

func (c *rateCeiling) detectLoss(latest linkSample, isQueueEmpty bool) {
	uncertainty := c.computeUncertainty()
	tolerance, allowedBytes := lossTolerance+uncertainty*initialTolerance, max(maxExcessBytes, c.randomLoss*noiseBytes)
	if c.limit == 0 {
		allowedBytes += uncertainty * initialExcessBytes
	}
	if c.hasDeepQueue() {
		tolerance = deepQueueTolerance
	} else if !isQueueEmpty {
		tolerance = lossTolerance
	}
	totalBytes, lostBytes := latest.countBytesSince(c.previous)
	c.excessBytes += lostBytes - totalBytes*(c.randomLoss+min(c.randomLoss/2, maxLossMargin)+tolerance)

	switch {
	case c.excessBytes > allowedBytes:
		if c.limit == 0 {
			c.randomLoss, c.uncongestedBytes = min(c.randomLoss, maxEntryLoss), min(c.uncongestedBytes, 2*initialBytes)
		}
		c.reduction = reduction{start: latest, sendRate: min(c.limit/(1+c.growth/2), cmp.Or(latest.verifierLimit, maxSocketRate))}
		c.measureCapacity(latest, c.onset)
	case c.excessBytes <= 0 && isQueueEmpty && c.limit <= c.capacity:
		c.acceptLoss(latest)
	case c.excessBytes <= 0:
		c.resetOnset(latest) // The sender may have caused some of the loss.
	}
}

// raiseLimit pauses while a queue shows that the link is full, and while the sender does not reach the limit.
func (c *rateCeiling) raiseLimit(latest linkSample, link *pacingController) {
	if latest.time.After(c.probeTime) && link.emptyTime > 0 && c.limit*(1-c.randomLoss) < maxCeilingGain*link.deliveryRate {
		roundCount := float64(pacingInterval) / float64(max(latest.roundTripTime, minRoundTime))
		c.limit *= 1 + c.growth*roundCount
		c.growth = min(c.growth*(1+growthGain*roundCount), 1)
	}
}

// measureCapacity applies the estimate so far. earlier is the sample of capacityTime ago.
func (c *rateCeiling) measureCapacity(latest, earlier linkSample) {
	r := &c.reduction
	if earlier.time.After(c.onset.time) {
		r.maxDeliveryRate = max(r.maxDeliveryRate, latest.computeRateSince(earlier))
	}

	rate := max(r.maxDeliveryRate, latest.computeRateSince(c.onset))
	if totalBytes, lostBytes := latest.countBytesSince(c.onset); r.sendRate > 0 {
		// A pause of the sender lowers the delivery rate, but not the fraction that is delivered.
		deliveredRate := r.sendRate * (1 - lostBytes/totalBytes)
		rate = min(max(rate, minDeliveryGain*deliveredRate), deliveredRate)
	}
	c.limit = ceilingGain * max(rate/(1-c.randomLoss), minCeiling)
}

// continueReduction undoes the reduction if the loss ended by itself, before the limit could have had an effect.
func (c *rateCeiling) continueReduction(latest, earlier linkSample) {
	c.measureCapacity(latest, earlier)
	if latest.time.Sub(c.reduction.start.time) < max(latest.roundTripTime, capacityTime) {
		return
	}

	totalBytes, lostBytes := latest.countBytesSince(c.reduction.start)
	_, initialLostBytes := c.reduction.start.countBytesSince(c.onset)
	if lostBytes-c.randomLoss*totalBytes < initialLostBytes/4 && c.reduction.start.time.Sub(c.onset.time) <= outageTime {
		c.limit, c.reduction = c.reduction.sendRate, reduction{}
		c.resetOnset(latest)
		return
	}
	c.finishReduction(latest, c.limit/ceilingGain)
}

func (c *rateCeiling) finishReduction(latest linkSample, capacity float64) {
	difference := math.Abs(capacity/cmp.Or(c.capacity, capacity) - 1)
	switch c.growth, c.probeTime = min(max(difference/3, minGrowth), maxGrowth), latest.time; {
	case capacity < minLinkRate/2:
		c.growth = maxGrowth // The link will probably recover, and a probe drops little.
	case c.reduction.sendRate > c.capacity && difference < agreementFraction:
		c.probeTime = latest.time.Add(holdTime + convertSeconds(holdBytes/capacity))
	}

	c.settleTime = latest.time.Add(latest.roundTripTime / 2)
	if c.capacity == 0 && latest.isShared {
		c.settleTime = c.settleTime.Add(convertSeconds(windowSize / c.limit))
	}

	if c.failureCount++; c.capacity == 0 || c.reduction.sendRate > c.capacity {
		c.failureCount, c.firstReduction = 0, latest
	}
	c.capacity, c.reduction = capacity, reduction{}
	c.resetOnset(latest)
	if totalBytes, lostBytes := latest.countBytesSince(c.firstReduction); c.failureCount >= maxFailureCount {
		c.removeLimit()
		c.randomLoss, c.uncongestedBytes = min(lostBytes/totalBytes, maxRandomLoss), totalBytes
	}
}
