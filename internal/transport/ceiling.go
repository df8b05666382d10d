package transport

import "time"

// journal/short-queues.md has the measurements behind these values.
const (
	// An epoch, one measurement of delivery and loss, lasts a round trip, and at least minEpochDuration and minEpochBytes.
	minEpochDuration, minEpochBytes = 400 * time.Millisecond, 40e3
	// Loss up to randomLossGain times the random loss, plus a tolerance, is expected. A limit is set or reduced once
	// the unexpected loss adds up to a number of bytes. Both values are lower while a limit applies.
	randomLossGain                       = 1.3
	entryTolerance, entryExcessBytes     = 0.05, 14e3
	ceilingTolerance, ceilingExcessBytes = 0.01, 7e3
	// A queue that has held deepQueueDelay within deepQueuePeriod suits pacingController. A limit then needs
	// deepQueueTolerance of loss and overloadDelay of queueing, which other senders to the same site can cause.
	deepQueueDelay, deepQueuePeriod, deepQueueTolerance = 150 * time.Millisecond, time.Minute, 0.1
	// The loss that outlasts maxReductionCount reductions is taken to be random, up to maxRandomLoss.
	maxReductionCount, maxRandomLoss = 2, 0.2
	// ceilingGain and maxCeilingGain are the limit after a reduction and its maximum, relative to the delivery rate.
	ceilingGain, maxCeilingGain = 0.975, 1.25
	// The limit rises by a fraction in each epoch, which is multiplied by growthGain each time. It starts at
	// entryGrowth after the first reduction, which a burst of random loss may have caused, and then at confirmedGrowth.
	entryGrowth, confirmedGrowth, growthGain = 0.025, 0.001, 1.2
	// A sudden loss that exceeds the rise of the rate by burstTolerance is a burst of random loss.
	burstTolerance = 0.08
	// An epoch was not congested if the next one delivers rampGain times as much.
	rampGain = 1.3
	// Without a deep queue, the random loss decays by this factor in each epoch, so that a wrong value is tested again.
	randomLossDecay = 0.99
	// windowSize bytes may have been credited on other connections when a client receives protocol.StripingOff.
	windowSize = 1 << 20
	minCeiling = 30e3
)

// rateCeiling limits the sending rate at a bottleneck that drops packets before it adds measurable delay: a short
// queue or a policer. Such loss ends when the rate falls to the delivery rate, and random loss does not. The zero
// value has no limit.
type rateCeiling struct {
	// limit is in payload bytes per second, retransmissions included, or zero.
	limit, growth           float64
	randomLoss, excessBytes float64
	wasLossExpected         bool
	// start is the first sample of the current epoch. It is not taken before settleTime.
	start                     linkSample
	settleTime, deepQueueTime time.Time
	// recentRates are the delivery rates of the latest epochs.
	recentRates [3]float64
	// rampBytes and rampLostBytes sum the epochs that were not congested. previousBytes and previousLoss describe the latest.
	rampBytes, rampLostBytes, previousBytes, previousLoss float64
	// reductionCount counts the reductions since an epoch with only expected loss, and cleanCount such epochs.
	reductionCount, cleanCount int
	// fastEpochCount counts the epochs that have delivered maxSingleConnectionBytes in a round trip.
	fastEpochCount int
}

// isConfirmed reports that the limit has ended the loss.
func (c *rateCeiling) isConfirmed() bool { return c.limit > 0 && c.cleanCount > 0 }

func (c *rateCeiling) addSample(latest linkSample) {
	if latest.roundTripTime > latest.minRoundTripTime+deepQueueDelay && latest.inFlightBytes > minEpochBytes {
		c.deepQueueTime = latest.time
	}
	if c.start.time.IsZero() || latest.time.Before(c.settleTime) || latest.inFlightBytes == 0 || latest.deliveredBytes == c.start.deliveredBytes && c.recentRates[0] == 0 {
		c.start = latest
		return
	}

	elapsed := latest.time.Sub(c.start.time)
	deliveredBytes, lostBytes := latest.deliveredBytes-c.start.deliveredBytes, latest.lostBytes-c.start.lostBytes
	if elapsed >= max(minEpochDuration, latest.roundTripTime) && deliveredBytes >= minEpochBytes {
		c.start, c.recentRates = latest, [3]float64{deliveredBytes / elapsed.Seconds(), c.recentRates[0], c.recentRates[1]}
		if c.recentRates[0]*latest.minRoundTripTime.Seconds() >= maxSingleConnectionBytes {
			c.fastEpochCount++
		}
		c.finishEpoch(deliveredBytes+lostBytes, lostBytes/(deliveredBytes+lostBytes))
	}
}

func (c *rateCeiling) finishEpoch(sentBytes, loss float64) {
	c.learnFromRamp(sentBytes, loss)
	hasDeepQueue := c.start.time.Sub(c.deepQueueTime) < deepQueuePeriod
	tolerance, maxExcessBytes := ceilingTolerance, ceilingExcessBytes
	switch {
	case hasDeepQueue && c.start.roundTripTime < c.start.minRoundTripTime+overloadDelay && (c.limit == 0 || c.growth > 2*entryGrowth):
		c.limit, c.excessBytes = 0, 0
		c.learnRandomLoss(loss)
		return
	case hasDeepQueue:
		tolerance, maxExcessBytes = deepQueueTolerance, entryExcessBytes
	case c.limit == 0:
		tolerance, maxExcessBytes = entryTolerance, entryExcessBytes
	}

	excessLoss := loss - randomLossGain*c.randomLoss - tolerance
	isBurst := c.isConfirmed() && c.wasLossExpected && excessLoss > 1-c.recentRates[1]/c.limit+burstTolerance
	if c.wasLossExpected = excessLoss <= 0; isBurst {
		c.growth = max(c.growth, entryGrowth) // Earlier reductions may have followed bursts too.
		return
	}

	switch c.excessBytes = max(c.excessBytes+sentBytes*excessLoss, 0); {
	case c.excessBytes < maxExcessBytes:
		if loss < c.randomLoss || c.limit > 0 && c.growth < 3*confirmedGrowth { // At other times the loss may be the sender's.
			c.learnRandomLoss(loss)
		} else {
			c.randomLoss *= randomLossDecay
		}
		c.raiseLimit()
	case c.reductionCount < maxReductionCount:
		c.reduceLimit()
	default:
		c.limit, c.randomLoss, c.excessBytes, c.reductionCount = 0, min(loss, maxRandomLoss), 0, 0
	}
}

// learnFromRamp skips the first epoch, in which the kernel sends an unpaced initial window.
func (c *rateCeiling) learnFromRamp(sentBytes, loss float64) {
	if c.limit == 0 && c.recentRates[2] > 0 && c.recentRates[0] > rampGain*max(c.recentRates[1], c.recentRates[2]) {
		c.rampBytes, c.rampLostBytes = c.rampBytes+c.previousBytes, c.rampLostBytes+c.previousBytes*c.previousLoss
		c.randomLoss = min(c.rampLostBytes/c.rampBytes, maxRandomLoss)
	}
	c.previousBytes, c.previousLoss = sentBytes, loss
}

func (c *rateCeiling) learnRandomLoss(loss float64) {
	c.randomLoss = min(c.randomLoss+min(loss-c.randomLoss, burstTolerance)/10, maxRandomLoss)
}

func (c *rateCeiling) raiseLimit() {
	if c.limit == 0 || !c.wasLossExpected {
		return
	}
	c.limit = max(c.limit, min(c.limit*(1+c.growth), maxCeilingGain*c.recentRates[0]/(1-c.randomLoss)))
	c.growth, c.reductionCount, c.cleanCount = min(c.growth*growthGain, 1), 0, c.cleanCount+1
}

func (c *rateCeiling) reduceLimit() {
	rate := max(c.recentRates[0], c.recentRates[1], c.recentRates[2]) / (1 - c.randomLoss)
	isFirst := c.limit == 0
	if isFirst {
		c.growth, c.cleanCount = entryGrowth, 0
	} else if rate = min(rate, c.limit); c.cleanCount > 0 {
		c.growth = confirmedGrowth
	}

	c.limit, c.excessBytes, c.recentRates = max(ceilingGain*rate, minCeiling), 0, [3]float64{}
	c.settleTime = c.start.time.Add(3 * c.start.roundTripTime / 2)
	if isFirst && c.start.isShared {
		c.settleTime = c.settleTime.Add(time.Duration(windowSize / c.limit * float64(time.Second)))
	}
	c.reductionCount++
}
